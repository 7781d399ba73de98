#!/usr/bin/env python3
"""A robbed node that is stopped until the rotation catches up by the log.

As the first script of 4044, but `retention.archive_ms` has its default, and the real node is stopped for 100 s. With CONTROL=1 the copy is never started.

Cause: the archive is pruned a minute behind whatever backups the thief's copy reports."""
from harness import Broken, run
from robbed import back_after_a_theft


def scenario():
    c = back_after_a_theft("", 100)
    if not c.becomes_ready("bank-a", 40):
        raise Broken("the real node has kept its disk, and waits for " + c.health("bank-a")["waiting_for"])
    return "the node serves under its new keys"


run(scenario)
