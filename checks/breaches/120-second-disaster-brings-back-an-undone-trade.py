#!/usr/bin/env python3
"""docs/recovery.md: once `govern resume-log` has given an offset up, what came after it "has not happened", and no restart undoes that.
Here t1 is given up, and then all sequencers lose their disks again. A disk from before the first disaster turns up, and it has t1.
The way on must not bring t1 back, whether it goes on from elsewhere or refuses. With CONTROL=1 that disk does not turn up."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    data = lambda node: "%s/nodes/%s/data" % (c.dir, node)

    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    def take_the_way_on():
        c.start(*SEQUENCERS)
        until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30)
        after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
        if after:
            c.cli("govern", "resume-log", "--lost-after", after.group(1), check=False)
        return after and until(all_ready, 40)

    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(data(node), data(node) + "-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)
    c.settle("bank-a", "t1", leg("bank-a", "bank-b", 1000))
    time.sleep(2)
    c.kill(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(data(node), data(node) + "-real"), os.rename(data(node) + "-old", data(node))
    assert take_the_way_on(), "the ledger did not go on after the first disaster"
    assert c.shows("bank-b", "bank-a", "t1") != "COMMITTED", "t1 was not given up"
    time.sleep(2)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    if os.environ.get("CONTROL") != "1":
        os.rename(data(SEQUENCERS[0]) + "-real", data(SEQUENCERS[0]))
    if take_the_way_on() and c.shows("bank-b", "bank-a", "t1") == "COMMITTED":
        raise Broken("members were told to undo t1, and after a second disaster it is COMMITTED again")
    return "t1 stays undone"


run(scenario)
