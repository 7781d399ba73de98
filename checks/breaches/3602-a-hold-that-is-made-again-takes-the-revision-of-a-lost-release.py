#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen", and "If you retry by hand, give both" an id and
a revision. recovery.md, The way on: holds survive `resume-log`. (N48, N49, N184)

A payment is held (revision 1), released with an id and `if_revision` 1, and held again (revision 3). The sequencers go on from disks that have none of the three.
The job that released it has lost its answer, and repeats the same call. That lifts the later hold, and the payment settles.

The cause: the fix of 3461 has a lost hold take one revision (`owes_revision` in snapshot/submissions/change_log.rs), but the lost history has used that number
too. The hold that is made again gets revision 1, which is just what the release names. Revisions must go on above all that were lost.
With CONTROL=1 the log is not lost."""
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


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


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    first = FAR
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=first, **terms)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=first, **terms)

    def amend(**change):
        return c.call("bank-a", "amend-instruction", party="bank-a", **terms, **change)

    time.sleep(1)
    copy_disks(c)
    release = {"hold": "HOLD_OFF", "change_id": "r1", "if_revision": amend(hold="HOLD_ON", change_id="h1")["revision"]}
    assert not amend(**release)["hold"]
    assert amend(hold="HOLD_ON", change_id="h2")["hold"]
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    assert c.call("bank-a", "instruction", party="bank-a", **terms)["hold"]
    amend(**release)
    c.fund("bank-a", 100)
    if until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 8):
        raise Broken("one release took effect twice, the second time over a confirmed hold, and the payment settled")
    return "the later hold stands"


run(scenario)
