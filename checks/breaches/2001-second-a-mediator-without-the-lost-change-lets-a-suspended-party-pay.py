#!/usr/bin/env python3
"""A suspension that was confirmed stays in force.

As the second run of 2001, but one of the two mediators has lost its disk too. The members and the other mediator come back with the
suspension on their disks, and yet the party pays. With CONTROL=1 both mediators keep their disks.

Cause: a copy that comes after `resume-log` is not used, and `misses_a_change` (mediator/src/node.rs) stops only a mediator that has one."""
import os

from harness import Broken, run
from lost_change import payment_before_it_is_repeated, resumed_after_a_lost_suspension


def scenario() -> str:
    c, _ = resumed_after_a_lost_suspension(are_readers_away=True, wiped=() if os.environ.get("CONTROL") else ("mediator-0",))
    paid = payment_before_it_is_repeated(c)
    if paid == "COMMITTED":
        raise Broken("the suspended party has paid, although three running nodes have its suspension")
    return "the suspended party's payment is " + paid


run(scenario)
