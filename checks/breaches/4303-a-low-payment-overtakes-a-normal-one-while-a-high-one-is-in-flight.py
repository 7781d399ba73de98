#!/usr/bin/env python3
"""N52, and docs/integrate/dates.md: "Any attempt that would leave an earlier instruction short is then POSTPONED for that quarter of a second".

A bank holds 200 and owes 100 three times: high, normal and low. The payees have dated the last two alike, and the low one's attempt comes a tenth of a
second sooner. If the high payment is in flight just then, the low one takes the cash, and the normal one stays unpaid. The two short pauses only place
the attempts: three payments that fall due together do the same by themselves now and then.

Cause: `would_overtake` in participant/src/core/instruction/contenders.rs adds what high instructions collect to what is reserved. One in flight does
both, so it counts twice. The low payment then seems unfunded, and so not to overtake, although `would_starve_high` counts once and lets it pay.
CONTROL=1 lets the high payment settle two seconds earlier."""
import os
import signal
import time

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))
PAYEES = ("high", "normal", "low")


def scenario():
    c = Cluster(dict.fromkeys(("central-bank", "bank", *PAYEES), 1), sequencers=4)
    c.up()
    c.fund("bank", 200)
    due = time.time() + 6
    for payee in PAYEES:
        coordinator, date = ("bank", due - (2.3 if CONTROL else 0.3)) if payee == "high" else (payee, due)
        terms = {"coordinator": coordinator, "trade_id": "t", "settle_by": FAR}
        for party in "bank", payee:
            controls = {"settle_from": int(date * 10**6)} if party == coordinator else {}
            controls.update({"priority": "PRIORITY_" + payee.upper()} if party == "bank" else {})
            assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank", payee, 100)], **terms, **controls)
        assert "error" not in c.call(coordinator, "coordinate", sides=["bank", payee], **terms)
    stop, go = signal.SIGSTOP, signal.SIGCONT
    for moment, number, node in (-0.4, stop, "high"), (-0.05, stop, "normal"), (0.1, go, "normal"), (0.4, go, "high"):
        time.sleep(due + moment - time.time())
        c.send_signal(number, node)
    assert until(lambda: sum(map(c.balance, PAYEES)) == 200, 15)
    paid = [payee for payee in PAYEES if c.balance(payee)]
    if paid != ["high", "normal"]:
        raise Broken(f"the cash went to {paid}")
    return f"the cash went to {paid}"


run(scenario)
