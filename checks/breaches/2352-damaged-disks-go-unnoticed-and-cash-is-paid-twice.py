#!/usr/bin/env python3
"""docs/operate/recovery.md, When most of the sequencers' disks are lost: "The sequencers halt with `LOG_LOST` rather than go on from a log that may be
short. Empty and damaged disks are always noticed." (N180, L1, N161, B1, U3)

A payment is confirmed, and all nodes die at once. On each sequencer's disk one bit of the payment's first record is then wrong. All the records after
it are whole. No disk is put back to a copy, and the object store is not touched. The sequencers cut the damaged record off with all that follows, keep no copy, raise
no alarm, and go on. The confirmed payment is gone, and its cash is paid to another bank.

Cause: a bad record beyond the disk's high-water mark is taken for a torn write (crates/sequencer/src/storage/log.rs), and that mark is written only ten
times a second, after commits have been confirmed. The store's note is up to a second old, so it vouches for the shorter log.
CONTROL=1 leaves the damage out."""
import glob

from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    c.up()
    c.grant("bank-a", "central-bank", "EUR"), c.grant("bank-b", "bank-a", "EUR"), c.grant("bank-c", "bank-a", "EUR")
    for turn in range(6):
        c.settle("central-bank", f"fund-{turn}", leg("central-bank", "bank-a", 1000, kind="KIND_ISSUE"))
        time.sleep(3 + random.random())
        files = [max(glob.glob(f"{c.dir}/nodes/{node}/data/*.log")) for node in sequencers]
        ends = [os.path.getsize(file) for file in files]
        c.settle("bank-a", f"first-{turn}", leg("bank-a", "bank-b", 1000, memo="m" * 1000))
        c.kill(*c.nodes)
        for file, end in zip(files, ends) if not os.environ.get("CONTROL") else ():
            with open(file, "r+b") as log:
                if byte := os.pread(log.fileno(), 1, end + 1000):
                    os.pwrite(log.fileno(), bytes([byte[0] ^ 1]), end + 1000)
        c.start(*c.nodes)
        if not until(lambda: all(c.health(node)["ready"] for node in c.nodes), 20):
            assert any(c.health(node).get("alarms") for node in sequencers), "the ledger did not come back"
            return "the damage was noticed: {}".format(c.health(sequencers[0]).get("waiting_for"))
        if outcome(c.submit("bank-a", f"second-{turn}", leg("bank-a", "bank-c", 1000))) == "COMMITTED":
            alarms = sorted({alarm for node in c.nodes for alarm in c.health(node).get("alarms", ())})
            raise Broken("a confirmed payment is now {}, and its cash has been paid to another bank. Alarms: {}".format(c.shows("bank-b", "bank-a", f"first-{turn}"), alarms))
    return "every confirmed payment stood"


run(scenario)
