"""What a user saves or passes in reaches the node as it was meant, or not at all."""

import ssl
import unittest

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
