#!/usr/bin/env python3
"""docs/operate/governance.md, A lost seed: "run `new-keys` ..., rotate to those keys, and start its nodes. That gives the lost seed up."
deploy.md: "Machines may start in any order." (N151, N162, F4, U1)

bank-a gives up an announced seed as documented, and works again. Later the sequencers restart, one of them 3 s after the others. bank-a's
node then ends with MISSING_KEY, "this node does not have the new ones ... Trying the same again will not help", although it has the keys
that are in force. The window lasts until the second rotation has left the sequencers' disks, which is hours on a quiet ledger.

Cause: a replica that has started has applied only its base, so it wants the pass of the seed that was lost (`passes` in `Replica::new`).
It answers `Broken(KeysRetired)` from that old registry before it has caught up (`lacks_pass` in `Replica::request`,
crates/sequencer/src/replica.rs), and a member stops for good at the second such answer (`Subscription::receive`,
crates/stream/src/subscription.rs).

With CONTROL=1 there are the same two rotations, and no seed is lost."""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    settings = "backup_interval_ms = 1000\n[retention]\nsegment_bytes = 131072\nlocal_bytes = 524288\nspare_bytes = 0\n"
    c = Cluster({"central-bank": 1, "bank-a": 1}, settings, sequencers=4)
    home = c.dir + "/nodes/bank-a/"

    def rotate():
        with open(c.root + "/bank-a.keys", "w") as file:
            subprocess.run([BINARY, "new-keys", home + "node.toml"], stdout=file, stderr=subprocess.DEVNULL, check=True)
        c.cli("govern", "rotate-keys", "bank-a", "--to", c.root + "/bank-a.keys")

    c.up()
    c.fund("bank-a", 100)
    time.sleep(3)
    c.kill("bank-a")
    shutil.copy(home + "keys/seed", c.root + "/seed")
    rotate()
    if os.environ.get("CONTROL") != "1":
        shutil.copy(c.root + "/seed", home + "keys/seed")
    began = c.health("sequencer-0")["sequenced_bytes"]
    c.traffic(60, stop=lambda: c.health("sequencer-0").get("sequenced_bytes", 0) > began + 3_000_000)
    time.sleep(14)
    rotate()
    c.up("bank-a")
    assert c.balance("bank-a") == 100

    c.kill(*SEQUENCERS)
    c.start(*SEQUENCERS[:3])
    time.sleep(3)
    c.up(SEQUENCERS[3])
    if not c.becomes_ready("bank-a", 20):
        last = [line for line in c.log("bank-a").splitlines() if line.startswith("error[")] or [c.health("bank-a")["waiting_for"]]
        raise Broken("the sequencers have restarted, and bank-a has ended with {}: {}".format(c.processes["bank-a"].poll(), last[-1]))
    return "bank-a sat out the sequencers' restart"


run(scenario)
