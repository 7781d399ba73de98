"""Custodians with sub-accounts, and a registrar that freezes them and pays coupons and redemptions.

Their parties and instruments are in no other rule's books.
"""

import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

import bystanders
import offers
from api import Api
from deals import LONG_S, in_seconds
from faults import Faults
from trading import Trading, canary
from world import HOSTED, MEMBER, Leg

# The registrar's member has twins.
REGISTRAR, PAYMASTER, CUSTODIANS = "registrar", "paymaster", ["custodian-a", "custodian-b"]
HOST = {REGISTRAR: "central", PAYMASTER: "registry", "custodian-a": "alpha", "custodian-b": "beta"}
CURRENCY, PERPETUAL, PRICE = "CENT", "CONSOL", (101, 3)
MATURES_AFTER_S = {"BILL-1": 40, "BILL-2": 120, "BILL-3": 300, "BILL-4": 600}
BONDS = [PERPETUAL, *MATURES_AFTER_S]
SUB_ACCOUNTS, CLOSING_S = 6, 90
TERMS = ["event_id", "kind", "instrument", "currency", "record_at", "pay_from"]


def shown(event: Any) -> dict[str, Any]:
    fields = {name: getattr(event, name) for name in [*TERMS, "due", "paid", "unpaid", "filed"]}
    return fields | {"rate": [event.rate.numerator, event.rate.denominator], "cancelled": bool(event.cancelled_at)}


class Custody(offers.Offers):
    hosts, issuers, subject = HOST, {CURRENCY: PAYMASTER}, "custody"
    answers = (*offers.ANSWERS, "UNKNOWN_EVENT", "MATURED")

    def __init__(self, api: Api, trading: Trading) -> None:
        super().__init__(api, trading)
        self.accounts: dict[str, list[str]] = {}
        self.maturities: dict[str, int] = {}

    def prepare(self, f: Faults) -> None:
        """With no fault on. Of each custodian's accounts, only the main one and the next are named to the other."""
        rng = f.probe_rng
        bystanders.register(f, HOST, dict.fromkeys(BONDS, REGISTRAR), "bond")
        bystanders.register(f, {}, self.issuers, "cash")
        self.fund(rng, REGISTRAR, CURRENCY, 10**15)
        for party, other in zip(CUSTODIANS, reversed(CUSTODIANS)):
            names = [canary(rng) for _ in range(SUB_ACCOUNTS)]
            self.accounts[party] = [party, *(f"{party}/{name}" for name in names)]
            for number, name in enumerate(names):
                knowers = [party, REGISTRAR, PAYMASTER, *([] if number else [other])]
                self.record.add("secret", promise="N203", text=name, hosts=[HOST[it] for it in knowers])
                self.insist(rng, party, "SetAccount", party=party, account=f"{party}/{name}", state="STATE_OPEN")
            terms = {"instruments": BONDS, "rights": ["RIGHT_RECEIVE"], "limit": 10**9, "expires_at": in_seconds(9 * LONG_S)}
            grants = [{"grantee": grantee, **terms} for grantee in (REGISTRAR, other)]
            self.insist(rng, party, "SetMandates", grantor=party, grant=grants)
            for bond in BONDS:
                legs = [Leg("issue", REGISTRAR, it, bond, rng.randrange(1, 5000), "", "") for it in self.accounts[party]]
                legs += [Leg("issue", REGISTRAR, self.accounts[party][-1], bond, 77, f"lot-{party}", "")]
                assert any(self.submit(rng, REGISTRAR, legs) == "COMMITTED" for _ in range(9)), "an opening issue failed"
        for bond, seconds in MATURES_AFTER_S.items():
            self.maturities[bond] = at = in_seconds(seconds)
            price = "/".join(map(str, PRICE))
            offset, error = f.govern("set-maturity", bond, "--at", str(at), "--currency", CURRENCY, "--price", price)
            assert offset, f"`govern set-maturity` failed with no fault on: {error}"
            self.record.add("maturity", instrument=bond, offset=at, price=PRICE)

    def jobs(self) -> list[Callable[[Random], None]]:
        if not self.accounts:
            return []
        self.follow()
        steps = [(partial(self.move, party), 0.4) for party in CUSTODIANS] + [(self.freeze, 2), (self.pay_a_coupon, 8)]
        return [partial(self.repeat, *step) for step in steps] + [self.redeem_on]

    def repeat(self, step: Callable[[Random], None], pause_s: float, rng: Random) -> None:
        while not self.stopping.wait(rng.uniform(0, pause_s)):
            step(rng)

    def submit(self, rng: Random, party: str, legs: list[Leg]) -> str | None:
        fields = {"submitter": party, "trade_id": canary(rng), "expires_at": in_seconds(6), "wait": True}
        key = f"{party}/{fields['trade_id']}"
        reply = self.insist(rng, party, "Submit", legs=self.api.wire_legs(legs), **fields)
        status = reply and self.api.status_name(reply.status)
        self.record.add("custody_trade", key=key, legs=legs, status=status, code=reply and reply.problem.code)
        return status

    def move(self, party: str, rng: Random) -> None:
        """Many are for more than the account has, though its party has enough."""
        own, (other,) = self.accounts[party], set(CUSTODIANS) - {party}
        sender, receiver = rng.sample(own, 2)
        if rng.random() < 0.3:
            sender, receiver = rng.choice(own[:2]), rng.choice(self.accounts[other][:2])
        bonds = [bond for bond in BONDS if in_seconds(-10) < self.maturities.get(bond, 2**63)]
        bond = rng.choice([PERPETUAL, *bonds[:2]])
        self.submit(rng, party, [Leg("transfer", sender, receiver, bond, rng.randrange(1, 3000), "", "")])

    def freeze(self, rng: Random) -> None:
        """The owner or the issuer freezes an account. The other opens it, and so does a call that is older than the freeze."""
        party = rng.choice(CUSTODIANS)
        account, elsewhere = rng.sample(self.accounts[party], 2)
        setter, other = rng.sample([{"party": party}, {"party": REGISTRAR, "instrument": PERPETUAL}], 2)

        def set_to(state: str, who: dict[str, str], as_of: int = 0) -> Any:
            fields = {"account": account, "state": state, "as_of": as_of, "change_id": canary(rng), **who}
            return self.insist(rng, who["party"], "SetAccount", **fields)

        before = self.api.highest
        if frozen := set_to("STATE_FROZEN", setter):
            set_to("STATE_OPEN", other, self.api.highest)
            set_to("STATE_OPEN", setter, before)
            self.submit(rng, party, [Leg("transfer", account, elsewhere, PERPETUAL, 1, "", "")])
            time.sleep(rng.uniform(0, 2))
        until = self.api.highest
        opened = set_to("STATE_OPEN", setter, until)
        span = {"after": frozen and frozen.offset, "until": until, "opened": bool(opened)}
        self.record.add("account_frozen", account=account, instrument=setter.get("instrument"), **span)

    def announce(self, rng: Random, terms: dict[str, Any], is_rival: bool = False) -> bool:
        reply, error = self.answer(rng, REGISTRAR, "AnnounceEvent", party=REGISTRAR, **terms)
        self.record.add("announced", terms=terms, is_rival=is_rival, error=error)
        return bool(reply)

    def pay_a_coupon(self, rng: Random) -> None:
        """A third are cancelled, and half of those just as they fall due."""
        pay_from = in_seconds(rng.uniform(1, 4))
        terms = {"event_id": f"coupon-{next(self.numbers)}", "kind": "KIND_COUPON", "instrument": PERPETUAL}
        terms |= {"currency": CURRENCY, "rate": {"numerator": rng.randrange(1, 30), "denominator": rng.choice([1, 7, 9000])}}
        terms |= {"record_at": pay_from - rng.randrange(6_000_000), "pay_from": pay_from}
        if not self.announce(rng, terms):
            return
        if rng.random() < 1 / 3:
            time.sleep(max(0, rng.choice([0, pay_from / 1e6 - rng.uniform(0, 0.1) - time.time()])))
            error = self.answer(rng, REGISTRAR, "CancelEvent", party=REGISTRAR, event_id=terms["event_id"])[1]
            self.record.add("event_cancelled", event_id=terms["event_id"], error=error)
        else:
            self.announce(rng, terms)
            self.announce(rng, terms | {"record_at": terms["record_at"] - 1}, is_rival=True)

    def redeem_on(self, rng: Random) -> None:
        """Each is announced shortly before its maturity, or shortly after."""
        for bond, at in self.maturities.items():
            if self.stopping.wait(max(0, at / 1e6 + rng.uniform(-5, 5) - time.time())):
                return
            self.announce(rng, {"event_id": f"end-of-{bond}", "kind": "KIND_REDEMPTION", "instrument": bond})

    def events_at(self, node: str, party: str) -> list[dict[str, Any]] | None:
        reply = self.api.call(node, party, "ListEvents", 30, party=party, min_offset=in_seconds(0))[0]
        return reply and [shown(event) for event in reply.events if event.issuer == REGISTRAR]

    def close(self) -> None:
        """Gives the nodes time to pay what is due, and then reads events, balances and histories at every replica."""
        if not self.followers:
            return
        deadline = time.time() + CLOSING_S * self.api.patience
        while time.time() < deadline:
            events = self.events_at(HOST[REGISTRAR], REGISTRAR)
            if events is not None and all(it["cancelled"] or (it["filed"] and not it["unpaid"]) for it in events):
                break
            time.sleep(0.5)
        super().close()
        at = self.api.pb.ReadAt(exactly=self.end)
        for node, member in MEMBER.items():
            party = next((party for party, host in HOST.items() if host == member), HOSTED[member][0])
            self.record.add("events_listed", node=node, party=party, events=self.events_at(node, party))
            if party in HOST:
                scope = {"all_accounts": True} if party in CUSTODIANS else {"as_issuer": True}
                reply = self.api.call(node, party, "GetBalances", 30, party=party, at=at, **scope)[0]
                rows = reply and [(it.owner, it.instrument, it.amount + it.amount_in_lots) for it in reply.balances]
                self.record.add("custody_balances", node=node, party=party, rows=rows)
