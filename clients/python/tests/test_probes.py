"""The client chooses a replica as the other libraries do."""

import unittest
from pathlib import Path

from harbourline.probes import Answer, Probes, look

CASES = Path(__file__).parents[2] / "choosing-a-replica.txt"


class Case:
    def __init__(self, count):
        self.probes, self.offsets, self.current, self.rounds = Probes(count), [0] * count, 0, 0

    def answer(self, replica, pattern, turn):
        word = pattern.split(",")[turn % len(pattern.split(","))]
        if word == "-":
            return None
        self.offsets[replica] += not word.endswith("=")
        return Answer(0, int(word.rstrip("=")) / 1000, self.offsets[replica])

    def take(self, step, patterns):
        if step == "fail":
            self.current = (self.current + 1) % len(self.offsets)
        elif step == "look":
            self.current = look(len(patterns), self.current, lambda it: self.answer(it, patterns[it], 0))
        for turn in range(int(step) if step.isdigit() else 0):
            self.rounds += 1
            answers = [self.answer(replica, it, turn) for replica, it in enumerate(patterns)]
            # A little over 50 ms, so that no rounding decides.
            self.current = self.probes.add(self.rounds * 0.0501, answers, self.current)
        stuck = self.probes.stuck()
        return " ".join(map(str, [self.current, *["stuck"] * bool(stuck), *stuck]))


class ProbesTest(unittest.TestCase):
    def test_the_cases_that_all_libraries_share(self):
        steps = 0
        for paragraph in CASES.read_text().split("\n\n"):
            case = None
            for line in (it for it in paragraph.splitlines() if not it.startswith("#")):
                given, expected = line.split(" -> ")
                step, *patterns = given.replace(":", "").split()
                case, steps = case or Case(len(patterns)), steps + 1
                self.assertEqual(case.take(step, patterns), expected, f"{line} in\n{paragraph}")
        self.assertGreater(steps, 30)
