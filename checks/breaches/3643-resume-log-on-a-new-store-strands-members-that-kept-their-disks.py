#!/usr/bin/env python3
"""recovery.md, The way on: "Bring the object store up, or accept a new one". Afterwards every member serves again, with all that came before
the offset that `resume-log` names (L10, U3). "Losing the object store costs no trade while every participant keeps its disk" (S12).

One sequencer is down for a moment, and misses a trade. The other three lose their disks, and the object store is lost. The operator follows the
way on, and is told that only the last second may be lost. Every participant, though its disk is whole, then sets its store aside, finds no backup,
and waits for good with BACKUP_DAMAGED. All holdings since the founding are out of reach, and no command brings `data/abandoned` back.
With LATER=1 the store is replaced first, and every member takes its full backup. All sequencers' disks are lost after that, with the same end.

Cause: a node that has read lost history can go back only by its anchor (crates/backup/src/anchor.rs), which is kept in the object store alone. A new
store has none until the archive's end has passed the first new backup. Yet the sequencers drop the log that the old anchor covered, and neither
`resume-log` nor its preview looks whether each member can still be rebuilt. CONTROL=1 keeps the object store."""
from harness import *

CONTROL, LATER = os.environ.get("CONTROL"), os.environ.get("LATER")
SEQUENCERS, MEMBERS = [f"sequencer-{n}" for n in range(4)], ["central-bank", "bank-a"]
SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_bytes = 262144\nlocal_bytes = 262144\narchive_ms = 3000"


def replace_store(c):
    if not CONTROL:
        os.rename(c.dir + "/objects", c.root + "/lost-store")
        os.makedirs(c.dir + "/objects/backups", exist_ok=True)
        c.cli("label-store", c.dir + "/nodes/sequencer-3/node.toml")


def scenario():
    c = Cluster(dict.fromkeys(MEMBERS, 1), SETTINGS, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.traffic(25, pause=0.2)  # The log's beginning is pruned, as on any ledger that has run for a while.
    c.cli("govern", "set-timeout", "3s")
    if not LATER:
        c.kill("sequencer-3")
    last = c.settle("central-bank", "last", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    if LATER:
        replace_store(c)
        last = c.settle("central-bank", "after", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
        assert until(lambda: all(c.health(node).get("backed_up", 0) >= last for node in MEMBERS), 25)
        assert until(lambda: not any(c.health(node).get("alarms", {}).keys() - {"NODE_SLOW", "SEQUENCER_SLOW"} for node in c.nodes), 20)
    lost = SEQUENCERS if LATER else SEQUENCERS[:3]
    c.kill(*lost)
    c.wipe(*lost)
    if not LATER:
        replace_store(c)
    c.start(*SEQUENCERS)
    assert until(lambda: "LOG_LOST" in json.dumps([c.health(node) for node in SEQUENCERS]), 40)
    lost_after = json.loads(c.cli("govern", "resume-log", "--json", check=False))["lost_after"]
    c.cli("govern", "resume-log", "--lost-after", str(lost_after))
    time.sleep(5)
    if not until(lambda: all(c.health(node)["ready"] for node in MEMBERS), 60):
        waiting = {node: re.findall(r'waiting_for="(a backup.*)"', c.log(node))[-1:] for node in MEMBERS}
        assert any(waiting.values()), [c.health(node) for node in c.nodes]
        raise Broken(f"`resume-log` gave up {(last - lost_after) / 1e6:.1f} s of trades, and members whose disks were whole wait for good: {waiting}")
    if c.balance("bank-a") < 1000:
        raise Broken("bank-a has lost what it held before that offset")
    return "every member serves again, with what it held before that offset"


run(scenario)
