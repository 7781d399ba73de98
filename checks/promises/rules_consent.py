"""The promises about who may create and take money, and about what each side meant the whole trade to be."""

from collections import Counter, defaultdict

from promises import promise
from world import BROKER, WARD

RIGHT_TO_SEND = {"transfer": "SEND", "issue": "ISSUE", "redeem": "REDEEM"}


class _Mandate:
    """One grant. Those that keep what was used share one list of `users`: (trade, direction, amount)."""

    def __init__(self, terms, before):
        self.rights, self.limit = set(terms["rights"] or ["RECEIVE", "SEND"]), terms["limit"]
        self.total, self.expires_at = terms["total_limit"], terms["expires_at"]
        keeps = before and not terms["renews"]
        self.users = before.users if keeps else []

    def used(self, books, direction, offset):
        ends = ((books.commits.get(key), amount) for key, way, amount in self.users if way == direction)
        return sum(amount for commit, amount in ends if commit and commit[0]["offset"] <= offset)

    def held(self, books, direction, offset):
        """By the trades that were sequenced before this offset, and undecided at it."""
        ends = ((books.shown.get(key, {}).values(), amount) for key, way, amount in self.users if way == direction)
        return sum(amount for shown, amount in ends if any(u["requested_at"] < offset <= u["offset"] for u in shown))


def _demands(trade):
    """The rights and amounts that a trade needs of each grantor whose mandate is not a standing one."""
    submitter, rights, amounts = trade["key"].split("/")[0], defaultdict(set), Counter()
    for leg in trade["terms"][0]:
        for party, direction, right in (
            (leg.sender, "sent", RIGHT_TO_SEND[leg.kind]),
            (leg.receiver, "received", "RECEIVE"),
        ):
            if party == WARD or submitter == BROKER:
                rights[party, submitter, leg.instrument].add(right)
                amounts[(party, submitter, leg.instrument), direction] += leg.amount
    return rights, amounts


class _Judged:
    """One sequenced trade under narrow mandates."""

    def __init__(self, books, trade, in_force, revoked):
        self.books, self.key, self.legs = books, trade["key"], trade["terms"][0]
        self.update = next(iter(books.shown[self.key].values()))
        rights, amounts = _demands(trade)
        self.committed, self.revoked = self.key in books.commits, [revoked[w[:2]] for w in rights if w[:2] in revoked]
        self.lacks = {which: needed - getattr(in_force.get(which), "rights", set()) for which, needed in rights.items()}
        self.shares = [(in_force[w], direction, amount) for (w, direction), amount in amounts.items() if w in in_force]
        self.entitled = not any(self.lacks.values()) and all(amount <= m.limit for m, _, amount in self.shares)
        for mandate, direction, amount in self.shares:
            if mandate.total:
                mandate.users.append((self.key, direction, amount))

    def exceeds(self, offset, in_flight=False):
        """Whether it is more than a total limit had left at that offset."""
        return any(
            m.total and amount + m.used(self.books, way, offset) + in_flight * m.held(self.books, way, offset) > m.total
            for m, way, amount in self.shares
        )


def _replay(books):
    """Returns the trades, and each listing with the mandates that it must show, in the order of the client's rounds."""
    entries = [trade for trade in books.events["trade"] if trade.get("narrow") and books.shown.get(trade["key"])]
    in_force, revoked, changed, trades, listings = {}, {}, {}, [], []
    for entry in sorted(entries + books.events["consent"] + books.events["consents"], key=lambda entry: entry["at"]):
        if entry["event"] == "trade":
            trades.append(_Judged(books, entry, in_force, revoked))
            continue
        pair = entry["grantor"], entry["grantee"]
        if entry["event"] == "consents":
            if entry["offset"] >= changed[pair]:
                own = {which[2]: mandate for which, mandate in in_force.items() if which[:2] == pair}
                listings.append((entry, own, revoked.get(pair)))
        elif entry["terms"]:
            which, changed[pair] = (*pair, entry["instrument"]), entry["offset"]
            in_force[which] = _Mandate(entry["terms"], in_force.get(which))
            revoked.pop(pair, None)
        else:
            in_force = {which: mandate for which, mandate in in_force.items() if which[:2] != pair}
            revoked[pair], changed[pair] = entry, entry["offset"]
    return trades, listings


def contended_for_a_total(books):
    """The trades that would have fitted a total limit only without those in flight, and so need not wait."""
    return {trade.key for trade in _replay(books)[0] if trade.exceeds(trade.update["requested_at"], in_flight=True)}


@promise("A7", "Receiving, sending, issuing and redeeming each need the right that was given for just that")
def rights(books):
    for trade in _replay(books)[0]:
        if trade.committed:
            yield trade.entitled, (trade.key, "committed without", trade.lacks, "or over a limit:", trade.legs)
        elif trade.update["code"] == "NO_MANDATE":
            held = not trade.entitled or trade.exceeds(trade.update["offset"])
            yield held, (trade.key, "was denied what its mandates allow:", trade.legs)


@promise("A8", "A total limit bounds all trades together, no grant with the same expiry refills it, and `used` is true")
def totals(books):
    trades, listings = _replay(books)
    for trade in (trade for trade in trades if trade.committed):
        for mandate, direction, _ in trade.shares:
            if mandate.total:
                used = mandate.used(books, direction, trade.update["offset"])
                yield used <= mandate.total, (trade.key, "brought what was", direction, "to", used, "of", mandate.total)
    for listing, mandates, _ in listings:
        expected = {
            instrument: [
                sorted(m.rights), m.limit, m.total,
                *(m.used(books, direction, listing["offset"]) if m.total else 0 for direction in ("sent", "received")),
            ]
            for instrument, m in mandates.items()
        }  # fmt: skip
        shown = {
            instrument: [rights or ["RECEIVE", "SEND"], *rest]
            for instrument, (rights, *rest) in listing["rows"].items()
        }
        yield shown == expected, (listing, "should show", expected)


@promise("A9", "A revocation of all ends every earlier mandate, however far the replica that takes it lags")
def revoked_all(books):
    trades, listings = _replay(books)
    for trade in (trade for trade in trades if trade.revoked):
        yield not trade.committed, (trade.key, "committed after", trade.revoked)
    for listing, _, revocation in listings:
        if revocation:
            yield not listing["rows"], (listing, "after", revocation)


@promise("C12", "A trade whose sides are named commits with all of them and no other, and groups need that")
def whole_trade(books):
    for key, trade in books.trades.items():
        if trade.get("muddle") not in (None, "corrected"):
            yield key not in books.commits, (key, "committed, although", trade["muddle"])
        if trade.get("named") and key in books.commits:
            showing = {party for party, update in books.shown[key].items() if update["status"] == "COMMITTED"}
            for party, (sides, _) in trade["named"].items():
                yield showing >= set(sides), (key, "committed at", showing, "but", party, "had named", sides)
