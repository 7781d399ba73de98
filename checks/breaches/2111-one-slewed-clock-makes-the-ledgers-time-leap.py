#!/usr/bin/env python3
"""An offset is the ledger's time, and no decision depends on a node's clock. The sequencers' clocks steer that time at one per cent
(docs/limits.md), and most participants can veto a leap. docs/operate/recovery.md tells operators to "have their clocks slewed, and
never stepped". (N1, C15, N165)

One follower of four boots with a clock that is 8 s slow. It is slewed right at chrony's default pace of one part in twelve. No clock is
ever ahead, and then all are right. At the next ordinary failover the ledger's time leaps 6 s ahead of every clock. So an instruction
that has 5 s left expires, and a payment that is given 5 s is REFUSED. The leap is most of the correction, which has no bound, and
takes a hundred times as long to be steered out.

Cause: a slew speeds the monotonic clock up too. A follower counts the log's time on by that clock, and `Clock::saw` in
crates/sequencer/src/replica/time/clock.rs lets the leader's entries pull that count back by one per cent at most. `Clock::read` then
stamps from it, however far it is from all wall clocks, and `make_up_lost_time` asks the members only about a count that is behind.

It needs a C compiler. With CONTROL=1 that clock stays 8 s slow."""
from harness import *

SLOW_S, SEQUENCERS = 8, [f"sequencer-{n}" for n in range(4)]
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    struct timespec wall;
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id != CLOCK_REALTIME && id != CLOCK_MONOTONIC) return failed;
    syscall(SYS_clock_gettime, CLOCK_REALTIME, &wall);
    long slewed = ((wall.tv_sec - BEGINS) * 1000000000L + wall.tv_nsec) / 12, behind = SLOW_S * 1000000000L - (slewed > 0 ? slewed : 0);
    long nanos = time->tv_sec * 1000000000L + time->tv_nsec - (behind > 0 ? behind : 0);
    time->tv_sec = nanos / 1000000000L, time->tv_nsec = nanos % 1000000000L;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    begins = int(time.time()) + 5
    defined = [f"-DSLOW_S={SLOW_S}", "-DBEGINS={}L".format(int(begins + 10**6 * (os.environ.get("CONTROL") == "1")))]
    subprocess.run(["cc", "-shared", "-fPIC", *defined, "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)
    os.environ["LD_PRELOAD"] = c.root + "/clock.so"
    c.start("sequencer-1")
    del os.environ["LD_PRELOAD"]
    c.up(*[node for node in c.nodes if node != "sequencer-1"])
    c.fund("bank-a", 100)
    issue = lambda **more: c.call("central-bank", "submit", submitter="central-bank", trade_id=f"t-{random.getrandbits(64):x}", wait=True,
                                  legs=[leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")], **more)
    ahead_s = lambda: int(issue()["offset"]) / 1e6 - time.time()
    leaders = lambda: [node for node in SEQUENCERS if c.health(node).get("leader")]
    time.sleep(begins + 12 * SLOW_S + 1 - time.time())

    before = ahead_s()
    for attempt in range(4):
        assert until(leaders, 30)
        leader, due = (leaders() or SEQUENCERS)[0], time.time() + 5
        names = {"party": "bank-a", "coordinator": "bank-a", "trade_id": f"waiting-{attempt}"}
        c.call("bank-a", "instruct", legs=[leg("bank-a", "central-bank", 1)], settle_by=int(due * 1e6), **names)
        c.kill(leader, number=signal.SIGTERM)
        c.up(leader)
        after = ahead_s()
        if after > 3:
            state, left = c.call("bank-a", "instruction", min_offset=issue()["offset"], **names).get("state"), due - time.time()
            raise Broken(f"all clocks are right, and a failover took the ledger's time from {before:+.1f} s to {after:+.1f} s: an instruction with {left:.1f} s left is {state}, and a trade that is given 5 s is {outcome(issue(expires_at=int((time.time() + 5) * 1e6)))}")
    return f"the ledger's time is within {abs(after):.1f} s of the clocks after four failovers"


run(scenario)
