#!/usr/bin/env python3
"""A node that has kept its disk catches up by itself.

As the second script of 4044, but the archive has a budget, and the log of the stop exceeds a quarter of that. With CONTROL=1 the copy is never started.

Cause: the archive is pruned behind the backups that the thief's copy reports. No grace within the budget could mend this case."""
from harness import Broken, run
from robbed import back_after_a_theft


def scenario():
    c = back_after_a_theft("archive_bytes = 20000000", 100)
    if c.becomes_ready("bank-a", 40):
        return "the node serves under its new keys"
    reason = c.health("bank-a")["waiting_for"]
    assert "BACKUP_UNVOUCHED" in reason, reason
    raise Broken("the real node has kept its disk, and waits for " + reason)


run(scenario)
