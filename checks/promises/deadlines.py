"""Clients that repeat a call with another deadline, and that instruct a trade whose other side is out of time."""

import time
from collections.abc import Callable
from functools import partial
from random import Random

from deals import LONG_S, Deals, in_seconds
from trading import together
from world import ISSUER, TRADERS

CASH = ISSUER["CASH"]  # Its member has twins.


class Deadlines:
    def __init__(self, deals: Deals) -> None:
        self.deals, self.trading, self.cluster = deals, deals.trading, deals.api.cluster

    def change_on(self, rng: Random) -> None:
        self._play_on(self.another_time, rng)

    def outlast_on(self, rng: Random) -> None:
        self._play_on(self.dead, rng)

    def _play_on(self, plot: Callable[[Random], None], rng: Random) -> None:
        while not self.trading.stopping.wait(rng.uniform(0.2, 1)):
            if self.cluster.has_new_format:
                plot(rng)

    def another_time(self, rng: Random) -> None:
        """A side or the coordinator gives two times, in turn or at once, at either twin. Then the rest agree."""
        deals, (one, other) = self.deals, rng.sample(TRADERS, 2)
        coordinates = rng.random() < 0.4
        if coordinates:
            form, leg = "settle_by", self.trading.leg(rng, one, other, "CASH", 1)
        else:
            form, leg = rng.choice(["settle_by", "expires_at"]), self.trading.leg(rng, CASH, one, "CASH", 1, "issue")
        deal = deals.declare(rng, "another time", [leg], coordinator=CASH if coordinates else other)
        give = partial(deals.coordinate, rng, deal) if coordinates else partial(deals.instruct, rng, deal, CASH)
        first = in_seconds(6)
        second = first + rng.choice([-4_000_000, -1, 1, 2_000_000])
        calls = [partial(give, {form: moment}) for moment in (first, second)]
        if rng.random() < 0.5:
            together(*calls)
        for call in (*calls, calls[0]):
            call()
        for side in {leg.sender, leg.receiver} - {CASH}:
            deals.instruct(rng, deal, side, {form: first})
        if not coordinates:
            deals.coordinate(rng, deal, {form: first})

    def dead(self, rng: Random) -> None:
        """One side gives a second. The other gives an hour, before or after that second is over."""
        deals, form = self.deals, rng.choice(["settle_by", "expires_at"])
        hasty, patient = rng.sample([CASH, *TRADERS], 2)
        legs = [self.trading.leg(rng, hasty, patient, "FUND", 1)]
        deal = deals.declare(rng, "dead", legs, may_commit=False)
        for side, seconds in rng.sample([(hasty, 1), (patient, LONG_S)], 2):
            deals.instruct(rng, deal, side, {form: in_seconds(seconds)})
            time.sleep(rng.choice([0, 1.5]))
