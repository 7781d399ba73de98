"""What a user saves or passes in reaches the node as it was meant, or not at all."""

import ssl
import unittest
from datetime import UTC, date, datetime

from test_client import AUTHORITY, CLUSTER, client, profile, url

from harbourline import Client, Leg, Problem


class InputsTest(unittest.TestCase):
    def test_a_float_that_may_have_been_rounded_is_not_sent(self) -> None:
        leg = Leg("registrar", "registrar", "LU0001", float(2**60), kind="issue")
        with self.assertRaises(Problem) as refusal:
            client("registrar").submit("rounded", [leg])
        self.assertEqual(refusal.exception.code, "INVALID_REQUEST")
        self.assertEqual(client("registrar").trade("registrar", "rounded").status, "unknown")

    def test_an_authority_is_read_however_it_was_saved_and_is_never_empty(self) -> None:
        saved, token = CLUSTER / "clients/saved-on-windows.pem", profile("bank-c")["token"]
        for encoding in "utf-8-sig", "utf-16":
            saved.write_text(f"Zürich\n{AUTHORITY.read_text()}", encoding, newline="\r\n")
            self.assertGreater(Client("bank-c", url("bank-c"), saved, token).offset(), 0)
        saved.write_text("")
        self.assertRaises(ssl.SSLError, Client, "bank-c", url("bank-c"), saved, token)

    def test_a_date_or_a_time_is_the_deadline_of_an_instruction_and_a_coordination(self) -> None:
        payer, close = client("bank-c"), datetime(2091, 3, 15, tzinfo=UTC)
        for trade_id, when in ("by-date", date(2091, 3, 14)), ("by-time", close):
            payer.instruct("bank-c", trade_id, [Leg("bank-c", "registrar", "EUR", 1)], settle_by=when)
            payer.coordinate(trade_id, ["bank-c", "registrar"], settle_by=when)
            self.assertEqual(payer.cancel("bank-c", trade_id).settle_by, int(close.timestamp()) * 10**6)
