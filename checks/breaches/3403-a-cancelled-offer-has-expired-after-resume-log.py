#!/usr/bin/env python3
"""L12, docs/operate/recovery.md: "Revocations, cancellations and holds survive". An offer that was answered CANCELLED is EXPIRED.

Trigger: as in bug 2653, the cancellation is lost with the log, and the counterparty matches the offer before its node is back.
The counterparty's offer then runs out. The cancelled offer ends as EXPIRED, a day before its own time. Nothing moves.
Cause: `end_of_offer` in participant/src/core/recovery/retractions/repetition.rs owes nothing for an offer that has ended in any way.
CONTROL=1 starts a's node before b offers.
"""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    time.sleep(1)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def resume_from_copies(c):
    def all_ready():
        c.start(*[node for node in c.processes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.processes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100, "XS1", "registrar")
    c.fund("b", 9000)
    terms = {"instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 9000, "settle_by": FAR}
    sell = lambda it: c.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", reference=it, **terms)
    state = lambda party, reference: c.call(party, "offer", party=party, reference=reference)["state"]
    assert sell("old")["state"] == "STATE_UNMATCHED"
    copy_disks(c)
    assert c.call("a", "cancel-offer", party="a", reference="old")["state"] == "STATE_CANCELLED"
    time.sleep(3)
    c.kill("a", number=signal.SIGTERM)
    resume_from_copies(c)

    if os.environ.get("CONTROL"):
        c.up("a")
    brief = dict(terms, settle_by=int(c.call("b", "offset")["now"]) + 4 * 10**6)
    assert "error" not in c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", reference="buy", **brief)
    time.sleep(8)
    if "a" not in c.processes:
        c.up("a")
    if not until(lambda: state("a", "old") == "STATE_CANCELLED", 10):
        raise Broken("the offer that was answered CANCELLED is " + state("a", "old"))
    return "the offer stayed cancelled"


run(scenario)
