#!/usr/bin/env python3
"""docs/limits.md: "Old disks on most sequencers go unnoticed if every witness has been rolled back too." Here none of the object store and
bank-b is rolled back. The ledger is stopped, its disks are copied, and it is started. A payment commits, everything dies within a second, and
the copies are put back. The old disks go on with no alarm, and the same cash is paid to another bank while bank-b is still booting.

The leader confirms commits of a new run before any note names that run (sequencer/src/replica/disaster/audit.rs), so the store vouches for the
old log. The project's own `old_disks_halt_the_log_at_once_though_nothing_was_archived_and_no_member_is_there` has failed in this way on a busy
machine. With CONTROL=1 the ledger runs for three more seconds before it dies."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR"), c.grant("bank-c", "bank-a", "EUR")
    time.sleep(2)
    c.kill(*c.nodes, number=signal.SIGTERM)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    copied = sequencers + ["bank-a", "central-bank", "bank-c"]
    for node in copied:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/copy-{node}")
    c.up()
    c.settle("bank-a", "first", leg("bank-a", "bank-b", 1000))
    if os.environ.get("CONTROL"):
        time.sleep(3)
    c.kill(*[node for node in c.nodes if node != "bank-b"])
    c.kill("bank-b", number=signal.SIGTERM)
    for node in copied:
        c.wipe(node)
        shutil.copytree(f"{c.root}/copy-{node}", f"{c.dir}/nodes/{node}/data")
    c.start(*[node for node in c.nodes if node != "bank-b"])
    if not until(lambda: all(c.health(node)["ready"] for node in c.processes), 20):
        return "the old disks did not go on: {}".format(c.health(sequencers[0]).get("waiting_for"))
    if outcome(c.submit("bank-a", "second", leg("bank-a", "bank-c", 1000))) == "COMMITTED":
        raise Broken("bank-a's only 1,000 were confirmed as paid to bank-b, and then to bank-c, with no alarm")
    return "the cash was not paid twice"


run(scenario)
