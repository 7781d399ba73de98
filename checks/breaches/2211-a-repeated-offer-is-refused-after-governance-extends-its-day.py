#!/usr/bin/env python3
"""offers.md: "MakeOffer is safe to repeat at either replica, and answers with the offer as it stands." dates.md: a date stands "for its close
as a deadline", and "A new calendar also counts for what is already waiting, so governance can extend a day that is under way."

Two banks make offers with `--settle-from TODAY --settle-by TODAY`. The seller is short. Governance extends the day by an hour, as it would
to let such trades settle. The seller gets its bonds within that hour, but the offers have expired at the old close. Before that, a repeat of
the very same command is refused with ID_CONFLICT. No fault.

Cause: the command line turns the date into the close of that moment (`Calendar::hours_of`, crates/ledger/src/calendar/dates.rs), and the
node keeps only that offset. It remembers a date's old openings (crates/participant/src/state/openings.rs), but not its old closes.

CONTROL=1 sets the longer day from the start."""
import datetime

from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    start, today = time.time(), str(datetime.datetime.now(datetime.UTC).date())
    at = lambda seconds: int((start + seconds) * 10**6)
    state = lambda: c.call("bank-a", "offer", party="bank-a", reference="r")["state"]

    def set_calendar(closes):
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [{"date": today, "opens_at": at(-60), "cash_cut_off": at(closes), "closes_at": at(closes)}]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")

    set_calendar(3610 if CONTROL else 10)
    terms = "--reference", "r", "--settle-from", today, "--settle-by", today
    sell = lambda **more: c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", *terms, "--as", "bank-b", **more)
    sell()
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", *terms, "--as", "bank-a")
    set_calendar(3610)
    time.sleep(1)
    repeat = sell(check=False)
    assert time.time() < start + 10, "the set-up took too long"
    time.sleep(start + 12 - time.time())
    c.fund("bank-b", 100, "XS1", "registrar")
    until(lambda: state() == "STATE_SETTLED", 5)
    if "ID_CONFLICT" in repeat:
        raise Broken("the same command got ID_CONFLICT after the day was extended. Funded within that day, the offer is " + state())
    return "the repeat was answered with the offer, which is now " + state()


run(scenario)
