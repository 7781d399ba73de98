"""Every call of the API has a method, which reaches all that the call can do."""

import json
import re
import unittest
from http.client import HTTPSConnection
from pathlib import Path
from ssl import create_default_context
from unittest import mock

from test_client import AUTHORITY, client, issue, profile

from harbourline import Announcement, Contract, Problem, TradeStatus, Update
from harbourline.client import CHANGES
from harbourline.messages import parse
from harbourline.transport import Transport


class CallsTest(unittest.TestCase):
    def test_every_path_has_a_method_and_every_change_is_known_as_one(self):
        tls = create_default_context(cafile=AUTHORITY)
        link = HTTPSConnection(profile("bank-a")["endpoints"][0], context=tls)
        self.addCleanup(link.close)
        link.request("GET", "/openapi.json")
        paths = json.load(link.getresponse())["paths"]
        source = Path("harbourline/client.py").read_text() + Path("harbourline/exchange.py").read_text()
        self.assertEqual(set(re.findall(r'\("(/v1/[^"]+)"', source)), set(paths))
        self.assertEqual(CHANGES, {path for path in paths if "get" not in paths[path]})

    def test_an_announcement_is_answered_with_those_before_it(self) -> None:
        first, second = Announcement(1, "", "R/1", [7, 2**32 - 1]), Announcement(2, "bank-a", "t1", [7])
        client("bank-b").announce_entry(first)
        found = client("bank-b").announce_entry(second)
        self.assertEqual((found[0], found[-1]), (first, second))

    def test_a_listing_in_columns_has_what_plain_json_has(self):
        holder = client("bank-b")
        issue("tabled", "registrar", "bank-b", "XS0001", 3, parts=3)
        holder.balances(at_least=client("registrar").offset())
        for name, kind in ("contracts", Contract), ("updates", Update):
            [columns] = [page[name] for page in holder._pages(f"/v1/{name}", {})]
            rows = holder.call(f"/v1/{name}", party="bank-b")[name]
            self.assertEqual((type(columns), type(rows[0])), (dict, dict))
            self.assertEqual(parse(list[kind], columns), parse(list[kind], rows))

    def test_a_column_of_problems_is_read(self):
        [status] = parse(
            list[TradeStatus],
            {
                "status": ["STATUS_ABORTED"],
                "offset": [2**63 - 1],
                "problem": {"code": ["X"], "message": [""]},
            },
        )
        self.assertEqual(
            (status.offset, status.update, status.problem.code), (2**63 - 1, None, "X")
        )

    def test_the_registry_is_read_whole_or_by_name(self):
        reader = client("bank-b")
        self.assertIn("pension-fund", [it.name for it in reader.registry().parties])
        [bond] = reader.registry(instruments=["XS0001", "NONE"]).instruments
        self.assertEqual((bond.kind, bond.issuer, bond.decimals), ("bond", "registrar", None))
        self.assertEqual(reader.registry(isins=[]).instruments, [])
        self.assertEqual(reader.access().act, ["bank-b"])
        self.assertTrue(reader.public_keys()["eras"])

    def test_an_issuer_reads_its_register_as_of_an_offset(self):
        issuer = client("central-bank")

        def held(offset):
            balances = issuer.balances("EUR", as_issuer=True, exactly=offset)
            contracts = issuer.contracts("EUR", as_issuer=True, exactly=offset)
            return [
                sum(it.amount for it in of if it.owner == "bank-b") for of in (balances, contracts)
            ]

        before = issuer.offset()
        offset = issue("register", "central-bank", "bank-b", "EUR", 9)
        self.assertEqual([it + 9 for it in held(before)], held(offset))
        [mandate] = issuer.mandates_to_issuer("bank-b")
        # Only the holder's own node knows how much of it has been used.
        self.assertEqual((mandate.total_limit, mandate.used), (9, None))

    def test_a_trade_is_found_in_the_history_by_its_id_and_in_the_stream_of_all_parties(self):
        holder = client("bank-b")
        offset = issue("sought", "central-bank", "bank-b", "EUR", 1)
        self.assertEqual(next(holder.update_pages()).updates[0].trade_id, "sought")
        [found] = holder.trades_by_id("sought")
        self.assertEqual(
            (found.submitter, found.status, found.state), ("central-bank", "committed", None)
        )
        self.assertEqual(holder.trades_in_flight(), [])
        batches = holder.follow_all(after=0)
        self.addCleanup(batches.close)
        news = (it for batch in batches for it in batch.parties)
        updates = ((it.party, update.trade_id) for it in news for update in it.batch.updates)
        self.assertIn(("bank-b", "sought"), updates)
        self.assertGreaterEqual(
            holder.trade("central-bank", "sought", at_least=offset).offset, offset
        )

    def test_a_read_that_cannot_wait_for_an_offset_is_repeated_if_the_twin_is_behind(self):
        reader, real = client("bank-b"), Transport.lines
        seen = reader.offset()
        stale = [{"offset": "1", "updates": [], "pruned_through": "0", "next_page_token": ""}]

        def behind(transport, path, request):
            yield from [stale.pop()] if stale else real(transport, path, request)

        with mock.patch.object(Transport, "lines", behind):
            self.assertGreaterEqual(next(reader.update_pages()).offset, seen)

    def test_a_stream_that_meets_a_twin_without_its_history_tries_to_get_back(self):
        reader, real, tries = client("central-bank"), Transport.lines, []

        def pruned_once(transport, path, request):
            tries.append(request["after"])
            for line in real(transport, path, request):
                yield line
                if request["after"] == 0:
                    raise Problem("HISTORY_PRUNED", "It is gone.")

        with mock.patch.object(Transport, "lines", pruned_once):
            batches = reader.follow(after=0)
            self.addCleanup(batches.close)
            first, _ = next(batches), next(batches)
        self.assertEqual(tries[-1], first.offset)

    def test_a_trade_that_must_be_sealed_afresh_is_not_sent_again(self):
        stale = Problem("STALE_REGISTRY", "Seal it afresh.", retryable=True)
        with mock.patch.object(Transport, "lines", side_effect=[stale]), self.assertRaises(Problem) as refusal:
            client("bank-a").submit_sealed(b"sealed")
        self.assertEqual(refusal.exception.code, "STALE_REGISTRY")

    def test_sealed_bytes_reach_the_node_to_be_judged(self):
        with self.assertRaises(Problem) as refusal:
            client("bank-a").submit_sealed(b"\xff\xfe no trade")
        self.assertNotIn("does not fit this call", refusal.exception.message)
        self.assertFalse(refusal.exception.retryable)
