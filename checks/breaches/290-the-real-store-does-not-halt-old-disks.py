#!/usr/bin/env python3
"""docs/recovery.md: if old disks have gone on unnoticed, "the sequencers then halt as soon as a witness that knows better is back".
Here every disk and the object store come back from one snapshot, so a confirmed payment is forgotten and its cash is paid again.
Then the real store, which has noted the forgotten commit, is put back under the running nodes. The sequencers do not halt, and raise
no alarm. With CONTROL=1 the store is away in between, and not old, and they halt. With ARCHIVED=1 the real store has the commit itself.
This case is fixed."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]


def scenario():
    is_archived = os.environ.get("ARCHIVED") == "1"
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, "backup_interval_ms = 500\n" + "[retention]\nsegment_ms = 1000" * is_archived)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    time.sleep(2)
    store, disks = c.dir + "/objects", ["%s/nodes/%s/data" % (c.dir, node) for node in c.nodes]
    c.send_signal(signal.SIGSTOP, *c.nodes)
    time.sleep(0.3)
    for folder in [store, *disks]:
        shutil.copytree(folder, folder + "-old")
    c.send_signal(signal.SIGCONT, *c.nodes)
    time.sleep(2)
    c.settle("bank-a", "first", leg("bank-a", "bank-b", 1000))
    c.traffic(4, legs=1, pause=0.2)
    c.kill(*c.nodes)

    for folder in [store, *disks]:
        os.rename(folder, folder + "-real")
        if folder != store or os.environ.get("CONTROL") != "1":
            os.rename(folder + "-old", folder)
    c.up()
    c.settle("bank-a", "second", leg("bank-a", "bank-b", 1000))
    if os.path.exists(store):
        os.rename(store, store + "-old")
    os.rename(store + "-real", store)

    is_halted = lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS)
    if until(is_halted, 30):
        return "the sequencers halted once the real store was back"
    issue = leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")
    raise Broken("30 s after the real store came back, the payment that it had noted is %s, a new trade is %s, and the sequencers raise %s"
                 % (c.shows("bank-a", "bank-a", "first"), outcome(c.submit("central-bank", "third", issue)),
                    sorted({code for node in SEQUENCERS for code in c.health(node)["alarms"]}) or "nothing"))


run(scenario)
