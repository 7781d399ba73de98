#!/usr/bin/env python3
"""docs/integrate/iso20022.md: the gateway sends "sese.028 with another party's unmatched instruction" (N134). offers.md: an alleged offer
"shows the terms that would match it".

A seller makes an offer with no settlement date, as the README and clients.md do. The buyer's gateway reports it in a sese.028 with today
as its SttlmDt. The buyer instructs exactly those terms. The two never match, and the buyer is told DDAT, that the dates differ. No other
date would do either, and a sese.023 must have one, so a bank behind a gateway can settle no such offer. There is no fault.

Cause: `Described::settlement_date` in crates/iso20022/src/write/offers.rs makes up a date for an offer that has none. `offer_of` in
requests/instruct.rs always sets `settle_from`, and matching wants the two to be equal. CONTROL=1 has the seller give today's date."""
import os
import re
import subprocess
import time
from pathlib import Path

from gateway import NO_DATE, undated
from harness import BINARY, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def sese023(reference, own, other, movement, quantity, date, cash=None, more=""):
    """`date` is a day, or a time with its zone."""

    def party(name):
        return f"<Pty1><Id><PrtryId><Id>{name}</Id><Issr>Harbourline</Issr></PrtryId></Id></Pty1>"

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
        return Path(self.folder + ".log").read_text()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{self.count:06}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (Path(folder + name).read_text() for name in names) if all(it in text for it in texts)]


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.DOTALL).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    buyer = Gateway(c, "bank-a")
    c.cli(*["offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", "S-1", "--settle-within", "1h", "--as", "bank-b"], *["--settle-from", day()] * CONTROL)
    assert until(lambda: buyer.got("sese.028"), 20)
    purchase = sese023("P-1", "bank-a", "bank-b", "RECE", 100, day())
    date = "no date" if buyer.got("sese.028", NO_DATE) else field(buyer.got("sese.028")[0], "SttlmDt", "Dt", "Dt")
    buyer.put(undated(purchase) if date == "no date" else purchase.replace(day(), date))
    if not until(lambda: buyer.got("sese.025"), 12):
        codes = re.findall(r"<Cd>(\w+)</Cd>", buyer.got("sese.024")[-1])
        raise Broken(f"the sese.028 says {date}, and an instruction with just its terms stays unmatched, with {codes}")
    return "the allegement's terms matched"


run(scenario)
