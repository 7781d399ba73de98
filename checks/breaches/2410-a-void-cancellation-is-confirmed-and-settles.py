#!/usr/bin/env python3
"""docs/integrate/offers.md: "Once a hold or a cancellation has been answered, nothing more settles". docs/operate/recovery.md:
"Revocations, cancellations and holds survive." The gateway's own VOID says: "Send the instruction again, which is safe."
A seller instructs and cancels S-1, and instructs and holds S-2. The ledger gives up that history, and the gateway reports both as VOID.
The seller sends its four messages again, unchanged and in their order. Both instructions are made afresh. The cancellation is answered
with Canc and the hold with Cmpltd, but neither is carried out. When the buyer instructs, both settle.
Cause: `retract_after` in crates/iso20022/src/reports.rs winds the notes back, and leaves the table `answers` as it is. So `answer_again`
in requests/changes.rs repeats answers from the history that is void, and drops the request.
CONTROL=1 sends the cancellation and the hold again under new ids."""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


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


def sese020(id, reference, own, movement, payment="FREE"):
    return headed(id, "sese.020.001.07", f"""<SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>{reference}</TxId>
<SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{payment}</Pmt></SctiesSttlmTxId></AcctOwnrTxId><SfkpgAcct><Id>{own}</Id></SfkpgAcct></SctiesTxCxlReq>""")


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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller = Gateway(c, "bank-b", "--as", "bank-b", "--accept-gaps")

    def send(suffix):
        seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
        seller.put(sese020("cancel" + suffix, "S-1", "bank-b", "DELI"))
        seller.put(sese023("S-2", "bank-b", "bank-a", "DELI", 200, day()))
        seller.put(sese030("hold" + suffix, "S-2", "bank-b", "<HldInd><Ind>true</Ind></HldInd>"))
        return until(lambda: seller.got("sese.027", "<Canc>") and seller.got("sese.031", "<Cmpltd>"), 20)

    copy_disks(c)
    assert send("")
    time.sleep(2)
    go_on_from_the_copies(c)
    assert until(lambda: len(seller.got("sese.024", "VOID")) == 2, 30), seller.log()
    time.sleep(2)
    for name in os.listdir(seller.folder + "/outbox"):
        name.endswith(".xml") and os.remove(seller.folder + "/outbox/" + name)
    is_answered = send("-again" if os.environ.get("CONTROL") else "")

    buyer = Gateway(c, "bank-a")
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    buyer.put(sese023("P-2", "bank-a", "bank-b", "RECE", 200, day()))
    until(lambda: len(seller.got("sese.025", "<Cd>TRAD<")) == 2, 10)
    if settled := [field(it, "AcctOwnrTxId") for it in seller.got("sese.025", "<Cd>TRAD<")]:
        raise Broken("the cancellation and the hold were sent again{}, and {} settled".format(" and answered with Canc and Cmpltd" * is_answered, sorted(settled)))
    return "neither settled"


run(scenario)
