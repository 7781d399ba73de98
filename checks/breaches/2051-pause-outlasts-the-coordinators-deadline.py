#!/usr/bin/env python3
"""docs/integrate/instructions.md: "The earliest of the sides' and the coordinator's times counts", and after an abort the sides pause "never for over
half of the time that is left."

A coordinator that is no side gives the earliest deadline. Eight attempts abort, since the payer spends its cash just after each release. It is then
funded for good, with 9 s left. The sides pause for 12.8 s all the same, and the matched, funded trade expires.

The cause: `MatchState::deadline` (participant/src/matching.rs) knows only the times in allegements, and such a coordinator sends none.
With CONTROL=1 the payee has the earliest deadline, and the trade settles."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    c.grant("central-bank", "bank-a", "EUR")
    terms = {"coordinator": "registrar", "trade_id": "t1"}
    status = lambda: c.call("bank-a", "instruction", party="bank-a", **terms)
    aborts = lambda: sum(bool(it.get("problem")) for it in status()["attempts"])

    def amend(party, **change):
        assert "error" not in (answer := c.call(party, "amend-instruction", party=party, **terms, **change)), answer

    assert "error" not in c.call("registrar", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    amend("registrar", hold="HOLD_ON")
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **terms)
    for n in range(8):
        time.sleep(0.7 + 0.05 * 2**n)  # Until the payer has released.
        c.settle("bank-a", f"out-{n}", leg("bank-a", "central-bank", 100))
        amend("registrar", hold="HOLD_OFF")
        assert until(lambda: aborts() > n, 10), status()  # noqa: B023
        amend("registrar", hold="HOLD_ON")
        c.settle("central-bank", f"back-{n}", leg("central-bank", "bank-a", 100))
    amend("bank-b" if os.environ.get("CONTROL") == "1" else "registrar", settle_by=int((time.time() + 9) * 10**6))
    amend("registrar", hold="HOLD_OFF")
    if not until(lambda: status()["state"] == "STATE_SETTLED", 15):
        raise Broken("the trade was matched and funded for its last 9 s, had no attempt in that time, and is {}".format(status()["state"]))
    return "it settled in time"


run(scenario)
