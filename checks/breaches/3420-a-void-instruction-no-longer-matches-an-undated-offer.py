#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "An instruction with exactly the terms and the date of that sese.028 becomes an offer without a date too, so that
the two match", and after VOID, "Send it again" (N139, U1).

A buyer's offer from the API has no date. The seller answers its sese.028, and the trade settles. The ledger gives up that second, and the
gateway says VOID. The seller sends the same sese.023 again. The buyer's offer still stands, but the two never match.

Cause: `take_undated` in crates/iso20022/src/state.rs has removed the allegement's row, and `retract_after` in reports/gaps.rs does not
put it back. So the repeat gets a date. CONTROL=1 makes the buyer's offer in the lost time too, and again afterwards."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from gateway import ticketed, undated
from harness import FAR, Broken, Cluster, run, until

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


def offer(c, party, reference, direction, counterparty, quantity, **more):
    terms = {"party": party, "reference": reference, "direction": "DIRECTION_" + direction, "counterparty": counterparty}
    answer = c.call(party, "make-offer", **terms, instrument="XS1", quantity=quantity, **{"settle_by": FAR, **more})
    assert "error" not in answer, answer
    return answer


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller, sale = Gateway(c, "bank-b"), undated(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))

    def buy():
        offer(c, "bank-a", "P-1", "RECEIVE", "bank-b", 100)
        assert until(lambda: seller.got("sese.028"), 20)
        time.sleep(2)

    CONTROL or buy()
    copy_disks(c)
    buy()
    seller.put(sale)
    assert until(lambda: seller.got("sese.025", "<Cd>TRAD<"), 20)
    go_on_from_the_copies(c)
    assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    assert c.balance("bank-a", "XS1") == 0
    buy()
    seller.put(ticketed(c, sale))
    if not until(lambda: c.balance("bank-a", "XS1") == 100, 15):
        status = c.call("bank-b", "offer", party="bank-b", reference="S-1")
        raise Broken(f"the instruction that had settled was sent again, and is {status['state']} with the near misses {status['near_misses']}")
    return "it settled again"


run(scenario)
