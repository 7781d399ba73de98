#!/usr/bin/env python3
"""One site of three is lost, and trades go on. Then a surviving sequencer's wall clock steps ahead by 130 ms, which is just over the offset at
which ntpd steps. Trades must go on within 20 s. It needs a C compiler, and only that one process sees the step. With CONTROL=1 no clock steps.

The bug is left only with three or five sequencers. This case is fixed."""
import os
import subprocess
import sys
import time

from harness import run
from sites import CONTROL, Payments, cluster, sequencers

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
    c = cluster()
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root + "/clock.so", "-xc", "-"], input=CLOCK, text=True, check=True)
    for node in c.nodes:
        if node.startswith("sequencer"):
            with open(f"{c.root}/{node}.step", "wb") as file:
                file.write(bytes(8))
            os.environ.update(LD_PRELOAD=c.root + "/clock.so", STEP=file.name)
            c.start(node)
            del os.environ["LD_PRELOAD"]
    payments = Payments(c)
    payments.lose_a_site()
    if not CONTROL:
        with open(f"{c.root}/{sequencers(c)[-1]}.step", "r+b") as file:
            file.write((130 * 10**6).to_bytes(8, sys.byteorder))
    time.sleep(1)
    payments.must_flow_within(20, "one clock stepped by 130 ms")
    return "trades go on after the loss of a site and a step of a clock"


run(scenario)
