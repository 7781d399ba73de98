#!/usr/bin/env python3
"""docs/integrate/iso20022.md: `SttlmDt` is "a business day". docs/integrate/dates.md: an instruction "settles no earlier" than its date, and
"a new calendar also counts for what is already waiting, so governance can extend a day that is under way".

Here the next business day opens just after this one's close, as in any market with night-time settlement. Two banks instruct for the next day.
Governance then extends today, and so has to put off the next opening. At the old opening the trade settles, within today's hours: a whole
business day before its date. Its sese.025 says so, and gives a SttlmDt that nobody instructed.

The cause: the gateway turns the date into the offset of its opening once (crates/iso20022/src/requests/instruct.rs, offer_of), and
Calendar::allows (crates/ledger/src/calendar.rs) then asks only whether that offset has passed and some day is open. The node knows which date
an old opening stands for, but uses that only for matching. CONTROL=1 leaves the calendar alone."""
from harness import *


def instruction(reference, direction, other, date, more=""):
    side, sign = ("RcvgSttlmPties", "CRDT") if direction == "DELI" else ("DlvrgSttlmPties", "DBIT")
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>{reference}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>{direction}</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
<TradDtls><SttlmDt><Dt>{date}</Dt></SttlmDt></TradDtls><FinInstrmId><OthrId><Id>XS1</Id><Tp><Prtry>own</Prtry></Tp></OthrId></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>10</FaceAmt></Qty></SttlmQty></QtyAndAcctDtls><SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
<{side}><Pty1><Id><PrtryId><Id>{other}</Id><Issr>own</Issr></PrtryId></Id></Pty1></{side}>
<SttlmAmt><Amt Ccy="EUR">995</Amt><CdtDbtInd>{sign}</CdtDbtInd>{more}</SttlmAmt></SctiesSttlmTxInstr></Document>"""


class Gateway:
    def __init__(self, c, party):
        self.folder = f"{c.root}/gateway-{party}"
        for name in "inbox", "outbox":
            os.makedirs(self.folder + "/" + name)
        words = [BINARY, "iso20022", self.folder, "--dir", c.dir, "--as", party, "--wait-for-writer", "1s"]
        c.processes["gateway-" + party] = subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def send(self, name, text, encoding="utf-8"):
        with open(self.folder + "/inbox/" + name, "w", encoding=encoding) as file:
            file.write(text)

    def messages(self, kind):
        names = sorted(it for it in os.listdir(self.folder + "/outbox") if it.endswith(kind + ".xml"))
        return [open(self.folder + "/outbox/" + it, encoding="utf-8").read() for it in names]


def set_calendar(c, *days):
    """Each day is its date, its opening and its close, in seconds since 1970."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": listed}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


TODAY, TOMORROW = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * days)) for days in (0, 1))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.fund("bank-b", 10, "XS1", "registrar")
    close = int(time.time()) + 20
    set_calendar(c, (TODAY, close - 60, close), (TOMORROW, close + 1, close + 7200))
    buyer, seller = Gateway(c, "bank-a"), Gateway(c, "bank-b")
    seller.send("s.xml", instruction("S1", "DELI", "bank-a", f"<Dt>{TOMORROW}</Dt>"))
    buyer.send("p.xml", instruction("P1", "RECE", "bank-b", f"<Dt>{TOMORROW}</Dt>"))
    assert until(lambda: any("Mtchd" in it for it in buyer.messages("sese.024")), 15), "no match"
    if not os.environ.get("CONTROL"):
        set_calendar(c, (TODAY, close - 60, close + 15), (TOMORROW, close + 16, close + 7200))
    assert time.time() < close, "too slow"
    assert until(lambda: buyer.messages("sese.025"), 60), "it never settled"
    asked, effective = (re.search(f"<{it}><Dt><\\w+>(.*?)<", buyer.messages("sese.025")[0]).group(1) for it in ("SttlmDt", "FctvSttlmDt"))
    if effective != TOMORROW:
        raise Broken(f"both banks instructed for {TOMORROW}, and it settled on {effective}. The confirmation's SttlmDt is {asked}")
    return "it settled on its date"


run(scenario)
