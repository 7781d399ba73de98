#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen", and an earlier deadline survives a loss of the
log. (I40, N49, N184)

A bank extends a payment's deadline, with an id and a revision, and then takes that back by amending it to the first deadline, which is confirmed. The sequencers
go on from disks that have neither change. The job that extended it has lost its answer, and repeats the same call. The payment settles after the deadline.

The cause: the resumed log has that deadline already, so nothing is made again, and the revision is back at the one that the extension names. `owes_revision` in
snapshot/submissions/change_log.rs, the fix of 3461, covers only holds. With CONTROL=1 the log is not lost."""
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
    first = int((time.time() + 50) * 1e6)
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=first if party == "bank-a" else FAR, **terms)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=first, **terms)

    def amend(**change):
        return c.call("bank-a", "amend-instruction", party="bank-a", **terms, **change)

    time.sleep(1)
    copy_disks(c)
    extension = {"settle_by": FAR, "change_id": "e1", "if_revision": 0}
    assert int(amend(**extension)["settle_by"]) == FAR
    assert int(amend(settle_by=first, change_id="e2", if_revision=1)["settle_by"]) == first
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    amend(**extension)
    assert time.time() < first / 1e6, "the deadline passed too soon"
    time.sleep(first / 1e6 + 1 - time.time())
    c.fund("bank-a", 100)
    if until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 8):
        raise Broken("one extension took effect twice, the second time over a confirmed earlier deadline, and the payment settled after that")
    return "the earlier deadline stands"


run(scenario)
