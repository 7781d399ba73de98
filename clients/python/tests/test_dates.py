"""What a date stands for, under a calendar that lacks Tuesday."""

import unittest
from datetime import UTC, date, datetime

from harbourline import BusinessDay
from harbourline.dates import fields_of, start_of

TUESDAY, WEDNESDAY = date(2031, 3, 4), date(2031, 3, 5)


def calendar() -> list[BusinessDay]:
    return [BusinessDay("2031-03-03", 10, 20, 20), BusinessDay("2031-03-05", 50, 60, 60)]


class Dates(unittest.TestCase):
    def test_a_date_goes_as_a_date_and_a_time_as_an_offset(self) -> None:
        given = [fields_of(it, "at", "on") for it in (TUESDAY, datetime.fromtimestamp(2, UTC), 7, 0)]
        self.assertEqual(given, [{"on": "2031-03-04"}, {"at": 2_000_000}, {"at": 7}, {}])

    def test_a_date_has_the_night_before_its_opening(self) -> None:
        self.assertEqual([start_of(it, calendar) for it in (WEDNESDAY, 55, 0)], [20, 55, 0])
        self.assertRaises(ValueError, start_of, TUESDAY, calendar)
