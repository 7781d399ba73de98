"""Clients that give instructions a life: settle-by times, cancellations, and every way to try to settle twice.

A *deal* is one id of one coordinator. It has one outcome, however many attempts that takes.
"""

import time
from collections import defaultdict

from sides import MUDDLES, coordinated, intent, muddled, naming, sides_of
from trading import canary, together
from world import FINAL_STATES, ISSUER, MUCH_LATER_S, NEVER, PARTIES, TRADERS, nodes_of, parties_of

LONG_S, CLOSING_S = 3600, 90  # The second is this check's own: three times the longest pause between attempts.
FORTUNE = 1_000_000  # More than anybody has, until it is issued for the purpose.
AGAIN = ("NOT_READY", "OVERLOADED", "QUOTA_EXCEEDED", "NODE_SILENT", "STALE_REGISTRY", "UNAVAILABLE")


def in_seconds(seconds):
    return int((time.time() + seconds) * 1e6)


class Deals:
    def __init__(self, api, trading):
        self.api, self.record, self.trading = api, api.record, trading
        self.made, self.coordinated, self.short = [], set(), set()
        self.instructed = set()  # Each (id, party) whose instruction was taken.
        self.finished = defaultdict(set)  # For each id, the (party, method) whose first send is over, taken or not.

    # ---- Calls

    def declare(self, rng, plot, legs, may_commit=True, coordinator=None, named=None):
        """The cash issuer often coordinates, as it has two replicas."""
        coordinator = coordinator or rng.choice([*PARTIES, legs[0].sender, ISSUER["CASH"], ISSUER["CASH"]])
        key = f"{coordinator}/{canary(rng)}"
        fields = {"key": key, "way": "deal", "terms": [legs], "expires_at": NEVER, "may_commit": may_commit}
        deal = self.record.add("trade", plot=plot, **fields, **named or intent(rng, legs, canary(rng)))
        self.made.append(deal)
        self.trading.everything.append(deal)
        return deal

    def _send(self, rng, deal, party, method, when, again, fields, own=()):
        coordinator, trade_id = deal["key"].split("/")
        fields |= {"submitter" if method == "Submit" else "coordinator": coordinator}
        fields |= {"trade_id": trade_id, "wait": rng.random() < 0.1, **when}
        for _ in range(4):
            node, began = rng.choice(nodes_of(party)), time.time()
            reply, error = self.api.call(node, party, method, 2, **fields)
            update = self.api.update(reply.update) if reply and reply.HasField("update") else None
            answer = {"status": reply and self.api.status_name(reply.status), "update": update, "error": error}
            answer["offset"] = reply and reply.offset
            answer["standing"] = self.api.last.standing_deadline if error == "ID_CONFLICT" else None
            context = {"key": deal["key"], "party": party, "node": node, "method": method, "began": began}
            self.record.add("deal_call", when=when, again=again, legs=own, wait=fields["wait"], **context, **answer)
            if method == "Coordinate" and not error and not again:
                self.coordinated.add(deal["key"])
            if method == "Instruct" and not error:
                self.instructed.add((deal["key"], party))
            if not error or not (error in AGAIN or error.startswith("grpc:")):
                break
            fields["wait"] = False
            time.sleep(0.3)
        self.finished[deal["key"]].add((party, method))

    def instruct(self, rng, deal, party, when, legs=None, again=False):
        own = [leg for leg in legs or deal["terms"][0] if party in (leg.sender, leg.receiver)]
        fields = {"party": party, "legs": self.api.wire_legs(own)} | naming(deal, party)
        self._send(rng, deal, party, "Instruct", when, again, fields, own)

    def coordinate(self, rng, deal, when, again=False):
        fields = {"sides": coordinated(deal)}
        self._send(rng, deal, deal["key"].split("/")[0], "Coordinate", when, again, fields)

    def everybody(self, rng, deal, when, but=None, again=False):
        """The jobs that hand a deal in, in any order. `when` gives each its time."""
        sides = [side for side in sides_of(deal["terms"][0]) if side != but]
        jobs = [lambda side=side: self.instruct(rng, deal, side, when(), again=again) for side in sides]
        jobs.append(lambda: self.coordinate(rng, deal, when(), again))
        return rng.sample(jobs, len(jobs))

    def ask(self, rng, deal, party, method="GetInstruction", closing=False):
        coordinator, trade_id = deal["key"].split("/")
        node, began = rng.choice(nodes_of(party)), time.time()
        fields = {"party": party, "coordinator": coordinator, "trade_id": trade_id, "min_offset": self.api.highest}
        if method == "CancelInstruction" and rng.random() < 0.5:
            fields["min_offset"] = 0
        self.record.add("asked", key=deal["key"], party=party)
        reply, error = self.api.call(node, party, method, **fields)
        if method == "CancelInstruction":
            self.record.add("cancel", key=deal["key"], party=party, node=node, began=began, error=error)
        if error == "UNKNOWN_INSTRUCTION":
            self.record.add(
                "unknown_instruction", key=deal["key"], party=party, node=node, at_least=fields["min_offset"]
            )
        return self.note(reply, node, party, closing, method == "CancelInstruction")["state"] if reply else error

    def note(self, status, node, asked_for, closing=False, cancelled=False):
        api, standing = self.api, self.api.standing(status)
        if any(kind == "FUNDS" for kind, *_ in standing["waiting_for"]):
            self.short.add(standing["key"])
        for allegement in status.allegements:
            api.note_allegement(asked_for, allegement)
        return self.record.add(
            "instruction", party=asked_for, of=status.party, node=node, legs=api.legs(status.legs),
            attempts=[api.attempt(attempt) for attempt in status.attempts], closing=closing,
            expires_at=status.expires_at, settle_by=status.settle_by, cancelled=cancelled, **standing,
        )  # fmt: skip

    def ask_how(self, rng, deal):
        """Only a receipt says whether an id settled by instructions or under mandates."""
        party, trade_id = deal["key"].split("/")
        fields = {"party": party, "submitter": party, "trade_id": trade_id, "min_offset": self.api.highest}
        if receipt := self.api.call(rng.choice(nodes_of(party)), party, "GetReceipt", **fields)[0]:
            self.record.add("deal_receipt", key=deal["key"], instructed=receipt.instructed)

    def get_trade(self, rng, deal, party):
        """Asks as for a trade whose expiry has just passed, as a client does that has lost track."""
        coordinator, trade_id = deal["key"].split("/")
        fields = {"party": party, "submitter": coordinator, "trade_id": trade_id, "expires_at": in_seconds(-1)}
        self.record.add("asked", key=deal["key"], party=party)
        if reply := self.api.call(rng.choice(nodes_of(party)), party, "GetTrade", **fields)[0]:
            answer = {"status": self.api.status_name(reply.status), "offset": reply.offset}
            self.record.add("deal_status", key=deal["key"], party=party, expires_at=fields["expires_at"], **answer)

    # ---- Plots

    def legs(self, rng):
        """Often with the cash issuer as a side, and sometimes as the only one."""
        cash, legs = ISSUER["CASH"], self.trading.random_legs(rng)
        issue = self.trading.leg(rng, cash, rng.choice([cash, *TRADERS]), "CASH", rng.randint(1, 9), "issue")
        return rng.choice([legs, legs, [*legs, issue], [issue]])

    def when(self, rng, seconds):
        """One form for all: with a settle-by time, or less often without."""
        when = {"settle_by" if rng.random() < 0.7 else "expires_at": in_seconds(seconds)}
        return lambda: when

    def left_alone(self, rng):
        when = {"settle_by": in_seconds(LONG_S)}
        together(*self.everybody(rng, self.declare(rng, "left alone", self.legs(rng)), lambda: when))

    def in_a_hurry(self, rng):
        """Each gives a time of its own, and the earliest is about when the trade could be sequenced."""
        deal = self.declare(rng, "in a hurry", self.legs(rng))
        together(*self.everybody(rng, deal, lambda: {"settle_by": in_seconds(rng.choice([rng.uniform(0, 0.2), 5]))}))

    def cancelled(self, rng):
        """The cancellation races the last instruction, the release, the request and the verdict."""
        deal = self.declare(rng, "cancelled", self.legs(rng))
        jobs = self.everybody(rng, deal, self.when(rng, 8))
        jobs.pop()()
        party = rng.choice([*sides_of(deal["terms"][0]), deal["key"].split("/")[0]])

        def cancel():
            time.sleep(rng.uniform(0, rng.choice([0.03, 0.15])))
            for _ in range(2):
                self.ask(rng, deal, party, "CancelInstruction")

        together(*jobs, cancel)

    def two_for_one_fortune(self, rng):
        """Two deals wait for funds that then cover one. The other waits for the next issue."""
        owner, issuer, when = rng.choice(TRADERS), ISSUER["FUND"], {"settle_by": in_seconds(LONG_S)}
        for _ in range(2):
            deal = self.declare(rng, "left alone", [self.trading.leg(rng, owner, issuer, "FUND", FORTUNE, "redeem")])
            together(*self.everybody(rng, deal, lambda: when))
        for _ in range(2):
            time.sleep(rng.uniform(0, 0.7))
            self.ask(rng, deal, rng.choice([owner, issuer]))
            legs = [self.trading.leg(rng, issuer, owner, "FUND", FORTUNE, "issue")]
            self.trading.settle(rng, self.trading.declare(rng, issuer, "plain", [legs]))

    def cancelled_as_funds_arrive(self, rng):
        """Two deals want most of one balance. The cancellations meet the release and the attempt."""
        owner, issuer = rng.choice(TRADERS), ISSUER["BOND"]
        legs = [self.trading.leg(rng, issuer, owner, "BOND", FORTUNE, "issue")]
        deals = [[self.trading.leg(rng, owner, issuer, "BOND", FORTUNE, "redeem")] for _ in range(2)]
        deals, when = [self.declare(rng, "cancelled", legs) for legs in deals], {"settle_by": in_seconds(5)}
        together(*[job for deal in deals for job in self.everybody(rng, deal, lambda: when)])
        self.trading.settle(rng, self.trading.declare(rng, issuer, "plain", [legs]))
        time.sleep(rng.uniform(0, 0.1))
        party = rng.choice([owner, issuer])
        together(*[lambda deal=deal: self.ask(rng, deal, party, "CancelInstruction") for deal in deals])

    def flawed(self, rng):
        """One side is silent, differs by a unit, or gives no settle-by time. Or the coordinator gives none."""
        legs, flaw = self.trading.random_legs(rng), rng.choice(["silent", "differs", "timeless", "coordinator"])
        deal, odd = self.declare(rng, flaw, legs, may_commit=False), rng.choice([legs[0].sender, legs[0].receiver])
        timed, timeless = {"settle_by": in_seconds(3)}, {"expires_at": in_seconds(3)}
        other = [legs[0]._replace(amount=legs[0].amount + 1), *legs[1:]] if flaw == "differs" else legs
        for side in sides_of(legs):
            if side != odd:
                self.instruct(rng, deal, side, timed)
            elif flaw != "silent":
                self.instruct(rng, deal, side, timeless if flaw == "timeless" else timed, other)
        self.coordinate(rng, deal, timeless if flaw == "coordinator" else timed)

    def muddled(self, rng):
        legs, named = muddled(self.trading, rng, rng.choice(MUDDLES), canary(rng))
        deal, when = self.declare(rng, "muddled", legs, may_commit=False, named=named), {"settle_by": in_seconds(3)}
        together(*self.everybody(rng, deal, lambda: when))

    def both_forms(self, rng):
        """Everybody hands it in with a settle-by time and without, at once."""
        deal = self.declare(rng, "both forms", self.legs(rng))
        forms = [{"settle_by": in_seconds(6)}, {"expires_at": in_seconds(6)}]
        jobs = [job for when in forms for job in self.everybody(rng, deal, lambda when=when: when)]
        together(*rng.sample(jobs, len(jobs)))

    def coordinated_both_ways(self, rng):
        """The sides give one form. The coordinator gives both, and may cancel."""
        deal, when = self.declare(rng, "coordinated both ways", self.legs(rng)), self.when(rng, 2)
        other = {"expires_at" if "settle_by" in when() else "settle_by": in_seconds(2)}
        together(lambda: self.coordinate(rng, deal, other), *self.everybody(rng, deal, when))
        time.sleep(rng.choice([0.2, 2.2]))
        self.ask(rng, deal, deal["key"].split("/")[0], rng.choice(["GetInstruction", "CancelInstruction"]))

    def mandates_too(self, rng):
        """The coordinator also submits the same legs under the same id: at once, afterwards, or after a cancellation."""
        cash, (payer, payee) = ISSUER["CASH"], rng.sample(TRADERS, 2)
        legs = [self.trading.leg(rng, payer, payee, "CASH", rng.randint(1, 9))]
        deal, order = (
            self.declare(rng, "mandates too", legs, coordinator=cash),
            rng.choice(["at once", "after", "cancel"]),
        )
        jobs = self.everybody(rng, deal, self.when(rng, 5), but=payee if order == "cancel" else None)

        def submit():
            self._send(
                rng, deal, cash, "Submit", {"expires_at": in_seconds(5)}, False, {"legs": self.api.wire_legs(legs)}
            )

        together(*jobs, *[submit] * (order == "at once"))
        if order == "cancel":
            self.ask(rng, deal, payer, "CancelInstruction")
        time.sleep(0.2)
        submit()
        self.ask_how(rng, deal)

    def lapsed(self, rng):
        """One side is too late. `once_more` may later have everybody agree under the same id."""
        legs, when = self.trading.random_legs(rng), {"settle_by": in_seconds(0.5)}
        deal = self.declare(rng, "lapsed", legs)
        together(*self.everybody(rng, deal, lambda: when, but=legs[0].sender))
        time.sleep(0.7)
        self.ask(rng, deal, legs[0].receiver)

    def _still_being_given(self, deal):
        """I5 and I30 take the first times of these plots for those that stand, so no other may overtake them."""
        calls = len(sides_of(deal["terms"][0])) + 1
        return deal["plot"] in ("left alone", "another time") and len(self.finished[deal["key"]]) < calls

    def once_more(self, rng):
        """Everybody hands an old deal in again, with a new time: after it has ended, and after disks were lost."""
        deal = rng.choice(self.made[-rng.choice([30, 10**9]) :] or [None])
        if deal and deal["may_commit"] and time.time() > deal["at"] + 2 and not self._still_being_given(deal):
            together(*self.everybody(rng, deal, self.when(rng, 5), again=True))

    def deal_on(self, rng):
        mix = {
            self.left_alone: 5, self.in_a_hurry: 3, self.cancelled: 8, self.two_for_one_fortune: 1, self.flawed: 2,
            self.both_forms: 3, self.lapsed: 1, self.once_more: 5, self.cancelled_as_funds_arrive: 2,
            self.coordinated_both_ways: 1, self.mandates_too: 1, self.muddled: 2,
        }  # fmt: skip
        while not self.trading.stopping.wait(rng.uniform(0, 0.3)):
            rng.choices(list(mix), mix.values())[0](rng)

    def lapse_on(self, rng, forms=("settle_by", "expires_at")):
        """One side is too late, in either form. Another may cancel what has expired. Then everybody gives it again, twice."""
        earlier = []
        while not self.trading.stopping.wait(rng.uniform(0, 0.3)):
            legs, when = self.trading.random_legs(rng), {rng.choice(forms): in_seconds(0.5)}
            deal, party = self.declare(rng, "lapsed and given again", legs), legs[0].receiver
            together(*self.everybody(rng, deal, lambda when=when: when, but=legs[0].sender))
            time.sleep(0.7)
            self.ask(rng, deal, party)
            self.ask(rng, deal, party, rng.choice(["GetInstruction", "CancelInstruction"]))
            again = self.when(rng, 5) if "settle_by" in forms else lambda: {"expires_at": in_seconds(5)}
            together(*self.everybody(rng, deal, again, again=True))
            time.sleep(0.2)
            self.ask(rng, deal, party)
            earlier.append((deal, party))
            if time.time() > earlier[0][0]["at"] + MUCH_LATER_S:
                deal, party = earlier.pop(0)
                together(*self.everybody(rng, deal, lambda: {"expires_at": in_seconds(5)}, again=True))
                time.sleep(0.2)
                self.ask(rng, deal, party)

    def postpone_on(self, rng):
        """The funds leave after the release, so that an attempt aborts. Then they come back, or a cancellation meets it.

        Nothing else touches the payer's holding, and its issuer is no side.
        """
        payer, issuer = ISSUER["BOND"], ISSUER["FUND"]

        def move(kind, sender, receiver, amount):
            legs = [self.trading.leg(rng, sender, receiver, "FUND", amount, kind)]
            self.trading.settle(rng, self.trading.declare(rng, sender, "plain", [legs]))

        while not self.trading.stopping.wait(rng.uniform(0, 0.3)):
            payee, cancels = rng.choice(TRADERS), rng.random() < 0.3
            legs = [self.trading.leg(rng, payer, payee, "FUND", 5)]
            coordinator = rng.choice([payee, ISSUER["CASH"]])
            deal = self.declare(rng, "cancelled" if cancels else "left alone", legs, coordinator=coordinator)
            when = {"settle_by": in_seconds(5 if cancels else LONG_S)}
            move("issue", issuer, payer, 5)
            for side in (payer, payee):
                self.instruct(rng, deal, side, when)
            at = self.api.pb.ReadAt(at_least=self.api.highest)
            reply = self.api.call(nodes_of(payer)[0], payer, "GetBalances", party=payer, instrument="FUND", at=at)[0]
            for balance in reply.balances if reply else ():
                move("redeem", payer, issuer, balance.amount)
            self.coordinate(rng, deal, when)
            if cancels:
                time.sleep(rng.uniform(0, 0.1))
                self.ask(rng, deal, rng.choice([payer, payee, coordinator]), "CancelInstruction")
            for party in [issuer, payee, coordinator, payer, issuer]:
                time.sleep(rng.uniform(0, 0.2))
                self.get_trade(rng, deal, party)
                self.ask(rng, deal, party)
            move("issue", issuer, payer, 5)
            time.sleep(0.5)

    def watch_on(self, rng):
        while not self.trading.stopping.wait(0.05):
            party = rng.choice(PARTIES)
            if rng.random() < 0.05 or not self.made:
                node = rng.choice(nodes_of(party))
                page, _ = self.api.call(node, party, "ListInstructions", party=party, page_size=40)
                for status in page.instructions if page else ():
                    self.note(status, node, party)
            else:
                deal = rng.choice(self.made[-rng.choice([5, 100, 10**9]) :])
                self.ask(rng, deal, rng.choice([party, deal["key"].split("/")[0], *sides_of(deal["terms"][0]) * 2]))

    def get_trade_on(self, rng):
        while not self.trading.stopping.wait(0.1):
            if deal := rng.choice(self.made[-rng.choice([5, 100, 10**9]) :] or [None]):
                legs = deal["terms"][0]
                parties = [deal["key"].split("/")[0], rng.choice(sides_of(legs)), rng.choice(sorted(parties_of(legs)))]
                self.get_trade(rng, deal, rng.choice(parties))

    def _open(self, rng, deal):
        """Whether it is unfinished, though no side says that it lacks funds or a match."""
        states = [self.ask(rng, deal, side, closing=True) for side in sides_of(deal["terms"][0])]
        if any(state in (*FINAL_STATES, "UNKNOWN_INSTRUCTION", "ALLEGED") for state in states):
            return False
        coordinator = deal["key"].split("/")[0]
        if "UNMATCHED" in states and coordinator in sides_of(deal["terms"][0]):
            if (deal["key"], coordinator) not in self.instructed:
                return False  # Its own instruction never got through, and as the coordinator it still knows the id.
        return deal["key"] in self.coordinated and deal["key"] not in self.short

    def close(self, rng):
        """Gives what was left alone time to settle. Then nothing else moves, so the books can be closed."""
        deals = [deal for deal in self.made if deal["plot"] == "left alone"]
        quiet, deadline = 0, time.time() + CLOSING_S * self.api.patience
        while quiet < 2 and time.time() < deadline:
            self.short.clear()
            still = set()
            together(*[lambda n=n: still.update(d["key"] for d in deals[n::4] if self._open(rng, d)) for n in range(4)])
            deals = [deal for deal in deals if deal["key"] in still | self.short]
            quiet = 0 if still else quiet + 1
            time.sleep(2)
        self.record.add("deals_closed", offset=self.api.highest)

    def read_timelines(self, rng):
        """An attempt that aborts makes no update, so at the end every side and coordinator is asked for them."""

        def read(deals):
            for deal in deals:
                for party in {deal["key"].split("/")[0], *sides_of(deal["terms"][0])}:
                    if self.ask(rng, deal, party).startswith("grpc:"):
                        return  # The run has not recovered, which F4 reports.
                if deal["plot"] == "mandates too":
                    self.ask_how(rng, deal)

        together(*[lambda n=n: read(self.made[n::6]) for n in range(6)])
