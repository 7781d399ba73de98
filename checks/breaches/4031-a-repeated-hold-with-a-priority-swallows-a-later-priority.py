#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A sese.020 or sese.030 takes effect once under one `BizMsgIdr`", and "The priority that was sent last stands".

A hold with a high priority has been completed. While the gateway is at its quota, two priorities follow, of which the last is low, and then a copy of
the hold under its old id. The low priority is answered as completed, and is never set.

Cause: `whose_offers_stand` in crates/iso20022/src/requests.rs notes the copy as a passer that sets a priority, so `amend` skips the low one (the fix of
3942). But the copy is only answered again. CONTROL=1 leaves out the copy."""
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import harness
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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    if not CONTROL:
        file = Path(c.dir + "/nodes/bank-b/node.toml")
        text = re.sub(r"\[role.participant.api.\w*quota\][^[]*", "", file.read_text())
        tables = (f"\n[role.participant.api.{it}]\ncalls_per_s = 20\nburst_seconds = 1\n" for it in ("quota", "all_parties_quota"))
        file.write_text(text + "".join(tables))
    c.up()
    seller, references = Gateway(c, "bank-b"), [f"S-{n}" for n in range(10)]
    for reference in references:
        seller.put(sese023(reference, "bank-b", "bank-a", "DELI", 100, day()))
    assert until(lambda: len(seller.got("sese.024")) >= 10, 20)
    holds = [sese030(it + "-hold", it, "bank-b", "<HldInd><Ind>true</Ind></HldInd><Prty><Nmrc>0001</Nmrc></Prty>") for it in references]
    for hold in holds:
        seller.put(hold)
    assert until(lambda: len(seller.got("sese.031", "Cmpltd")) == 10, 20)
    for n in range(200):
        seller.put(sese023(f"BULK-{n}", "bank-b", "bank-a", "DELI", 1, day()))
    time.sleep(1)
    for reference, hold in zip(references, holds, strict=True):
        for name, rank in ("-normal", 4), ("-low", 9):
            seller.put(sese030(reference + name, reference, "bank-b", f"<Prty><Nmrc>000{rank}</Nmrc></Prty>"))
        if not CONTROL:
            seller.put(hold)
    assert until(lambda: len(seller.got("sese.031", "-low", "Cmpltd")) == 10, 60)
    if lost := [it for it in references if c.call("bank-b", "offer", party="bank-b", reference=it, before_change=True)["priority"] != "PRIORITY_LOW"]:
        raise Broken(f"{len(lost)} of 10 low priorities were answered as completed, and are not in force")
    return "every low priority is in force"


run(scenario)
