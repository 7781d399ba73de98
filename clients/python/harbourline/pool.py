"""Connections that are kept between calls, since a handshake costs far more than a read."""

import os
import time
from http.client import HTTPSConnection
from selectors import EVENT_READ, DefaultSelector
from typing import NamedTuple

# The limit is for the whole process, which may have more clients than it can open files.
MOST_KEPT = 128
# A firewall may forget an idle connection without a word, so none is used after this long.
KEPT_SECONDS = 20


class _Kept(NamedTuple):
    link: HTTPSConnection
    since: float
    process_id: int

    def is_sound(self) -> bool:
        # After a fork, the parent may be using the same socket.
        if self.process_id != os.getpid() or time.monotonic() > self.since + KEPT_SECONDS:
            return False
        # An idle connection has something to read only if the node has closed it.
        with DefaultSelector() as selector:
            selector.register(self.link.sock, EVENT_READ)
            return not selector.select(0)


# These are oldest first. Threads need no lock, since a connection belongs to the one that pops it.
_idle: dict[_Kept, "Pool"] = {}


def _close(connections: list[_Kept]) -> None:
    for kept in connections:
        if _idle.pop(kept, None):
            kept.link.close()


class Pool:
    """One client's idle connections to one replica."""

    def take(self) -> HTTPSConnection | None:
        for kept in reversed(self._own()):
            if _idle.pop(kept, None):
                if kept.is_sound():
                    return kept.link
                kept.link.close()
        return None

    def keep(self, link: HTTPSConnection) -> None:
        """Takes a connection whose last answer has been read to its end."""
        if link.sock:
            _idle[_Kept(link, time.monotonic(), os.getpid())] = self
            _close(list(_idle.copy())[:-MOST_KEPT])

    def clear(self) -> None:
        _close(self._own())

    def _own(self) -> list[_Kept]:
        return [kept for kept, pool in _idle.copy().items() if pool is self]
