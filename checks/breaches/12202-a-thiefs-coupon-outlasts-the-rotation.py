#!/usr/bin/env python3
"""S11, O56 (SECURITY.md; docs/operate/governance.md, Rotating keys): a rotation and the steps after a theft shut the thief out.
Step 4 is to list what the parties have open, and to end what they did not give.

A thief has a copy of an issuer's keys, and so a token. It announces a coupon of a million on a bond that its accomplice holds, due at
once. The issuer has no cash, so nothing moves. The operator rotates the keys, replaces `token.key`, and finds the payment among the
instructions. But no call ends it: `cancel-instruction`, a hold and `cancel-event` are all refused, governance has no command for it, and it has no
deadline. When the issuer is next given cash, however much later, it goes to the accomplice.

The thief's unmatched offer was in none of the lists that step 4 named. Left standing, it delivers the issuer's own bonds for nothing.

Cause: `events::judge` (participant/src/events.rs) refuses a cancellation from `pay_from` on, whatever has been paid, and a filed payment takes no
change. Unlike `resume-log`, a rotation freezes nothing that was given under the old keys.

With CONTROL=1 the thief leaves an ordinary instruction, which step 4 ends."""

import os
import time

from depot import CONTROL, coordinate, coupon, give, holds, instruct, ledger, ok
from harness import FAR, Broken, leg, run, until


def offer(c, party, direction, counterparty):
    ok(c.call(party, "make-offer", party=party, reference="X", direction=direction, counterparty=counterparty, instrument="XS1", quantity=50, settle_by=FAR))


def scenario():
    c = ledger("accomplice")
    c.up()
    give(c, "accomplice", 1, "XS1")
    give(c, "registrar", 50, "XS1")
    c.grant("registrar", "central-bank", "EUR")

    # The thief.
    if CONTROL:
        for side in "registrar", "accomplice":
            instruct(c, side, "registrar", "theft", leg("registrar", "accomplice", 10**6))
        coordinate(c, "registrar", "theft", "registrar", "accomplice")
    else:
        ok(coupon(c, "theft", c.now("registrar"), rate=(10**6, 1)))
        offer(c, "registrar", "DIRECTION_DELIVER", "accomplice")
    time.sleep(3)

    # The operator.
    c.cli("govern", "rotate-keys", "registrar", "--overlap", "1m")
    rotated = time.time()
    with open(c.dir + "/nodes/registrar/keys/token.key", "w") as file:
        file.write(os.urandom(32).hex() + "\n")
    c.kill("registrar")
    c.up("registrar")
    token = c.cli("token", c.dir + "/nodes/registrar/node.toml", "--act", "registrar").split()[0]
    headers = c.headers
    c.headers = lambda party: {"authorization": "Bearer " + token} if party == "registrar" else headers(party)
    refusals = []
    for it in ok(c.call("registrar", "instructions", party="registrar"))["instructions"]:
        named = {"party": "registrar", "coordinator": it["coordinator"], "trade_id": it["trade_id"]}
        answers = [c.call("registrar", "amend-instruction", hold="HOLD_ON", **named), c.call("registrar", "cancel-instruction", **named)]
        if it.get("event_id"):
            answers.append(c.call("registrar", "cancel-event", party="registrar", event_id=it["event_id"]))
        refusals += [answer["error"]["code"] for answer in answers if "error" in answer]
    for it in ok(c.call("registrar", "offers", party="registrar")).get("offers", []):
        ok(c.call("registrar", "cancel-offer", party="registrar", reference=it["reference"]))
    time.sleep(max(0, rotated + 62 - time.time()))

    give(c, "registrar", 10**6)
    offer(c, "accomplice", "DIRECTION_RECEIVE", "registrar")
    until(lambda: holds(c, "accomplice") and holds(c, "accomplice", "XS1") > 1, 10)
    cash, bonds = holds(c, "accomplice"), holds(c, "accomplice", "XS1") - 1
    if cash or bonds:
        raise Broken(f"after the rotation, its overlap and the manual's steps, the accomplice gets {cash} EUR and {bonds} bonds. The hold and the two cancellations got {refusals}")
    return "the manual's steps ended what the thief had left"


run(scenario)
