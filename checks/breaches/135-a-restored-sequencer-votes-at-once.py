#!/usr/bin/env python3
"""A sequencer whose hypervisor says that it runs on from a snapshot may have forgotten commits, so it must hear all the others before it counts again.
Here a plain file stands in for /dev/vmclock0, and its generation changes while one sequencer is down. Nothing is really put back.
It needs a C compiler. This case is fixed."""
from harness import *

REDIRECT = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    return syscall(SYS_openat, AT_FDCWD, strcmp(path, "/dev/vmclock0") ? path : getenv("VMCLOCK"), flags, mode);
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/redirect.so", "-"], input=REDIRECT.encode(), check=True)
    device = os.open(c.root + "/vmclock0", os.O_CREAT | os.O_WRONLY)
    os.pwrite(device, b"VCLK".ljust(24, b"\0") + (1 << 8).to_bytes(8, "little") + bytes(4064), 0)
    os.environ.update(LD_PRELOAD=c.root + "/redirect.so", VMCLOCK=c.root + "/vmclock0")
    c.start("sequencer-0")
    del os.environ["LD_PRELOAD"]
    c.up(*[node for node in c.nodes if node != "sequencer-0"])
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    assert c.becomes_ready("sequencer-0", 60)
    c.kill("sequencer-2")
    c.settle("bank-a", "before", leg("bank-a", "bank-b", 1))

    os.pwrite(device, (1).to_bytes(8, "little"), 104)
    if not until(lambda: "sequencer-2 to answer" in (c.health("sequencer-0").get("waiting_for") or ""), 20):
        raise Broken("the restored sequencer makes a majority without having heard the third")
    c.up("sequencer-2")
    assert until(lambda: all(c.health(node)["ready"] for node in c.nodes), 60)
    c.settle("bank-a", "after", leg("bank-a", "bank-b", 1))
    return "the restored sequencer waited for the third, and then trades went on"


run(scenario)
