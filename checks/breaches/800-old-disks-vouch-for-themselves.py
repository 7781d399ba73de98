#!/usr/bin/env python3
"""docs/recovery.md: "A store that was away when the disks were last written knows nothing of what followed", and so cannot vouch
for them. Here the object store is away from well before the snapshots are made until the sequencers have come back from them. So do the
payer and the issuer, and the payee is paused. The old disks upload the segments that were waiting, and the leader then takes its own upload
for the store's word. A confirmed payment is forgotten, and its cash is paid to somebody else.
With CONTROL=1 the segments are too large for any to be waiting, and the sequencers wait for a witness."""
from harness import *


def scenario():
    settings = "" if os.environ.get("CONTROL") == "1" else "[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072"
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, settings)
    data = lambda node: "%s/nodes/%s/data" % (c.dir, node)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR"), c.grant("bank-c", "bank-a", "EUR")
    os.rename(c.dir + "/objects", c.dir + "/objects-away")
    c.traffic(8, legs=4, pause=0.1)
    others = [node for node in c.nodes if node != "bank-b"]
    with_disks = [node for node in others if not node.startswith("mediator")]
    c.send_signal(signal.SIGSTOP, *with_disks)
    time.sleep(0.2)
    for node in with_disks:
        shutil.copytree(data(node), data(node) + "-old")
    c.send_signal(signal.SIGCONT, *with_disks)
    time.sleep(4)
    at = c.settle("bank-a", "t1", leg("bank-a", "bank-b", 1000))
    assert c.balance("bank-b", at_least=at) == 1000
    time.sleep(2)

    c.send_signal(signal.SIGSTOP, "bank-b")
    c.kill(*others)
    os.rename(c.dir + "/objects-away", c.dir + "/objects")
    for node in with_disks:
        c.wipe(node), os.rename(data(node) + "-old", data(node))
    c.start(*others)
    if not c.becomes_ready("bank-a", 20):
        assert c.health("sequencer-0")["waiting_for"] != "(no answer)", "the sequencer does not run"
        return "nobody answers from the short log. The sequencers wait for " + str(c.health("sequencer-0")["waiting_for"])
    first = c.shows("bank-a", "bank-a", "t1"), c.balance("bank-a")
    second = outcome(c.submit("bank-a", "t2", leg("bank-a", "bank-c", 1000)))
    if first[0] != "COMMITTED" or second == "COMMITTED":
        raise Broken("t1 paid bank-a's only 1000 EUR to bank-b, and was COMMITTED. Now bank-a is ready, shows it %s, holds %d, "
                     "and paying the same cash to bank-c is %s" % (*first, second))
    return "t1 is still committed"


run(scenario)
