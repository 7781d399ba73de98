"""Many calls at once."""

import unittest
from dataclasses import replace
from datetime import timedelta
from unittest import mock

from test_client import HOUR, client

from harbourline import NewOffer, Problem
from harbourline.transport import Transport, unavailable


def offers(prefix, count):
    return [NewOffer(f"{prefix}-{it}", "deliver", "bank-c", "LU0001", it + 1, settle_by=HOUR) for it in range(count)]


def outline(results):
    return [it.code if isinstance(it, Problem) else it.quantity for it in results]


def breaking_off(after, then):
    """The first exchange loses all answers beyond so many, and each later one meets `then`, if that is a problem."""
    real, tries = Transport.lines, []

    def lines(transport, path, request):
        if path == "/v1/exchange":
            tries.append(request)
            if len(tries) == 1:
                answers = real(transport, path, request)
                yield next(answers)
                yield from [next(answers) for _ in range(request.count(b"\n"))][:after]
                raise unavailable("The answer broke off")
            if then:
                raise then
        yield from real(transport, path, request)

    return mock.patch.object(Transport, "lines", lines)


@mock.patch("harbourline.exchange.CALLS_AT_ONCE", 4)
class ExchangeTest(unittest.TestCase):
    def setUp(self):
        self.seller = client("pension-fund")

    def tearDown(self):
        own = [it.reference for it in self.seller.offers(counterparty="bank-c") if it.reference]
        cancelled = self.seller.exchange({"cancel_offer": {"party": "pension-fund", "reference": it}} for it in own)
        self.assertEqual({it["state"] for it in cancelled}, {"STATE_CANCELLED"})

    def test_a_bad_offer_fails_in_its_place_and_the_list_can_be_made_again(self):
        given = offers("many", 10)
        given[2] = replace(given[2], counterparty="nobody")
        given[5] = replace(given[5], quantity=2.0**60)
        given[6] = replace(given[6], note="x" * (5 << 20))
        given[8] = replace(given[8], quantity=1.5)
        expected = [1, 2, "UNKNOWN_PARTY", 4, 5, "INVALID_REQUEST", "TOO_LARGE", 8, "INVALID_REQUEST", 10]
        first, again = self.seller.make_offers(given), self.seller.make_offers(given)
        self.assertEqual([outline(first), outline(again)], [expected, expected])
        self.assertEqual((first[9].number, first[9].settle_by), (again[9].number, again[9].settle_by))

    def test_calls_whose_answers_are_lost_go_again(self):
        with breaking_off(after=1, then=None):
            self.assertEqual(outline(self.seller.make_offers(offers("lost", 6))), [1, 2, 3, 4, 5, 6])

    def test_only_a_call_that_may_have_gone_out_is_in_doubt(self):
        with breaking_off(after=0, then=Problem("UNAUTHENTICATED", "It has expired.")):
            results = self.seller.make_offers(offers("doubt", 6))
        self.assertEqual(outline(results), ["UNAVAILABLE"] * 4 + ["UNAUTHENTICATED"] * 2)
        self.assertIn("reference=doubt-3", results[3].message)

    def test_an_outage_ends_all_calls_once_patience_has_run_out(self):
        self.seller.patience = timedelta(milliseconds=200)
        with breaking_off(after=1, then=unavailable("It is down")):
            results = outline(self.seller.make_offers(offers("down", 9)))
        self.seller.patience = HOUR
        self.assertEqual(results.count("UNAVAILABLE"), 8)
