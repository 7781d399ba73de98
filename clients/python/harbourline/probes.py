"""The rule for choosing a replica. `clients/choosing-a-replica.txt` has the cases, which all three libraries pass.

Replicas are compared with each other and never with a fixed limit, so when all are slow the client stays.
"""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

# A probe counts for this if it has no answer.
UNANSWERED_SECONDS = 1.0
SAMPLES = 16
# A replica is left if it is often slower than twice another, and by this much more.
MARGIN_SECONDS = 0.01
# It is left after two probes in a row if it is slower by this much more.
SUDDEN_SECONDS = 0.05
# It is stuck once it has been so much slower for this long, while its offset has not moved.
STUCK_AFTER_SECONDS = 0.5
# A client that has not been probing asks the other replicas only if its own is this far behind.
FAR_BEHIND_SECONDS = 0.25


class Answer(NamedTuple):
    round_trip: float
    lag: float
    offset: int


@dataclass
class _Replica:
    # The latest is first.
    delays: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLES))
    offset: int = 0
    standing_since: float | None = None
    is_stuck: bool = False

    def is_much_worse_than(self, other: "_Replica") -> bool:
        outrun = [_is_outrun(own, its) for own, its in zip(self.delays, other.delays, strict=True)]
        is_steady = len(outrun) == SAMPLES and self._upper_quartile() >= 2 * other._upper_quartile() + MARGIN_SECONDS
        return outrun[:2] == [True, True] or (is_steady and not _is_outrun(other.delays[0], self.delays[0]))

    def _upper_quartile(self) -> float:
        """A single stall does not show in it, and a node that stalls half of the time does."""
        return sorted(self.delays)[SAMPLES * 3 // 4]


def _is_outrun(own: float, other: float) -> bool:
    return own >= 2 * other + SUDDEN_SECONDS


class Probes:
    """What a client has learnt of its participant's replicas since it was last idle."""

    def __init__(self, count: int) -> None:
        self._replicas = [_Replica() for _ in range(count)]

    def add(self, now: float, answers: Sequence[Answer | None], current: int) -> int:
        """Takes a round of probes, and returns the replica to use."""
        delays = {number: it.round_trip + it.lag for number, it in enumerate(answers) if it}
        for number, (replica, answer) in enumerate(zip(self._replicas, answers, strict=True)):
            replica.delays.appendleft(delays.get(number, UNANSWERED_SECONDS))
            if not any(_is_outrun(replica.delays[0], it) for it in delays.values()):
                replica.standing_since = None
            elif replica.standing_since is None or (answer and answer.offset != replica.offset):
                replica.standing_since = now
            replica.offset = answer.offset if answer else replica.offset
            since = replica.standing_since
            replica.is_stuck = since is not None and now - since >= STUCK_AFTER_SECONDS
        better = [it for it in delays if self._replicas[current].is_much_worse_than(self._replicas[it])]
        if better:
            # Older probes would send the client straight back.
            for replica in self._replicas:
                replica.delays.clear()
        return min(better, key=lambda it: delays[it], default=current)

    def stuck(self) -> list[int]:
        """The calls that are open at these replicas should be repeated elsewhere."""
        return [number for number, it in enumerate(self._replicas) if it.is_stuck]


def look(count: int, current: int, probe: Callable[[int], Answer | None]) -> int:
    """Returns the replica to use, for a client that has not been probing."""
    own = probe(current)
    if own and own.lag < FAR_BEHIND_SECONDS:
        return current
    lags = {number: it.lag for number in range(count) if number != current and (it := probe(number))}
    better = [it for it in lags if not own or _is_outrun(own.lag, lags[it])]
    return min(better, key=lambda it: lags[it], default=current)
