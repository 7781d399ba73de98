#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a message "that is repeated keeps its BizMsgIdr and has PssblDplct, so drop ids that you have seen", and
without its folder `state` the gateway "repeats what the node's history has" (D20, D21, D23, N140).

The ledger has once given up commits, and the gateway has gone on with VOID. Any time later, a purchase of 100 bonds for 900 EUR settles,
and is confirmed. The gateway then loses its state. It repeats the sese.025 and the camt.054 under other ids than before. A bank that
drops the ids that it has seen books every confirmation and every movement of cash in the node's history twice.

Cause: `Tables::report` and `report_batches` in crates/iso20022/src/reports.rs hash `place.retractions` into each id. That is a count which
only the state has, so it is 1 before the loss, for good, and 0 after it.
CONTROL=1 gives up no commits, and loses the state all the same."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from gateway import ticketed
from harness import BINARY, Broken, Cluster, leg, run, until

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


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.DOTALL).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    c.fund("bank-a", 1000)
    buyer = Gateway(c, "bank-a", "--as", "bank-a", "--accept-gaps")
    if not CONTROL:
        copy_disks(c)
        c.settle("registrar", "lost", leg("registrar", "bank-b", 1, "XS1", kind="KIND_ISSUE"))
        time.sleep(2)
        go_on_from_the_copies(c)
        assert until(lambda: buyer.got("admi.007", "VOID"), 30), buyer.log()
    seller = Gateway(c, "bank-b")
    seller.put(ticketed(c, sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(), 900)))
    buyer.put(ticketed(c, sese023("P-1", "bank-a", "bank-b", "RECE", 100, day(), 900)))
    assert until(lambda: buyer.got("sese.025"), 30), buyer.log()
    time.sleep(2)

    c.kill(buyer.name)
    shutil.rmtree(buyer.folder + "/state")
    buyer.start()
    assert until(lambda: buyer.got("sese.025", "PssblDplct"), 20), buyer.log()
    time.sleep(1)
    bonds = {field(it, "BizMsgIdr"): int(field(it, "SttldQty", "FaceAmt")) for it in buyer.got("sese.025")}
    cash = {field(it, "BizMsgIdr"): int(field(it, "Ntry", "Amt")) for it in buyer.got("camt.054", "DBIT")}
    if (sum(bonds.values()), sum(cash.values())) != (100, 900):
        raise Broken(f"100 bonds moved against 900 EUR. By BizMsgIdr, the confirmations are {bonds} and the debits {cash}")
    return "the repeats kept their ids"


run(scenario)
