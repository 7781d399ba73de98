"""A holder that gives narrow mandates, and grantees that try to do more than those allow.

One round is a change, and then trades that all end before the next. So the mandates of each trade are known exactly.
"""

import threading
import time

from trading import canary, together
from world import BROKER, FINAL, ISSUER, TRADERS, WARD, nodes_of

RIGHTS = ["RECEIVE", "SEND", "ISSUE", "REDEEM"]
INSTRUMENTS = ["CASH", "FUND"]
FORTUNE = 10**7


class Consent:
    def __init__(self, api, trading):
        self.api, self.record, self.trading = api, api.record, trading
        self.turn, self.expiries, self.rounds = threading.Lock(), {}, 0

    def change(self, rng, grantor, grantee, instrument=None, terms=None, node=None):
        """A grant, or without terms a revocation of all. It is sent until it is confirmed, and takes effect once."""
        pb, fields = self.api.pb, {"change_id": canary(rng), "expires_at": int((time.time() + 3600) * 1e6)}
        if terms:
            wire = terms | {"rights": [f"RIGHT_{right}" for right in terms["rights"]]}
            del wire["renews"]
            fields["grant"] = [pb.Mandate(grantee=grantee, instruments=[instrument], **wire)]
            fields |= {"as_of": self.api.highest, "renew": terms["renews"]}
        else:
            fields["revoke"] = [pb.Revocation(grantee=grantee)]
        while not self.trading.stopping.is_set():
            taker = node or rng.choice(nodes_of(grantor))
            if reply := self.api.call(taker, grantor, "SetMandates", 15, grantor=grantor, **fields)[0]:
                who = {"grantor": grantor, "grantee": grantee, "instrument": instrument}
                return self.record.add("consent", terms=terms, offset=reply.offset, pinned=node, **who)
            time.sleep(0.3)

    def terms(self, rng, *mandate, **fixed):
        """Half of all grants keep the expiry of the one before. Only one that renews it may forget what it has used."""
        is_new = self.api.cluster.has_new_client  # An old build has no `renew`, and takes another expiry for it.
        if mandate not in self.expiries or (rng.random() < 0.5 and is_new):
            self.expiries[mandate] = int((time.time() + 86400) * 1e6)
        rights = rng.choice([[], ["RECEIVE"], RIGHTS, RIGHTS, rng.sample(RIGHTS, 2), rng.sample(RIGHTS, 3)])
        limits = {"limit": rng.choice([100, 1000, 1000]), "total_limit": rng.choice([0, 120, 300])}
        return {"rights": rights, "expires_at": self.expiries[mandate], "renews": rng.random() < 0.3 and is_new} | limits | fixed

    def trade(self, rng, grantee, legs):
        """Returns whether it committed, once it has ended."""
        plain = grantee == ISSUER[legs[0].instrument] and rng.random() < 0.8
        trade = self.trading.declare(rng, grantee, "plain" if plain else "sealed", [legs], 3, narrow=True)
        while not self.trading.stopping.is_set():
            if (status := self.trading.settle(rng, trade)["status"]) in FINAL:
                return status == "COMMITTED"

    def _leg(self, rng, grantee, instrument):
        issuer = ISSUER[instrument]
        other = issuer if grantee == BROKER else rng.choice([grantee, *TRADERS])
        kind, sender, receiver = rng.choice(
            [("transfer", WARD, other), ("transfer", other, WARD), ("issue", issuer, WARD), ("redeem", WARD, issuer)]
        )
        return self.trading.leg(rng, sender, receiver, instrument, rng.randint(1, 110), kind)

    def list(self, grantor, grantee):
        right = self.api.pb.Mandate.Right.Name
        for node in nodes_of(grantor):
            if reply := self.api.call(node, grantor, "ListMandates", grantor=grantor, grantee=grantee)[0]:
                rows = {
                    instrument: [sorted(right(r)[6:] for r in m.rights), m.limit, m.total_limit, m.used.sent, m.used.received]
                    for m in reply.mandates
                    for instrument in m.instruments
                }  # fmt: skip
                self.record.add("consents", node=node, grantor=grantor, grantee=grantee, offset=reply.offset, rows=rows)

    def open(self, rng):
        for instrument in INSTRUMENTS:
            issuer = ISSUER[instrument]
            terms = self.terms(rng, WARD, issuer, instrument, rights=["RECEIVE"], limit=FORTUNE, total_limit=0)
            self.change(rng, WARD, issuer, instrument, terms)
            funding = ([self.trading.leg(rng, issuer, WARD, instrument, FORTUNE, "issue")] for _ in range(20))
            assert any(self.trade(rng, issuer, legs) for legs in funding), "the right to receive let nothing in"

    def round(self, rng):
        """The broker has no standing mandate from the fund's issuer either, so it may try to issue in that one's name."""
        instrument = rng.choice(INSTRUMENTS)
        grantee = rng.choice([ISSUER[instrument], rng.choice(TRADERS), *[BROKER] * 2 * (instrument == "FUND")])
        grantors = [WARD, ISSUER["FUND"]] if grantee == BROKER else [WARD]
        self.rounds += 1
        for grantor in grantors:
            is_granted = rng.random() < 0.9 and self.rounds != 4  # So that even a brief run has a revocation.
            terms = self.terms(rng, grantor, grantee, instrument) if is_granted else None
            self.change(rng, grantor, grantee, instrument, terms)
        for _ in range(2):
            trades = [[self._leg(rng, grantee, instrument) for _ in range(rng.choice([1, 1, 2]))] for _ in range(3)]
            if not self.trading.stopping.is_set():
                together(*[lambda legs=legs: self.trade(rng, grantee, legs) for legs in trades])
        for grantor in grantors if not self.trading.stopping.is_set() else ():
            self.list(grantor, grantee)

    def consent_on(self, rng):
        while not self.trading.stopping.wait(0.1):
            with self.turn:
                self.round(rng)

    def revoke_behind(self, rng, hold_back, let_go):
        """One replica is held back while its twin takes a grant. It is then told to revoke all, and let go."""
        (behind, twin), grantee = rng.sample(nodes_of(WARD), 2), ISSUER["FUND"]
        with self.turn:
            self.change(rng, WARD, grantee, node=behind)
            hold_back(behind)
            terms = self.terms(rng, WARD, grantee, "FUND", rights=[], total_limit=0)
            self.change(rng, WARD, grantee, "FUND", terms, twin)
            together(lambda: self.change(rng, WARD, grantee, node=behind), lambda: (time.sleep(0.2), let_go()))
            self.trade(rng, grantee, [self.trading.leg(rng, WARD, grantee, "FUND", 1)])
            self.list(WARD, grantee)
