"""Holds a record against every promise: `judge.py RECORD`. It needs nothing but Python."""

import gc
import sys
from collections import Counter

import rules_contention  # noqa: F401 (registers its promises)
import rules_extended  # noqa: F401
import rules_ledger  # noqa: F401
import rules_operation  # noqa: F401
from books import Books, load
from forgeries import FORGERIES, Forger
from promises import EXTENDED_ONLY, PROMISES

SHOWN = 3


def examine(rule, books):
    cases, breaches = 0, []
    for held, words in rule(books):
        cases += 1
        if not held:
            breaches.append(words)
    return cases, breaches


def catches_forgery(number, rule, books, breaches):
    forger = Forger(books)
    try:
        FORGERIES[number](forger)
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
    print("Committed:", tally(Counter(books.trades[key]["way"] for key in books.commits)))
    print("Failed calls:", tally(Counter(answer["error"] for answer in events["answer"] if answer["error"])))
    print(f"{len(events['recovered'])} episodes:", tally(Counter(fault["what"] for fault in events["fault"])), "\n")


def main(path):
    gc.disable()
    books = Books(load(path))
    summarise(books)
    broken = unsure = 0
    for number, (words, rule) in sorted(PROMISES.items(), key=lambda item: ("CHROXAPEF".index(item[0][0]), item[0])):
        if number in EXTENDED_ONLY and not books.extended:
            continue
        cases, breaches = examine(rule, books)
        sound = cases and catches_forgery(number, rule, books, breaches)
        verdict = "BREACH" if breaches else "held" if sound else "UNTESTED"
        broken, unsure = broken + bool(breaches), unsure + (verdict == "UNTESTED")
        count = f"{len(breaches):,} of {cases:,}" if breaches else f"{cases:,}"
        print(f"{verdict:8} {number}  {words} ({count} cases; forgery {'caught' if sound else 'MISSED'})")
        for breach in breaches[:SHOWN]:
            print("           ", " ".join(map(str, breach))[:900])
    for entry in books.events["client_died"]:
        print("A client of the check itself failed:", entry["reason"])
    return 1 if broken else 2 if unsure or books.events["client_died"] else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
