"""Clients that ask about the edge of a short history, and about what lies beyond it."""

import itertools
import time

import grpc

from exchange import TOKEN_RAN_OUT
from sides import naming
from trading import canary
from world import BROKER, HISTORY_S, ISSUER, PARTIES, TRADERS, Leg, nodes_of


class History:
    def __init__(self, api, trading, reading):
        self.api, self.record, self.trading, self.reading = api, api.record, trading, reading

    def _somewhere(self, rng):
        """A party, one of its nodes, and an offset on either side of what that node must keep."""
        party = rng.choice(PARTIES)
        node = rng.choice(nodes_of(party))
        return party, node, int((time.time() - rng.uniform(0.5, 1.6) * HISTORY_S[node]) * 1e6)

    def read_on(self, rng):
        """Reads at the very edge too, where the next sweep can meet a listing between two pages."""
        while not self.trading.stopping.wait(0.15):
            party, node, offset = self._somewhere(rng)
            offset = max(offset, self.reading.began)
            _, error = self.api.call(node, party, "GetBalances", party=party, at=self.api.pb.ReadAt(exactly=offset))
            if error == "HISTORY_PRUNED":
                offset = self.api.earliest[node, party, "GetBalances"]
            what = rng.choice(["balances", "contracts"])
            self.reading.holdings(rng, node, party, what, party in ISSUER.values(), exactly=offset)

    def follow_on(self, rng):
        while not self.trading.stopping.wait(0.7):
            party, node, after = self._somewhere(rng)
            for _ in range(2):
                began = time.time()
                call = self.api.open(
                    node, party, "FollowUpdates", 2, party=party, after=after, instructions=self.api.wide
                )
                try:
                    for batch in itertools.islice(call, 2):
                        self.reading.note(batch, after, stream="late", party=party, node=node)
                        after = batch.offset
                    call.cancel()
                    break
                except grpc.RpcError as error:
                    if self.api.failed(node, "FollowUpdates", error, party, after, began) == "HISTORY_PRUNED":
                        after = self.api.earliest[node, party, "FollowUpdates"]

    def retry_on(self, rng):
        """Sends an old commit again: as it was, with a new expiry, and with other terms."""
        while not self.trading.stopping.wait(0.1):
            trade = rng.choice(self.trading.sent)
            legs, (submitter, trade_id) = trade["terms"][0], trade["key"].split("/")
            if len(trade["terms"]) > 1 or legs[0].kind == "issue" or not legs[0].memo:
                continue
            node = rng.choice(nodes_of(submitter))
            update = self.reading.status(node, submitter, trade)["update"]
            if not (update and update["pruned"] and update["status"] == "COMMITTED"):
                continue
            answer = self.trading.send(rng, trade)
            if not (answer["streamed"] and answer["error"] in TOKEN_RAN_OUT):
                self._note(f"a retry of {trade['key']}", answer["error"] or answer["status"], "COMMITTED")
            other = [legs[0]._replace(amount=legs[0].amount + 1), *legs[1:]]
            fresh = {"trade_id": trade_id, "expires_at": int((time.time() + 6) * 1e6), "wait": True}
            if trade["way"] == "plain":
                fresh["submitter"] = submitter
                self._try("a new expiry", node, submitter, "Submit", legs, fresh, "COMMITTED")
                self._try("other terms", node, submitter, "Submit", other, fresh, "ID_CONFLICT")
            elif trade["way"] == "instructed":
                side = rng.choice([legs[0].sender, legs[0].receiver])
                node, fresh = rng.choice(nodes_of(side)), fresh | {"party": side, "coordinator": submitter}
                fresh |= naming(trade, side)
                for name, terms, expected in [("the same", legs, "COMMITTED"), ("another", other, "ID_CONFLICT")]:
                    own = [leg for leg in terms if side in (leg.sender, leg.receiver)]
                    self._try(f"{name} instruction", node, side, "Instruct", own, fresh, expected)

    def _try(self, name, node, caller, method, legs, fields, expected):
        reply, error = self.api.call(node, caller, method, legs=self.api.wire_legs(legs), **fields)
        self._note(f"{name}: {fields['trade_id']} at {node}", error or self.api.status_name(reply.status), expected)

    def _note(self, name, got, expected):
        self.record.add("probe", group="old", name=name, expected=[expected], got=got)

    def _granted_after(self, node, **change):
        grantor = ISSUER["CASH"]
        _, error = self.api.call(node, grantor, "SetMandates", 15, grantor=grantor, **change)
        time.sleep(0.3)
        return error or bool(self.api.call(node, grantor, "ListMandates", grantor=grantor, grantee=BROKER)[0].mandates)

    def open(self, rng):
        """Makes a grant whose change lasts for an hour, and revokes it."""
        hour = int((time.time() + 3600) * 1e6)
        self.grant = {"grant": [self.trading.mandate(BROKER, 7, hour)], "change_id": canary(rng), "expires_at": hour}
        self.grant["as_of"] = self.api.highest
        assert self._granted_after("central", **self.grant) is True, "the grant was not made"
        self.settled = self._granted_after("central", revoke=[self.api.pb.Revocation(grantee=BROKER)])

    def close(self, rng):
        """That change's receipt, and the label of a lot that has long since moved, must have outlived the pruning."""
        for node in nodes_of(ISSUER["CASH"]):
            later = self._granted_after(node, **self.grant)
            self.record.add("late_mandate", what="a copy after pruning", settled=self.settled, later=later)
        legs = [Leg("issue", ISSUER["BOND"], TRADERS[0], "BOND", 50, "L0", "")]
        trade = self.trading.declare(rng, ISSUER["BOND"], "plain", [legs])
        answer = self.trading.insist(lambda: self.trading.send(rng, trade))
        self._note("an old label", answer["error"] or (answer["update"] or {}).get("code"), "LOT_LABEL_TAKEN")
