#!/usr/bin/env python3
"""docs/integrate/statements.md: `fails` has "each leg that did not" commit, and `UNSETTLED` is what "at the close ... had neither settled nor ended".

bank-b owes 100 bonds for 9,950 EUR on Monday and has none. Monday's final statement lists the fail of 100 bonds and 9,950 EUR. On Tuesday
60 bonds come, and settle as a part. Monday's final statement, printed again, now says at both banks that only 60 bonds and 5,970 EUR failed.
The other 40 are in no line of it. Whoever prints a statement the next morning never sees the right figure.

The cause: `Statement::fails` (crates/harbourline/src/commands/reading/statement.rs) prints the legs that the instruction has now. Once it
has settled, `describe` (crates/participant/src/snapshot/queries/instructions.rs) gives those of the part that committed. The remainder is
another instruction, which was filed after the close, so `was_due` leaves it out.

CONTROL=1 brings all 100 bonds on Tuesday, so that there is no part."""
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


def failed_on_monday(c, party):
    statement, sums = ask(c, party, "statement", "2031-03-03"), {}
    assert statement["final"], statement
    for line in statement["fails"]:
        sums[line["instrument"]] = sums.get(line["instrument"], 0) + line["amount"]
    return sums


def scenario():
    c = cluster()
    c.fund("bank-a", 10_000)
    monday, _ = set_days(c, 10, 3600)
    terms = "--for", "9950 EUR", "--min-partial", "10", "--settle-from", "2031-03-03", "--settle-by", "2031-03-04"
    sell(c, "S", *terms), buy(c, "P", *terms)
    assert until(lambda: offer(c, "bank-a", "P")["state"] == "STATE_PENDING", 5) and now() < monday
    sleep_until(monday + 2 * SECOND)
    before = {party: failed_on_monday(c, party) for party in ("bank-a", "bank-b")}
    assert before["bank-b"] == {"XS1": -100, "EUR": 9950}, before
    c.fund("bank-b", 100 if CONTROL else 60, "XS1", "registrar")
    for party, reference in ("bank-a", "P"), ("bank-b", "S"):
        assert until(lambda: int(offer(c, party, reference)["settled_quantity"]) > 0, 20)  # noqa: B023
    after = {party: failed_on_monday(c, party) for party in before}
    if after != before:
        raise Broken(f"Monday's final statement had the fails {before}, and after Tuesday's part has {after}")
    return "Monday's fails are the same on Tuesday"


run(scenario)
