#!/usr/bin/env python3
"""A13, A14, A18 (docs/integrate/events.md): the nodes pay every holder by themselves, and a payment waits for the holder's node.

A holder loses a seed that has been announced, and gives it up as docs/operate/governance.md, "A lost seed", says. A coupon falls due
meanwhile. The holder's node comes back and trades, but that coupon is never paid, and the holder is shown no such event. The manual has
the others "repeat the mandates and instructions that they sent", but no call repeats a payment: announcing the event again changes nothing,
an amendment or a cancellation is refused, and a restart of the issuer's node does not help.

Cause: the terms of a payment go to the holder once, with its allegement (`allege` in participant/src/snapshot/submissions/follow_up.rs).
That the log has it sets `alleged_at`, and `MatchState::allege_at` (matching.rs) never asks for another. A rotation that gives the
recipient's keys up as lost (`on_amendment`, core/registry.rs) does not reset it. The payment has no deadline and makes no attempt, so no `ID.2` follows.

With CONTROL=1 there are the same two rotations, and no seed is lost."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("bank-a", "bank-b")
    c.up()
    give(c, "registrar", 1000), give(c, "bank-a/client-7", 100, "XS1"), give(c, "bank-b", 50, "XS1")
    c.kill("bank-a")
    rotate(c, "bank-a", loses_seed=not CONTROL)
    record_at = c.now("registrar")
    ok(coupon(c, "C1", record_at))
    assert until(lambda: holds(c, "bank-b") == 50, 20)
    time.sleep(4)
    rotate(c, "bank-a")
    c.up("bank-a")
    give(c, "bank-a", 1)  # It trades again.
    is_paid = lambda: holds(c, "bank-a/client-7") == 100
    if not until(is_paid, 15):
        ok(coupon(c, "C1", record_at))  # All that the issuer can repeat.
        c.kill("registrar"), c.up("registrar")
    if not until(is_paid, 25):
        raise Broken(f"40 s after its node came back, bank-a/client-7 has {holds(c, 'bank-a/client-7')} of its coupon of 100. The issuer has {open_instructions(c, 'registrar')}, and the holder has {open_instructions(c, 'bank-a')} and the event {event(c, 'bank-a', 'C1')}")
    return "the holder was paid once its node was back"


run(scenario)
