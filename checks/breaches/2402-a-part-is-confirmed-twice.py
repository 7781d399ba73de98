#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A sese.025 is for exactly what has moved", a message "that is repeated keeps its BizMsgIdr and has
PssblDplct", and without its folder `state` the gateway only "loses the requests that it had not answered, and repeats what the node's
history has".
Of a purchase of 100, a part of 40 settles and is confirmed. The rest stays open for longer than the node's history (60 days against 7 by
default, and here 4 s). The gateway loses its state, and starts again. The offer's next change, whatever it is, brings a second sese.025
for the 40, with the present date, under a new BizMsgIdr and without PssblDplct. With the other 60, the bank books 140.
Cause: `report_change` in crates/iso20022/src/reports.rs confirms the offer's total less what its own note has confirmed, and a missing
note counts as zero. It does not look at the trade that has settled at that offset. A gateway that is first started while such an offer
is open does the same.
CONTROL=1 keeps the state."""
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
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    c.fund("bank-b", 40, "XS1", "registrar")
    buyer, seller, parts = Gateway(c, "bank-a"), Gateway(c, "bank-b"), "<PrtlSttlmInd>PART</PrtlSttlmInd>"
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(), more=parts))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day(), more=parts))
    assert until(lambda: buyer.got("sese.025"), 20)
    time.sleep(3)
    assert until(lambda: int(c.call("bank-a", "updates", party="bank-a")["pruned_through"]), 60)
    time.sleep(5)

    c.kill(buyer.name)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(buyer.folder + "/state")
    buyer.start()
    time.sleep(2)
    c.settle("registrar", "more", leg("registrar", "bank-b", 60, "XS1", kind="KIND_ISSUE"))
    assert until(lambda: c.balance("bank-a", "XS1") == 100, 20)
    assert until(lambda: len(buyer.got("sese.025")) > 1, 20), buyer.log()
    time.sleep(2)
    confirmed = [int(field(it, "SttldQty", "FaceAmt")) for it in buyer.got("sese.025")]
    if sum(confirmed) != 100:
        raise Broken("100 have moved, in parts of 40 and 60, and sese.025 with different ids confirm {} ({} marked as duplicates)".format(confirmed, len(buyer.got("sese.025", "PssblDplct"))))
    return f"the confirmations are for {confirmed}"


run(scenario)
