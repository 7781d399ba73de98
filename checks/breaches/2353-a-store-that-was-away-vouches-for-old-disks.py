#!/usr/bin/env python3
"""docs/limits.md: old disks go unnoticed "if the members that know better are away, and the object store took no note after the copies were made [...]
The log then forks, and halts once a witness that knows better is back."

The object store goes away as the sequencers' disks are copied, and the ledger trades on for 15 s. Everything then stops, and the copies are put back.
Two members whose machines were off all along trade on them. Once the others have booted, every sequencer must halt. CONTROL=1 leaves the store running."""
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
    if not until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in sequencers), 15):
        raise Broken("disks that lack 15 s of commits go on, although members that have read those are back")
    return "the log forked, and halted once a witness was back"


run(scenario)
