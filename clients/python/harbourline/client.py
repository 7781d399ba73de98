"""One party's calls to its participant."""

import logging
import time
import tomllib
import uuid
from base64 import b64encode
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import asdict
from datetime import date, datetime, timedelta
from functools import cache
from os import PathLike
from pathlib import Path
from typing import Any, Self, TypeVar

from .backoff import Backoff
from .dates import When, fields_of, offset_of, start_of
from .doubt import after_doubt, gave_up, in_doubt, is_behind, leaves_doubt
from .events import Event, Rate
from .exchange import Exchange
from .messages import (
    Access,
    AccountChange,
    AccountState,
    AccountStatus,
    AllUpdatesBatch,
    Announcement,
    Balance,
    BusinessDay,
    Comparison,
    Contract,
    Direction,
    FoundTrade,
    InstructionState,
    InstructionStatus,
    Json,
    Leg,
    Mandate,
    Offer,
    Priority,
    Problem,
    ReconciliationReport,
    Right,
    T,
    TradeInFlight,
    TradeStatus,
    UpdateBatch,
    UpdatePage,
    parse,
)
from .offers import NewOffer
from .registry import Registry
from .transport import (
    SILENCE_SECONDS,
    InColumns,
    Transport,
    may_be_outdated,
    read_text,
    server_name,
    unavailable,
)

LIFETIME = timedelta(seconds=30)
# A stream that has moved to a twin, which has pruned what it needs, tries for this long to get back.
FIND_HISTORY_SECONDS = 30
CONTRACTS_ON_A_PAGE = 4000
# The calls that change something.
CHANGES = {
    "/v1/submit",
    "/v1/submit-sealed",
    "/v1/instruct",
    "/v1/coordinate",
    "/v1/cancel-instruction",
    "/v1/amend-instruction",
    "/v1/announce-entry",
    "/v1/exchange",
    "/v1/make-offer",
    "/v1/amend-offer",
    "/v1/cancel-offer",
    "/v1/set-mandates",
    "/v1/set-account",
    "/v1/announce-event",
    "/v1/cancel-event",
}
# Without a `change_id`, each try of these would be a new change. The node takes a name in either spelling.
TAKE_AN_ID = {"amend_instruction", "amend_offer", "cancel_offer", "set_mandates", "set_account"}
TAKE_AN_ID |= {"amendInstruction", "amendOffer", "cancelOffer", "setMandates", "setAccount"}
# After a conflict the start of a call is reckoned so many times more, since a slow answer may have caused it.
CLOSER_READS = 4
Batch = TypeVar("Batch", UpdateBatch, AllUpdatesBatch)


class Client:
    """Sends each call again, unchanged, for as long as a retry can help, or `patience` lasts.

    That is safe because a call's id and expiry are fixed before its first send. To carry on after
    a crash of your own, choose `expires_at` yourself, store it with the id and the legs, and make
    the same call again. Once any try may have taken effect, a call fails with `UNAVAILABLE`,
    whatever its last try met, and the message has the id and the expiry to make it again with.

    A read reflects at least what this client has already seen. To see what another node has told
    you, give that answer's offset as `at_least`.
    """

    def __init__(
        self,
        party: str,
        urls: str | Sequence[str],
        authority: str | PathLike[str],
        token: str | Callable[[], str],
        *,
        participant: str | None = None,
        tls_name: str | None = None,
        patience: timedelta = timedelta(minutes=2),
        ticket: str | None = None,
    ) -> None:
        """`urls` are the replicas of one node. A `token` function is called for each request.

        The token goes only to a node that proves to be `participant`. That may be left out if the
        party's host has the party's own name. After a rotation of its keys, give the profile's
        `server_name` as `tls_name`, with the `authority` that goes with it.

        Once the log has been resumed, a change fails with `LOG_RESUMED` unless the client has the
        operator's `ticket`. Send through such a client only what you have decided since the loss.
        """
        self.party = party
        self.patience = patience
        urls = [urls] if isinstance(urls, str) else urls
        name = tls_name or server_name(party, participant)
        self._transport = Transport(urls, authority, name, token if callable(token) else lambda: token, ticket)
        self._seen = 0

    @classmethod
    def from_profile(cls, file: str | PathLike[str], *, ticket: str | None = None) -> Self:
        """From a party's profile, as `harbourline init` writes it. A `ticket` replaces the profile's."""
        profile = tomllib.loads(read_text(file))
        urls = [f"https://{endpoint}" for endpoint in profile["endpoints"]]
        authority = Path(file).parent / profile["authority"]
        party, token = profile["party"], profile["token"]
        participant, name = profile.get("participant"), profile.get("server_name")
        ticket = ticket or profile.get("ticket")
        return cls(party, urls, authority, token, participant=participant, tls_name=name, ticket=ticket)

    def close(self) -> None:
        """Closes the connections that are kept between calls. A later call dials again."""
        self._transport.close()

    def __del__(self) -> None:
        if hasattr(self, "_transport"):
            self.close()

    def offset(self, after: timedelta = timedelta()) -> int:
        """How far the node has read or, for a deadline, the ledger's time `after` a while from now.

        Your own clock may disagree with the ledger's, and a node that lags has not read up to now.
        """
        seen = 0 if after else self._seen
        answer = self._persist("/v1/offset", {}, lambda it: int(it["offset"]) >= seen)
        return int(answer["now" if after else "offset"]) + after // timedelta(microseconds=1)

    def submit(
        self, trade_id: str, legs: Sequence[Leg], *, expires_at: int = 0, net_funding: bool = False
    ) -> TradeStatus:
        """Hands in a whole trade under the others' mandates, and returns its outcome.

        The node sees every leg, so it takes only legs that concern a party that it hosts.
        """
        request: Json = {
            "submitter": self.party,
            "trade_id": trade_id,
            "legs": [leg.to_json() for leg in legs],
            **_given(net_funding=net_funding),
        }
        return self._hand_in("/v1/submit", request, expires_at, waits=True)

    def submit_sealed(self, sealed: bytes) -> TradeStatus:
        """Hands in a trade that the Rust library has sealed, and returns its outcome."""
        request = {"submitter": self.party, "sealed": b64encode(sealed).decode(), "wait": True}
        answer = self._persist("/v1/submit-sealed", request, lambda it: parse(TradeStatus, it).is_final)
        return parse(TradeStatus, answer)

    def instruct(
        self,
        coordinator: str,
        trade_id: str,
        legs: Sequence[Leg],
        *,
        sides: Sequence[str] = (),
        sides_secret: str = "",
        expires_at: int = 0,
        settle_by: When | timedelta = 0,
        settle_from: When = 0,
        hold: bool = False,
        priority: Priority | None = None,
        netting: bool = False,
        net_funding: bool = False,
    ) -> TradeStatus:
        """Gives this party's side of a trade, and returns once that is in the log.

        With `settle_by`, the trade waits until then for funds or a node that are missing. A
        repeat must give the same offset, or the same span from now, and keeps the first time.

        With `sides`, which lists every party that sends or receives in the whole trade, it commits
        only if exactly those have instructed it, each with the same `sides` and `sides_secret`.
        """
        request: Json = {
            "party": self.party,
            "coordinator": coordinator,
            "trade_id": trade_id,
            "legs": [leg.to_json() for leg in legs],
            "sides": list(sides),
            "sides_secret": sides_secret,
            **_given(netting=netting, net_funding=net_funding),
        }
        request |= self._controls(settle_from, hold, priority)
        return self._hand_in("/v1/instruct", request, expires_at, settle_by, waits=False)

    def coordinate(
        self,
        trade_id: str,
        sides: Sequence[str],
        *,
        expires_at: int = 0,
        settle_by: When | timedelta = 0,
        netting: bool = False,
    ) -> TradeStatus:
        """Submits a trade once all `sides` have instructed, and returns its outcome.

        With `settle_by` it returns at once, and the node sees it through. Follow the updates.
        """
        request: Json = {"coordinator": self.party, "trade_id": trade_id, "sides": list(sides)}
        request |= _given(netting=netting)
        return self._hand_in("/v1/coordinate", request, expires_at, settle_by, waits=settle_by == 0)

    def cancel(self, coordinator: str, trade_id: str) -> InstructionStatus:
        """Withdraws an instruction, or raises `TOO_LATE` if its trade is in flight or settled."""
        answer = self._ask("/v1/cancel-instruction", 0, coordinator=coordinator, trade_id=trade_id)
        return parse(InstructionStatus, answer)

    def amend_instruction(
        self,
        coordinator: str,
        trade_id: str,
        *,
        hold: bool | None = None,
        priority: Priority | None = None,
        settle_by: When = 0,
        if_revision: int | None = None,
    ) -> InstructionStatus:
        """Holds or releases an instruction, or changes its priority or this party's deadline."""
        request = self._amendment(hold, priority, settle_by, if_revision)
        answer = self._amend("/v1/amend-instruction", request, coordinator=coordinator, trade_id=trade_id)
        return parse(InstructionStatus, answer)

    def instruction(
        self, coordinator: str, trade_id: str, *, at_least: int = 0
    ) -> InstructionStatus:
        """Where an instruction stands, and what it is waiting for."""
        answer = self._ask("/v1/instruction", at_least, coordinator=coordinator, trade_id=trade_id)
        return parse(InstructionStatus, answer)

    def instructions(
        self, *, include_finished: bool = False, at_least: int = 0
    ) -> Iterator[InstructionStatus]:
        """This party's instructions, and those of others that await it."""
        request = {"include_finished": include_finished, "min_offset": max(at_least, self._seen)}
        for page in self._pages("/v1/instructions", request):
            yield from parse(list[InstructionStatus], page["instructions"])

    def make_offer(
        self,
        reference: str,
        direction: Direction,
        counterparty: str,
        instrument: str,
        quantity: int,
        *,
        settle_by: When | timedelta,
        currency: str = "",
        cash_amount: int = 0,
        tolerance: int = 0,
        min_partial: int = 0,
        settle_from: When = 0,
        hold: bool = False,
        priority: Priority = "normal",
        netting: bool = False,
        note: str = "",
        account: str = "",
        counterparty_account: str = "",
        common_id: str = "",
        trade_date: date | None = None,
        wait: bool = False,
    ) -> Offer:
        """Offers to deliver or receive securities, and returns once that is in the log.

        It settles when the counterparty has offered the other side on the same terms. With `wait`,
        it returns only once the offer has ended. The same call is safe to repeat.

        The two accounts hold the securities, and the cash moves between the main accounts. They,
        `common_id` and `trade_date` must each be the same on both sides, or be left out on both.
        """
        offer = NewOffer(
            reference, direction, counterparty, instrument, quantity,
            settle_by=settle_by, settle_from=settle_from, hold=hold, priority=priority, netting=netting,
            currency=currency, cash_amount=cash_amount, tolerance=tolerance, min_partial=min_partial, note=note,
            account=account, counterparty_account=counterparty_account, common_id=common_id, trade_date=trade_date,
        )
        request = offer.to_json() | self._deadline(settle_by)
        return parse(Offer, self.call("/v1/make-offer", party=self.party, wait=wait, **request))

    def make_offers(self, offers: Iterable[NewOffer]) -> list[Offer | Problem]:
        """Makes many offers side by side, and returns each as it stands, or why it has failed, in the same order.

        It is as safe to repeat as `make_offer`. Every span counts from this call.
        """
        now = cache(lambda: int(self.call("/v1/offset")["now"]))
        calls = [{"make_offer": it.to_json() | self._deadline(it.settle_by, now) | {"party": self.party}} for it in offers]
        return self._exchange(calls, lambda answer: parse(Offer, answer))

    def exchange(self, calls: Iterable[Json]) -> list[Json | Problem]:
        """As `call`, for many changes side by side, each such as `{"cancel_offer": {...}}`. They take effect in any order.

        Returns the answer or the problem of each, in the same order. `patience` counts from the last call that has ended.
        """
        tied = [{name: _with_id(name, it) for name, it in call.items()} if isinstance(call, dict) else call for call in calls]
        return self._exchange(tied, lambda answer: answer)

    def _exchange(self, calls: Sequence[Json], read: Callable[[Json], T]) -> list[T | Problem]:
        exchange = Exchange(self._transport, calls, read, self._seen)
        try:
            return exchange.run(self.patience)
        finally:
            self._seen = max(self._seen, exchange.seen)

    def amend_offer(
        self,
        reference: str,
        *,
        hold: bool | None = None,
        priority: Priority | None = None,
        settle_by: When = 0,
        if_revision: int | None = None,
    ) -> Offer:
        """Changes what is given. Lifting the hold also withdraws this party's request to cancel."""
        request = self._amendment(hold, priority, settle_by, if_revision)
        answer = self._amend("/v1/amend-offer", request, reference=reference)
        return parse(Offer, answer)

    def withdraw_cancellation(self, reference: str) -> Offer:
        """Withdraws this party's request to cancel, and keeps a hold that the offer has apart from that."""
        request = {"hold": "HOLD_UNSPECIFIED", "withdraw_cancellation": True}
        return parse(Offer, self._amend("/v1/amend-offer", request, reference=reference))

    def announce_entry(self, announcement: Announcement) -> list[Announcement]:
        """Tells the console's users of a deal that is about to be sent. Returns the party's latest, oldest first."""
        answer = self.call("/v1/announce-entry", party=self.party, announcement=asdict(announcement))
        return parse(list[Announcement], answer["announcements"])

    def cancel_offer(self, reference: str) -> Offer:
        """Cancels an unmatched offer. A matched one is on hold until the counterparty cancels too."""
        request = {"party": self.party, "reference": reference, "change_id": uuid.uuid4().hex}
        return parse(Offer, self._persist("/v1/cancel-offer", request, lambda answer: True))

    def offer(self, reference: str, *, at_least: int = 0) -> Offer:
        return parse(Offer, self._ask("/v1/offer", at_least, reference=reference))

    def offers(
        self,
        *,
        include_finished: bool = False,
        counterparty: str = "",
        state: InstructionState | None = None,
        due_from: When = 0,
        due_before: When = 0,
        at_least: int = 0,
    ) -> Iterator[Offer]:
        """This party's offers, and those of others that await it, newest first."""
        request = {"include_finished": include_finished, "counterparty": counterparty}
        request |= _given(
            state=state and f"STATE_{state.upper()}",
            due_from=start_of(due_from, self.calendar),
            due_before=start_of(due_before, self.calendar),
        )
        for page in self._pages("/v1/offers", request | {"min_offset": max(at_least, self._seen)}):
            yield from parse(list[Offer], page["offers"])

    def calendar(self) -> list[BusinessDay]:
        """The business days that governance has listed. Without any, the ledger is always open."""
        return parse(list[BusinessDay], self.call("/v1/calendar")["days"])

    def trade(
        self, submitter: str, trade_id: str, *, at_least: int = 0, expires_at: int = 0
    ) -> TradeStatus:
        request = {"submitter": submitter, "trade_id": trade_id, "expires_at": str(expires_at)}
        return parse(TradeStatus, self._ask("/v1/trade", at_least, **request))

    def trades_by_id(self, trade_id: str) -> list[FoundTrade]:
        """Under which submitters this party has a trade or an instruction with this id."""
        answer = self._read_fresh("/v1/trades-by-id", trade_id=trade_id)
        return parse(list[FoundTrade], answer["trades"])

    def trades_in_flight(self) -> list[TradeInFlight]:
        """The oldest 50 of this party's trades that are sequenced and undecided."""
        return parse(list[TradeInFlight], self._read_fresh("/v1/trades-in-flight")["trades"])

    def update_pages(self) -> Iterator[UpdatePage]:
        """This party's outcomes, newest first. To go on from them, follow after a page's offset."""
        for page in self._pages("/v1/updates", {}, self._read_fresh("/v1/updates")):
            yield parse(UpdatePage, page)

    def receipt(self, submitter: str, trade_id: str, *, at_least: int = 0) -> Json:
        """Proof that this party's legs committed. Save it as JSON, for `harbourline verify`."""
        return self._ask("/v1/receipt", at_least, submitter=submitter, trade_id=trade_id)

    def public_keys(self) -> Json:
        """All that it takes to verify a receipt. Save it as JSON, for `harbourline verify`."""
        return self.call("/v1/public-keys")

    def registry(
        self,
        *,
        parties: Sequence[str] | None = None,
        instruments: Sequence[str] | None = None,
        isins: Sequence[str] | None = None,
        bics: Sequence[str] | None = None,
    ) -> Registry:
        """The members, and the names that are asked for or else all. An unknown name is left out."""
        names = {"parties": parties, "instruments": instruments, "isins": isins, "bics": bics}
        named = {kind: given for kind, given in names.items() if given is not None}
        answer = self.call("/v1/registry", catch_up=True, only_named=bool(named), **named)
        return parse(Registry, answer)

    def access(self) -> Access:
        return parse(Access, self.call("/v1/access"))

    def balances(
        self,
        instrument: str = "",
        *,
        at_least: int = 0,
        exactly: int | None = None,
        as_issuer: bool = False,
        with_emptied: bool = False,
        account: str = "",
        all_accounts: bool = False,
    ) -> list[Balance]:
        """Of the main account by default. With `as_issuer`, everybody's holdings of what this party issues."""
        request = _given(instrument=instrument, as_issuer=as_issuer, with_emptied=with_emptied)
        request |= _given(account=account, all_accounts=all_accounts)
        answer = self.call("/v1/balances", party=self.party, at=self._moment(at_least, exactly), **request)
        return parse(list[Balance], answer["balances"])

    def contracts(
        self,
        instrument: str = "",
        *,
        at_least: int = 0,
        exactly: int | None = None,
        as_issuer: bool = False,
        account: str = "",
        all_accounts: bool = False,
    ) -> Iterator[Contract]:
        """All are as of one offset, however many pages they take."""
        request = {"instrument": instrument, "as_issuer": as_issuer, "at": self._moment(at_least, exactly)}
        for page in self._pages("/v1/contracts", request | _given(account=account, all_accounts=all_accounts)):
            yield from parse(list[Contract], page["contracts"])

    def reconciliation_report(self) -> ReconciliationReport:
        """All that this party owns or issues: how it last compared, or that it has not been."""
        return parse(ReconciliationReport, self.call("/v1/reconciliation", party=self.party))

    def reconciliation(self) -> list[Comparison]:
        """Only the comparisons of `reconciliation_report`, which may not cover every holding."""
        answer = self.call("/v1/reconciliation", party=self.party)
        return parse(list[Comparison], answer["comparisons"])

    def set_account(self, account: str, state: AccountState, *, instrument: str = "", as_of: int | None = None) -> int:
        """Opens, freezes or closes an account, by its full name. Returns the offset after which that holds.

        With `instrument`, its issuer freezes or opens what anybody's account holds of it. An opening
        raises `ID_CONFLICT` if the account has been frozen or closed after `as_of`, by default the start of this call.
        """
        request = {"party": self.party, "account": account, "state": f"STATE_{state.upper()}", "instrument": instrument}
        request["change_id"] = uuid.uuid4().hex

        def change(as_of: int) -> Json:
            return self.call("/v1/set-account", **request, as_of=as_of)

        answer = self._as_of_now(change) if as_of is None and state == "open" else change(as_of or 0)
        return int(answer["offset"])

    def accounts(self, *, as_issuer: bool = False, at_least: int = 0) -> Iterator[AccountStatus]:
        """This party's accounts or, with `as_issuer`, those in which it has frozen one of its instruments."""
        for page in self._pages("/v1/accounts", {"as_issuer": as_issuer, "min_offset": max(at_least, self._seen)}):
            yield from parse(list[AccountStatus], page["accounts"])

    def instruments_frozen_by_resumption(self) -> list[str]:
        """Those that this party issues, and of which a resumed log has frozen all holdings until it opens `*`."""
        answer = self.call("/v1/accounts", party=self.party, as_issuer=True, page_size=1, min_offset=self._seen)
        return parse(list[str], answer["instruments_frozen_by_resumption"])

    def account_changes(self, after: int = 0) -> Iterator[AccountChange]:
        """Every change of this party's accounts, and every freeze that it has made as an issuer, oldest first."""
        while True:
            page = self.call("/v1/account-changes", party=self.party, after=after, min_offset=self._seen)
            if not page["changes"]:
                return
            yield from parse(list[AccountChange], page["changes"])
            after = int(page["offset"])

    def announce_coupon(
        self,
        event_id: str,
        instrument: str,
        currency: str,
        rate: Rate,
        *,
        record_at: int | datetime,
        pay_from: int | datetime,
        account: str = "",
    ) -> Event:
        """As its issuer, has the nodes pay a coupon or a cash dividend on the positions as of `record_at`. It is safe to repeat."""
        terms = {"currency": currency, "rate": asdict(rate), "record_at": offset_of(record_at), "pay_from": offset_of(pay_from)}
        return self._announce_event(event_id=event_id, kind="KIND_COUPON", instrument=instrument, account=account, **terms)

    def announce_redemption(self, event_id: str, instrument: str, *, account: str = "") -> Event:
        """As its issuer, has the nodes take back every holding at its maturity, for the listed price."""
        return self._announce_event(event_id=event_id, kind="KIND_REDEMPTION", instrument=instrument, account=account)

    def _announce_event(self, **request: Any) -> Event:
        return parse(Event, self.call("/v1/announce-event", party=self.party, **request))

    def cancel_event(self, event_id: str) -> Event:
        """Returns once the event can never pay. It raises `TOO_LATE` from its `pay_from` on,
        unless the issuer's keys have been rotated since it was announced."""
        return parse(Event, self.call("/v1/cancel-event", party=self.party, event_id=event_id))

    def event(self, event_id: str, issuer: str = "", *, at_least: int = 0) -> Event:
        """One event of `issuer`, which by default is this party."""
        answer = self.call("/v1/events", party=self.party, event_id=event_id, issuer=issuer, min_offset=max(at_least, self._seen))
        return parse(Event, answer["events"][0])

    def events(self, *, changed_after: int = 0, at_least: int = 0) -> Iterator[Event]:
        """Every issuer's events, or those that were announced or cancelled after an offset."""
        for page in self._pages("/v1/events", {"changed_after": changed_after, "min_offset": max(at_least, self._seen)}):
            yield from parse(list[Event], page["events"])

    def grant(
        self,
        grantee: str,
        instruments: Sequence[str],
        *,
        limit: int,
        until: int = 0,
        rights: Sequence[Right] = ("receive", "send"),
        total_limit: int | None = None,
        renew: bool = False,
    ) -> int:
        """Gives `grantee` these rights, up to `limit` in each trade and `total_limit` in all.

        Returns the offset from which it has them. What has been used of a total stays used, unless
        you `renew` it. Without `until`, a mandate that has a total keeps its expiry, and any other lasts a day.
        """
        # The API would take either for "not given", and so grant more than was meant.
        if not rights or total_limit == 0:
            raise ValueError("A mandate needs a right, and a total limit cannot be 0")
        terms = {
            "rights": [f"RIGHT_{right.upper()}" for right in rights],
            "limit": limit,
            "total_limit": total_limit or 0,
            "expires_at": until,
        }
        return self._set_mandates(grant=[{"grantee": grantee, "instruments": instruments, **terms}], renew=renew)

    def revoke(self, grantee: str, instruments: Sequence[str] = ()) -> int:
        """Without `instruments`, for all. Returns the offset from which `grantee` may no longer."""
        return self._set_mandates(revoke=[{"grantee": grantee, "instruments": instruments}])

    def mandates(self, grantee: str = "", *, at_least: int = 0) -> list[Mandate]:
        """What this party has granted, with what has been used of each total limit."""
        min_offset = max(at_least, self._seen)
        request = {"grantor": self.party, "grantee": grantee, "min_offset": min_offset}
        answer = self.call("/v1/mandates", **request)
        return parse(list[Mandate], answer["mandates"])

    def mandates_to_issuer(self, grantor: str, *, at_least: int = 0) -> list[Mandate]:
        """What `grantor`, at any node, has granted to this party for the instruments that it issues."""
        request = {"grantor": grantor, "grantee": self.party, "min_offset": max(at_least, self._seen)}
        return parse(list[Mandate], self.call("/v1/mandates", as_issuer=True, **request)["mandates"])

    def follow(
        self, after: int, *, instructions: bool = False, offers: bool = False, accounts: bool = False
    ) -> Generator[UpdateBatch, None, None]:
        """Every update after an offset, once and in order, through any outage.

        A batch comes about once a second, even if it is empty. Store its `offset` along with what
        you did about it, and give that as `after` when you start again.

        With `instructions`, batches also have each change of state of this party's instructions.
        With `offers`, they have each change of its offers, and of those alleged against it.
        With `accounts`, they have what `account_changes` lists.
        """
        wanted = _given(party=self.party, instructions=instructions, offers=offers, accounts=accounts)
        return self._follow("/v1/updates/stream", UpdateBatch, wanted, after)

    def follow_all(
        self, after: int, *, instructions: bool = False, offers: bool = False, accounts: bool = False
    ) -> Generator[AllUpdatesBatch, None, None]:
        """The same for all of the node's parties that the token may read, on one stream."""
        wanted = _given(instructions=instructions, offers=offers, accounts=accounts)
        return self._follow("/v1/all-updates/stream", AllUpdatesBatch, wanted, after)

    def _follow(
        self, path: str, kind: type[Batch], wanted: Json, after: int
    ) -> Generator[Batch, None, None]:
        backoff, has_warned, seeks_history_until = Backoff(), False, 0.0
        while True:
            request = wanted | {"after": after, "allegements": True}
            has_begun, stalled_seconds = False, 0.0
            try:
                with closing(self._transport.lines(path, request)) as lines:
                    while True:
                        asked_at = time.monotonic()
                        batch = parse(kind, next(lines))
                        stalled_seconds += time.monotonic() - asked_at
                        if batch.offset > after:
                            after, stalled_seconds, backoff = batch.offset, 0.0, Backoff()
                        elif stalled_seconds > SILENCE_SECONDS:
                            lines.throw(unavailable("The node is not hearing from the log"))
                        has_begun, self._seen = True, max(self._seen, after)
                        yield batch
                        seeks_history_until = time.monotonic() + FIND_HISTORY_SECONDS
            except Problem as problem:
                if problem.code == "HISTORY_PRUNED" and self._transport.has_twins:
                    if time.monotonic() > seeks_history_until:
                        raise
                # A stream ends with its token, and the next request may get a fresh one.
                elif not (problem.retryable or has_begun and problem.code == "UNAUTHENTICATED"):
                    raise
                if not (has_begun or has_warned):
                    logging.getLogger("harbourline").warning("No updates are coming: %s", problem)
                has_warned = not has_begun
                backoff.wait(problem)

    def call(self, path: str, /, **request: Any) -> Json:
        """Any call in /openapi.json but a stream. Give an id and an expiry if it takes them."""
        return self._persist(path, _with_id(path.removeprefix("/v1/").replace("-", "_"), request), lambda answer: True)

    def _hand_in(
        self,
        path: str,
        request: Json,
        expires_at: int,
        settle_by: When | timedelta = 0,
        *,
        waits: bool,
    ) -> TradeStatus:
        """Sends the request with its deadline, which it chooses if the caller gave none.

        A refusal is final only if no earlier send of the id had a later expiry, and a clock that
        was behind gives one that is too early. So a refusal at an expiry of this client's choosing
        is passed on only once the clock, read afresh, agrees that the whole lifetime has passed.

        A deadline of this client's choosing gives way to the one that an earlier such call got.
        """

        def will_do(answer: Json) -> bool:
            return not waits or parse(TradeStatus, answer).is_final

        def send(times: Json) -> TradeStatus:
            return parse(TradeStatus, self._persist(path, request | times | {"wait": waits}, will_do))

        def send_by_default(expires_at: int) -> TradeStatus:
            nonlocal sent_expiry
            try:
                return send({"expires_at": (sent_expiry := expires_at)})
            except Problem as problem:
                if not problem.standing_deadline:
                    raise
                return send({"expires_at": (sent_expiry := problem.standing_deadline.at)})

        def close(times: Json) -> TradeStatus:
            """The same call would get a later deadline if it were made again."""
            return parse(TradeStatus, self._persist(path, request | times | {"close_if_refused": True}, lambda answer: True))

        if expires_at or settle_by != 0:
            times = {"expires_at": expires_at} | self._deadline(settle_by)
            status = send(times)
            if isinstance(settle_by, timedelta) and status.status == "refused" and times["settle_by"] <= status.offset:
                return close(times | {"wait": waits})
            return status
        expires_at, began = self.offset(LIFETIME), time.monotonic()
        sent_expiry = expires_at
        while (status := send_by_default(expires_at)).status == "refused":
            # A refusal before the expiry is of an instruction that has ended for good.
            if status.offset < expires_at:
                break
            try:
                afresh = self.offset(LIFETIME)
            except Problem as problem:
                raise in_doubt(problem, request | {"expires_at": expires_at}) from problem
            due = afresh - int((time.monotonic() - began) * 1e6)
            if due <= status.offset:
                return close({"expires_at": sent_expiry, "wait": True})
            expires_at = max(expires_at, due)
            time.sleep(0.25)
        return status

    def _deadline(self, settle_by: When | timedelta, now: Callable[[], int] | None = None) -> Json:
        """A span goes with its offset, so that every try of this call has the same."""
        if isinstance(settle_by, timedelta):
            span_us = max(0, settle_by // timedelta(microseconds=1))
            return {"settle_by": now() + span_us if now else self.offset(settle_by), "settle_within_us": span_us}
        return fields_of(settle_by, "settle_by", "settle_by_date")

    def _persist(
        self,
        path: str,
        request: Json,
        will_do: Callable[[Json], bool],
        *,
        waits_for_quota: bool = True,
    ) -> Json:
        backoff, gives_up_at = Backoff(), time.monotonic() + self.patience.total_seconds()
        may_be_out, seen, twins_left = False, self._seen, self._transport.replica_count - 1
        while True:
            try:
                with closing(self._transport.lines(path, request)) as lines:
                    answer = next(lines)
                self._seen = max(self._seen, int(answer.get("offset", 0)))
                if path in CHANGES and is_behind(answer, seen):
                    raise unavailable("The node is behind its twin")
                if will_do(answer):
                    return answer
                raise unavailable("The trade is not decided yet")
            except Problem as problem:
                may_be_out |= path in CHANGES and leaves_doubt(problem)
                if may_be_outdated(problem) and twins_left:
                    twins_left -= 1
                    continue
                if problem.code == "QUOTA_EXCEEDED" and not waits_for_quota:
                    raise
                if problem.code == "OFFSET_ABANDONED" and _floor_of(request) == self._seen:
                    self._seen = problem.earliest_offset
                # Only the caller can seal its trade afresh.
                may_help = problem.retryable and (path, problem.code) != ("/v1/submit-sealed", "STALE_REGISTRY")
                if may_help and time.monotonic() < gives_up_at:
                    backoff.wait(problem)
                elif may_help:
                    raise gave_up(self.patience, request if path in CHANGES else {}) from problem
                elif may_be_out and (told := after_doubt(problem, request)) is not problem:
                    raise told from problem
                else:
                    raise
            except Exception as error:
                # The function that fetches a token may fail between two tries.
                if may_be_out:
                    raise in_doubt(error, request) from error
                raise

    def _controls(self, settle_from: When, hold: bool, priority: Priority | None) -> Json:
        rank = priority and f"PRIORITY_{priority.upper()}"
        return fields_of(settle_from, "settle_from", "settle_date") | _given(hold=hold, priority=rank)

    def _amendment(
        self, hold: bool | None, priority: Priority | None, settle_by: When, if_revision: int | None
    ) -> Json:
        return {
            "hold": {None: "HOLD_UNSPECIFIED", True: "HOLD_ON", False: "HOLD_OFF"}[hold],
            "priority": f"PRIORITY_{(priority or 'unspecified').upper()}",
            **fields_of(settle_by, "settle_by", "settle_by_date"),
            **({} if if_revision is None else {"if_revision": if_revision}),
        }

    def _amend(self, path: str, amendment: Json, **name: str) -> Json:
        """Every try has one id and, unless it is a hold and nothing else, an `as_of`, by which the log decides."""
        tie: Json = {"party": self.party, "change_id": uuid.uuid4().hex}
        has_deadline = "settle_by" in amendment or "settle_by_date" in amendment
        holds = amendment["hold"] == "HOLD_ON"
        only_holds = holds and not has_deadline and amendment["priority"] == "PRIORITY_UNSPECIFIED"

        def change(as_of: int) -> Json:
            return self._persist(path, amendment | name | tie | {"as_of": as_of}, lambda answer: True)

        if "if_revision" in amendment or only_holds:
            return change(0)
        return self._as_of_now(change, counts_with_holds=holds or (has_deadline and amendment["hold"] != "HOLD_OFF"))

    def _set_mandates(self, **asked: list[Json] | bool) -> int:
        request = {"grantor": self.party, **asked, "change_id": uuid.uuid4().hex}

        def change(as_of: int) -> Json:
            expires_at = self.offset(LIFETIME) if "grant" in asked else self._expiry_of_revocation()
            tie = {"expires_at": expires_at, "as_of": as_of}
            return self._persist("/v1/set-mandates", request | tie, lambda answer: True)

        return int((self._as_of_now(change) if "grant" in asked else change(0))["offset"])

    def _expiry_of_revocation(self) -> int:
        """No quota may hold a revocation up, so the node chooses if the clock cannot be read."""
        try:
            clock = self._persist("/v1/offset", {}, lambda answer: True, waits_for_quota=False)
        except Problem as problem:
            if problem.code != "QUOTA_EXCEEDED":
                raise
            return 0
        return int(clock["now"]) + LIFETIME // timedelta(microseconds=1)

    def _as_of_now(self, change: Callable[[int], Json], *, counts_with_holds: bool = False) -> Json:
        """Makes a change as of the start of this call, and never as of a later moment.

        A node's clock is a lower bound on the log's time, and an answer's way back only makes the call seem older.
        """
        purpose = "before_change" if counts_with_holds else "before_ordinary_change"
        seen, began = self._seen, time.monotonic_ns()

        def reckon() -> int:
            answer = self._persist("/v1/offset", {purpose: True}, lambda answer: True)
            return min(int(answer["offset"]), int(answer["now"]) - (time.monotonic_ns() - began) // 1000)

        as_of = max(seen, reckon())
        try:
            return change(as_of)
        except Problem as problem:
            if problem.code != "ID_CONFLICT" or (closer := max(reckon() for _ in range(CLOSER_READS))) <= as_of:
                raise
        return change(closer)

    def _ask(self, path: str, at_least: int, **request: str) -> Json:
        return self.call(path, party=self.party, min_offset=max(at_least, self._seen), **request)

    def _read_fresh(self, path: str, **request: Any) -> Json:
        """Such a read cannot ask a node to catch up first, so it is repeated until one has."""
        seen = self._seen
        return self._persist(path, request | {"party": self.party}, lambda it: int(it["offset"]) >= seen)

    def _moment(self, at_least: int, exactly: int | None) -> Json:
        return {"at_least": max(at_least, self._seen)} if exactly is None else {"exactly": exactly}

    def _pages(self, path: str, request: Json, first: Json | None = None) -> Iterator[Json]:
        """The node prepares each page while the caller is busy with the one before."""
        request = InColumns(request, party=self.party)
        page = first or self._persist(path, request, lambda answer: True)
        while token := page["next_page_token"]:
            size = CONTRACTS_ON_A_PAGE if path == "/v1/contracts" else 1000
            request = InColumns(request, page_token=token, page_size=size)
            with self._transport.sending_ahead(path, self._up_to_date(request)):
                yield page
                # If the client has seen more meanwhile, the request differs, and the early answer is dropped.
                page = self._persist(path, self._up_to_date(request), lambda answer: True)
        yield page

    def _up_to_date(self, request: InColumns) -> InColumns:
        if "min_offset" not in request:
            return request
        return InColumns(request, min_offset=max(request["min_offset"], self._seen))


def _given(**fields: Any) -> Json:
    """Those that are given. A node of an earlier release refuses the very names."""
    return {name: value for name, value in fields.items() if value}


def _with_id(name: str, request: Any) -> Any:
    if name not in TAKE_AN_ID or not isinstance(request, dict) or request.get("change_id") or request.get("changeId"):
        return request
    return {key: value for key, value in request.items() if key != "changeId"} | {"change_id": uuid.uuid4().hex}


def _floor_of(request: Json) -> object:
    return request.get("min_offset") or request.get("at", {}).get("at_least")
