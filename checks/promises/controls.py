"""Clients that give dates, holds and priorities, and amend them at either twin. They are in no other rule's books."""

import json
import tempfile
import time
from collections.abc import Callable
from datetime import date, timedelta
from functools import partial
from random import Random

from bystanders import CLERK, HOST, MAKER, RANKED, TAKER
from deals import LONG_S, in_seconds
from faults import Faults
from trading import Trading, canary, together
from world import FINAL_STATES, REPLICAS, Leg

DATED = "DATED"
# A day follows the last without a gap, so only the legs in this one currency ever find the calendar closed.
DAYS, DAY_US, CASH_US = 300, 10_000_000, 7_000_000
ANSWERS = (None, "TOO_LATE", "ID_CONFLICT", "INVALID_REQUEST", "UNKNOWN_INSTRUCTION")
ISSUE = Leg("issue", MAKER, CLERK, DATED, 1, "", "")
# Each plot has a case for its rule if its record sets this field.
PLOTS = {
    "dated": "not_before", "held": "not_before", "extended": "must_settle", "shortened": "not_after",
    "ranked": "follows",
}  # fmt: skip


def _govern(f: Faults, *words: str) -> None:
    for _ in range(f.trading.api.patience):
        offset, error = f.govern(*words)
        if offset:
            return
    raise AssertionError(f"`govern {words[0]}` failed: {error}")


def set_calendar(f: Faults) -> None:
    first, days = in_seconds(0), []
    for number in range(DAYS):
        opens_at, name = first + number * DAY_US, str(date(2031, 1, 1) + timedelta(number))
        cash_us, day_us = (CASH_US, DAY_US) if number < DAYS - 1 else (10**12, 10**12)
        ends = {"cash_cut_off": opens_at + cash_us, "closes_at": opens_at + day_us}
        days.append({"date": name, "opens_at": opens_at, **ends})
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"days": days}, file)
        file.flush()
        _govern(f, "set-calendar", file.name)
    f.record.add("calendar", days=days)


class Controls:
    def __init__(self, trading: Trading) -> None:
        self.trading, self.api = trading, trading.api
        self.ids: list[str] = []

    def open(self, f: Faults) -> None:
        """Lists the currency and the calendar. After an upgrade it would be too late, as only a ledger `for_tests` then takes such days."""
        _govern(f, "add-instrument", DATED, "--kind", "cash", "--issuer", MAKER)
        set_calendar(f)

    def jobs(self) -> list[Callable[[Random], None]]:
        return [partial(self._play_on, plot) for plot in PLOTS]

    def _play_on(self, plot: str, rng: Random) -> None:
        while not self.trading.stopping.wait(rng.uniform(0.5, 2)):
            if self.api.cluster.has_new_format:
                self.api.record.add("controlled", plot=plot, **getattr(self, plot)(rng))

    def _call(self, rng: Random, party: str, method: str, trade_id: str, **fields: object) -> bool:
        """Repeats a call at either replica until it has an answer, and returns whether that is a success."""
        fields |= {"coordinator": TAKER, "trade_id": trade_id} | ({} if method == "Coordinate" else {"party": party})
        for _ in self.api.tries(self.trading.stopping):
            error = self.api.call(rng.choice(REPLICAS[HOST[party]]), party, method, **fields)[1]
            if error in ANSWERS:
                return not error
        return False

    def _amend(self, rng: Random, trade_id: str, revision: int, party: str = CLERK, **fields: object) -> bool:
        return self._call(rng, party, "AmendInstruction", trade_id, if_revision=revision, change_id=str(revision), **fields)

    def _instruct(self, rng: Random, leg: Leg, settle_by: int, **controls: object) -> tuple[str, Callable[[], bool]]:
        """The clerk gives the controls. This returns the id, and the call that coordinates it."""
        trade_id, terms = canary(rng), {"legs": self.api.wire_legs([leg]), "settle_by": settle_by}
        self.ids.append(trade_id)
        self._call(rng, CLERK, "Instruct", trade_id, **terms, **controls)
        self._call(rng, MAKER, "Instruct", trade_id, **terms)
        whole = {"sides": [CLERK, MAKER], "settle_by": settle_by}
        return trade_id, partial(self._call, rng, TAKER, "Coordinate", trade_id, **whole)

    def _agree(self, rng: Random, leg: Leg, settle_by: int = 0, **controls: object) -> str:
        trade_id, coordinate = self._instruct(rng, leg, settle_by or in_seconds(LONG_S), **controls)
        coordinate()
        return trade_id

    def _await(self, node: str, trade_id: str, states: tuple[str, ...]) -> dict:
        """Returns how the clerk's instruction stands once it has one of these states, or once patience has run out."""
        seen = {"state": None, "requested_at": None}
        for _ in self.api.tries(self.trading.stopping):
            name = {"party": CLERK, "coordinator": TAKER, "trade_id": trade_id, "min_offset": self.api.highest}
            reply, error = self.api.call(node, CLERK, "GetInstruction", **name)
            seen["state"] = self.api.standing(reply)["state"] if reply else error
            if seen["state"] == "SETTLED":
                seen["requested_at"] = reply.attempts[-1].requested_at
            if seen["state"] in (*states, "UNKNOWN_INSTRUCTION"):
                break
        return seen

    def dated(self, rng: Random) -> dict:
        settle_from = in_seconds(rng.uniform(0, 4))
        return {"id": self._agree(rng, ISSUE, settle_from=settle_from), "not_before": settle_from, "must_settle": True}

    def held(self, rng: Random) -> dict:
        """The hold races the attempt, whose releases are out already."""
        (trade_id, coordinate), answers = self._instruct(rng, ISSUE, in_seconds(LONG_S)), []
        together(coordinate, lambda: answers.append(self._amend(rng, trade_id, 0, hold="HOLD_ON")))
        time.sleep(rng.uniform(0, 2))
        not_before = self.api.highest if answers[0] else None
        self._amend(rng, trade_id, 1, hold="HOLD_OFF")
        return {"id": trade_id, "not_before": not_before, "must_settle": True}

    def extended(self, rng: Random) -> dict:
        """All three extend, and the clerk lifts its hold only after the first deadline."""
        first, later = in_seconds(rng.choice([2, 8])), in_seconds(LONG_S)
        trade_id = self._agree(rng, ISSUE, first, hold=True)
        are_confirmed = [self._amend(rng, trade_id, 0, party, settle_by=later) for party in HOST]
        time.sleep(max(0, first / 1e6 + 1 - time.time()))
        self._amend(rng, trade_id, 1, hold="HOLD_OFF")
        return {"id": trade_id, "must_settle": all(are_confirmed)}

    def shortened(self, rng: Random) -> dict:
        (trade_id, coordinate), earlier = self._instruct(rng, ISSUE, in_seconds(LONG_S)), in_seconds(2)
        is_confirmed = self._amend(rng, trade_id, 0, settle_by=earlier)
        time.sleep(rng.choice([0, 2]))
        coordinate()
        return {"id": trade_id, "not_after": earlier if is_confirmed else None, "must_settle": False}

    def ranked(self, rng: Random) -> dict:
        """The clerk owns nothing, and is funded in steps. The first would cover only its payment of lower priority."""

        def payment(amount: int, priority: str) -> str:
            return self._agree(rng, Leg("transfer", CLERK, MAKER, RANKED, amount, "", ""), priority=priority)

        lower = payment(1, rng.choice(["PRIORITY_NORMAL", "PRIORITY_UNSPECIFIED", "PRIORITY_LOW"]))
        high = payment(3, "PRIORITY_HIGH")
        self._await(HOST[CLERK], high, ("PENDING", *FINAL_STATES))
        for amount in (1, 2, 1):
            funding = self._agree(rng, Leg("issue", MAKER, CLERK, RANKED, amount, "", ""))
            self._await(HOST[CLERK], funding, FINAL_STATES)
        self._await(HOST[CLERK], lower, FINAL_STATES)
        return {"id": lower, "follows": high, "must_settle": True}

    def close(self) -> None:
        """Once one has been waited for in vain, the rest are only looked at."""
        states = FINAL_STATES
        for trade_id in self.ids:
            for node in REPLICAS[HOST[CLERK]]:
                seen = self._await(node, trade_id, states)
                self.api.record.add("controlled_end", id=trade_id, node=node, **seen)
                states += (seen["state"],)
