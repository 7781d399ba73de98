#!/usr/bin/env python3
"""offers.md: "If governance moves a day's opening, its old and new openings count as the same." dates.md: "A new calendar also
counts for what is already waiting."

bank-b makes an offer for a business day. Governance then opens that day an hour later. `offers list --date` for that day no
longer has the offer, and no other day has it, although it is open and will settle on that day.

The cause: clients turn a date into an offset, and only matching and repeats ask which offsets have stood for it
(`openings::equivalents` in participant/src/state/openings.rs). `offer_that_passes` (participant/src/snapshot/queries/offers.rs)
compares the old opening with the new hours.

CONTROL=1 leaves out the new calendar."""
from harness import *

HOUR = 3600 * 10**6


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    midnight = (int(time.time()) // 86400 + 3) * 86400
    date = time.strftime("%Y-%m-%d", time.gmtime(midnight))

    def opens_at(hour):
        at = lambda hour: midnight * 10**6 + hour * HOUR
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [{"date": date, "opens_at": at(hour), "cash_cut_off": at(16), "closes_at": at(18)}]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")
        assert until(lambda: str(at(hour)) in json.dumps(c.call("bank-b", "calendar")), 20)

    opens_at(6)
    c.cli(*f"offer deliver 100 XS1 --to bank-a --reference S-4711 --settle-from {date} --settle-by {date} --as bank-b".split())
    listed = lambda: "S-4711" in c.cli("offers", "list", "--date", date, "--as", "bank-b")
    assert listed()
    if not os.environ.get("CONTROL"):
        opens_at(7)
    if not listed():
        raise Broken(f"the open offer for {date} is no longer among that day's offers")
    return "the offer is listed under its date"


run(scenario)
