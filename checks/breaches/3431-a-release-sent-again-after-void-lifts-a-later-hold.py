#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A sese.020 or sese.030 takes effect once under one `BizMsgIdr`", and after VOID, "Send it again, and then its
sese.020 and sese.030, under their old ids or new ones". docs/operate/recovery.md: holds survive (L12, N130, N184).

A seller's instruction is on hold. Its system releases it, and a clerk then holds it again through the API or the console. The ledger gives
up both changes, and the gateway says VOID. The system sends its messages again under their old ids. The release is carried out a second
time, over the clerk's hold, and the trade settles. Format 5 answered it from memory. With NEW_IDS=1 the hold is a sese.030 too, and all come
again under new ids, with the same end.

Cause: `retract_after` in crates/iso20022/src/reports/gaps.rs forgets a release's answer unless it is in `overruled_releases`. A hold that
`report_change` sees in the stream moves nothing there. CONTROL=1 makes the hold a sese.030, and keeps the old ids."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
CONTROL = bool(os.environ.get("CONTROL"))
HOLD = "<HldInd><Ind>true</Ind></HldInd>"
RELEASE = "<HldInd><Ind>false</Ind></HldInd>"


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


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
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller, buyer, has_new_ids = Gateway(c, "bank-b"), Gateway(c, "bank-a"), bool(os.environ.get("NEW_IDS"))
    sale = sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()).replace("<SttlmParams>", "<SttlmParams>" + HOLD)
    changes = [("release", RELEASE)] + [("hold", HOLD)] * (CONTROL or has_new_ids)

    def send(suffix):
        for count, (name, change) in enumerate(changes, 1):
            seller.put(sese030(name + suffix, "S-1", "bank-b", change))
            assert until(lambda count=count: len(seller.got("sese.031")) == count, 20)

    def is_held():
        return c.call("bank-b", "offer", party="bank-b", reference="S-1")["hold"]

    seller.put(sale)
    assert until(lambda: seller.got("sese.024", "PREA"), 20)
    time.sleep(2)
    copy_disks(c)
    send("")
    is_held() or c.call("bank-b", "amend-offer", party="bank-b", reference="S-1", hold="HOLD_ON")
    time.sleep(1)
    go_on_from_the_copies(c)
    assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: buyer.got("sese.024", "<Mtchd"), 20) and is_held()
    seller.empty()
    seller.put(sale)
    send("-again" * has_new_ids)
    if until(lambda: seller.got("sese.025", "<Cd>TRAD<"), 8):
        raise Broken("the seller's last word was a hold, which had survived. The release was sent again, and S-1 settled")
    return "the hold stands"


run(scenario)
