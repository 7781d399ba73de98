#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a file "is UTF-8 or UTF-16", and `SttlmDt` is "a business day, or a time with its zone".

Two sound sese.023 are rejected, each with a reason that is not true:
- One is in UTF-16BE and says so in its declaration, so that XML wants no byte order mark. Its bytes pass for UTF-8 (crates/input/src/lib.rs,
  decode, from crates/iso20022/src/read.rs, read), and the answer is that an attribute lacks quotes.
- One settles from 09:00 on a day, and its cash has that day as `ValDt`. The answer is "ValDt on another day than SttlmDt", since
  crates/iso20022/src/read/instruction.rs, cash, compares a When::On with a When::At.
Taking each, or a rejection that names the real cause, would both be right. CONTROL=1 adds the byte order mark, and gives SttlmDt as a date."""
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


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    gateway, is_control = Gateway(c, "bank-b"), bool(os.environ.get("CONTROL"))
    day = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400))
    date = f"<Dt>{day}</Dt>"
    declaration = "\ufeff" * is_control + '<?xml version="1.0" encoding="{}"?>'.format("UTF-16" if is_control else "UTF-16BE")
    gateway.send("1.xml", declaration + instruction("S1", "DELI", "bank-a", date), "utf-16-be")
    gateway.send("2.xml", instruction("S2", "DELI", "bank-a", date if is_control else f"<DtTm>{day}T09:00:00Z</DtTm>", f"<ValDt>{date}</ValDt>"))
    answers = lambda: gateway.messages("sese.024") + gateway.messages("admi.007")
    assert until(lambda: all(re.search(it, "".join(answers())) for it in (">S1<|>1.xml<", ">S2<")), 30), "no answers"
    reasons = re.findall("<(?:Desc|AddtlRsnInf)>(.*?)<", "".join(answers()))
    if false := [it for it in reasons if "another day" in it or not re.search("encoding|UTF|byte order|ValDt", it)]:
        raise Broken("sound messages are rejected with: " + "; ".join(false))
    return "each is taken, or rejected for its real cause"


run(scenario)
