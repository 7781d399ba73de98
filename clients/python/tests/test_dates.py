"""What a date stands for, under a calendar that lacks Tuesday."""

import unittest
from datetime import date

from harbourline import BusinessDay
from harbourline.dates import span_of, start_of

TUESDAY, WEDNESDAY = date(2031, 3, 4), date(2031, 3, 5)


def calendar() -> list[BusinessDay]:
    return [BusinessDay("2031-03-03", 10, 20, 20), BusinessDay("2031-03-05", 50, 60, 60)]


class Dates(unittest.TestCase):
    def test_a_holiday_stands_only_for_a_time_that_it_had(self) -> None:
        self.assertEqual(span_of(TUESDAY, calendar, lambda: 30), (30, 30))
        self.assertRaises(ValueError, span_of, TUESDAY, calendar, lambda: 10)
        self.assertRaises(ValueError, span_of, TUESDAY, calendar)

    def test_a_date_has_the_night_before_its_opening(self) -> None:
        self.assertEqual([start_of(it, calendar) for it in (WEDNESDAY, 55, 0)], [20, 55, 0])
