#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a sese.023 is answered by a "sese.024 for each status", among them "pending, or failing after its first
cut-off", and the gateway "waits out an outage or overload of the node".
A matched sale waits for bonds. The seller's node is restarted, and is away for five seconds. Then the day's cut-off passes. The buyer,
whose node ran on, gets a sese.024 with Flng. The seller never does, although its node says `failing` and its gateway is running.
Cause: `keep_reviewing` in crates/iso20022/src/reports.rs takes every party out of `active`, and `review` puts it back only after a
listing has succeeded. A listing that fails with a retryable problem returns Ok, so the party is not reviewed again until one of its
offers happens to change in the stream. With --all, one outage drops every party at once.
CONTROL=1 leaves the restart out."""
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


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    json.dump({"days": listed}, file := open(c.root + "/calendar.json", "w")), file.close()  # noqa: SIM115
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    closes = time.time() + 30
    set_calendar(c, (day(), closes - 3600, closes), (day(1), closes + 36000, closes + 72000))
    buyer, seller = Gateway(c, "bank-a"), Gateway(c, "bank-b")
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: seller.got("sese.024", "<Pdg>", "LACK"), 15)
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        c.kill("bank-b", number=signal.SIGTERM)
        time.sleep(5)
        c.up("bank-b")
    assert time.time() < closes, "too slow"
    assert until(lambda: buyer.got("sese.024", "<Flng>"), 45)
    assert c.call("bank-b", "offer", party="bank-b", reference="S-1").get("failing")
    if not until(lambda: seller.got("sese.024", "<Flng>"), 30):
        assert seller.process.poll() is None and seller.got("semt.018"), seller.log()
        last = re.search("<SttlmSts>.*</SttlmSts>", seller.got("sese.024")[-1]).group()
        raise Broken("30 s after the cut-off the node says failing, and the seller's last sese.024 still says " + last)
    return "the seller was told that its instruction is failing"


run(scenario)
