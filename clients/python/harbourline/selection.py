"""Latency-aware replica selection, by the same rule as the Rust client's.

A client that is in use probes all of its participant's replicas, and leaves the current one when
the next is much quicker. Replicas are compared with each other, so when all are slow it stays.
"""

import random
import threading
import time
from collections import deque
from collections.abc import Callable

# What a probe counts for if it fails, or has not been answered by then.
SLOWEST_SECONDS = 0.25
SAMPLES = 16
# A replica is left if it is slower than twice the next, and by this much more.
MARGIN_SECONDS = 0.01
# Probing stops this long after the client last heard from a node.
IDLE_AFTER_SECONDS = 2


class Selection:
    """`probe` returns a replica's delay in seconds. Only one thread calls it at a time."""

    def __init__(self, count: int, probe: Callable[[int], float], rest: Callable[[], None]) -> None:
        self.replica = 0
        self._count = count
        self._probe = probe
        self._rest = rest
        self._heard_at = 0.0
        self._is_probing = threading.Lock()

    def move_on_from(self, replica: int) -> None:
        self.replica = (replica + 1) % self._count

    def note_use(self) -> None:
        self._heard_at = time.monotonic()
        if self._count > 1 and self._is_probing.acquire(blocking=False):
            threading.Thread(target=self._keep_selecting, name="harbourline", daemon=True).start()

    def _keep_selecting(self) -> None:
        delays = [deque[float](maxlen=SAMPLES) for _ in range(self._count)]
        try:
            while time.monotonic() < self._heard_at + IDLE_AFTER_SECONDS:
                # At random, or a node that stalls regularly could always be probed in between.
                time.sleep(random.uniform(0.01, 0.07))
                for replica in random.sample(range(self._count), self._count):
                    delays[replica].append(min(self._probe(replica), SLOWEST_SECONDS))
                current = self.replica
                own, other = (_upper_quartile(delays[(current + n) % self._count]) for n in (0, 1))
                if len(delays[current]) == SAMPLES and own >= 2 * other + MARGIN_SECONDS:
                    self.move_on_from(current)
        finally:
            self._rest()
            self._is_probing.release()


def _upper_quartile(delays: deque[float]) -> float:
    """A single stall does not show in it, and a node that stalls half of the time does."""
    return sorted(delays)[len(delays) * 3 // 4]
