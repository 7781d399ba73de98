#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A sese.020 or sese.030 takes effect once under one BizMsgIdr", and "Messages about one TxId take effect in
that order".
The network between a gateway and one of its twins is cut for a few seconds. The bank holds some instructions, and then releases them. The
gateway turns to the other twin, and answers all with Cmpltd. When the network is back, the first twin gets the bytes that were on their
way, and 10 ms later the end of the connection. It carries the holds out a second time. So the instructions are on hold, and do not settle,
although the bank's last word on each was a release.
Cause: `amend_once` in crates/client/src/amend.rs sends a hold with no revision, and nothing gives a try an expiry, so one that the client
has given up can take effect at any later time. `modify` in crates/iso20022/src/requests/changes.rs goes on to the next request once any
try has been answered. `cancel_offer` is untied in the same way.
CONTROL=1 cuts nothing."""
import contextlib
import socket

from harness import *

EACH = 20


def sese023(reference, own, other, movement, quantity, date, cash=None, more=""):
    """`date` is a day, or a time with its zone."""
    party = lambda name: f"<Pty1><Id><PrtryId><Id>{name}</Id><Issr>Harbourline</Issr></PrtryId></Id></Pty1>"
    deliverer, receiver, sign = (own, other, "CRDT") if movement == "DELI" else (other, own, "DBIT")
    when = f"<DtTm>{date}</DtTm>" if "T" in date else f"<Dt>{date}</Dt>"
    amount = f'<SttlmAmt><Amt Ccy="EUR">{cash}</Amt><CdtDbtInd>{sign}</CdtDbtInd></SttlmAmt>' if cash else ""
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>{reference}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{"APMT" if cash else "FREE"}</Pmt></SttlmTpAndAddtlParams>
<TradDtls><SttlmDt><Dt>{when}</Dt></SttlmDt></TradDtls><FinInstrmId><OthrId><Id>XS1</Id><Tp><Prtry>Harbourline</Prtry></Tp></OthrId></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>{quantity}</FaceAmt></Qty></SttlmQty><SfkpgAcct><Id>{own}</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>{more}</SttlmParams><DlvrgSttlmPties>{party(deliverer)}</DlvrgSttlmPties>
<RcvgSttlmPties>{party(receiver)}</RcvgSttlmPties>{amount}</SctiesSttlmTxInstr></Document>"""


def headed(id, definition, body):
    side = "<FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></FIId>"
    return f"""<RequestPayload><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03"><Fr>{side}</Fr><To>{side}</To>
<BizMsgIdr>{id}</BizMsgIdr><MsgDefIdr>{definition}</MsgDefIdr><CreDt>2027-01-01T09:30:00Z</CreDt></AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}">{body}</Document></RequestPayload>"""


def sese030(id, reference, own, change):
    return headed(id, "sese.030.001.09", f"""<SctiesSttlmCondsModReq><SfkpgAcct><Id>{own}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref>{change}</ReqDtls></SctiesSttlmCondsModReq>""")


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, f"{c.root}/gateway-{name}", 0
        self.words = words or ("--as", name)
        os.makedirs(self.folder + "/inbox")
        self.start()

    def start(self, *more):
        with open(self.folder + ".log", "w") as log:
            words = [BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words, *more]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def log(self):
        return open(self.folder + ".log").read()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{int(self.count):06d}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (open(folder + name).read() for name in names) if all(it in text for it in texts)]


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.S).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


class Link:
    """A relay. While it is cut, bytes wait, as TCP has them do."""

    def __init__(self, ip, target):
        self.server, self.target, self.is_up = socket.create_server((ip, 0)), target.split(":"), threading.Event()
        self.address = "%s:%d" % self.server.getsockname()  # noqa: UP031
        self.is_up.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.server.accept()[0], socket.create_connection((self.target[0], int(self.target[1])))
            for pair in (near, far), (far, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_up.wait(), sink.sendall(data)
        with contextlib.suppress(OSError):
            self.is_up.wait(), time.sleep(0.01), sink.shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"registrar": 1, "bank-b": 2}, sequencers=4)
    c.up()
    links, profile = [Link(c.ip, it) for it in c.api_at["bank-b"]], open(c.dir + "/clients/bank-b.toml").read()  # noqa: SIM115
    for address, link in zip(c.api_at["bank-b"], links):
        profile = profile.replace(address, link.address)
    with open(c.dir + "/clients/relayed.toml", "w") as file:
        file.write(profile)
    gateway = Gateway(c, "bank-b", "--profile", c.dir + "/clients/relayed.toml")

    def change(name, references, hold):
        for it in references:
            gateway.put(sese030(name + it, it, "bank-b", f"<HldInd><Ind>{hold}</Ind></HldInd>"))
        assert until(lambda: all(gateway.got("sese.031", f">{name + it}<", "<Cmpltd>") for it in references), 30)

    for turn, link in enumerate(links * 4):
        references = [f"S-{turn}-{n}" for n in range(EACH)]
        for it in references:
            gateway.put(sese023(it, "bank-b", "registrar", "DELI", 100, day()))
        change("first-", references[:1], "false")
        os.environ.get("CONTROL") or link.is_up.clear()
        change("hold-", references, "true")
        change("release-", references, "false")
        held = lambda: [it for it in references if c.call("bank-b", "offer", party="bank-b", reference=it)["hold"]]  # noqa: B023
        assert until(lambda: not held(), 5)  # noqa: B023
        link.is_up.set()
        time.sleep(2)
        if again := held():
            raise Broken(f"each hold and then each release was answered with Cmpltd, and {len(again)} of {EACH} instructions are on hold again")
    return "every release stands"


run(scenario)
