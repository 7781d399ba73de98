#!/usr/bin/env python3
"""A24, A15 (docs/integrate/events.md): an announcement goes to every participant, and `events` lists every issuer's events with their state.

A member loses an announced seed, and gives it up as docs/operate/governance.md, "A lost seed", says. Meanwhile an issuer cancels one coupon and
announces its correction. For ever after, the member lists the cancelled one as announced, and does not know the other. Repeating both calls does not help.

Cause: `tell_events` (participant/src/snapshot/submissions/events.rs) sends `Announced` to the member and `Told` to itself in one submission, and
`TOLD_EVENTS` moves on although the member can never open its part. A rotation that gives keys up as lost does not move that cursor back, and a
repeated call is `Ruling::Met` (events.rs), which tells nobody.

With CONTROL=1 there are the same two rotations, and no seed is lost."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("bank-a")
    c.up()
    give(c, "bank-a", 100, "XS1")
    later = c.now("registrar") + 3600 * SECOND
    ok(coupon(c, "wrong", later, rate=(250, 1)))
    assert until(lambda: event(c, "bank-a", "wrong"), 10)
    c.kill("bank-a")
    rotate(c, "bank-a", loses_seed=not CONTROL)

    def correct():
        ok(c.call("registrar", "cancel-event", party="registrar", event_id="wrong"))
        ok(coupon(c, "right", later, rate=(25, 1)))

    correct()
    time.sleep(4)
    rotate(c, "bank-a")
    c.up("bank-a")
    correct()
    is_told = lambda: int(event(c, "bank-a", "wrong")["cancelled_at"]) and event(c, "bank-a", "right")
    if not until(is_told, 20):
        raise Broken("bank-a is back, and the issuer has repeated both calls. It shows the cancelled coupon with cancelled_at {}, and the one that stands as {}".format(event(c, "bank-a", "wrong")["cancelled_at"], event(c, "bank-a", "right")))
    return "the member knows of the cancellation and of the new coupon"


run(scenario)
