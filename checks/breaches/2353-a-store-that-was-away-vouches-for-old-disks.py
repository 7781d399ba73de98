#!/usr/bin/env python3
"""docs/limits.md: "Old disks on most sequencers go unnoticed if every witness has been rolled back too." docs/operate/recovery.md: "A store that is new, or was
away at the end, cannot" vouch, and old disks go on unnoticed only "If no replica remembers more, and the witness was rolled back too". (L4, N180, B1, U3)

Here no witness is rolled back: only the sequencers' disks are. The object store goes away as those disks are copied, and the ledger trades on for 15 s.
Everything then stops, and the copies are put back. The store, which was away for all of the lost time, vouches for the old disks. Two members whose machines
were off all along trade on them, and are told of a commit. When the others have booted, the log halts with two branches that both have confirmed commits,
and one must be given up.

Cause: `store_vouches` (crates/sequencer/src/replica/disaster/audit.rs) accepts any log that ends within 3 s of a note, and the members that are away
are then not waited for. CONTROL=1 leaves the store running."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "registrar": 1, "bank-b": 1}, object_server=True, sequencers=4)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    core, cash, bonds = sequencers + ["mediator-0", "mediator-1"], ["central-bank", "bank-a"], ["registrar", "bank-b"]
    c.up()
    c.grant("bank-a", "central-bank", "EUR"), c.grant("bank-b", "registrar", "XS1")
    time.sleep(2)
    c.kill(*bonds, number=signal.SIGTERM)
    time.sleep(2)
    c.send_signal(signal.SIGSTOP, *sequencers)
    if not os.environ.get("CONTROL"):
        c.kill("objects-0")
    time.sleep(0.1)
    for node in sequencers:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}")
    c.send_signal(signal.SIGCONT, *sequencers)
    time.sleep(5)
    c.settle("central-bank", "first", leg("central-bank", "bank-a", 1000, kind="KIND_ISSUE"))
    time.sleep(10)
    c.kill(*list(c.processes))
    c.wipe(*sequencers)
    for node in sequencers:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.start("objects-0", *core, *bonds)
    if not until(lambda: all(c.health(node)["ready"] for node in c.processes), 20):
        return "the old disks did not go on: {}".format(c.health(sequencers[0]).get("waiting_for"))
    if outcome(c.submit("registrar", "second", leg("registrar", "bank-b", 5, "XS1", kind="KIND_ISSUE"))) != "COMMITTED":
        return "nothing committed on the old disks"
    c.start(*cash)
    halted = until(lambda: any("LOG_LOST" in c.health(node).get("alarms", ()) for node in sequencers), 15)
    raise Broken("no witness was rolled back, yet disks that lack 15 s of commits went on, and confirmed a trade on a fork" + ", which then halted the log" * halted)


run(scenario)
