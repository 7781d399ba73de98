#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "The names of an instruction's statuses sort in their order", `GET outbox` lists "the oldest" first, and
"A sese.025 is for exactly what has moved" (N131, N139, D20, D23).

A trade settles, and the ledger gives up that history. The trade settles again while the gateway is stopped. The gateway then writes
VOID, and after it the sese.025 that stands. But by name, which is the only order that HTTPS gives, and by `CreDt`, both sese.025 come
before the VOID. That says "Earlier messages about this instruction that are dated later are void", and names no end of the lost time.
So a bank that takes them in order books the trade twice, then strikes out both, and gets no further confirmation. So with camt.054.

Cause: `retract_after` and `notices` in crates/iso20022/src/reports/gaps.rs date a VOID with the present, and whatever is told again with
its own offset. CONTROL=1 has the gateway write its VOID before the trade settles again."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from gateway import ticketed
from harness import Broken, Cluster, run, until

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


def booked(gateway):
    """The quantity that a bank has booked once it has taken the messages in the order of their names."""
    book = []
    for text in gateway.got(""):
        if "sese.025" in text:
            book.append((re.search("<CreDt>(.*?)Z", text).group(1), int(re.search(r"<SttldQty>\D*(\d+)", text).group(1))))
        elif void := re.search("given up its history after (.*?)Z", text):
            book = [it for it in book if it[0] <= void.group(1)]
    return sum(it[1] for it in book)


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    buyer = Gateway(c, "bank-a")
    sale = ["offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", "S-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-b"]
    c.cli(*sale)
    buyer.put(purchase := sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: buyer.got("sese.024", "<Mtchd"), 20)
    time.sleep(2)
    copy_disks(c)
    c.fund("bank-b", 100, "XS1", "registrar")
    assert until(lambda: buyer.got("sese.025"), 20)
    buyer.stop()
    go_on_from_the_copies(c)
    if CONTROL:
        buyer.start()
        assert until(lambda: buyer.got("sese.024", "VOID"), 30), buyer.log()
    c.cli(*sale)
    frozen = c.call("bank-a", "offer", party="bank-a", reference="P-1")
    terms = {key: frozen[key] for key in ("party", "reference", "direction", "counterparty", "instrument", "quantity", "settle_by")}
    thawed = c.call("bank-a", "make-offer", settle_date=day(), **terms)
    assert "error" not in thawed, thawed
    c.fund("bank-b", 100, "XS1", "registrar")
    assert until(lambda: c.balance("bank-a", "XS1") == 100, 40)
    if not CONTROL:
        buyer.start()
    assert until(lambda: len(buyer.got("sese.025")) == 2, 30), buyer.log()
    buyer.put(ticketed(c, purchase))
    time.sleep(3)
    if booked(buyer) != 100:
        order = ["VOID" if "VOID" in it else re.search("<MsgDefIdr>(.{8})", it).group(1) for it in buyer.got("")]
        raise Broken(f"the node has 100 and the bank's books {booked(buyer)}, from {order}")
    return "the bank's books equal the node's"


run(scenario)
