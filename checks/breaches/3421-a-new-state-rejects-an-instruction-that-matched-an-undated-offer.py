#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Sending a sese.023 again is safe, and brings its status", and without the state, "Send your open instructions
again then" (N130, N140, D22).

A seller's sese.023 answers the sese.028 of an offer without a date, and is matched. The gateway loses its state, and the seller sends the
same file again. It is rejected with REFE, and later settles.

Cause: only the state's table `undated` knew that `instruct` in crates/iso20022/src/requests/instruct.rs had dropped the date. The repeat
has one, and so gets ID_CONFLICT. CONTROL=1 gives the buyer's offer a date."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from gateway import undated
from harness import FAR, Broken, Cluster, run, until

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


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.DOTALL).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def offer(c, party, reference, direction, counterparty, quantity, **more):
    terms = {"party": party, "reference": reference, "direction": "DIRECTION_" + direction, "counterparty": counterparty}
    answer = c.call(party, "make-offer", **terms, instrument="XS1", quantity=quantity, **{"settle_by": FAR, **more})
    assert "error" not in answer, answer
    return answer


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    seller, sale = Gateway(c, "bank-b"), sese023("S-1", "bank-b", "bank-a", "DELI", 100, day())
    sale = sale if CONTROL else undated(sale)
    offer(c, "bank-a", "P-1", "RECEIVE", "bank-b", 100, settle_from=int(time.time()) // 86400 * 86400 * 10**6 if CONTROL else 0)
    assert until(lambda: seller.got("sese.028"), 20)
    seller.put(sale)
    assert until(lambda: seller.got("sese.024", "<Mtchd"), 20)
    seller.stop()
    shutil.rmtree(seller.folder / "state")
    seller.start()
    time.sleep(4)
    seller.empty()
    seller.put(sale)
    assert until(lambda: seller.got("sese.024"), 20)
    c.fund("bank-b", 1000, "XS1", "registrar")
    assert until(lambda: seller.got("sese.025", "<Cd>TRAD<"), 20)
    if rejections := seller.got("sese.024", "<Rjctd>"):
        raise Broken("the same sese.023 was rejected, and then settled: " + field(rejections[0], "AddtlRsnInf"))
    return "the repeat brought its status"


run(scenario)
