#!/usr/bin/env python3
"""docs/integrate/statements.md: "A date runs from the close of the business day before it to its own close, so each statement opens with
the balances that the last one closed with."

Governance publishes a new calendar that lists the days from now on, and leaves out one that is over. The next camt.053 then opens with another
balance than the last one closed with, and books that day's payment a second time. (Where the last close lies before midnight in UTC and the next
opening after it, the payments between the close and midnight are in no statement instead.)

The cause: crates/ledger/src/calendar/dates.rs, start_of_day_opening, begins the calendar's first day at midnight in UTC, whatever has closed before.
Refusing such a calendar, or keeping the days that are over, would both be right. CONTROL=1 lists the past day again."""
from harness import *


class Gateway:
    def __init__(self, c, party):
        self.folder = f"{c.root}/gateway-{party}"
        for name in "inbox", "outbox":
            os.makedirs(self.folder + "/" + name)
        words = [BINARY, "iso20022", self.folder, "--dir", c.dir, "--as", party, "--wait-for-writer", "1s"]
        c.processes["gateway-" + party] = subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def messages(self, kind):
        names = sorted(it for it in os.listdir(self.folder + "/outbox") if it.endswith(kind + ".xml"))
        return [open(self.folder + "/outbox/" + it, encoding="utf-8").read() for it in names]


def set_calendar(c, *days):
    """Each day is its date, its opening and its close, in seconds since 1970."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": listed}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


TODAY, TOMORROW = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * days)) for days in (0, 1))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    now = int(time.time())
    assert 120 < now % 86400 < 86300, "too near midnight"
    first, second = (TODAY, now - 60, now + 8), (TOMORROW, now + 18, now + 22)
    set_calendar(c, first, second)
    gateway = Gateway(c, "bank-a")
    assert until(lambda: gateway.messages("camt.053"), 16), "no statement of the first day"
    try:
        set_calendar(c, *[first] * bool(os.environ.get("CONTROL")), (TOMORROW, now + 18, now + 23))
    except AssertionError as refusal:
        assert TODAY in str(refusal), refusal
        return "a calendar that lacks the closed day is refused"
    assert until(lambda: len(gateway.messages("camt.053")) == 2, 40), "no statement of the second day"
    earlier, later = gateway.messages("camt.053")
    balance = lambda text, kind: re.search(f"<Cd>{kind}</Cd>.*?<Amt [^>]*>(.*?)<", text).group(1)
    if balance(earlier, "CLBD") != balance(later, "OPBD") or "<Ntry>" in later:
        what = (TODAY, balance(earlier, "CLBD"), TOMORROW, balance(later, "OPBD"), later.count("<Ntry>"))
        raise Broken("%s closed with %s EUR, and %s opens with %s and has %d entry although nothing has moved since" % what)  # noqa: UP031
    return "the second statement goes on from the first"


run(scenario)
