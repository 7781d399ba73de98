#!/usr/bin/env python3
"""docs/operate/recovery.md: the object store vouches only "once more than half of the mediators have shown their positions".

The object store goes away as the sequencers' disks are copied, and the ledger trades on for 15 s. Everything then stops, and the copies are put back.
The mediators have read that time, so every sequencer must halt before it serves. If they have lost their disks, the sequencers must wait,
and halt once the members that know have booted. CONTROL=1 leaves the store running. This case is fixed."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "registrar": 1, "bank-b": 1}, object_server=True, sequencers=4)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    mediators, cash, bonds = ["mediator-0", "mediator-1"], ["central-bank", "bank-a"], ["registrar", "bank-b"]

    def start_on_the_copies(*wiped: str) -> None:
        c.kill(*list(c.processes))
        c.wipe(*sequencers, *wiped)
        for node in sequencers:
            shutil.copytree(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
        c.start("objects-0", *mediators, *sequencers, *bonds)

    def have_halted() -> bool:
        return all("LOG_LOST" in c.health(node).get("alarms", ()) for node in sequencers)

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
    start_on_the_copies()
    if not until(have_halted, 20) or any(c.health(node)["ready"] for node in bonds):
        raise Broken("disks that lack 15 s of commits go on, although the mediators that decided those are back")
    start_on_the_copies(*mediators)
    if until(lambda: any(c.health(node)["ready"] for node in sequencers), 20):
        raise Broken("disks that lack 15 s of commits go on, although no mediator has shown a position")
    c.start(*cash)
    if not until(have_halted, 15):
        raise Broken("disks that lack 15 s of commits go on, although members that have read those are back")
    return "the mediators halted the old disks; without their files the log waited, and halted once a witness was back"


run(scenario)
