#!/usr/bin/env python3
"""docs/limits.md: four or six sequencers survive the loss of one and a jump of a survivor's clock. Ordering should go on within 2 s.

One sequencer of four is dead, and the leader's wall clock steps ahead under load. Nothing settles for seconds. It takes some tries.

Cause: a leader that has lost time wants the word of every replica (`note_lapse` in crates/sequencer/src/consensus/rollback/contact.rs). It gives
up only after 3 s, and then stands back although it has the longest log. It needs a C compiler. With CONTROL=1 no clock steps."""
import itertools
import os
import subprocess
import sys
import threading
import time

from harness import Broken, Cluster, leg, outcome, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *step;
__attribute__((constructor)) static void begin(void) {
    step = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("STEP"), O_RDONLY), 0);
    real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) begin();
    int result = real(id, t);
    if (id == CLOCK_REALTIME) {
        long ns = t->tv_sec * 1000000000L + t->tv_nsec + *step;
        t->tv_sec = ns / 1000000000L, t->tv_nsec = ns % 1000000000L;
    }
    return result;
}
"""


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root + "/clock.so", "-xc", "-"], input=CLOCK, text=True, check=True)
    for node in SEQUENCERS:
        with open(f"{c.root}/{node}.step", "wb") as file:
            file.write(bytes(8))
        os.environ.update(LD_PRELOAD=c.root + "/clock.so", STEP=file.name)
        c.start(node)
        del os.environ["LD_PRELOAD"]
    c.up(*[node for node in c.nodes if node not in c.processes])
    c.kill(SEQUENCERS[0])
    numbers = itertools.count()
    commits: list[float] = []

    def issue() -> None:
        while True:
            if outcome(c.submit("central-bank", f"t{next(numbers)}", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))) == "COMMITTED":
                commits.append(time.time())

    def leaders() -> list[str]:
        return [node for node in SEQUENCERS[1:] if c.health(node).get("leader")]

    def time_to_settle() -> float:
        began = time.time()
        assert until(lambda: commits and commits[-1] > began + 0.3, 30), "nothing settles"
        return time.time() - began

    for _ in range(8):
        threading.Thread(target=issue, daemon=True).start()
    for step in range(1, 31):
        time.sleep(2)
        time_to_settle()
        for node in [] if os.environ.get("CONTROL") else leaders():
            with open(f"{c.root}/{node}.step", "r+b") as clock:
                clock.write((400 * 10**6).to_bytes(8, sys.byteorder))
                clock.flush()
                if (took := time_to_settle()) > 3:
                    raise Broken(f"nothing settled for {took:.1f} s after step {step} of the leader's clock")
                clock.seek(0)
                clock.write(bytes(8))
    return "trades went on after each step"


run(scenario)
