"""Holds a record against every promise: `judge.py RECORD...`. It needs nothing but Python."""

import contextlib
import gc
import io
import re
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import chain

import rules_back_office
import rules_causes  # noqa: F401 (registers its promises)
import rules_changes  # noqa: F401
import rules_consent  # noqa: F401
import rules_contention  # noqa: F401
import rules_controls
import rules_custody
import rules_exactness  # noqa: F401
import rules_extended  # noqa: F401
import rules_gateways
import rules_governance  # noqa: F401
import rules_harsh  # noqa: F401
import rules_instructions  # noqa: F401
import rules_ledger  # noqa: F401
import rules_market
import rules_netting
import rules_offers
import rules_operation  # noqa: F401
import rules_overload  # noqa: F401
import rules_quotas  # noqa: F401
import rules_repeats  # noqa: F401
import rules_scripted  # noqa: F401
import rules_services  # noqa: F401
import rules_storage  # noqa: F401
import rules_survival  # noqa: F401
from books import Books, load
from forgeries import FORGERIES, Forger
from forgeries_exact import EXACT_FORGERIES
from forgeries_survival import SURVIVAL_FORGERIES
from forgeries_wide import WIDE_FORGERIES
from promises import (
    EXTENDED_ONLY, GOVERNANCE_ONLY, HARSH_ONLY, LARGE_ONLY, LOCAL_ONLY, LOST_ONLY, NOT_IN_EXTENDED, NOT_IN_GOVERNANCE,
    NOT_IN_HARSH, NOT_IN_LARGE, NOT_IN_LOST, NOT_IN_SHORT, NOT_IN_UPGRADE, PROMISES, UPGRADE_ONLY, WIDE_ONLY,
)  # fmt: skip

ALL_FORGERIES = FORGERIES | WIDE_FORGERIES | EXACT_FORGERIES | SURVIVAL_FORGERIES | rules_gateways.FORGERIES
ALL_FORGERIES |= rules_back_office.FORGERIES | rules_controls.FORGERIES | rules_offers.FORGERIES | rules_netting.FORGERIES
ALL_FORGERIES |= rules_market.FORGERIES | rules_custody.FORGERIES
SHOWN = 3
KEY = re.compile(r"party-[a-z]+/[A-Z2-7]{24}")


def examine(rule, books):
    cases, breaches = 0, []
    try:
        for held, words in rule(books):
            cases += 1
            if not held:
                breaches.append(words)
    except KeyError as unknown:
        breaches.append(("a node spoke of something that no client had sent:", unknown))
    return cases, breaches


def catches_forgery(forge, rule, books, breaches):
    forger = Forger(books)
    try:
        forge(forger)
        return len(examine(rule, Books(books.events))[1]) > len(breaches)
    except (StopIteration, IndexError):
        return False  # The record has nothing of the kind to forge.
    finally:
        forger.restore()


def summarise(books):
    def tally(counter):
        return ", ".join(f"{count:,} {name}" for name, count in counter.most_common())

    def outcome(key):
        update = next(iter(books.shown.get(key, {}).values()), None)
        return (update["code"] or update["status"]) if update else "never sequenced"

    events = books.events
    print(f"\n{len(books.trades):,} trades: {tally(Counter(map(outcome, books.trades)))}")
    if books.wide:
        print(
            "Deals settled:",
            tally(Counter(books.deals[key]["plot"] for key in books.commits if key in books.deals)),
        )
        aborts = (next(iter(told.values()))["code"] for key, told in books.ends if told is not books.shown.get(key))
        print("Attempts that made no update:", tally(Counter(aborts)))
        print("Cancellations:", tally(Counter(cancel["error"] or "succeeded" for cancel in events["cancel"])))
        print("Governed:", tally(Counter(entry["words"][0] for entry in events["governed"] if entry["offset"])))
    print("Committed:", tally(Counter(books.trades[key]["way"] for key in books.commits)))
    print("Failed calls:", tally(Counter(answer["error"] for answer in events["answer"] if answer["error"])))
    print(f"{len(events['recovered'])} episodes:", tally(Counter(fault["what"] for fault in events["fault"])), "\n")


def left_out(books):
    """The promises that this form of the check cannot exercise, by the reason."""
    has_three = any(entry["count"] == 3 for entry in books.events["sequencers"])
    return {
        "they need more than three sequencers": {"F20"} if has_three else (),
        "they need an extended run": () if books.extended else EXTENDED_ONLY,
        "an extended run prunes the history that they read": NOT_IN_EXTENDED if books.extended else (),
        "they need a wide run": () if books.wide else WIDE_ONLY,
        "they need the nodes' files, or to know which fault is on": LOCAL_ONLY if books.attached else (),
        "they need a run that loses the sequencers' disks": () if books.lost else LOST_ONLY,
        "they need a large run": () if books.large else LARGE_ONLY,
        "they need a governance run": () if books.governance else GOVERNANCE_ONLY,
        "they need a harsh run": () if books.harsh else HARSH_ONLY,
        "they need an upgrade run": () if books.events["upgrade"] else UPGRADE_ONLY,
        "an upgrade run has no episodes for them": NOT_IN_UPGRADE if books.events["upgrade"] else (),
        "a harsh run has no episodes for them": NOT_IN_HARSH if books.harsh else (),
        "a governance run has no episodes for them": NOT_IN_GOVERNANCE if books.governance else (),
        "this run has no episodes or clients for them": NOT_IN_LOST if books.lost else (),
        "a large run has no episodes for them": NOT_IN_LARGE if books.large else (),
        **(NOT_IN_SHORT if books.short else {}),
    }


def try_all(path):
    """For each promise that the record's form of the check exercises: its cases, its breaches, and the forgeries that it caught."""
    gc.disable()
    books, found = Books(load(path)), {}
    with contextlib.redirect_stdout(io.StringIO()) as said:
        summarise(books)
        numbers = sorted(PROMISES, key=lambda number: ("CHRIDVGOXJAPEFSQLMN".index(number[0]), int(number[1:])))
        for reason, some in left_out(books).items():
            if names := [number for number in numbers if number in some]:
                print(f"left out {' '.join(names)}, as {reason}")
            numbers = [number for number in numbers if number not in some]
    for number in numbers:
        rule = PROMISES[number][1]
        cases, breaches = examine(rule, books)
        caught = {name for name in forgeries_of(number) if cases and catches_forgery(ALL_FORGERIES[name], rule, books, breaches)}
        plots = [books.deals.get(key[0], {}).get("plot") for breach in breaches if (key := KEY.search(str(breach)))]
        found[number] = cases, [" ".join(map(str, breach))[:900] for breach in breaches], caught, plots
    return said.getvalue(), found, [entry["reason"] for entry in books.events["client_died"]]


def forgeries_of(number):
    return {name for name in ALL_FORGERIES if name.split()[0] == number}


def main(*paths):
    """Several records are the shares of one run. A breach in any counts, and each forgery must be caught in one."""
    with ProcessPoolExecutor(len(paths)) as pool:
        summaries, findings, deaths = zip(*pool.map(try_all, paths))
    print(*summaries, sep="", end="")
    broken = unsure = 0
    for number in findings[0]:
        cases, breaches, caught, plots = zip(*(found[number] for found in findings))
        cases, breaches, plots = sum(cases), list(chain(*breaches)), Counter(chain(*plots))
        sound = any(caught) and set().union(*caught) == forgeries_of(number)
        verdict = "BREACH" if breaches else "held" if sound else "UNTESTED"
        broken, unsure = broken + bool(breaches), unsure + (verdict == "UNTESTED")
        count = f"{len(breaches):,} of {cases:,}" if breaches else f"{cases:,}"
        print(f"{verdict:8} {number:3} {PROMISES[number][0]} ({count} cases; forgery {'caught' if sound else 'MISSED'})")
        if set(plots) - {None}:
            print("            By plot:", dict(plots))
        for breach in breaches[:SHOWN]:
            print("           ", breach)
    for reason in chain(*deaths):
        print("A client of the check itself failed:", reason)
    return 1 if broken else 2 if unsure or any(deaths) else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
