"""Connections that are kept between calls, since a handshake costs far more than a read."""

import os
import time
from collections import deque
from http.client import HTTPSConnection
from selectors import EVENT_READ, DefaultSelector
from typing import NamedTuple

MOST_KEPT = 64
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


class Pool:
    """The idle connections to one replica. Threads can share it, since a deque's ends are atomic."""

    def __init__(self) -> None:
        self._idle: deque[_Kept] = deque()

    def take(self) -> HTTPSConnection | None:
        while kept := self._pop():
            if kept.is_sound():
                return kept.link
            kept.link.close()
        return None

    def keep(self, link: HTTPSConnection) -> None:
        """Takes a connection whose last answer has been read to its end."""
        if link.sock and len(self._idle) < MOST_KEPT:
            self._idle.append(_Kept(link, time.monotonic(), os.getpid()))
        else:
            link.close()

    def clear(self) -> None:
        while kept := self._pop():
            kept.link.close()

    def _pop(self) -> _Kept | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None
