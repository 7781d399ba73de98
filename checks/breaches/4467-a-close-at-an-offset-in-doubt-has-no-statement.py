#!/usr/bin/env python3
"""docs/integrate/statements.md: consecutive statements leave no commit out.

A day closes. Old disks with a slow clock then go on unnoticed over the same offsets, and bank-a reads that branch. The real disks come back,
and the log is resumed. That day and the next must have their statements, each with its own movements. It needs a C compiler."""
import json
import os
import re
import shutil
import signal
import subprocess
import time

from days import day, set_calendar, sleep_until
from harness import Broken, Cluster, leg, run, until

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
    c.settle("central-bank", "today", leg("central-bank", "central-bank", 70, kind="KIND_ISSUE"))
    assert time.time() < now + 18, "the day has closed too soon"
    sleep_until(now + 19)
    c.settle("central-bank", "tomorrow", leg("central-bank", "central-bank", 5, kind="KIND_ISSUE"))
    sleep_until(now + 32)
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
    found = []
    for one in date, day(1):
        said = c.cli("statement", one, "--json", "--as", "central-bank", check=False)
        if '"error"' in said:
            raise Broken("the statement fails: " + said)
        found.append([[int(line["amount"]) for line in json.loads(said)[part]] for part in ("opening", "movements", "closing")])
    if found != [[[], [70], [70]], [[70], [5], [75]]]:
        raise Broken(f"the statements have {found}")
    return "both days have their statements"


run(scenario)
