"""Clients that read: streams that resume, balances, pages of contracts, and the status of trades."""

import threading
import time
from collections import deque

import grpc

from world import BROKER, ISSUER, PARTIES, nodes_of, parties_of


class Reading:
    def __init__(self, api, trading):
        self.api, self.record, self.trading = api, api.record, trading
        self.stopping = threading.Event()
        self.hanging_up = threading.Event() if api.exchange else self.stopping  # Pruned history cannot be read again.
        self.offsets = []  # of commits, for reads exactly at one and just before it
        self.began = int(time.time() * 1e6)
        self.recent = {party: deque(maxlen=2000) for party in PARTIES}  # keys that its live stream has shown
        self.reached = {}  # by each party's live stream

    def follow(self, rng, party, stream, node=None, until=None):
        """Follows from the beginning, hanging up now and then and resuming at any replica."""
        after, deadline = 0, time.time() + 60 * self.api.patience
        while (after < until and time.time() < deadline) if until else not self.hanging_up.is_set():
            source, began = node or rng.choice(nodes_of(party)), time.time()
            fields = {"party": party, "after": after, "allegements": self.api.wide, "instructions": self.api.wide}
            call = self.api.open(source, party, "FollowUpdates", rng.uniform(1, 8), **fields)
            try:
                for batch in call:
                    updates = self.note(batch, after, stream=stream, party=party, node=source)
                    after = batch.offset
                    self.api.highest = max(self.api.highest, after)
                    if until is None:
                        self.reached[party] = after
                        self.recent[party].extend(update["key"] for update in updates)
                    if until is None and party == ISSUER["BOND"]:
                        self._learn(updates)
                    if until and after >= until:
                        call.cancel()
                        return
            except grpc.RpcError as error:
                code = self.api.failed(source, "FollowUpdates", error, party, after, began)
                if code == "OFFSET_ABANDONED" or (code == "HISTORY_PRUNED" and until):
                    after = self.api.earliest[source, party, "FollowUpdates"]
                time.sleep(0.1)

    def note(self, batch, after, **context):
        updates = [self.api.update(update) for update in batch.updates]
        changes = [self.api.standing(change) for change in batch.instructions]
        self.record.add("batch", after=after, offset=batch.offset, updates=updates, changes=changes, **context)
        for allegement in batch.allegements:
            self.api.note_allegement(context["party"], allegement)
        return updates

    def _learn(self, updates):
        for update in updates:
            self.offsets.append(update["offset"])
            for owner, *_, lot in update["created"]:
                if lot:
                    self.trading.lots[lot.split("@")[0]] = (owner, lot)

    def holdings(self, rng, node, party, what, as_issuer=False, instrument="", **moment):
        """One read of balances, or one listing of contracts whose pages may come from different replicas."""
        fields = {"party": party, "as_issuer": as_issuer, "instrument": instrument}
        at, began = self.api.pb.ReadAt(**moment), time.time()
        rows, offsets = [], []
        if what == "balances":
            reply, _ = self.api.call(node, party, "GetBalances", at=at, **fields)
            if not reply:
                return False
            offsets = [reply.offset]
            rows = [(b.owner, b.instrument, b.amount, b.contracts, b.amount_in_lots, b.lots) for b in reply.balances]
        else:
            token, size, source, failures = b"", rng.choice([17, 60, 0]), node, 0
            while not offsets or token:
                page, error = self.api.call(
                    source, party, "ListContracts", at=at, page_size=size, page_token=token, **fields
                )
                if page:
                    offsets.append(page.offset)
                    rows += [
                        (c.owner, c.instrument, c.id.offset, c.id.leg, c.id.serial, c.amount, c.lot)
                        for c in page.contracts
                    ]
                    token, source = page.next_page_token, rng.choice(nodes_of(party))
                elif not offsets or error == "HISTORY_PRUNED" or (failures := failures + 1) > 20:
                    return False
                else:
                    time.sleep(0.3)  # A listing that has begun is carried across the node's restart.
        self.record.add("read", what=what, node=node, began=began, offsets=offsets, rows=rows, **fields, **moment)
        return True

    def status(self, node, party, trade, min_offset=0):
        submitter, trade_id = trade["key"].split("/")
        fields = {"party": party, "submitter": submitter, "trade_id": trade_id, "expires_at": trade["expires_at"]}
        return self.api.ask(trade["key"], None, node, party, "GetTrade", min_offset=min_offset, **fields)

    def read_on(self, rng):
        while not self.stopping.wait(rng.uniform(0, 0.25)):
            if rng.random() < 0.5:
                trade = rng.choice(self.trading.sent[-rng.choice([10, 300, 10**9]) :])
                involved = sorted(parties_of(trade["terms"][0]) | {trade["key"].split("/")[0]})
                party = rng.choice(involved + [rng.choice(PARTIES)])
                self.status(rng.choice(nodes_of(party)), party, trade, rng.choice([0, self.api.highest]))
                continue
            party = rng.choice(PARTIES)
            past = rng.choice(self.offsets or [self.api.highest]) - rng.choice([0, 1])
            soon = self.api.highest + 200_000
            moment = rng.choice([{}, {}, {"at_least": self.api.highest}, {"exactly": past}, {"exactly": soon}])
            what = rng.choice(["balances", "balances", "contracts"])
            as_issuer = rng.random() < (0.8 if party in ISSUER.values() else 0.1)
            instrument = "" if as_issuer else rng.choice(["", "", *ISSUER])
            self.holdings(rng, rng.choice(nodes_of(party)), party, what, as_issuer, instrument, **moment)

    def watch_mandate(self, rng, grantor):
        """Lists the broker's mandate. Its expiry tells which grant it is."""
        while not self.stopping.wait(rng.uniform(0, 0.1)):
            node = rng.choice(nodes_of(grantor))
            reply, _ = self.api.call(node, grantor, "ListMandates", grantor=grantor, grantee=BROKER)
            if reply:
                grant = next(([m.limit, m.expires_at] for m in reply.mandates if "FUND" in m.instruments), None)
                self.record.add("listed", grantor=grantor, offset=reply.offset, grant=grant)
