#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "If the ledger has lost an instruction that was held or cancelled, it begins again on hold", and offers.md: "Once a
hold or a cancellation has been answered, nothing more settles" (L12, N184).

Under format 5, a seller instructs and cancels S-1, and instructs and holds S-2. The ledger gives up that history, and the gateway says
VOID. All get the new build, and the seller then sends its four messages again. It is told Canc and Cmpltd, and both trades settle, as
in 2410. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: void answers are forgotten only within `retract_after` (crates/iso20022/src/reports/gaps.rs), which the earlier release has already
passed. `answer_again` does not compare an answer's date with the ledger's abandoned ranges. CONTROL=1 upgrades before the loss."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import BINARY, Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
CONTROL = bool(os.environ.get("CONTROL"))
HOLD = "<HldInd><Ind>true</Ind></HldInd>"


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


def sese020(id, reference, own, movement, payment="FREE"):
    return headed(id, "sese.020.001.07", f"""<SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>{reference}</TxId>
<SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{payment}</Pmt></SctiesSttlmTxId></AcctOwnrTxId><SfkpgAcct><Id>{own}</Id></SfkpgAcct></SctiesTxCxlReq>""")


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


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.DOTALL).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def upgrade(c):
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    c.cli("govern", "upgrade")


def scenario():
    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    CONTROL and upgrade(c)
    seller = Gateway(c, "bank-b")

    def send():
        seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
        seller.put(sese020("cancel", "S-1", "bank-b", "DELI"))
        seller.put(sese023("S-2", "bank-b", "bank-a", "DELI", 200, day()))
        seller.put(sese030("hold", "S-2", "bank-b", HOLD))
        assert until(lambda: seller.got("sese.027", "<Canc>") and seller.got("sese.031", "<Cmpltd>"), 20)

    copy_disks(c)
    send()
    time.sleep(1)
    go_on_from_the_copies(c)
    assert until(lambda: len(seller.got("sese.024", "VOID")) == 2, 30), seller.log()
    seller.stop()
    upgrade(c)
    seller.empty()
    seller.start()
    send()
    buyer = Gateway(c, "bank-a")
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    buyer.put(sese023("P-2", "bank-a", "bank-b", "RECE", 200, day()))
    until(lambda: len(seller.got("sese.025", "<Cd>TRAD<")) == 2, 10)
    if settled := [field(it, "AcctOwnrTxId") for it in seller.got("sese.025", "<Cd>TRAD<")]:
        raise Broken(f"the cancellation and the hold were answered with Canc and Cmpltd, and {sorted(settled)} settled")
    return "neither settled"


run(scenario)
