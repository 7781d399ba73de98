#!/usr/bin/env python3
"""docs/integrate/offers.md: an offer stands until it settles, expires or is cancelled by its party. This is what the fix of 2607 leaves.

Twins of format 5 drift as in 2607, and every node then gets this build. bank-a makes 200 offers, and cancels one. After `govern upgrade`,
both twins also show another as cancelled, which `OFFERS_DIFFER` names.

Cause: the cancellation named a number that the twin had given to another offer. No store says which was meant, so the repair takes the stricter
side (participant/src/core/offer/restatements.rs). Needs $FORMAT_5_HARBOURLINE. CONTROL=1 cancels after the upgrade."""
import os
import time

from drift import at_both, drifted_twins, offer, states
from harness import Broken, run, until

CONTROL, REFERENCES, MEANT = bool(os.environ.get("CONTROL")), [f"P-{number}" for number in range(200)], "P-100"


def scenario():
    c = drifted_twins()

    def agree():
        return len({it["number"] for it in at_both(c, MEANT)}) == 1

    def upgrade():
        c.cli("govern", "upgrade")
        assert until(agree, 30), "the twins were not repaired"
        time.sleep(5)

    for reference in REFERENCES:
        assert "error" not in c.call("bank-a", "make-offer", **offer("bank-a", reference, 100))
    assert not agree(), "the twins have not drifted"
    if CONTROL:
        upgrade()
    assert c.call("bank-a", "cancel-offer", party="bank-a", reference=MEANT)["state"] == "STATE_CANCELLED"
    if not CONTROL:
        upgrade()
    shown = {it: c.call("bank-a", "offer", party="bank-a", reference=it)["state"] for it in REFERENCES if it != MEANT}
    if others := {it: states(c, it) for it, state in shown.items() if state != "STATE_UNMATCHED"}:
        raise Broken(f"bank-a cancelled only {MEANT}, and after the repair the twins show {others}")
    return "only the offer that was meant is cancelled"


run(scenario)
