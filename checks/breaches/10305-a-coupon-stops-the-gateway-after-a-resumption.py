#!/usr/bin/env python3
"""X4, X16 (docs/integrate/iso20022.md): each payment of an event brings a seev.036, and with `--accept-gaps` the gateway goes on after a resumed log.

A coupon of 2.5% (a rate below one) has its record time while the log is halted, or in history that `resume-log` gives up. The issuer announces it again with the
ticket, and it is paid. The holder's gateway never gets past that payment. With `--accept-gaps` it winds back and tries again four times a second, for ever and across restarts.
Its bank gets no further message about anything.

Cause: `position_paid` (iso20022/src/reports/events.rs) reads the balance exactly at `record_at`, and allows only for `HISTORY_PRUNED`. The node answers
`OFFSET_ABANDONED`, which the gateway takes for its own place in the stream. `Client::balances_at` has the rule that it lacks.

With CONTROL=1 the log is resumed just the same, and the record time is before the history that is given up."""
from depot import *
from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway
from harness import Broken, run


def scenario():
    c = ledger("bank-a")
    c.up()
    give(c, "registrar", 1000), give(c, "bank-a", 4000, "XS1")
    gateway = Gateway(c, "bank-a")
    now = c.now("registrar")
    terms = "C1", now + (0 if CONTROL else 5 * SECOND), now + 5 * SECOND, (25, 1000)
    ok(coupon(c, *terms))
    assert until(lambda: gateway.got("seev.031"), 4), gateway.log()
    copy_disks(c)
    give(c, "registrar", 1)
    go_on_from_the_copies(c)
    ok(coupon(c, *terms))
    assert until(lambda: holds(c, "bank-a") == 100, 30)
    c.grant("bank-a", "central-bank", "EUR")
    c.settle("central-bank", "afterwards", leg("central-bank", "bank-a", 7, kind="KIND_ISSUE"))
    has_all = lambda: gateway.got("seev.036") and gateway.got("camt.054", "afterwards")
    for _ in range(3):
        if until(has_all, 10):
            return "the gateway has confirmed the coupon, and gone on"
        last = gateway.process.poll(), gateway.log().strip().splitlines()[-2:]
        if gateway.process.poll() is None:
            c.kill(gateway.name)
        try:
            gateway.start()
        except AssertionError:
            pass
    raise Broken(f"the coupon and a later payment have settled. After two restarts the gateway has sent {len(gateway.got('seev.036'))} seev.036 and {len(gateway.got('camt.054', 'afterwards'))} camt.054 of the later payment. Its exit code and last words: {last}")


run(scenario)
