"""The client against a real cluster, which crates/harbourline/tests/api/python.rs starts."""

import hmac
import itertools
import json
import os
import signal
import subprocess
import time
import tomllib
import unittest
from base64 import urlsafe_b64encode
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import fields, is_dataclass
from datetime import UTC, date, datetime, timedelta
from http.client import HTTPSConnection
from pathlib import Path
from ssl import create_default_context
from typing import Any, Literal, get_args, get_origin
from unittest import mock

import harbourline
from harbourline import Client, Leg, Problem, UpdateBatch
from harbourline.client import LIFETIME
from harbourline.messages import Json
from harbourline.transport import Transport, unavailable

CLUSTER = Path(os.environ["HARBOURLINE_DIR"])
AUTHORITY = CLUSTER / "clients/authority.pem"
HOUR = timedelta(hours=1)


def client(party: str) -> Client:
    return Client.from_profile(CLUSTER / f"clients/{party}.toml")


def profile(party: str) -> Json:
    return tomllib.loads((CLUSTER / f"clients/{party}.toml").read_text())


def url(party: str) -> str:
    return f"https://{profile(party)['endpoints'][0]}"


def encode(part: bytes) -> str:
    return urlsafe_b64encode(part).decode().rstrip("=")


def issue(
    trade_id: str, issuer: str, owner: str, instrument: str, amount: int, parts: int = 1
) -> int:
    holder = client(owner)
    until = holder.offset(HOUR)
    holder.grant(
        issuer, [instrument], rights=["receive"], limit=amount, total_limit=amount, until=until, renew=True
    )
    leg = Leg(issuer, owner, instrument, amount, "issue", contracts=parts)
    trade = client(issuer).submit(trade_id, [leg])
    assert trade.status == "committed", trade
    holder.balances(at_least=trade.offset)
    [mandate] = [it for it in holder.mandates(issuer) if instrument in it.instruments]
    assert mandate.rights == ["receive"] and mandate.used and mandate.used.received == amount
    return trade.offset


def held(party: str, instrument: str, at_least: int) -> int:
    balances = client(party).balances(at_least=at_least)
    return sum(balance.amount for balance in balances if balance.instrument == instrument)


def ids_until(batches: Iterator[UpdateBatch], offset: int) -> list[str]:
    ids = []
    for batch in batches:
        ids += [update.trade_id for update in batch.updates]
        if batch.offset >= offset:
            break
    return ids


class ClientTest(unittest.TestCase):
    def assert_fails(self, code: str, call: Any, *arguments: Any) -> None:
        with self.assertRaises(Problem) as caught:
            call(*arguments)
        self.assertEqual(caught.exception.code, code)

    def test_a_call_whose_answers_are_lost_is_sent_again_unchanged_and_takes_effect_once(
        self,
    ) -> None:
        sent: dict[str, list[str]] = {}
        real = Transport.lines

        def lossy(transport: Transport, path: str, request: Json) -> Generator[Json, None, None]:
            sent.setdefault(path, []).append(json.dumps(request))
            for line in real(transport, path, request):
                if len(sent[path]) < 3:
                    raise unavailable("The answer was lost")
                yield line

        # No parser that rounds could carry this amount.
        amount = 2**62 + 1
        with mock.patch.object(Transport, "lines", lossy):
            offset = issue("once", "registrar", "bank-c", "LU0001", amount)
        for path, fixed in [("/v1/submit", "expires_at"), ("/v1/set-mandates", "change_id")]:
            self.assertGreaterEqual(len(sent[path]), 3)
            self.assertEqual(len(set(sent[path])), 1)
            self.assertTrue(json.loads(sent[path][0])[fixed])
        self.assertEqual(held("bank-c", "LU0001", offset), amount)

    def test_after_a_try_that_may_have_gone_out_every_error_says_so(self) -> None:
        payer, legs = client("bank-a"), [Leg("bank-a", "bank-c", "EUR", 1)]
        real = Transport.lines
        calls: list[tuple[Any, list[str]]] = [
            (lambda: payer.submit("doubtful", legs), ["doubtful", "expires_at="]),
            (lambda: payer.cancel("bank-a", "doubtful"), ["doubtful"]),
            (lambda: payer.revoke("bank-c"), ["change_id=", "expires_at="]),
        ]
        for (call, names), last in itertools.product(
            calls, [Problem("UNAUTHENTICATED", "It has run out."), OSError("No token is to be had")]
        ):
            errors = [unavailable("The answer was lost"), last]

            def failing(transport: Transport, path: str, request: Json) -> Iterator[Json]:
                if path != "/v1/offset":
                    raise errors.pop(0)
                return real(transport, path, request)

            with mock.patch.object(Transport, "lines", failing):
                with self.assertRaises(Problem) as caught:
                    call()
            self.assertEqual(caught.exception.code, "UNAVAILABLE")
            for name in [*names, str(last)]:
                self.assertIn(name, caught.exception.message)

    def test_a_dial_that_fails_leaves_no_doubt(self) -> None:
        stranger = Client("bank-a", ["https://127.0.0.1:1", url("bank-a")], AUTHORITY, "nonsense")
        self.assert_fails("UNAUTHENTICATED", stranger.cancel, "bank-a", "doubtful")

    def test_a_refusal_at_an_expiry_that_was_reckoned_too_early_is_not_passed_on(self) -> None:
        real, lags = Transport.lines, [LIFETIME // timedelta(microseconds=1)]

        def stale(transport: Transport, path: str, request: Json) -> Generator[Json, None, None]:
            for line in real(transport, path, request):
                if path == "/v1/offset" and lags:
                    line["now"] = line["offset"] = int(line["offset"]) - lags.pop()
                yield line

        issuer, leg = client("registrar"), Leg("registrar", "registrar", "LU0001", 1, "issue")
        with mock.patch.object(Transport, "lines", stale):
            self.assertEqual(issuer.submit("reckoned", [leg]).status, "committed")

    def test_an_instruction_that_has_expired_is_refused_without_another_send(self) -> None:
        real, sends = Transport.lines, []

        def ended(transport: Transport, path: str, request: Json) -> Generator[Json, None, None]:
            if path == "/v1/instruct":
                sends.append(request)
                self.assertEqual(len(sends), 1)
                # The node refuses this too, and long before the expiry that the client chose.
                request = request | {"expires_at": passed}
            yield from real(transport, path, request)

        side, legs = client("bank-a"), [Leg("bank-a", "bank-c", "EUR", 1)]
        passed = side.offset()
        with mock.patch.object(Transport, "lines", ended):
            self.assertEqual(side.instruct("bank-c", "ended", legs).status, "refused")

    def test_an_abort_is_an_outcome_and_a_refused_call_is_a_problem(self) -> None:
        payer, legs = client("bank-a"), [Leg("bank-a", "bank-c", "EUR", 1, memo="canary")]
        client("bank-c").grant("bank-a", ["EUR"], limit=1, until=payer.offset(HOUR))
        client("bank-c").revoke("bank-a")
        issue("funds", "central-bank", "bank-a", "EUR", 1)
        trade = payer.submit("unwanted", legs)
        assert trade.problem and trade.update
        self.assertEqual((trade.status, trade.problem.code), ("aborted", "NO_MANDATE"))
        self.assertEqual(payer.trade("bank-a", "unwanted").status, "aborted")
        self.assertEqual(trade.update.legs, legs)
        self.assertNotIn("canary", repr(trade))
        self.assertEqual(payer.submit("late", legs, expires_at=payer.offset()).status, "refused")
        self.assert_fails("INVALID_TIME", lambda: payer.submit("early", legs, expires_at=1))
        self.assert_fails("ID_CONFLICT", payer.submit, "unwanted", legs * 2)

    def test_a_wrong_party_token_or_authority_is_refused(self) -> None:
        for code, authority, holder in [
            ("PERMISSION_DENIED", AUTHORITY, "pension-fund"),
            ("UNAUTHENTICATED", AUTHORITY, "bank-a"),
            ("INVALID_PROFILE", Path(os.environ["OTHER_AUTHORITY"]), "bank-b"),
        ]:
            token = profile(holder)["token"]
            stranger = Client("bank-b", url("bank-b"), authority, token, participant="custodian")
            self.assert_fails(code, stranger.balances)
            self.assert_fails(code, next, stranger.follow(after=0))

    def test_a_token_is_not_sent_to_another_members_api(self) -> None:
        token, wrong, right = profile("bank-a")["token"], url("bank-c"), url("bank-a")
        for participant in None, "bank-a":
            # Had the token been sent, the answer would be UNAUTHENTICATED.
            misled = Client("bank-a", wrong, AUTHORITY, token, participant=participant)
            self.assert_fails("INVALID_PROFILE", misled.offset)
            Client("bank-a", [wrong, right], AUTHORITY, token, participant=participant).offset()

    def test_a_client_and_its_stream_leave_a_replica_that_stutters(self) -> None:
        issuer, pid = client("central-bank"), int(os.environ["FIRST_REPLICA_PID"])
        batches, gives_up_at = issuer.follow(after=issuer.offset()), time.monotonic() + 60
        self.addCleanup(batches.close)
        self.addCleanup(os.kill, pid, signal.SIGCONT)
        leg = Leg("central-bank", "central-bank", "EUR", 1, "issue")
        next(batches)
        with ThreadPoolExecutor() as pool:
            # A whole trade within one stall shows that neither calls nor updates pass through it.
            for number in itertools.count():
                self.assertLess(time.monotonic(), gives_up_at)
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.05)
                name = f"stutter-{number}"
                trade = pool.submit(lambda: ids_until(batches, issuer.submit(name, [leg]).offset))
                has_passed_it_by = bool(wait([trade], timeout=0.7).done)
                os.kill(pid, signal.SIGCONT)
                self.assertEqual(trade.result(), [name])
                if has_passed_it_by:
                    break

    def test_calls_and_a_stream_move_to_the_other_replica_when_one_is_killed(self) -> None:
        issuer = client("central-bank")
        batches = issuer.follow(after=issuer.offset())
        leg = Leg("central-bank", "central-bank", "EUR", 1, "issue")
        ids = ids_until(batches, issuer.submit("before", [leg]).offset)
        os.kill(int(os.environ["FIRST_REPLICA_PID"]), signal.SIGKILL)
        ids += ids_until(batches, issuer.submit("after", [leg]).offset)
        batches.close()
        self.assertEqual(ids, ["before", "after"])

        alone = Client("central-bank", url("central-bank"), AUTHORITY, "", patience=timedelta())
        self.assert_fails("UNAVAILABLE", alone.offset)

    def test_a_stream_outlives_its_token_if_it_can_get_another(self) -> None:
        secret = bytes.fromhex((CLUSTER / "nodes/custodian/keys/token.key").read_text())

        def brief_token() -> str:
            claims = {
                "iss": "harbourline",
                "aud": "harbourline.v1.Ledger",
                "read": "all",
                "act": [],
            }
            parts = [{"alg": "HS256"}, claims | {"exp": int(time.time()) + 3}]
            signed = ".".join(encode(json.dumps(part).encode()) for part in parts)
            return f"{signed}.{encode(hmac.digest(secret, signed.encode(), 'sha256'))}"

        tokens = mock.Mock(side_effect=brief_token)
        reader = Client("bank-b", url("bank-b"), AUTHORITY, tokens, participant="custodian")
        batches = reader.follow(after=0)
        while tokens.call_count < 2:
            next(batches)
        batches.close()

    def test_contracts_come_from_every_page_and_agree_with_the_issuers(self) -> None:
        offset = issue("dust", "registrar", "bank-c", "XS0001", 2_500, parts=2_500)
        contracts = list(client("bank-c").contracts("XS0001", at_least=offset))
        self.assertEqual(len({contract.id for contract in contracts}), 2_500)
        report = client("bank-c").reconciliation_report()
        self.assertIn("XS0001", [it.instrument for it in [*report.comparisons, *report.uncompared]])
        while not (comparisons := client("bank-c").reconciliation()):
            time.sleep(0.02)
        self.assertEqual({(it.owner, it.agrees) for it in comparisons}, {("bank-c", True)})

    def test_an_instruction_is_alleged_waits_for_funds_settles_and_has_a_receipt(self) -> None:
        sender, receiver = client("pension-fund"), client("bank-a")
        legs, settle_by = [Leg("pension-fund", "bank-a", "LU0001", 5)], sender.offset(HOUR)
        batches = receiver.follow(after=receiver.offset())
        sender.instruct("pension-fund", "patient", legs, settle_by=settle_by)
        self.assertEqual(sender.instruction("pension-fund", "patient").state, "unmatched")
        alleged = next(it for batch in batches for it in batch.allegements)
        self.assertEqual((alleged.from_, alleged.legs), ("pension-fund", legs))
        self.assertEqual([it.state for it in receiver.instructions()], ["alleged"])

        receiver.instruct("pension-fund", "patient", alleged.legs, settle_by=settle_by)
        sender.coordinate("patient", ["pension-fund", "bank-a"], settle_by=settle_by)
        while not any(
            it.kind == "funds" for it in sender.instruction("pension-fund", "patient").waiting_for
        ):
            time.sleep(0.02)
        issue("units", "registrar", "pension-fund", "LU0001", 5)
        update = next(it for batch in batches for it in batch.updates if it.status == "committed")
        batches.close()
        self.assertEqual(receiver.instruction("pension-fund", "patient").state, "settled")
        self.assert_fails("TOO_LATE", receiver.cancel, "pension-fund", "patient")
        batches = receiver.follow(after=update.offset - 1, instructions=True)
        change = next(it for batch in batches for it in batch.instructions)
        batches.close()
        self.assertEqual((change.trade_id, change.state), ("patient", "settled"))
        self.assertEqual((update.trade_id, update.offset), ("patient", change.offset))

        receipt, keys = CLUSTER / "receipt.json", CLUSTER / "keys.json"
        receipt.write_text(json.dumps(receiver.receipt("pension-fund", update.trade_id)))
        keys.write_text(json.dumps(receiver.call("/v1/public-keys")))
        verify = [os.environ["HARBOURLINE_BINARY"], "verify", str(receipt), "--keys", str(keys)]
        subprocess.run(verify, check=True, stdout=subprocess.DEVNULL)

    def test_a_repeat_keeps_its_deadline_and_another_deadline_is_refused(self) -> None:
        sender, legs = client("bank-c"), [Leg("bank-c", "bank-c", "EUR", 1)]
        for trade_id, time_given in ("again", {}), ("again-within", {"settle_by": HOUR}):
            for _ in range(2):
                status = sender.instruct("bank-c", trade_id, legs, **time_given)
                self.assertEqual(status.status, "pending")
            self.addCleanup(sender.cancel, "bank-c", trade_id)
        stands = sender.instruction("bank-c", "again-within").settle_by
        for other in HOUR / 2, 2 * HOUR, HOUR + timedelta(seconds=1), stands + 1:
            with self.assertRaises(Problem) as caught:
                sender.instruct("bank-c", "again-within", legs, settle_by=other)
            standing = caught.exception.standing_deadline
            self.assertEqual(standing and standing.at, stands)

    def test_a_profile_is_read_with_a_byte_order_mark(self) -> None:
        saved = CLUSTER / "clients/saved-on-windows.toml"
        for encoding in "utf-8-sig", "utf-16":
            saved.write_text((CLUSTER / "clients/bank-c.toml").read_text(), encoding=encoding)
            self.assertGreater(Client.from_profile(saved).offset(), 0)

    def test_an_instruction_names_its_sides(self) -> None:
        sender, sides = client("bank-c"), ["bank-a", "bank-b", "bank-c"]
        legs = [Leg("bank-c", "bank-b", "EUR", 1)]
        sender.instruct("bank-c", "bound", legs, sides=sides, sides_secret="one")
        self.assertEqual(sender.instruction("bank-c", "bound").sides, sides)
        self.assert_fails(
            "ID_CONFLICT",
            lambda: sender.instruct("bank-c", "bound", legs, sides=sides, sides_secret="another"),
        )
        sender.cancel("bank-c", "bound")

    def test_an_instruction_can_be_cancelled(self) -> None:
        sender = client("bank-c")
        sender.instruct("bank-c", "mistake", [Leg("bank-c", "bank-b", "EUR", 1)])
        self.assertEqual(sender.cancel("bank-c", "mistake").state, "cancelled")

    def test_a_release_whose_answer_is_lost_does_not_lift_a_later_hold(self) -> None:
        sender, name, real = client("bank-c"), ("bank-c", "released-once"), Transport.lines
        sender.instruct(*name, [Leg("bank-c", "bank-b", "EUR", 1)], settle_by=timedelta(hours=1), hold=True)
        self.addCleanup(sender.cancel, *name)
        holds = []

        def lossy(transport: Transport, path: str, request: Json) -> Generator[Json, None, None]:
            lines = list(real(transport, path, request))
            if request.get("hold") == "HOLD_OFF" and not holds:
                holds.append(client("bank-c").amend_instruction(*name, hold=True))
                raise unavailable("The answer was lost")
            yield from lines

        with mock.patch.object(Transport, "lines", lossy):
            answer = sender.amend_instruction(*name, hold=False)
        self.assertEqual((answer.revision, answer.hold, sender.instruction(*name).hold), (2, True, True))
        self.assertFalse(sender.amend_instruction(*name, hold=False).hold)

    def test_an_offer_takes_real_dates_and_is_amended_followed_and_cancelled(self) -> None:
        seller, start = client("bank-c"), client("bank-c").offset()
        terms = "S/1", "deliver", "pension-fund", "XS0001", 7
        made = seller.make_offer(*terms, settle_from=date(2099, 3, 2), settle_by=date(2099, 3, 2))
        midnight = int(datetime(2099, 3, 2, tzinfo=UTC).timestamp()) * 10**6
        self.assertEqual((made.settle_from, made.settle_by), (midnight, midnight + 86_400 * 10**6))
        with self.assertRaises(ValueError):
            seller.amend_offer("S/1", settle_by=datetime(2099, 3, 4))
        amended = seller.amend_offer("S/1", hold=True, priority="high", if_revision=0)
        self.assertEqual((amended.hold, amended.priority, amended.revision), (True, "high", 1))
        [alleged] = client("pension-fund").offers(at_least=amended.offset)
        self.assertEqual((alleged.state, alleged.direction, alleged.reference), ("alleged", "receive", ""))
        self.assertEqual(seller.cancel_offer("S/1").state, "cancelled")
        self.assertEqual(next(seller.follow(start, offers=True)).offers[-1].state, "cancelled")
        repeats = [seller.make_offer("S/2", *terms[1:], settle_by=HOUR).settle_by for _ in range(2)]
        self.assertEqual(repeats, [seller.cancel_offer("S/2").settle_by] * 2)

    def test_an_instruction_is_given_on_hold_and_amended(self) -> None:
        sender = client("bank-c")
        sender.instruct("bank-c", "held", [Leg("bank-c", "bank-c", "EUR", 1)], settle_by=HOUR, hold=True)
        self.addCleanup(sender.cancel, "bank-c", "held")
        given = sender.instruction("bank-c", "held")
        amended = sender.amend_instruction("bank-c", "held", hold=False, priority="low")
        self.assertEqual([(it.hold, it.priority) for it in (given, amended)], [(True, None), (False, "low")])

    def test_each_type_has_only_fields_and_values_that_the_node_describes(self) -> None:
        tls = create_default_context(cafile=AUTHORITY)
        link = HTTPSConnection(profile("bank-a")["endpoints"][0], context=tls)
        self.addCleanup(link.close)
        link.request("GET", "/openapi.json")
        schemas = json.load(link.getresponse())["components"]["schemas"]
        schemas["ReconciliationReport"] = schemas["GetReconciliationResponse"]
        schemas |= {name: schemas[f"Get{name}Response"] for name in ("Access", "Registry")}
        schemas["NewOffer"] = schemas["MakeOfferRequest"]
        schemas["UpdatePage"] = schemas["ListUpdatesResponse"]
        for name in harbourline.__all__:
            kind = getattr(harbourline, name)
            for field in fields(kind) if is_dataclass(kind) else ():
                described = schemas[name]["properties"][field.name.rstrip("_")]
                if get_origin(field.type) is Literal:
                    values = schemas[described["$ref"].rpartition("/")[2]]["enum"]
                    words = {value.partition("_")[2].lower() for value in values}
                    self.assertEqual(set(get_args(field.type)), words - {"unspecified"})
