#!/usr/bin/env python3
"""docs/operate/quotas.md: holds "are counted apart, against the same rates, so the token's other work cannot keep them out". CHANGELOG.md: "No quota holds up
... a hold or cancellation in the gateway".

A token may make 20 calls a second. Its gateway gets new priorities for 2,000 instructions, and then holds for thirty others. The counterparty is paid 5 s later.
Some holds are still waiting for the quota, and their trades settle.

Cause: each priority, release and grant first reads with `before_change` (`tie_to_offer` in crates/client/src/offers.rs, and likewise in Java and Python),
and the node charges that read to the allowance for holds. CONTROL=1 sends 2,000 new instructions in place of the priorities, under the same quota."""
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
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
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    settings, profile = Path(c.dir, "nodes/bank-b/node.toml"), Path(c.dir, "clients/desk.toml")
    token = c.cli("token", settings, "--act", "bank-b").split()[0]
    profile.write_text(Path(c.dir, "clients/bank-b.toml").read_text().replace(c.setting("clients/bank-b.toml", "token"), token))
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")

    def offer(reference, party="bank-b", direction="DELIVER", other="registrar"):
        terms = {"counterparty": other, "instrument": "XS1", "quantity": 1, "currency": "EUR", "cash_amount": 1, "settle_by": FAR}
        assert "error" not in c.call(party, "make-offer", party=party, reference=reference, direction="DIRECTION_" + direction, **terms)

    bulk, held = [f"BULK-{n}" for n in range(2000)], [f"S-{n}" for n in range(30)]
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(offer, bulk))
    for reference in held:
        offer(reference, other="bank-a"), offer(reference, "bank-a", "RECEIVE", "bank-b")
    seller = Gateway(c, "bank-b", "--profile", profile)
    assert until(lambda: len(seller.got("sese.024")) >= 2030, 60)
    settings.write_text(settings.read_text().replace("calls_per_s = 5000", "calls_per_s = 20").replace("burst_seconds = 60", "burst_seconds = 2"))
    c.kill("bank-b"), c.up("bank-b")
    time.sleep(3)
    for it in bulk:
        seller.put(sese023("NEW-" + it, "bank-b", "registrar", "DELI", 1, day()) if CONTROL else sese030(it, it, "bank-b", "<Prty><Nmrc>0009</Nmrc></Prty>"))
    time.sleep(2)
    for it in held:
        seller.put(sese030(it, it, "bank-b", "<HldInd><Ind>true</Ind></HldInd>"))
    time.sleep(5)
    c.fund("bank-a", 30)
    time.sleep(3)
    if settled := c.balance("bank-a", "XS1"):
        raise Broken(f"{settled} of 30 trades settled, although their holds had been handed in 5 s before the cash came")
    return "every hold passed the other work"


run(scenario)
