#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "The names of an instruction's statuses sort in their order", and `GET outbox` gives "the oldest".
Both sides of matched trades send their sese.020 at about the same time. For a good share of the requests, the final sese.027 (Canc) has
an earlier name and CreDt than the one with PdgCxl, which says "It is on hold until the counterparty cancels too". A bank that takes its
messages by name, which over HTTPS is the only order that it is given, is left with a cancellation that is pending for ever. No fault.
Cause: `cancel` in crates/iso20022/src/requests/changes.rs dates its answer by `self.now()`, the reckoned clock, and not by the offset as
of which it is true. The final answer (`report` in reports.rs) is dated by the offset of the change, which may lie between the two.
CONTROL=1 has the buyer wait until the seller has been answered."""
from harness import *

TRADES = 200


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
    buyer, seller = Gateway(c, "bank-a"), Gateway(c, "bank-b")
    for n in range(TRADES):
        seller.put(sese023(f"S-{n}", "bank-b", "bank-a", "DELI", 100 + n, day(3)))
        buyer.put(sese023(f"P-{n}", "bank-a", "bank-b", "RECE", 100 + n, day(3)))
    assert until(lambda: all(len(it.got("sese.024", "<Mtchd>")) >= TRADES for it in (buyer, seller)), 40)
    for n in range(TRADES):
        seller.put(sese020(f"CS-{n}", f"S-{n}", "bank-b", "DELI"))
        if os.environ.get("CONTROL"):
            assert until(lambda: seller.got("sese.027", f">CS-{n}<"), 20)  # noqa: B023
        buyer.put(sese020(f"CP-{n}", f"P-{n}", "bank-a", "RECE"))
        time.sleep(0.01)
    assert until(lambda: all(len(it.got("sese.027", "<Canc>")) >= TRADES for it in (buyer, seller)), 40)
    time.sleep(1)
    answers = {}
    for text in buyer.got("sese.027") + seller.got("sese.027"):
        answers.setdefault(field(text, "CxlReqRef"), []).append(re.search(r"<PrcgSts><(\w+)", text).group(1))
    if wrong := [request for request, statuses in answers.items() if statuses[-1] != "Canc"]:
        raise Broken(f"all are cancelled, and by their names the answers to {len(wrong)} of {len(answers)} requests end as pending, such as {wrong[0]}: {answers[wrong[0]]}")
    return "every request's last answer is Canc"


run(scenario)
