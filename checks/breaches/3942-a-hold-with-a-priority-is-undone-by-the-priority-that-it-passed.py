#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Messages about one `TxId` take effect in that order". Only a hold or a cancellation may pass.

A gateway's token is at its quota. One sese.030 makes an instruction's priority high, and the next holds it and makes its priority low.
Both are answered as completed, and the instruction is left with the high priority.

Cause: `Case::kind` in crates/iso20022/src/requests.rs lets any request with a hold pass, with the priority that it carries (2409). `amend`
then ties the earlier priority to the new revision. CONTROL=1 leaves out the quota."""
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
    for n in range(200):
        seller.put(sese023(f"BULK-{n}", "bank-b", "bank-a", "DELI", 1, day()))
    time.sleep(1)
    hold = "<HldInd><Ind>true</Ind></HldInd>"
    for reference in references:
        seller.put(sese030(reference + "-1", reference, "bank-b", "<Prty><Nmrc>0001</Nmrc></Prty>"))
        seller.put(sese030(reference + "-2", reference, "bank-b", "<Prty><Nmrc>0009</Nmrc></Prty>" + hold))
    assert until(lambda: len(seller.got("sese.031")) == 20, 60)
    left = [c.call("bank-b", "offer", party="bank-b", reference=it)["priority"] for it in references]
    if wrong := left.count("PRIORITY_HIGH"):
        done = len(seller.got("sese.031", "Cmpltd"))
        raise Broken(f"{done} of 20 requests are completed, and {wrong} of 10 offers have the earlier priority")
    return "the last priority stands"


run(scenario)
