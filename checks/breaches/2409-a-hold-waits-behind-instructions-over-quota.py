#!/usr/bin/env python3
"""docs/integrate/dates.md: "No counterparty or quota can block a hold". docs/operate/quotas.md: room is kept for cancellations "so that
those are neither refused nor delayed". docs/integrate/iso20022.md: "Messages about one TxId take effect in that order, and others side
by side."
A seller has a matched sale that falls due in 45 s. It hands its gateway a batch of 10,000 other instructions, which uses up its member's
quota. It then sends a hold for the sale, with over half a minute to spare. The gateway deletes the file and does not call the node, which
would take a hold at once. The sale settles.
Cause: `keep_working` in crates/iso20022/src/requests.rs reads tasks strictly in their order, and no more while WINDOW (2,048) are under
way. Instructions that `persist` through QUOTA_EXCEEDED, or OVERLOADED, fill it. Holds and cancellations have no lane of their own.
CONTROL=1 sends the same hold to the node's API."""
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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    c.cli(*["govern", "set-quota", "bank-b", "--bytes-per-s", "20000", "--burst-bytes", "8388608"])
    buyer, seller, due = Gateway(c, "bank-a"), Gateway(c, "bank-b"), int(time.time()) + 45
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, when))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, when))
    assert until(lambda: seller.got("sese.024", "<Mtchd>"), 10)
    for n in range(10000):
        seller.put(sese023(f"batch-{n}", "bank-b", "registrar", "DELI", 1 + n, day(2)))
    if not os.environ.get("CONTROL"):
        seller.put(sese030("hold-1", "S-1", "bank-b", "<HldInd><Ind>true</Ind></HldInd>"))
    assert until(lambda: "quota" in seller.log().lower() and not os.listdir(seller.folder + "/inbox"), 25), seller.log()
    if os.environ.get("CONTROL"):
        assert "error" not in c.call("bank-b", "amend-offer", party="bank-b", reference="S-1", hold="HOLD_ON")
    spare = due - time.time()
    assert spare > 15, "too slow"
    offer = lambda: c.call("bank-b", "offer", party="bank-b", reference="S-1")
    if not until(lambda: offer()["hold"], spare):
        until(lambda: offer()["state"].endswith("SETTLED"), 45)
        raise Broken("the gateway took the hold {:.0f} s before the sale was due, and has not carried it out. The sale is {}".format(spare, offer()["state"]))
    return "the hold took effect"


run(scenario)
