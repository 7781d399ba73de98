#!/usr/bin/env python3
"""docs/integrate/instructions.md: time that runs out under overload ends as OVERLOADED_UNTIL_DEADLINE.

Other work takes the only core of the payee's node, and outranks it. Both sides send their instructions in time, and the payer has the cash.
It is told EXPIRED. With CONTROL=1 there is no other work, and the trade settles.

Cause: only a node itself reports its overload, and this one gets no turn to."""
import os
import subprocess
import sys

from harness import Broken, Cluster, leg, run, until

BUSY_WHILE_THE_PARENT_LIVES = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


def starve(c: Cluster, node: str) -> None:
    core = {max(os.sched_getaffinity(0))}
    for n in range(16):
        c.processes[f"busy-{n}"] = busy = subprocess.Popen([sys.executable, "-c", BUSY_WHILE_THE_PARENT_LIVES])
        os.sched_setaffinity(busy.pid, core)
    for thread in map(int, os.listdir(f"/proc/{c.processes[node].pid}/task")):
        os.sched_setaffinity(thread, core)
        os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    link = c.connect("bank-b")
    if not os.environ.get("CONTROL"):
        starve(c, "bank-b")
    name, legs, by = {"coordinator": "bank-a", "trade_id": "t"}, [leg("bank-a", "bank-b", 100)], c.now("bank-a") + 4 * 10**6
    c.send(link, "bank-b", "instruct", dict(name, party="bank-b", legs=legs, settle_by=by))
    assert "error" not in c.call("bank-a", "instruct", party="bank-a", legs=legs, settle_by=by, **name)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=by, **name)

    def state() -> str:
        return c.call("bank-a", "instruction", party="bank-a", **name)["state"]

    assert until(lambda: state() in ("STATE_SETTLED", "STATE_FAILED", "STATE_EXPIRED"), 30), state()
    if state() == "STATE_EXPIRED":
        raise Broken("a funded trade that both sides sent in time is EXPIRED, because one node was overloaded")
    return "the trade is " + state()


run(scenario)
