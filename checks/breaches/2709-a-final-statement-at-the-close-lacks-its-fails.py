#!/usr/bin/env python3
"""R12: a statement "lists every movement and every fail". docs/integrate/statements.md: "an exit code of 0 says that it is whole".

One node hosts two parties. The first has up to 30,000 instructions that expire at the day's close. The second has one, which was due and is
unsettled. A job takes the second party's statement as soon as the day has closed. It is marked final, exits with 0, and has no fail. The same
statement has the fail a second later. The gap lasts a second for each 50,000 instructions that expire at that node.

The cause: `Statement::fails` (crates/harbourline/src/commands/reading/statement.rs) assumes that an instruction is either listed as open, or has
its final change in the stream by the listing's offset. But the listing hides one as soon as its time is over (`InstructionRecord::fate` in
crates/participant/src/state/schema/instructions.rs), while `expire` (crates/participant/src/core/instruction/expiries.rs) writes the change at a
later offset.

CONTROL=1 leaves out the first party's instructions."""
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


def scenario():
    sys.path.insert(0, "clients/python")
    from concurrent.futures import ThreadPoolExecutor

    from harbourline import Client, Leg

    c = cluster()
    c.cli("govern", "add-party", "pension-fund", "--host", "bank-a")
    close, _ = set_days(c, 10 if CONTROL else 60, 3600)
    terms = "--coordinator", "bank-b", "--id", "due", "--settle-from", "2031-03-03", "--settle-by", "2031-03-03"
    ask(c, "pension-fund", "instruct", *terms, "50 EUR from pension-fund to bank-b")
    bank = Client.from_profile(c.dir + "/clients/bank-a.toml")

    def instruct(number):
        if has_time := now() < close - 8 * SECOND:
            bank.instruct("bank-a", f"i{number}", [Leg("bank-a", "bank-b", "EUR", 1)], settle_by=close)
        return has_time

    if not CONTROL:
        with ThreadPoolExecutor(48) as pool:
            assert sum(pool.map(instruct, range(30_000))) >= 15_000
    sleep_until(close)
    early = []
    while now() < close + 2 * SECOND:
        early.append(ask(c, "pension-fund", "statement", "2031-03-03"))
    time.sleep(3)
    assert ask(c, "pension-fund", "statement", "2031-03-03")["fails"]
    final = [it for it in early if it["final"]]
    if short := [it for it in final if not it["fails"]]:
        raise Broken(f"{len(short)} of {len(final)} final statements just after the close have no fail, and the later ones have it")
    return f"all {len(final)} final statements have the fail"


run(scenario)
