"""Clients that give no expiry, and whose call reaches one twin late, while the other refuses it."""

import time
from collections.abc import Callable
from random import Random

from bystanders import CLERK, HOST, LATE, MAKER, SIDES, TAKER, TWINS
from trading import Trading, canary, together
from world import Leg

CLIENTS = 6  # A call must wait for 30 s to be refused, and faults cut most of them short.
REFUSAL_S = 40


class Refusals:
    def __init__(self, trading: Trading) -> None:
        self.trading, self.api = trading, trading.api

    def jobs(self) -> list[Callable[[Random], None]]:
        return [self._play_on] * CLIENTS

    def _play_on(self, rng: Random) -> None:
        while not self.trading.stopping.wait(rng.uniform(1, 8)):
            if self.api.cluster.runs_new_build:
                self.late_copy(rng)

    def _call(self, trade_id: str, node: str, caller: str, method: str, timeout: float, **fields: object) -> None:
        reply, error = self.api.call(node, caller, method, timeout, trade_id=trade_id, **fields)
        answer = {"status": reply and self.api.status_name(reply.status), "offset": reply and reply.offset}
        self.api.record.add("timeless", id=trade_id, node=node, party=caller, method=method, error=error, **answer)

    def late_copy(self, rng: Random) -> None:
        """The sides instruct only once the first call has ended. If it ended with no refusal, the trade may commit."""
        trade_id, (first, second), delay = canary(rng), rng.sample(TWINS, 2), rng.uniform(5, 29)
        patience = rng.choice([REFUSAL_S] * 4 + [1])

        def coordinate(node: str, timeout: float, wait: bool) -> None:
            self._call(trade_id, node, CLERK, "Coordinate", timeout, coordinator=CLERK, sides=SIDES, wait=wait)

        def arrive_late() -> None:
            time.sleep(min(delay, patience))
            coordinate(second, 4, wait=False)

        together(lambda: coordinate(first, patience, wait=True), arrive_late)
        legs = self.api.wire_legs([Leg("issue", MAKER, TAKER, LATE, 1, "", "")])
        for side in SIDES:
            self._call(trade_id, HOST[side], side, "Instruct", 4, party=side, coordinator=CLERK, legs=legs)
        coordinate(second, 4, wait=True)
        time.sleep(2)
        for party, node in [*HOST.items(), (CLERK, TWINS[1])]:
            self._call(trade_id, node, party, "GetTrade", 4, party=party, submitter=CLERK, min_offset=self.api.highest)
