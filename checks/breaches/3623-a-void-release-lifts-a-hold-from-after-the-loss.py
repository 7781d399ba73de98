#!/usr/bin/env python3
"""docs/integrate/iso20022.md: after VOID, "A release that a hold had followed then lifts nothing". CHANGELOG.md: "After VOID, a release
that is sent again under its old id does not lift a later hold from the API or the console" (N63, N130, bug 3431).

A seller releases a held instruction, and the ledger gives up that history. Once the log has resumed, and before the gateway runs again,
the seller's desk holds the trade by the command line. The bank's system answers the VOID as the manual says, with the old release under
its old id. That lifts the confirmed hold, and the bonds go. CANCEL=1 asks to cancel instead, with the same result.

Cause: `Note::wind_back` in crates/iso20022/src/reports/gaps.rs overrules a release only if the lost history ended on hold. The answer
is then forgotten, so `answer_again` passes, and `modify` ties the old release to the present revision.
CONTROL=1 has the hold come before the loss."""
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
    seller = Gateway(c, "bank-b")
    seller.put(sale := sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(), more=HOLD))
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    assert until(lambda: seller.got("sese.024", "<Mtchd"), 20)

    def hold():
        c.cli("offers", *(["cancel"] if os.environ.get("CANCEL") else ["amend", "--hold"]), "S-1", "--as", "bank-b")

    time.sleep(2)
    copy_disks(c)
    seller.put(release := sese030("release", "S-1", "bank-b", RELEASE))
    assert until(lambda: seller.got("sese.031", "<Cmpltd>"), 20)
    if CONTROL:
        hold()
    seller.stop()
    go_on_from_the_copies(c)
    if not CONTROL:
        hold()
    seller.empty()
    seller.start()
    assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    time.sleep(2)
    seller.put(sale)
    seller.put(release)
    assert until(lambda: seller.got("sese.031"), 20)
    c.fund("bank-b", 100, "XS1", "registrar")
    if until(lambda: c.balance("bank-a", "XS1") == 100, 8):
        raise Broken("the release from before the hold has lifted it, and 100 bonds have gone")
    return "the hold stands"


run(scenario)
