"""Many changes in few requests. Each is sent again, and ends, as it would alone."""

import time
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress
from datetime import timedelta

from .backoff import Backoff
from .doubt import after_doubt, gave_up, in_doubt, is_behind, is_undecided, leaves_doubt
from .messages import Json, Problem, parse
from .transport import MAX_REQUEST_BYTES, Transport, encode, unavailable

# Enough to fill the log's batches, and within what a token's quota allows at once.
CALLS_AT_ONCE = 1000


class Exchange:
    def __init__(self, transport: Transport, calls: Sequence[Json], seen: int) -> None:
        self._transport, self._calls, self._floor = transport, calls, seen
        # The latest offset in any answer.
        self.seen = seen
        self._results: dict[int, Json | Problem] = {}
        self._unsent = deque(range(len(calls)))
        # The calls of which some try may have taken effect.
        self._doubted: set[int] = set()

    def run(self, patience: timedelta) -> list[Json | Problem]:
        """Gives up once no call has ended for as long as `patience`."""
        backoff, progress_at = Backoff(), time.monotonic()
        while self._unsent:
            ended = len(self._results)
            delays = self._try_next()
            if len(self._results) > ended:
                backoff, progress_at = Backoff(), time.monotonic()
            elif time.monotonic() - progress_at >= patience.total_seconds():
                for place in self._unsent:
                    self._end(place, gave_up(patience, self._request(place)), cause=delays[-1])
                break
            if delays:
                backoff.wait(max(delays, key=lambda it: it.retry_after_ms))
        return [self._results[place] for place in range(len(self._calls))]

    def _try_next(self) -> list[Problem]:
        """Sends one request, and returns the problems of the calls that must go again."""
        unanswered, body = self._take()
        delays: list[Problem] = []
        has_begun = False
        try:
            with closing(self._transport.lines("/v1/exchange", body)) as lines:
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
        except Exception as error:  # noqa: BLE001
            # The function that fetches a token has failed. The answers so far stand.
            for place in [*unanswered.values(), *self._unsent]:
                unsent = Problem("UNAUTHENTICATED", f"It was not sent, as no token could be had: {error}")
                self._end(place, in_doubt(error, self._request(place)) if place in self._doubted else unsent, cause=error)
            self._unsent.clear()
        return delays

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
        self._results[place] = answer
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
