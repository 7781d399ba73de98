"""No answer is from before what the client has seen, and no field is dropped in silence."""

import unittest
from collections.abc import Iterator
from datetime import timedelta
from unittest import mock

from test_client import client

from harbourline import Problem
from harbourline.messages import Json


class FreshnessTest(unittest.TestCase):
    def test_neither_a_repeat_nor_the_offset_goes_back_at_a_twin_that_lags(self) -> None:
        buyer = client("bank-c")
        terms, until = ("stale", "receive", "bank-b", "XS0001", 1), buyer.offset(timedelta(hours=1))
        buyer.make_offer(*terms, settle_by=until)
        stale = {
            "/v1/make-offer": buyer.call("/v1/offer", party="bank-c", reference="stale"),
            "/v1/offset": buyer.call("/v1/offset"),
        }
        cancelled, fresh = buyer.cancel_offer("stale"), buyer._transport.lines

        def lagging_once(path: str, request: Json) -> Iterator[Json]:
            yield from [stale.pop(path)] if path in stale else fresh(path, request)

        with mock.patch.object(buyer._transport, "lines", lagging_once):
            offset, state = buyer.offset(), buyer.make_offer(*terms, settle_by=until).state
        self.assertEqual((offset >= cancelled.offset, state), (True, "cancelled"))

    def test_a_field_that_the_node_does_not_know_is_refused(self) -> None:
        with self.assertRaises(Problem) as refusal:
            client("bank-c").call("/v1/balances", party="bank-c", at={"at_most": 1})
        self.assertEqual(refusal.exception.code, "INVALID_REQUEST")
