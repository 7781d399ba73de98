"""The promises about trades that meet, and about silent nodes. The numbers are those of docs/promises.md."""

import heapq
from collections import Counter, defaultdict

from books import contracts, pool_of, take
from promises import promise
from rules_consent import contended_for_a_total
from world import DECISION_TIMEOUT_US, ISSUER

LONGEST_WAIT_US = DECISION_TIMEOUT_US // 2


def _update(books, key):
    return next(iter(books.shown.get(key, {}).values()), None)


def _debits(legs):
    """What the legs take from each (owner, instrument, lot)."""
    debits = Counter()
    for leg in legs:
        if leg.kind != "issue":
            debits[leg.sender, leg.instrument, leg.lot] += leg.amount
    return debits


@promise("H1", "Many trades in flight spend one contract to its last unit")
def last_unit(books):
    for entry in books.events["spent"]:
        updates = [update for key in entry["keys"] if (update := _update(books, key))]
        for update in updates:
            yield update["code"] in ("", "TIMED_OUT"), ("the contract covered them all, but", update)
        paid = [update["offset"] for update in updates if update["status"] == "COMMITTED"]
        left = books.balance(tuple(entry["holding"]), max(paid, default=0))
        yield (len(paid), left) == (entry["payments"], 0), (len(paid), "payments committed, and left", left)


@promise("H2", "A contested lot goes to the first bid that can pay, even behind one that cannot")
def one_winner(books):
    for entry in books.events["auction"]:
        poor = _update(books, entry["poor"])
        good = sorted(filter(None, (_update(books, key) for key in entry["good"])), key=lambda u: u["requested_at"])
        winners = [key for key in [entry["poor"], *entry["good"]] if key in books.commits]
        slow = any(u["offset"] - u["requested_at"] >= LONGEST_WAIT_US for u in filter(None, [poor, *good]))
        if slow or not good:
            held = len(winners) <= 1 and entry["poor"] not in winners
        else:
            held = winners == [good[0]["key"]] and all(update["code"] == "UNKNOWN_LOT" for update in good[1:])
        yield held, ("won by", winners, "of", poor, good)


def _claims(books):
    """For each (owner, instrument, lot), when each request could have reserved how much of it."""
    claims = defaultdict(list)
    for key, told in books.ends:
        update = next(iter(told.values()))
        for legs in books.trades[key]["terms"]:
            for what, due in _debits(legs).items():
                claims[what].append((update["requested_at"], update["offset"], due))
    return claims


def _crowded_out(books, claims, key, asked, ended):
    """Whether earlier requests, while undecided, left too little for this one."""
    short = False
    for legs in books.trades[key]["terms"]:
        for (owner, instrument, lot), due in _debits(legs).items():
            ahead = sum(n for first, last, n in claims[owner, instrument, lot] if first < asked <= last)
            has = due if lot else min(books.balances_between((owner, instrument, False), asked - 1, ended))
            short |= ahead > 0 and ahead + due > has
    return short


@promise("H3", "CONTENDED comes only after the full wait, to a trade that was short of what earlier ones reserved")
def contended(books):
    claims, at_once = _claims(books), contended_for_a_total(books)
    for key, told in books.ends:
        update = next(iter(told.values()))
        if update["code"] != "CONTENDED" or key in at_once:
            yield True, ()
        else:
            asked, ended = update["requested_at"], update["offset"]
            short = _crowded_out(books, claims, key, asked, ended)
            yield (
                short and ended - asked >= books.timeout_at(asked) // 2,
                (key, "waited", ended - asked, "us. Short:", short),
            )


def _contends(life, offset):
    """Whether it was matched then, and due, and neither held nor suspended."""
    last = next((change for change in reversed(life) if change["offset"] <= offset), {"state": None})
    return last["state"] == "PENDING" and {kind for kind, *_ in last["waiting_for"]} <= {"FUNDS", "OTHERS", "NEXT_ATTEMPT", "SIDE"}


def leaves_an_earlier_one_short(books, key, asked, ended):
    """docs/integrate/dates.md: whether the sender could pay its older or smaller instructions, but not after this one."""
    for (owner, instrument, lot), due in _debits(books.trades[key]["terms"][0]).items():
        balances = books.balances_between((owner, instrument, False), asked - 1, ended)
        given, owed = books.lives.get((key, owner), [{"offset": 0}])[0]["offset"], 0
        for other, deal in books.deals.items():
            life, amount = books.lives.get((other, owner)), _debits(deal["terms"][0])[owner, instrument, lot]
            if life and (life[0]["offset"] < given or amount <= due) and _contends(life, asked):
                owed += amount if amount <= max(balances) else 0
        if owed and owed + due > min(balances):
            return True
    return False


@promise("I16", "An attempt is POSTPONED only if its funds had left, or earlier trades had reserved or needed them", wide=True)
def postponed(books):
    claims = _claims(books)
    for key, told in books.ends:
        if attempt := next((attempt for attempt in told.values() if attempt["code"] == "POSTPONED"), None):
            asked, ended = attempt["requested_at"], attempt["offset"]
            debits = _debits(books.trades[key]["terms"][0]).items()
            short = any(min(books.balances_between((*what[:2], False), asked - 1, ended)) < due for what, due in debits)
            short = short or _crowded_out(books, claims, key, asked, ended)
            yield short or leaves_an_earlier_one_short(books, key, asked, ended), ("its funds were there, but", attempt)


@promise("H4", "A payment consumes the oldest contracts, whole, and no more of them than cover it")
def oldest_first(books):
    for instrument, issuer in ISSUER.items():
        live = defaultdict(dict)
        for update in books.history[issuer]:
            if update["status"] != "COMMITTED" or update["key"] not in books.commits:
                continue
            for (owner, paid_in, lot), due in _debits(books.commits[update["key"]][1]).items():
                if paid_in == instrument and not lot:
                    runs = [r for r in update["consumed"] if (r.owner, r.instrument, r.lot) == (owner, instrument, "")]
                    oldest = heapq.nsmallest(sum(run.count for run in runs), live[owner, instrument, ""])
                    named = {name: amount for run in runs for name, amount in take(live, run).items()}
                    taken, amounts = list(named), list(named.values())
                    held = taken == oldest and sum(amounts[:-1]) < due <= sum(amounts)
                    yield held, (update["key"], owner, "paid", due, "with", taken, amounts, "but the oldest:", oldest)
            for name, run, amount in contracts(update["created"]):
                if run.instrument == instrument and not run.lot:
                    live[pool_of(run)][name] = amount


@promise("H5", "What a trade consumes of one balance is one run, and a lot is a run of its own")
def one_run(books):
    for party, updates in books.history.items():
        for update in updates:
            for pool, runs in Counter(map(pool_of, update["consumed"])).items():
                yield runs == 1, (party, update["key"], "consumed", runs, "runs of", pool)
            for run in update["consumed"] + update["created"]:
                if run.lot:
                    yield run.count == 1, (party, update["key"], "has a lot in", run)


@promise("F5", "A new trade that needs a silent node is turned away, and a known id still gets its outcome")
def silent_nodes(books):
    for entry in books.events["silence"]:
        yield entry["key"] is not None, ("no new trade met NODE_SILENT during:", entry["episode"])
        yield entry["key"] not in books.shown, (entry["key"], "was turned away, and yet sequenced")
        yield entry["known"] == "COMMITTED", ("a committed id got", entry["known"], "during:", entry["episode"])
        yield entry["mandate"] is None, ("a change of mandates got", entry["mandate"], "during:", entry["episode"])
    for error in books.events["error"] + books.events["problem"]:
        if error["code"] == "NODE_SILENT":
            yield error.get("retry_after_ms") != 0, ("no time to retry:", error)


@promise("F6", "OVERLOADED comes with a time to retry, of 16 s at most")
def overloaded(books):
    for error in books.events["error"] + books.events["problem"]:
        if error["code"] == "OVERLOADED":
            yield 0 < error["retry_after_ms"] <= 16_000, (error,)
