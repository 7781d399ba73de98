#!/usr/bin/env python3
"""R12: a statement "lists every movement and every fail" of its business date. docs/integrate/statements.md: `fails` has "each leg that did not"
commit, and "a matched offer is listed by the instruction through which it settles". ledger.proto: an offer falls due "at `settle_from`, or else
when [it was] made".

Two banks make same-day offers, with `--settle-by` today and no `--settle-from`, as the README's offers have none. They match, the seller is short,
and the trade expires at the close. The day's final statement says "Fails: 0" at both banks. The fail turns up in the statement of the next
business day, on which the trade was never due.

The cause: `Statement::was_due` (crates/harbourline/src/commands/reading/statement.rs) is false for whatever has no `settle_from`, so it is never
`UNSETTLED`. Its expiry has the offset of the close itself, and `statement_period` (crates/ledger/src/calendar/dates.rs) ends the day one
microsecond before that.

CONTROL=1 adds `--settle-from` with the same day."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def now():
    return int(time.time() * SECOND)


def sleep_until(offset):
    time.sleep(max(0, (offset - now()) / SECOND))


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def ask(c, party, *words):
    return json.loads(c.cli(*words, "--as", party, "--json"))


def set_days(c, *seconds):
    """Days from 2031-03-03 on, of these lengths, the first of which is open now. Returns their closes."""
    days, opening = [], now() - SECOND
    for number, length in enumerate(seconds):
        close = opening + length * SECOND
        days.append({"date": f"2031-03-{int(3 + number):02d}", "opens_at": opening, "cash_cut_off": close, "closes_at": close})
        opening = close + SECOND
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": days}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    for bank in "bank-a", "bank-b":
        assert until(lambda: len(c.call(bank, "calendar")["days"]) == len(days), 10)  # noqa: B023
    return [day["closes_at"] for day in days]


def sell(c, reference, *terms):
    return ask(c, "bank-b", "offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", reference, *terms)


def buy(c, reference, *terms):
    return ask(c, "bank-a", "offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", reference, *terms)


def offer(c, party, reference):
    return ask(c, party, "offers", "show", reference)


def scenario():
    c = cluster()
    c.fund("bank-a", 10_000)
    monday, _ = set_days(c, 10, 3600)
    terms = ["--for", "9950 EUR", "--settle-by", "2031-03-03"] + ["--settle-from", "2031-03-03"] * CONTROL
    sell(c, "S", *terms), buy(c, "P", *terms)
    assert until(lambda: offer(c, "bank-a", "P")["state"] == "STATE_PENDING", 5) and now() < monday
    sleep_until(monday + 3 * SECOND)
    for party, reference in ("bank-a", "P"), ("bank-b", "S"):
        assert offer(c, party, reference)["state"] == "STATE_EXPIRED"
        first, second = (ask(c, party, "statement", date) for date in ("2031-03-03", "2031-03-04"))
        assert first["final"]
        if not first["fails"]:
            later = [(it["amount"], it["instrument"], it["reason"]) for it in second["fails"]]
            raise Broken(f"a matched trade for Monday failed, and Monday's final statement of {party} has no fail. Tuesday's has {later}")
    return "Monday's statement lists Monday's fail"


run(scenario)
