#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "An instruction with exactly the terms and the date of that sese.028 becomes an offer without a date too,
so that the two match" (D3, bug 3029).

An offer without a date is alleged at night, or before the day's opening, so its sese.028 gives the coming business day. The bank
answers at once with exactly those terms. The two never match, even after the opening, and the funded trade does not settle. No fault.

Cause: `instruct` in crates/iso20022/src/requests/instruct.rs asks `take_undated` only if the date's opening has passed, and so does
`may_stand_undated`. But `date_at` gives that date from the close before it. CONTROL=1 sends the instruction after the opening."""
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import harness
from gateway import NO_DATE, undated
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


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
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, Path(f"{c.root}/gateway-{name}"), 0
        self.words = words or ("--as", name, "--accept-gaps")
        os.makedirs(self.folder / "inbox")
        self.start()

    def start(self):
        with open(f"{self.folder}.log", "w") as log:
            words = [harness.BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def stop(self):
        time.sleep(2.5)  # Its outbox is synced by then.
        self.c.kill(self.name, number=signal.SIGTERM)

    def log(self):
        return Path(f"{self.folder}.log").read_text()

    def put(self, text):
        self.count += 1
        (self.folder / "draft").write_text(text)
        os.rename(self.folder / "draft", self.folder / f"inbox/{self.count:06d}.xml")

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        found = (it.read_text() for it in sorted((self.folder / "outbox" / party).glob(f"*{kind}.xml")))
        return [text for text in found if all(it in text for it in texts)]

    def empty(self):
        for file in (self.folder / "outbox").rglob("*.xml"):
            file.unlink()


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    buyer, opening = Gateway(c, "bank-a"), int(time.time()) + 8
    set_calendar(c, (day(), opening, opening + 3600))
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", "S-1", "--settle-by", day(), "--as", "bank-b")
    assert until(lambda: buyer.got("sese.028", NO_DATE), 5)
    if CONTROL:
        sleep_until(opening + 1)
    buyer.put(undated(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day())))
    sleep_until(opening)
    if not until(lambda: buyer.got("sese.025"), 10):
        codes = re.findall(r"<Cd>(\w+)</Cd>", buyer.got("sese.024")[-1])
        raise Broken(f"10 s after the opening, the instruction with the allegement's terms is unmatched: {codes}")
    return "the trade settled"


run(scenario)
