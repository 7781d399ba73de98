"""Two parties pay each other far more than either has."""

import unittest

from test_client import HOUR, client

from harbourline import Leg

RING = {
    "there": Leg("bank-a", "bank-b", "EUR", 10**15),
    "back": Leg("bank-b", "bank-a", "EUR", 10**15),
}


class NettingTest(unittest.TestCase):
    def test_a_trade_is_funded_net_only_if_it_says_so(self):
        payer, legs = client("bank-a"), list(RING.values())
        client("bank-b").grant("bank-a", ["EUR"], limit=10**15, until=payer.offset(HOUR))
        self.assertEqual(payer.submit("gross", legs).status, "aborted")
        self.assertEqual(payer.submit("net", legs, net_funding=True).status, "committed")
