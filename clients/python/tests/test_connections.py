"""A client keeps its connections, and never uses one that it should not."""

import os
import select
import socket
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from unittest import mock

from test_client import AUTHORITY, client, issue, profile, url

from harbourline import Client, Leg, Problem
from harbourline.pool import MOST_KEPT
from harbourline.transport import _Link


class ConnectionsTest(unittest.TestCase):
    def spy_on(self, method):
        real = getattr(_Link, method)
        return self.enterContext(mock.patch.object(_Link, method, autospec=True, side_effect=real))

    def setUp(self):
        self.connect = self.spy_on("connect")

    def dialled(self):
        """Earlier tests' clients may still be probing the central bank."""
        links = [call.args[0] for call in self.connect.call_args_list]
        return [it for it in links if f"https://{it.host}:{it.port}" == url("bank-a")]

    def test_calls_share_one_connection_even_if_some_fail(self):
        reader = client("bank-a")
        for _ in range(5):
            reader.balances()
            self.assertRaises(Problem, reader.offer, "none")
        [link] = self.dialled()
        reader.close()
        self.assertIsNone(link.sock)

    def test_each_thread_gets_the_answers_to_its_own_calls(self):
        reader, names = client("bank-a"), ["bank-a", "bank-b", "bank-c"] * 50
        with ThreadPoolExecutor(8) as threads:
            found = threads.map(lambda it: reader.registry(parties=[it]).parties[0].name, names)
        self.assertEqual(list(found), names)
        self.assertLessEqual(len(self.dialled()), 8)

    def test_a_connection_that_the_node_has_closed_leaves_no_doubt(self):
        tokens = mock.Mock(side_effect=[profile("bank-a")["token"], "nonsense", "nonsense"])
        caller = Client("bank-a", url("bank-a"), AUTHORITY, tokens)
        caller.offset()
        [link] = self.dialled()
        socket.socket.shutdown(link.sock, socket.SHUT_WR)
        select.select([link.sock], [], [])
        with self.assertRaises(Problem) as refusal:
            caller.cancel_offer("none")
        self.assertEqual(refusal.exception.code, "UNAUTHENTICATED")

    def test_a_forked_process_dials_for_itself(self):
        reader = client("bank-a")
        reader.offset()
        with mock.patch("os.getpid", return_value=os.getpid() + 1):
            reader.offset()
        self.assertEqual(len(self.dialled()), 2)

    def test_a_page_is_asked_for_early_and_once_and_is_never_taken_for_another_answer(self):
        offset = issue("paged", "registrar", "bank-a", "XS0001", 6_000, parts=6_000)
        reader, request = client("bank-a"), self.spy_on("request")

        def asked():
            return sum(call.args[2] == "/v1/contracts" for call in request.call_args_list)

        abandoned = reader.contracts("XS0001", at_least=offset)
        next(abandoned)
        self.assertEqual(asked(), 2)
        abandoned.close()
        self.assertEqual(reader.balances("XS0001")[0].contracts, 6_000)
        self.assertEqual(len(set(reader.contracts("XS0001"))), 6_000)
        self.assertEqual(asked(), 5)

    def test_a_client_that_is_dropped_closes_its_connections_at_once(self):
        client("bank-a").offset()
        self.assertEqual([it.sock for it in self.dialled()], [None])

    def test_a_page_that_was_asked_for_early_shows_what_the_client_has_done_since(self):
        side, legs = client("bank-a"), [Leg("bank-a", "bank-b", "EUR", 1)]
        ids = [f"listed-{number:03}" for number in range(101)]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda it: side.instruct("bank-a", it, legs, settle_by=timedelta(hours=1)), ids))
            listing = side.instructions()
            next(listing)
            list(threads.map(lambda it: side.cancel("bank-a", it), ids))
        self.assertNotIn(ids[-1], [it.trade_id for it in listing])

    def test_a_program_with_a_client_for_each_of_many_parties_keeps_few_connections(self):
        readers = [client("bank-a") for _ in range(MOST_KEPT + 5)]
        for reader in readers:
            reader.offset()
        self.assertEqual([bool(it.sock) for it in self.dialled()], [False] * 5 + [True] * MOST_KEPT)
