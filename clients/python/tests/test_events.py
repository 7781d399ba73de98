"""Coupons, and their cancellation."""

import time
import unittest
from datetime import UTC, datetime

from test_client import HOUR, client, issue

from harbourline import Problem, Rate


class EventsTest(unittest.TestCase):
    def test_a_coupon_pays_a_holder_and_only_a_later_one_can_be_cancelled(self) -> None:
        issuer, holder = client("registrar"), client("pension-fund")
        issue("dividend-units", "registrar", "pension-fund", "LU0001", 700)
        began = issue("dividend-cash", "central-bank", "registrar", "EUR", 1_000_000)
        now, rate = issuer.offset(), Rate(3, 100)
        issuer.announce_coupon("D1", "LU0001", "EUR", rate, record_at=now, pay_from=now)
        later = datetime.now(UTC) + HOUR
        issuer.announce_coupon("D2", "LU0001", "EUR", rate, record_at=later, pay_from=later)

        batches = holder.follow(began)
        self.addCleanup(batches.close)
        payment = next(it for batch in batches for it in batch.updates if it.event_id == "D1")
        self.assertEqual(holder.event("D1", "registrar").paid, payment.legs[0].amount)
        cancelled = issuer.cancel_event("D2")
        while holder.event("D2", "registrar").cancelled_at == 0:
            time.sleep(0.05)
        self.assertEqual([(it.event_id, it.kind, it.rate) for it in holder.events()], [(it, "coupon", rate) for it in ("D1", "D2")])
        self.assertEqual([it.event_id for it in issuer.events(changed_after=cancelled.cancelled_at - 1)], ["D2"])

        for code, call in ("TOO_LATE", lambda: issuer.cancel_event("D1")), ("INVALID_REQUEST", lambda: issuer.announce_redemption("R", "LU0001")):
            with self.assertRaises(Problem) as refusal:
                call()
            self.assertEqual(refusal.exception.code, code)
        self.assertIsNone(holder.registry(instruments=["LU0001"]).instruments[0].maturity)
