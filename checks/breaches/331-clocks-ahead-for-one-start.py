#!/usr/bin/env python3
"""README: an offset is the ledger's time. The sequencers start once with clocks that are 30 days ahead, and the clocks are then put right.
The ledger's time stays ahead for years, so whatever a client reckons by its own clock has expired when it arrives.
It needs a C compiler. With CONTROL=1 the clocks are right all along."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec += 30 * 86400;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1})
    issue = lambda id: c.submit("central-bank", id, leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)
    c.up()
    assert outcome(issue("before")) == "COMMITTED"
    c.kill(*SEQUENCERS)
    if os.environ.get("CONTROL") != "1":
        os.environ["LD_PRELOAD"] = c.root + "/clock.so"
    c.start(*SEQUENCERS)
    os.environ.pop("LD_PRELOAD", None)
    until(lambda: all(c.health(node)["ready"] for node in SEQUENCERS), 20)
    time.sleep(2)
    c.kill(*SEQUENCERS)
    c.up(*SEQUENCERS)
    time.sleep(3)
    ahead_s = int(issue("after")["offset"]) / 1e6 - time.time()
    if ahead_s > 3600:
        raise Broken("every clock is right again, and the ledger's time is %.0f days ahead" % (ahead_s / 86400))
    return "the ledger's time is right"


run(scenario)
