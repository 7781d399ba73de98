"""Two parties pay each other far more than either has."""

import os
import subprocess
import unittest
from unittest import mock

from test_client import HOUR, client, ids_until

from harbourline import Leg
from harbourline.transport import Transport, unavailable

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

    def test_trades_that_share_an_offset_come_once_each_on_a_stream_that_keeps_breaking(self):
        govern = [os.environ["HARBOURLINE_BINARY"], "govern", "set-netting-agent", "registrar"]
        subprocess.run(govern, check=True, stdout=subprocess.DEVNULL)
        sides, real = [client("bank-a"), client("bank-b")], Transport.lines
        start = sides[0].offset()
        for trade_id, leg in RING.items():
            for side in sides:
                side.instruct("bank-a", trade_id, [leg], settle_by=HOUR, netting=True)
            sides[0].coordinate(trade_id, ["bank-a", "bank-b"], settle_by=HOUR, netting=True)
        self.assertTrue(sides[0].instruction("bank-a", "there").netting)
        updates = next(it.updates for it in sides[0].follow(start) if it.updates)
        [offset] = {it.offset for it in updates}

        def breaking(transport, path, request):
            yield next(real(transport, path, request))
            raise unavailable("The stream broke")

        with mock.patch.object(Transport, "lines", breaking):
            self.assertCountEqual(ids_until(sides[0].follow(offset - 1), offset + 1), RING)
