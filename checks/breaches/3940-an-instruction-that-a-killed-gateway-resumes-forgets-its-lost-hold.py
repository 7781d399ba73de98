#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "If the ledger has lost an instruction that was held or cancelled, it begins again on hold".
docs/operate/recovery.md: "Revocations, cancellations and holds survive" (N63, I46).

A gateway is killed when it has made an offer and not yet answered. The desk holds that sale by the command line, and the ledger gives up
both. The restarted gateway makes the offer again by itself, off hold, and the bonds go. CANCEL=1 cancels instead, with the same result.

Cause: `resume` in crates/iso20022/src/requests/instruct.rs sends the stored offer as it is. Only `instruct` asks `loss` for `withheld_at`,
so the fix of 3632 is passed by. CONTROL=1 kills the gateway after its answers, and sends the sese.023 again after the VOID."""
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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller = Gateway(c, "bank-b")
    time.sleep(2)
    copy_disks(c)
    sales = {f"S-{n}": sese023(f"S-{n}", "bank-b", "bank-a", "DELI", n, day()) for n in range(1, 201)}
    c.send_signal(signal.SIGSTOP, seller.name)
    for sale in sales.values():
        seller.put(sale)
    c.send_signal(signal.SIGCONT, seller.name)
    end = time.time() + 20
    while not (made := c.call("bank-b", "offers", party="bank-b")["offers"]):
        assert time.time() < end
    if CONTROL:
        time.sleep(4)
    c.kill(seller.name)
    reference, quantity = made[-1]["reference"], made[-1]["quantity"]
    assert CONTROL or not seller.got("sese.024", f">{reference}<"), "the kill came too late"
    c.cli("offers", *(["cancel"] if os.environ.get("CANCEL") else ["amend", "--hold"]), reference, "--as", "bank-b")
    go_on_from_the_copies(c)
    seller.start()
    if CONTROL:
        assert until(lambda: seller.got("sese.024", "VOID"), 30)
        seller.put(sales[reference])
    assert until(lambda: "error" not in c.call("bank-b", "offer", party="bank-b", reference=reference), 20)
    c.cli("offer", "receive", quantity, "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1"), 8):
        raise Broken(f"nobody released {reference} or sent it again, and its bonds have gone")
    return "it began again on hold"


run(scenario)
