#!/usr/bin/env python3
"""docs/operate/recovery.md: "While the object store is away, trades go on", and "A mediator has no data, and needs only its keys".
sites.md, of the mediators: "Any one is enough". (F1, F4, N173)

mediator-1 is paused for longer than the sequencers keep at hand, which at the peak rate is some seconds. Then the object server and
mediator-0 are lost, as with one site, and mediator-1 runs again. It never decides another trade, although the sequencers have all of
the last 5 s, which is all that it needs. Restarting it cures it at once.

Cause: a mediator asks for the recent past only until it has first caught up (`recent.take_if` in `Subscription::receive`,
crates/stream/src/subscription.rs). Afterwards it insists on every envelope since its position. The read of the archive fails, the
replica just hangs up (`Readers::fetched` in crates/sequencer/src/replica/delivery/readers.rs), and the mediator starts afresh only when
it is told `Pruned` or `Abandoned` (`Node::on_event` in crates/mediator/src/node.rs).

With CONTROL=1 mediator-1 is killed and started in place of being paused."""
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    settings = "backup_interval_ms = 1000\n[retention]\nsegment_bytes = 131072\nlocal_bytes = 524288\n"
    c = Cluster({"central-bank": 1}, settings, object_server=True, sequencers=4)

    def issue():
        link = c.connect("central-bank")
        legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")]
        c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": f"t-{random.getrandbits(64):x}", "legs": legs, "wait": True})
        return outcome(json.load(link.getresponse()))

    c.up()
    assert until(lambda: issue() == "COMMITTED", 30)
    c.kill("mediator-1") if IS_CONTROL else c.send_signal(signal.SIGSTOP, "mediator-1")
    # A restart of each sequencer ends the connection on which the paused process would find the log waiting.
    for node in [f"sequencer-{n}" for n in range(4)]:
        c.kill(node)
        c.up(node)
    c.traffic(15)
    time.sleep(5)
    c.kill("objects-0", "mediator-0")
    c.start("mediator-1") if IS_CONTROL else c.send_signal(signal.SIGCONT, "mediator-1")
    time.sleep(3)
    if not until(lambda: issue() == "COMMITTED", 45):
        raise Broken("nothing has settled for 45 s, though mediator-1 runs: a trade gets {}, and it waits for {}".format(issue(), c.health("mediator-1")["waiting_for"]))
    return "trades went on with one mediator and no object store"


run(scenario)
