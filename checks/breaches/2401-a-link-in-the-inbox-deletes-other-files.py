#!/usr/bin/env python3
"""SECURITY.md, of the gateway: "It follows no symbolic link in the inbox." docs/integrate/iso20022.md: "Names that begin with a dot
... are left alone."
Somebody who can only write to bank-a's inbox makes a link there, named `.claim-N`, to another folder of the gateway's user. Here that is
the outbox of bank-b's gateway. The running gateway follows it, reads each file there, names them all in admi.007 to bank-a, and deletes
them in whole shares of 64. So bank-b loses messages that it has not fetched.
Cause: `take_claim` in crates/iso20022/src/inbox.rs takes whatever is at inbox/.claim-N for a claim of its own. `try_exists`,
`Inbox::contents` and `delete` all follow a link. Only the last part of a file's path is opened with NOFOLLOW. At a start any N is
taken. While it runs, any file that is not whole makes it try the next N every 25 ms.
CONTROL=1 gives the link another name that begins with a dot."""
from harness import *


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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    own, other = Gateway(c, "bank-a"), Gateway(c, "bank-b")
    for n in range(130):
        other.put(sese023(f"S-{n}", "bank-b", "registrar", "DELI", 100, day(3)))
    assert until(lambda: len(other.got("sese.024")) >= 130, 30)
    time.sleep(3)
    before = {name for name in os.listdir(other.folder + "/outbox") if name.endswith(".xml")}

    os.symlink(other.folder + "/outbox", own.folder + "/inbox/" + (".other-40" if os.environ.get("CONTROL") else ".claim-40"))
    own.put("<not-whole>")
    until(lambda: own.got("admi.007", "000001.xml"), 15)
    lost = before - set(os.listdir(other.folder + "/outbox"))
    read = own.got("admi.007", "sese.024")
    if lost or read:
        raise Broken(f"bank-a's gateway followed the link: it read {len(read)} files of bank-b's outbox, and deleted {len(lost)} of {len(before)}")
    return "the link was not followed"


run(scenario)
