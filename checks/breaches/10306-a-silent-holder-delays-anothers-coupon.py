#!/usr/bin/env python3
"""A17 (docs/integrate/events.md): "no holder's silence, freeze or refusal delays another's payment".

A custodian with 40,000 accounts is down. The issuer's cash comes after the coupon has been filed, as on the morning of a pay date, and covers everybody. Another
holder, whose node is up, waits about a minute for its five payments. That is several times as long as if the custodian were up and all 40,000 were really paid.
The wait grows with the silent holder's accounts. A suspended holder has the same effect.

Cause: `Waitlists::next_turn` (participant/src/scheduler/waitlists.rs) gives each payment a turn in order, although its holder has not even instructed. A turn in
which nothing can be sent keeps its place in the window until `PATIENCE` (250 ms) is over, and such turns widen the window to 256 at most. So about 700 are passed in a second.

With CONTROL=1 the custodian's node is up."""
from depot import *
from harness import Broken, run

ACCOUNTS, LIMIT = 40_000, 40


def scenario():
    c = ledger("custodian", "small-bank")
    c.up()
    register = c.root + "/register.csv"
    with open(register, "w") as file:
        file.write("owner,instrument,units\n")
        file.writelines([f"custodian/c{n},XS1,1\n" for n in range(ACCOUNTS)] + [f"small-bank/c{n},XS1,2\n" for n in range(5)])
    for holder in "custodian", "small-bank":
        c.cli("import", register, "--consent", "--as", holder)
    c.cli("import", register, "--as", "registrar")
    if not CONTROL:
        c.kill("custodian")
    ok(coupon(c, "C1", c.now("registrar")))
    assert until(lambda: event(c, "registrar", "C1")["filed"], 40)
    time.sleep(3)
    give(c, "registrar", ACCOUNTS + 10)
    funded = time.time()
    if not until(lambda: event(c, "small-bank", "C1")["paid"] == "10", LIMIT):
        raise Broken(f"the issuer has had the cash for {LIMIT} s and has paid {event(c, 'registrar', 'C1')['paid']} of it, while small-bank, whose node is up, waits behind a holder that is down")
    return f"small-bank was paid {time.time() - funded:.1f} s after the cash came"


run(scenario)
