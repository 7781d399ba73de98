#!/usr/bin/env python3
"""docs/integrate/iso20022.md, of `TradDt`, `SctiesTxTp` and `CmonId`: "The confirmation repeats them." Without its folder `state`, the
gateway only "loses the requests that it had not answered".
A bank instructs a repo (REPU). Its gateway loses its state, and the bank sends the instruction again, which is accepted. It then settles,
and its sese.025 calls it an outright trade (TRAD).
Cause: the stream makes a note without particulars (`report_change` in crates/iso20022/src/reports.rs), and `instruct` in
requests/instruct.rs leaves a note that exists as it is. `transaction_type` in write/offers.rs then makes up TRAD.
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
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    buyer, seller = Gateway(c, "bank-a"), Gateway(c, "bank-b")
    repo = sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()).replace("TRAD", "REPU")
    seller.put(repo)
    assert until(lambda: seller.got("sese.024"), 20)
    c.kill(seller.name)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(seller.folder + "/state")
    seller.start()
    time.sleep(3)
    seller.put(repo)
    assert until(lambda: len(seller.got("sese.024", "AckdAccptd")) > 1, 20)
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: seller.got("sese.025", ">S-1<"), 20)
    if (kind := field(seller.got("sese.025", ">S-1<")[0], "SctiesTxTp", "Cd")) != "REPU":
        raise Broken("the instruction said REPU both times, and its confirmation says " + kind)
    return "the confirmation says REPU"


run(scenario)
