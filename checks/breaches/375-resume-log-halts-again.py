#!/usr/bin/env python3
"""docs/recovery.md, "The way on": `resume-log --lost-after` with the offset that it has named brings the ledger back.
The sequencers are started on old disks, and halt. Two real disks are put back. The command then stamps its resumption, every
replica raises LOG_LOST again, and the command says that nothing has been given up, and names another offset.
It depends on timing, so it is tried several times. PUT_BACK says how many disks are put back in each round."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]
SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_bytes = 131072\nlocal_bytes = 524288\narchive_ms = 3000"


def scenario():
    c = Cluster({"central-bank": 1}, SETTINGS)
    data = lambda node: "%s/nodes/%s/data" % (c.dir, node)
    is_halted = lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS)

    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.up()
    for count in map(int, os.environ.get("PUT_BACK", "3222")):
        c.send_signal(signal.SIGSTOP, *SEQUENCERS)
        time.sleep(0.2)
        for node in SEQUENCERS:
            shutil.copytree(data(node), data(node) + ".old")
        c.send_signal(signal.SIGCONT, *SEQUENCERS)
        c.traffic(5, legs=1)
        c.kill(*SEQUENCERS)
        for node in SEQUENCERS:
            shutil.rmtree(data(node) + ".real", ignore_errors=True)
            os.rename(data(node), data(node) + ".real"), os.rename(data(node) + ".old", data(node))
        c.start(*SEQUENCERS)
        assert until(is_halted, 20), "the old disks went unnoticed"
        for node in random.sample(SEQUENCERS, count):
            c.kill(node), c.wipe(node)
            os.rename(data(node) + ".real", data(node))
            c.start(node)
            time.sleep(2)
        if not until(all_ready, 6):
            after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
            said = c.cli("govern", "resume-log", "--lost-after", after, check=False)
            if not until(all_ready, 30):
                raise Broken("with %d real disks back, the log was resumed after %s, and is still halted: %s" % (count, after, " ".join(said.split())))
    return "the ledger went on each time"


run(scenario)
