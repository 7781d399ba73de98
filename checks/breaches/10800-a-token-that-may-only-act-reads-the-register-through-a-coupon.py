"""A token that may act for an issuer, and may not read it, learns the register's total and its number of holders.

Promise: S16 (`read` and `act` imply nothing of each other), with A20 and C22 (only the issuer reads a register).
Trigger: with such a token, announce a coupon of 1/1 (the issuer needs no cash) and repeat the call. `balances` and `events`
are refused to that token, but the answer has `due`, `paid`, `payments` and `unpaid`. `record_at` may be any moment of the last hour.
Cause: crates/participant-node/src/service/events.rs, `announce_event`, returns the whole `EventStatus`. Every other change
goes through service/withheld.rs, which has nothing for events.
"""

import time

from custody import CONTROL, call_with, consortium, issue, ok, open_account, token
from harness import Broken, run, until


def scenario():
    c = consortium()
    open_account(c, "bank-b/client-7")
    issue(c, "bank-a", 700_001), issue(c, "bank-b/client-7", 30_102), issue(c, "bank-b", 4)
    only_acts = token(c, "registrar", act=["registrar"], read=[])
    for path in "events", "balances":
        assert call_with(c, "registrar", only_acts, path, party="registrar")["error"]["code"] == "PERMISSION_DENIED"
    time.sleep(0.3)
    now, rate = c.now("registrar"), {"numerator": 1, "denominator": 1}
    coupon = {"party": "registrar", "event_id": "C1", "kind": "KIND_COUPON", "instrument": "XS1", "currency": "EUR", "rate": rate, "record_at": now, "pay_from": now}
    if CONTROL:
        ok(c.call("registrar", "announce-event", **coupon))
        seen = [call_with(c, "registrar", only_acts, "events", party="registrar")]
    else:
        seen = [ok(call_with(c, "registrar", only_acts, "announce-event", **coupon))]
        assert until(lambda: c.call("registrar", "events", party="registrar")["events"][0]["filed"], 20)
        seen.append(ok(call_with(c, "registrar", only_acts, "announce-event", **coupon)))
    for answer in seen:
        if int(answer.get("due", 0)) or int(answer.get("payments", 0)):
            raise Broken(f"a token that may not read the issuer was told that {answer['payments']} accounts hold {answer['due']} of XS1 (the register has 3 and 730107)")
    return "a token that may only act was told nothing of the register"


run(scenario)
