#!/usr/bin/env python3
"""docs/instructions.md: "An instruction whose time runs out under overload has failed with OVERLOADED_UNTIL_DEADLINE, and has not expired."
This is the script of bug 209, on six cores that other processes keep busy. Every node still gets turns, so no funded trade may expire.
The second script has one that gets none. It depends on timing. This case is fixed."""
import os, runpy, subprocess, sys, threading
from pathlib import Path

CORES, BUSY_PROCESSES, STARVED_S = 6, 18, 20
BUSY_WHILE_THE_PARENT_LIVES = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"

cores = sorted(os.sched_getaffinity(0))[:CORES]
if len(cores) < CORES:
    print("COULD NOT RUN: it needs %d cores" % CORES)
    sys.exit(2)
os.sched_setaffinity(0, cores)
busy, timers = [], []


def starve(is_on):
    while busy:
        busy.pop().kill()
    # Linux may share the processors among process groups first, so each has its own.
    for _ in range(BUSY_PROCESSES if is_on else 0):
        busy.append(subprocess.Popen([sys.executable, "-c", BUSY_WHILE_THE_PARENT_LIVES], start_new_session=True))


# The cores are starved only while trades are open, because a development build cannot even start on starved ones.
def when_the_clock_starts():
    while timers:
        timers.pop().cancel()
    starve(True)
    timers.append(threading.Timer(STARVED_S, starve, [False]))
    timers[0].start()


runpy.run_path(str(Path(__file__).with_name("209-expiry-said-under-overload.py")), {"WHEN_THE_CLOCK_STARTS": when_the_clock_starts})
