#!/usr/bin/env python3
"""instructions.md, Waiting: after an abort the sides "pause for 0.1 s at first and 30 s at most, and never for over half of the time that is
left". dates.md: "An instruction with settle_from settles from opens_at until just before cash_cut_off if it has a leg in cash."

A delivery against payment is for today only: its date is the day's opening, and its deadline the day's close. Eight attempts abort, because
each time one side's funds have left when the other's come. Nine seconds before the cash cut-off both sides are funded for good. The nodes
pause through the cut-off, so the trade gets no further attempt, and can only expire at the close. No fault.

Cause: `MatchState::rested_at` (crates/participant/src/matching.rs) bounds the pause by the deadline alone, and not by the end of the
instruction's hours, as `halfway` beside it does.

CONTROL=1 makes the cut-off the deadline too."""
import datetime

from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    accounts = ("bank-a", "central-bank", "EUR"), ("bank-b", "registrar", "XS1")
    for account in accounts:
        c.grant(*account)
    start = time.time()
    at = lambda seconds: int((start + seconds) * 10**6)
    with open(c.root + "/calendar.json", "w") as file:
        today = str(datetime.datetime.now(datetime.UTC).date())
        json.dump({"days": [{"date": today, "opens_at": at(-60), "cash_cut_off": at(45), "closes_at": at(3600)}]}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    key, deadline = {"coordinator": "bank-a", "trade_id": "t1"}, at(45 if CONTROL else 3600)
    show = lambda: c.call("bank-a", "instruction", party="bank-a", **key)
    new_id = lambda: f"{random.getrandbits(64):x}"
    give = lambda party, issuer, what: c.settle(issuer, new_id(), leg(issuer, party, 100, what, kind="KIND_ISSUE"))
    take = lambda party, issuer, what: c.settle(issuer, new_id(), leg(party, issuer, 100, what))
    legs = [leg("bank-a", "bank-b", 100), leg("bank-b", "bank-a", 100, "XS1")]
    for party in "bank-a", "bank-b":
        c.call(party, "instruct", party=party, legs=legs, settle_from=at(-60), settle_by=deadline, **key)
    c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=deadline, **key)
    give(*accounts[0])
    for aborts in range(8):
        time.sleep(0.1 * 2 ** (aborts - 1) + 1 if aborts < 7 else max(7.4, start + 35.5 - time.time()))
        take(*accounts[aborts % 2])
        give(*accounts[1 - aborts % 2])
        assert until(lambda: [it["status"] for it in show()["attempts"][aborts:]] == ["STATUS_ABORTED"], 3), show()  # noqa: B023
    give(*accounts[1])
    left = start + 45 - time.time()
    assert left > 7, "the set-up took too long"
    if not until(lambda: show()["state"] == "STATE_SETTLED", left + 8):
        raise Broken("the trade was funded {:.0f} s before the cut-off, and got no attempt. It now waits for {}".format(left, [it["kind"] for it in show()["waiting_for"]]))
    return "the trade settled before the cut-off"


run(scenario)
