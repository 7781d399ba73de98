"""The pause between two tries."""

import random
import time

from .messages import Problem


class Backoff:
    """Spreads out the calls that one fault has failed, lest they all come back together."""

    def __init__(self) -> None:
        self._seconds = 0.02

    def wait(self, problem: Problem) -> None:
        time.sleep(problem.retry_after_ms / 1000 + random.uniform(0.5, 1) * self._seconds)
        self._seconds = min(2 * self._seconds, 1)
