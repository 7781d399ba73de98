#!/usr/bin/env python3
"""docs/integrate/statements.md: "A matched offer is listed by the instruction through which it settles, and an unmatched one is not listed."

bank-b offers to deliver on Monday, and bank-a never answers. `offers show` says unmatched. Monday's statement lists both legs as `UNSETTLED`
all the same, just like a matched trade that has failed. An unmatched offer to receive is not listed, so a seller's fails are too high and
never agree with the buyer's.

The cause: an offer to deliver files its instruction when it is made (`file_offer` in crates/participant/src/core/offer/life_cycle.rs), and
`Statement::fails` (crates/harbourline/src/commands/reading/statement.rs) lists every instruction, whether or not a match ever bound it.

CONTROL=1 makes the unmatched offer one to receive."""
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
    monday, _ = set_days(c, 8, 3600)
    party, make = ("bank-a", buy) if CONTROL else ("bank-b", sell)
    make(c, "R", "--for", "9950 EUR", "--settle-from", "2031-03-03", "--settle-by", "2031-03-04")
    assert now() < monday
    sleep_until(monday + 2 * SECOND)
    statement = ask(c, party, "statement", "2031-03-03")
    assert statement["final"] and offer(c, party, "R")["state"] == "STATE_UNMATCHED"
    if fails := [(it["amount"], it["instrument"], it["reason"]) for it in statement["fails"]]:
        raise Broken(f"the party's only offer is unmatched, and its statement lists the fails {fails}")
    return "the unmatched offer is not listed"


run(scenario)
