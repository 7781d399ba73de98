#!/usr/bin/env python3
"""recovery.md, The way on: afterwards every member serves again, with all that came before the offset that `resume-log` names (L10, U3).
"If the log is lost with the store, a participant ... uses an earlier state of its own store."

This is 3643 with one change: the surviving sequencer had been down for three segments, which is a minute and a half by default. The other
three lose their disks, and the object store is lost. `resume-log` names the survivor's end, with no warning. Every participant, though its disk
is whole, sets its store aside and waits for good with BACKUP_DAMAGED. All holdings since the founding are out of reach, and nothing undoes it.

Cause: `advance` in crates/participant-node/src/earlier_stores.rs drops a state once the archive has reached the next. But the states are for
the case in which that archive is lost, and the log then ends where the surviving disk does. Both lie beyond that, so `open_store` deletes them.

CONTROL=1 has the survivor miss only the last trade."""
from harness import *

SEQUENCERS, MEMBERS = [f"sequencer-{n}" for n in range(4)], ["central-bank", "bank-a"]
SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_ms = 2000\nsegment_bytes = 262144\nlocal_bytes = 1048576\narchive_ms = 3000"


def scenario():
    c = Cluster(dict.fromkeys(MEMBERS, 1), SETTINGS, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.traffic(25, pause=0.2)  # The log's beginning is pruned, as on any ledger that has run for a while.
    c.cli("govern", "set-timeout", "3s")
    c.kill("sequencer-3")
    if not os.environ.get("CONTROL"):
        c.traffic(7, legs=1, pause=0.3)
    last = c.settle("central-bank", "last", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    c.kill(*SEQUENCERS[:3])
    c.wipe(*SEQUENCERS[:3])
    os.rename(c.dir + "/objects", c.root + "/lost-store")
    os.makedirs(c.dir + "/objects/backups", exist_ok=True)
    c.cli("label-store", c.dir + "/nodes/sequencer-3/node.toml")
    c.start(*SEQUENCERS)
    assert until(lambda: "LOG_LOST" in json.dumps([c.health(node) for node in SEQUENCERS]), 40)
    lost_after = json.loads(c.cli("govern", "resume-log", "--json", check=False))["lost_after"]
    c.cli("govern", "resume-log", "--lost-after", str(lost_after))
    time.sleep(5)
    if not until(lambda: all(c.health(node)["ready"] for node in MEMBERS), 40):
        waiting = {node: re.findall(r'waiting_for="(a backup that.*)"', c.log(node))[-1:] for node in MEMBERS}
        assert any(waiting.values()), [c.health(node) for node in c.nodes]
        raise Broken(f"`resume-log` gave up {(last - lost_after) / 1e6:.1f} s of trades, and members whose disks were whole wait for good: {waiting}")
    if c.balance("bank-a") < 1000:
        raise Broken("bank-a has lost what it held before that offset")
    return "every member serves again, with what it held before that offset"


run(scenario)
