"""Many changes in few requests. Each is sent again, and ends, as it would alone."""

import time
from collections import deque
from collections.abc import Callable, Generator, Sequence
from contextlib import closing, suppress
from datetime import timedelta
from functools import partial
from typing import Generic

from .backoff import Backoff
from .doubt import after_doubt, gave_up, in_doubt, is_behind, is_undecided, leaves_doubt
from .messages import Json, Problem, T, parse
from .transport import MAX_REQUEST_BYTES, Transport, encode, unavailable

# Enough to fill the log's batches, and within what a token's quota allows at once.
CALLS_AT_ONCE = 1000
# The node works on the later ones while this process reads the answers to the first.
REQUESTS_AT_ONCE = 3


class Exchange(Generic[T]):
    def __init__(self, transport: Transport, calls: Sequence[Json], read: Callable[[Json], T], seen: int) -> None:
        self._transport, self._calls, self._read, self._floor = transport, calls, read, seen
        # The latest offset in any answer.
        self.seen = seen
        self._results: dict[int, T | Problem] = {}
        self._unsent = deque(range(len(calls)))
        # Each request that is out, with its calls' places by the numbers of their lines.
        self._out: deque[tuple[dict[int, int], Generator[Json, None, None]]] = deque()
        # The calls of which some try may have taken effect.
        self._doubted: set[int] = set()

    def run(self, patience: timedelta) -> list[T | Problem]:
        """Gives up once no call has ended for as long as `patience`."""
        backoff, progress_at = Backoff(), time.monotonic()
        while self._unsent or self._out:
            ended, is_out_of_patience = len(self._results), time.monotonic() - progress_at >= patience.total_seconds()
            delays: list[Problem] = []
            while self._unsent and len(self._out) < REQUESTS_AT_ONCE and not (delays or is_out_of_patience and self._out):
                delays = self._send_next()
            if self._out:
                delays += self._receive(*self._out.popleft())
            if len(self._results) > ended:
                backoff, progress_at = Backoff(), time.monotonic()
            elif is_out_of_patience and not self._out:
                self._end_unsent(lambda place: gave_up(patience, self._request(place)), cause=delays[-1])
            if delays and self._unsent:
                backoff.wait(max(delays, key=lambda it: it.retry_after_ms))
        return [self._results[place] for place in range(len(self._calls))]

    def _send_next(self) -> list[Problem]:
        """Like `_receive`, it returns the problems of the calls that must go again."""
        places, body = self._take()
        if not places:
            return []
        lines = self._transport.lines("/v1/exchange", body)
        try:
            next(lines)
        except Problem as problem:
            return [delay for place in places.values() for delay in self._fail(place, problem)]
        except Exception as error:  # noqa: BLE001
            # The function that fetches a token has failed. The answers so far stand.
            self._unsent.extend(places.values())
            self._end_unsent(partial(self._without_token, error), cause=error)
        else:
            self._out.append((places, lines))
        return []

    def _receive(self, unanswered: dict[int, int], lines: Generator[Json, None, None]) -> list[Problem]:
        delays: list[Problem] = []
        has_begun = False
        try:
            with closing(lines):
                while unanswered:
                    line = next(lines)
                    # From here on the node has taken calls, whatever ends the stream.
                    has_begun = True
                    delays += self._hear(unanswered.pop(int(line["number"])), line)
                if trouble := next((it for it in delays if it.code in ("NOT_READY", "UNAVAILABLE")), None):
                    # This moves the client to the twin.
                    with suppress(Problem):
                        lines.throw(trouble)
        except Problem as problem:
            cut_short = unavailable(f"The answers broke off ({problem})") if has_begun else problem
            for place in unanswered.values():
                delays += self._fail(place, cut_short)
        return delays

    def _without_token(self, error: Exception, place: int) -> Problem:
        if place in self._doubted:
            return in_doubt(error, self._request(place))
        return Problem("UNAUTHENTICATED", f"It was not sent, as no token could be had: {error}")

    def _end_unsent(self, problem_of: Callable[[int], Problem], cause: Exception) -> None:
        for place in self._unsent:
            self._end(place, problem_of(place), cause)
        self._unsent.clear()

    def _take(self) -> tuple[dict[int, int], bytes]:
        """The next calls' places by the numbers of their lines, and those lines."""
        places: dict[int, int] = {}
        body = bytearray()
        while self._unsent and len(places) < CALLS_AT_ONCE:
            place = self._unsent.popleft()
            try:
                line = encode(self._calls[place])
            except Problem as problem:
                self._end(place, problem)
                continue
            except (TypeError, ValueError) as error:
                self._end(place, Problem("INVALID_REQUEST", f"It cannot be written as JSON: {error}"))
                continue
            if len(body) + len(line) >= MAX_REQUEST_BYTES:
                self._unsent.appendleft(place)
                break
            body += line + b"\n"
            places[len(places) + 1] = place
        return places, bytes(body)

    def _hear(self, place: int, line: Json) -> list[Problem]:
        if "problem" in line:
            return self._fail(place, parse(Problem, line["problem"]))
        answer = next(it for it in line.values() if isinstance(it, dict))
        self.seen = max(self.seen, int(answer["offset"]))
        if is_behind(answer, self._floor):
            return self._fail(place, unavailable("The node is behind its twin"))
        if is_undecided(answer) and self._request(place).get("wait"):
            return self._fail(place, unavailable("The trade is not decided yet"))
        self._results[place] = self._read(answer)
        return []

    def _fail(self, place: int, problem: Problem) -> list[Problem]:
        """Returns the problem if the call is to go again."""
        if leaves_doubt(problem):
            self._doubted.add(place)
        # Only the caller can seal its trade afresh.
        if problem.retryable and not (problem.code == "STALE_REGISTRY" and "submit_sealed" in self._calls[place]):
            self._unsent.append(place)
            return [problem]
        self._end(place, after_doubt(problem, self._request(place)) if place in self._doubted else problem)
        return []

    def _end(self, place: int, problem: Problem, cause: Exception | None = None) -> None:
        problem.__cause__ = cause
        self._results[place] = problem

    def _request(self, place: int) -> Json:
        return next((it for it in self._calls[place].values() if isinstance(it, dict)), {})
