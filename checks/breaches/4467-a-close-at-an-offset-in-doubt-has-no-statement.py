#!/usr/bin/env python3
"""docs/integrate/statements.md: consecutive statements leave no commit out.

A day closes. Old disks with a slow clock then go on unnoticed over the same offsets, and bank-a reads that branch. The real disks come back,
and the log is resumed. That day has no statement, even at a node that never saw the other branch. It needs a C compiler.
Cause: a node refuses an exact read at an offset that both histories may have used, so `offset_at` in crates/client/src/receipts.rs fails."""
import os
import re
import shutil
import signal
import subprocess
import time

from days import day, set_calendar
from harness import Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(3)]
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec -= 1000;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, "backup_interval_ms = 200")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)
    folders = [f"{c.dir}/nodes/{node}/data" for node in SEQUENCERS] + [c.dir + "/objects"]

    def swap(away, back):
        for folder in folders:
            os.rename(folder, folder + away)
            os.rename(folder + back, folder)

    def asked():
        return re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))

    def serves():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return c.health("central-bank")["ready"]

    c.up()
    c.fund("bank-a", 1000)
    now, date = int(time.time()), day()
    set_calendar(c, (date, now - 100, now + 18), (day(1), now + 18, now + 7200))
    c.kill("bank-a")
    time.sleep(2)
    others = [node for node in c.nodes if node != "bank-a"]
    c.send_signal(signal.SIGSTOP, *others)
    for folder in folders:
        shutil.copytree(folder, folder + "-old")
    c.send_signal(signal.SIGCONT, *others)
    time.sleep(30)
    c.kill(*others)

    swap("-real", "-old")
    os.environ["LD_PRELOAD"] = c.root + "/clock.so"
    c.start(SEQUENCERS[0])
    os.environ.pop("LD_PRELOAD")
    c.up(*SEQUENCERS[1:], "bank-a")
    assert c.grant("bank-a", "central-bank", "EUR", limit=7) < (now + 30) * 10**6, "the branches share no offsets"
    c.kill(*SEQUENCERS, "bank-a")

    swap("-old", "-real")
    c.start(*c.nodes)
    assert until(asked, 40), "the sequencers offer no way on"
    c.cli("govern", "resume-log", "--lost-after", asked().group(1))
    assert until(serves, 60)
    said = c.cli("statement", date, "--as", "central-bank", check=False)
    if "may both have used" in said:
        raise Broken("the statement fails: " + re.search(r"error\[.*", said).group())
    assert "error[" not in said, said
    return "the day has a statement"


run(scenario)
