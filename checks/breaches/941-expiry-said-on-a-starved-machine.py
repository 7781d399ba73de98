#!/usr/bin/env python3
"""docs/instructions.md: "An instruction whose time runs out under overload has failed with OVERLOADED_UNTIL_DEADLINE, and has not expired."
This is the script of bug 209, on six cores that other processes keep busy. It depends on timing."""
import os, runpy, subprocess, sys
from pathlib import Path

CORES, BUSY_PROCESSES = 6, 18
BUSY_WHILE_THE_PARENT_LIVES = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"

cores = sorted(os.sched_getaffinity(0))[:CORES]
if len(cores) < CORES:
    print("COULD NOT RUN: it needs %d cores" % CORES)
    sys.exit(2)
os.sched_setaffinity(0, cores)
# Linux may share the processors among process groups first, so each has its own.
busy = [subprocess.Popen([sys.executable, "-c", BUSY_WHILE_THE_PARENT_LIVES], start_new_session=True) for _ in range(BUSY_PROCESSES)]
try:
    runpy.run_path(str(Path(__file__).with_name("209-expiry-said-under-overload.py")))
finally:
    for process in busy:
        process.kill()
