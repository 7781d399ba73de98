#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a sese.020 is answered by sese.027, and "A matched instruction is held, with PdgCxl, until the other side
cancels too". docs/operate/recovery.md: "Revocations, cancellations and holds survive." (D22, N133, N139)

A seller asks to cancel a matched sale, and gets PdgCxl. The ledger gives up those seconds, and the node makes the request again, so it
stands. The buyer then cancels too, and the sale is cancelled. The seller's request never gets its final sese.027. Sent again, it is told
that it is still "on hold until the counterparty cancels too".

Cause: `retract_after` in crates/iso20022/src/reports.rs drops the note's waiting `cancellations` from the lost time, although the node
keeps them. `answer_again` in requests/changes.rs repeats only the first answer. CONTROL=1 gives up no commits."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


CONTROL = bool(os.environ.get("CONTROL"))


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


def headed(id, definition, body):
    side = "<FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></FIId>"
    return f"""<RequestPayload><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03"><Fr>{side}</Fr><To>{side}</To>
<BizMsgIdr>{id}</BizMsgIdr><MsgDefIdr>{definition}</MsgDefIdr><CreDt>2027-01-01T09:30:00Z</CreDt></AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}">{body}</Document></RequestPayload>"""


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


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def sese020(id, reference, own, movement, payment="FREE"):
    return headed(id, "sese.020.001.07", f"""<SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>{reference}</TxId>
<SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{payment}</Pmt></SctiesSttlmTxId></AcctOwnrTxId><SfkpgAcct><Id>{own}</Id></SfkpgAcct></SctiesTxCxlReq>""")


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    seller, buyer = [Gateway(c, it, "--as", it, "--accept-gaps") for it in ("bank-b", "bank-a")]
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: seller.got("sese.024", "<Mtchd>"), 20)
    time.sleep(1)
    copy_disks(c)
    seller.put(sese020("C-1", "S-1", "bank-b", "DELI"))
    assert until(lambda: seller.got("sese.027", "PdgCxl"), 20)
    time.sleep(2)
    if not CONTROL:
        go_on_from_the_copies(c)
        assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    assert c.call("bank-b", "offer", party="bank-b", reference="S-1")["cancel_requested"]
    buyer.put(sese020("C-2", "P-1", "bank-a", "RECE"))
    assert until(lambda: seller.got("sese.024", "CANI"), 30)
    if not until(lambda: seller.got("sese.027", "<Canc>"), 10):
        raise Broken("the sale is cancelled, and the request C-1 has had no answer but PdgCxl")
    return "the request got its final answer"


run(scenario)
