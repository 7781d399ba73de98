#!/usr/bin/env python3
"""A change of governance that the object store has missed comes back after the loss of the log, if a running node had read it.

While the object store is away, governance suspends a party. The sequencers' disks are lost, and so is the governor's copy. The log is
resumed once the change's signature has lapsed. The members had read the change and are running, yet the party can trade again.

Cause: a member kept only the registry that results, and `resume-log` took copies only from a governor's folder.

In the second run every reader is away, and the command says that nothing came back. Once they are back, nothing may settle until the
change has been repeated. This case is fixed."""
import time

from disaster import all_ready
from harness import Broken, leg, outcome, run, until
from lost_change import (
    MEMBERS,
    payment_before_it_is_repeated,
    resumed_after_a_lost_suspension,
)


def payment_after_the_loss(are_readers_away: bool) -> tuple[str, str]:
    c, said = resumed_after_a_lost_suspension(are_readers_away)
    if are_readers_away:
        if payment_before_it_is_repeated(c) == "COMMITTED":
            raise Broken("the suspended party trades, although the mediators have its suspension")
        c.cli("govern", "suspend", "--party", "bank-a")
    assert until(lambda: all_ready(c) and all("LOG_ABANDONED" in c.log(it) for it in MEMBERS) and all_ready(c), 60)
    time.sleep(2)
    paid = outcome(c.submit("bank-a", "after", leg("bank-a", "central-bank", 1000)))
    c.kill(*c.nodes)
    return paid, said


def scenario() -> str:
    paid, said = payment_after_the_loss(are_readers_away=False)
    if "SUSPENDED" not in paid:
        raise Broken(f"the suspended party's payment is {paid}. resume-log said: {said}")
    assert "has got 1 of its changes back" in said, said
    paid, said = payment_after_the_loss(are_readers_away=True)
    assert "SUSPENDED" in paid and "No later change to the registry" in said, (paid, said)
    return "the members handed the change back, and while they were all away nothing settled without it"


run(scenario)
