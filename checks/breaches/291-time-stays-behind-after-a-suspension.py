#!/usr/bin/env python3
"""An offset is the ledger's time, and expiries are late only if the sequencers' clocks are wrong. Here the nodes' machines are suspended for 25 s, as
virtual machines are for a snapshot or a move. Their monotonic clocks stand still meanwhile, and their wall clocks are right as soon as they wake.
The ledger's time stays behind every clock, and makes that up at one per cent, so a mandate that has expired moves cash.
It needs a C compiler. With CONTROL=1 the processes are only stopped, and their monotonic clocks run on."""
from harness import *

PAUSE_S = 25
CLOCK = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *slept;
__attribute__((constructor)) static void begin(void) { slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *time) {
    long before, failed;
    do before = slept ? *slept : 0, failed = syscall(SYS_clock_gettime, id, time); while (slept && before != *slept);
    if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_MONOTONIC_RAW || id == CLOCK_BOOTTIME) time->tv_sec -= before;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)
    slept = os.open(c.root + "/slept", os.O_CREAT | os.O_WRONLY)
    os.pwrite(slept, bytes(8), 0)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    os.environ.update(LD_PRELOAD=c.root + "/clock.so", SLEPT=c.root + "/slept")
    c.start(*sequencers)
    del os.environ["LD_PRELOAD"]
    c.up(*[node for node in c.nodes if node not in sequencers])
    c.fund("bank-a", 1000)
    ends = int((time.time() + 15) * 1e6)
    c.call("bank-a", "set-mandates", grantor="bank-a", grant=[dict(grantee="bank-b", instruments=["EUR"], limit=1000, expires_at=ends)])

    c.send_signal(signal.SIGSTOP, *c.nodes)
    time.sleep(PAUSE_S)
    if os.environ.get("CONTROL") != "1":
        os.pwrite(slept, PAUSE_S.to_bytes(8, "little"), 0)
    c.send_signal(signal.SIGCONT, *c.nodes)
    time.sleep(float(os.environ.get("WAIT_S", 5)))
    answer = c.submit("bank-b", "late", leg("bank-a", "bank-b", 1000))
    if outcome(answer) == "COMMITTED":
        raise Broken("the ledger's time is %.0f s behind every clock, and a mandate that ended %.0f s ago has moved 1000 EUR"
                     % (time.time() - int(answer["offset"]) / 1e6, time.time() - ends / 1e6))
    assert outcome(answer) == "ABORTED NO_MANDATE", answer
    return "the mandate had ended, and the ledger's time is %.1f s behind" % (time.time() - int(answer["offset"]) / 1e6)


run(scenario)
