"""What one node or quota refuses does not keep the client from taking its consent back."""

import time
import unittest
from collections.abc import Iterator
from datetime import date, timedelta
from http.client import HTTPSConnection
from unittest import mock

from test_client import AUTHORITY, HOUR, client, profile, url

from harbourline import Client, Problem
from harbourline.messages import Json
from harbourline.transport import Transport, _understand


class RetractionsTest(unittest.TestCase):
    def test_a_call_that_one_replica_does_not_know_goes_to_its_twin(self) -> None:
        bank = Client("bank-c", [url("bank-c")] * 2, AUTHORITY, profile("bank-c")["token"])
        receive = Transport._receive
        bank.make_offer("outdated", "receive", "bank-a", "XS0001", 77, settle_by=HOUR)
        tried: list[int] = []

        def first_is_outdated(transport: Transport, replica: int, link: HTTPSConnection) -> Json:
            answer = receive(transport, replica, link)
            tried.append(replica)
            if replica == tried[0]:
                raise Problem("INVALID_REQUEST", "No call has this path. /openapi.json lists them all.")
            return answer

        with mock.patch.object(Transport, "_receive", first_is_outdated):
            self.assertEqual(bank.cancel_offer("outdated").state, "cancelled")

    def test_a_revocation_does_not_wait_for_the_quota_to_let_it_read_the_clock(self) -> None:
        bank, lines = client("bank-c"), Transport.lines
        bank.patience = timedelta(seconds=30)

        def used_up(transport: Transport, path: str, request: Json) -> Iterator[Json]:
            if path == "/v1/offset":
                raise Problem("QUOTA_EXCEEDED", "", retryable=True)
            yield from lines(transport, path, request)

        with mock.patch.object(Transport, "lines", used_up):
            self.assertGreater(bank.revoke("pension-fund"), 0)

    def test_a_hold_with_a_last_day_does_not_wait_for_the_quota_to_let_it_read_the_calendar(self) -> None:
        bank, lines = client("bank-b"), Transport.lines
        bank.make_offer("last day", "deliver", "pension-fund", "XS0001", 79, settle_by=HOUR)

        def used_up(transport: Transport, path: str, request: Json) -> Iterator[Json]:
            if path == "/v1/calendar" and not request.get("before_change"):
                raise Problem("QUOTA_EXCEEDED", "")
            yield from lines(transport, path, request)

        with mock.patch.object(Transport, "lines", used_up):
            self.assertTrue(bank.amend_offer("last day", hold=True, settle_by=date(2090, 1, 2)).hold)
        bank.cancel_offer("last day")

    def test_only_one_read_fails_for_an_abandoned_offset_that_the_client_has_seen(self) -> None:
        bank, lines = client("bank-c"), Transport.lines
        lost = bank.offset()

        def resumed(transport: Transport, path: str, request: Json) -> Iterator[Json]:
            if request.get("min_offset") == lost:
                raise Problem("OFFSET_ABANDONED", "", earliest_offset=lost - 1)
            yield from lines(transport, path, request)

        with mock.patch.object(Transport, "lines", resumed):
            self.assertRaises(Problem, bank.mandates, "pension-fund")
            self.assertEqual(bank.mandates("pension-fund"), [])

    def test_withdrawing_a_request_to_cancel_keeps_an_earlier_hold(self) -> None:
        seller, buyer = client("bank-b"), client("pension-fund")
        seller.make_offer("withdrawn", "deliver", buyer.party, "XS0001", 78, settle_by=HOUR)
        buyer.make_offer("withdrawn", "receive", seller.party, "XS0001", 78, settle_by=HOUR, hold=True)
        gives_up_at = time.monotonic() + 60
        while any(it.offer("withdrawn").state != "pending" for it in (buyer, seller)):
            self.assertLess(time.monotonic(), gives_up_at)
        self.assertTrue(buyer.cancel_offer("withdrawn").cancel_requested)
        offer = buyer.withdraw_cancellation("withdrawn")
        self.assertEqual((offer.cancel_requested, offer.hold), (False, True))
        for side in buyer, seller:
            side.cancel_offer("withdrawn")

    def test_a_release_that_waits_for_its_line_lifts_no_hold_that_came_meanwhile(self) -> None:
        job, desk, lines = client("bank-b"), client("bank-b"), Transport.lines
        job.make_offer("waited", "deliver", "pension-fund", "XS0001", 80, settle_by=HOUR, hold=True)
        outages = [0.05]

        def down_once(transport: Transport, path: str, request: Json) -> Iterator[Json]:
            if outages:
                time.sleep(outages.pop())
                desk.amend_offer("waited", hold=True)
                raise Problem("UNAVAILABLE", "", retryable=True)
            yield from lines(transport, path, request)

        with mock.patch.object(Transport, "lines", down_once), self.assertRaises(Problem) as refusal:
            job.amend_offer("waited", hold=False)
        self.assertEqual((refusal.exception.code, desk.offer("waited").hold), ("ID_CONFLICT", True))
        desk.cancel_offer("waited")

    def test_a_slow_answer_does_not_make_a_release_conflict_with_the_hold_before_it(self) -> None:
        job, desk, lines = client("bank-b"), client("bank-b"), Transport.lines
        desk.make_offer("slow", "deliver", "pension-fund", "XS0001", 82, settle_by=HOUR, hold=True)
        delays = [1]

        def slow_once(transport: Transport, path: str, request: Json) -> Iterator[Json]:
            for line in lines(transport, path, request):
                time.sleep(delays.pop() if delays else 0)
                yield line

        time.sleep(0.2)
        with mock.patch.object(Transport, "lines", slow_once):
            self.assertFalse(job.amend_offer("slow", hold=False).hold)
        desk.cancel_offer("slow")

    def test_a_raw_hold_whose_answer_is_lost_is_not_made_again_over_a_release(self) -> None:
        job, desk, lines = client("bank-b"), client("bank-b"), Transport.lines
        job.make_offer("raw", "deliver", "pension-fund", "XS0001", 81, settle_by=HOUR)
        hold, losses = {"party": "bank-b", "reference": "raw", "hold": "HOLD_ON"}, []

        def lossy(transport: Transport, path: str, request: Json | bytes) -> Iterator[Json]:
            for line in lines(transport, path, request):
                if line and losses:
                    losses.pop()
                    desk.amend_offer("raw", hold=False)
                    raise Problem("UNAVAILABLE", "", retryable=True)
                yield line

        for send in (
            lambda: job.exchange([{"amend_offer": hold}]),
            lambda: job.exchange([{"amendOffer": hold}]),
            lambda: job.call("/v1/amend-offer", **hold),
            lambda: job.call("/v1/amend-offer", **hold, changeId=""),
        ):
            losses.append(1)
            with mock.patch.object(Transport, "lines", lossy):
                send()
            self.assertFalse(desk.offer("raw").hold)
        desk.cancel_offer("raw")

    def test_a_proxys_error_in_json_is_not_taken_for_the_nodes(self) -> None:
        for body in b'{"error": {"code": "BAD_GATEWAY", "message": ""}}', b'{"error": "Bad Gateway"}', b"502":
            with self.assertRaises(Problem) as failure:
                _understand(body, mock.Mock(status=502))
            self.assertEqual((failure.exception.code, failure.exception.retryable), ("UNAVAILABLE", True))
