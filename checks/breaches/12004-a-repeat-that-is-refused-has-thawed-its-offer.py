#!/usr/bin/env python3
"""C14: errors other than UNAVAILABLE and INTERNAL "mean this try changed nothing". C29: after a resumption a repeat of an offer thaws it, "applies a stated hold and lifts none".
O35: nothing settles by a frozen offer "until its owner gives it again".

Trigger: a seller raises a matched offer's priority, and holds it. Its release is lost with the log. It gives the offer again as its own records have it: with the high priority,
and no hold. The answer is ID_CONFLICT, "Take a new reference only for another trade". But the call has thawed the offer. Lifting the hold, which "thaws nothing", then settles it.

Cause: while the offer is frozen, `MakeOffer::step` (crates/participant/src/commands/offers.rs) lets a repeat have any hold, and sends the thaw. Once that is in the log, the same call
is judged by `check_repeats` again, now with its hold. It then has neither the first controls nor the present ones.

CONTROL=1 leaves the priority as it was made."""
from depot import CONTROL, give, holds, ledger, ok
from disaster import copy_disks, go_on_from_the_copies
from harness import FAR, Broken, run, until


def scenario():
    c = ledger("bank-a", "bank-b")
    c.up()
    give(c, "bank-a", 10, "XS1")
    name, terms = {"party": "bank-a", "reference": "r"}, {"instrument": "XS1", "quantity": 10, "settle_by": FAR}
    sell = lambda **more: c.call("bank-a", "make-offer", **name, **terms, counterparty="bank-b", direction="DIRECTION_DELIVER", **more)
    buy = lambda: ok(c.call("bank-b", "make-offer", party="bank-b", reference="r", **terms, counterparty="bank-a", direction="DIRECTION_RECEIVE"))
    is_frozen = lambda: any(it["kind"] == "KIND_FROZEN" and not it["account"] for it in ok(c.call("bank-a", "offer", **name))["waiting_for"])
    priority = {} if CONTROL else {"priority": "PRIORITY_HIGH"}
    ok(sell())
    ok(c.call("bank-a", "amend-offer", **name, hold="HOLD_ON", **priority))
    buy()
    copy_disks(c)
    ok(c.call("bank-a", "amend-offer", **name, hold="HOLD_OFF"))
    go_on_from_the_copies(c)
    c.before("submit")
    buy()
    assert is_frozen()
    code = sell(**priority).get("error", {}).get("code")
    if code and not is_frozen():
        ok(c.call("bank-a", "amend-offer", **name, hold="HOLD_OFF"))
        then = "settled" if until(lambda: holds(c, "bank-b", "XS1") == 10, 5) else "stayed open"
        raise Broken(f"the repeat failed with {code}, and yet it thawed the offer, which {then} once its hold was lifted")
    return f"the repeat's answer was {code or 'a success'}, and the offer is {'frozen' if is_frozen() else 'thawed'}"


run(scenario)
