"""Latency-aware replica selection, by the same rule as the Rust client's.

A client that is in use probes all of its participant's replicas, and leaves the current one when
another is much quicker. It hangs up on a replica that is stuck, so that the calls there are repeated.
"""

import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from .probes import STUCK_AFTER_SECONDS, Answer, Probes, look

# A probe fails if it has not been answered by then.
SLOWEST_SECONDS = 0.25
# Probing stops this long after the client last waited for a node.
IDLE_AFTER_SECONDS = 2


class Connection(ssl.SSLSocket):
    """Notes when it last received anything. Probes can queue behind a download, and its replica then only seems stuck."""

    _received_at = float("-inf")

    def recv_into(self, *arguments: Any, **options: Any) -> int:
        count = super().recv_into(*arguments, **options)
        self._received_at = time.monotonic()
        return count

    def is_receiving(self) -> bool:
        return time.monotonic() - self._received_at < STUCK_AFTER_SECONDS


class Selection:
    """`probe` returns a replica's answer, if it gives one. Only one thread calls it at a time."""

    def __init__(self, count: int, probe: Callable[[int], Answer | None], rest: Callable[[], None]) -> None:
        self.replica = 0
        self._count = count
        self._probe = probe
        self._rest = rest
        self._heard_at = 0.0
        self._is_probing = threading.Lock()
        self._is_looking = threading.Lock()
        self._awaited: dict[Connection, int] = {}

    def move_on_from(self, replica: int) -> None:
        if self.replica == replica:
            self.replica = (replica + 1) % self._count

    def note_use(self) -> None:
        """A client that has been idle first makes sure that its replica is not far behind."""
        self._heard_at = time.monotonic()
        if self._count == 1:
            return
        with self._is_looking:
            if self._is_probing.acquire(blocking=False):
                try:
                    self.replica = look(self._count, self.replica, self._probe)
                except BaseException:
                    self._is_probing.release()
                    raise
                threading.Thread(target=self._keep_selecting, name="harbourline", daemon=True).start()

    @contextmanager
    def awaiting(self, replica: int, connection: Connection) -> Iterator[None]:
        """Within this, the connection breaks if its replica is stuck and it receives nothing."""
        self._awaited[connection] = replica
        try:
            self.note_use()
            yield
        finally:
            self._heard_at = time.monotonic()
            del self._awaited[connection]

    def _keep_selecting(self) -> None:
        probes = Probes(self._count)
        try:
            while self._awaited or time.monotonic() < self._heard_at + IDLE_AFTER_SECONDS:
                # At random, or a node that stalls regularly could always be probed in between.
                time.sleep(random.uniform(0.01, 0.07))
                answers = {it: self._probe(it) for it in random.sample(range(self._count), self._count)}
                current = self.replica
                chosen = probes.add(time.monotonic(), [answers[it] for it in range(self._count)], current)
                if chosen != current:
                    self.replica = chosen
                self._hang_up(probes.stuck())
        finally:
            self._rest()
            self._is_probing.release()

    def _hang_up(self, stuck: list[int]) -> None:
        for connection, replica in self._awaited.copy().items():
            if replica in stuck and not connection.is_receiving():
                # The TLS socket's own method would take its state from the thread that is reading.
                with suppress(OSError):
                    socket.socket.shutdown(connection, socket.SHUT_RDWR)
