"""Clients that spell JSON in awkward ways, and that ask what a node cannot know or has not compared."""

import json
import time
from random import Random

import http_api
from bystanders import CLERK, EXACT, TWINS
from deals import in_seconds
from trading import Trading, canary
from world import ISSUER, TRADERS, nodes_of

FRACTION, REPEATED_KEY = "a fraction", "a repeated key"


def _body(rng: Random, amount: int, flaw: str | None) -> str:
    """A `Submit` in which the clerk issues the amount to itself."""

    def legs(number: str) -> str:
        leg = json.dumps({"kind": "KIND_ISSUE", "sender": CLERK, "receiver": CLERK, "instrument": EXACT})
        return f'"legs": [{leg[:-1]}, "amount": {number}}}]'

    digits, trade_id = str(amount), canary(rng)
    whole = [digits, f'"{digits}"', f"{digits}.0", f"{digits}00e-2", f"{digits[0]}.{digits[1:]}e{len(digits) - 1}"]
    endings = {
        None: [legs(number) for number in whole],
        FRACTION: [legs(number) for number in (f"{digits}.5", f"{digits}.{'0' * 20}1", f"{digits}1e-1")],
        REPEATED_KEY: [
            legs(f'1, "amount": {digits}'),
            f"{legs('1')}, {legs(digits)}",
            f'{legs(digits)}, "tradeId": "{trade_id}"',
        ],
    }
    head = json.dumps({"submitter": CLERK, "trade_id": trade_id, "expires_at": in_seconds(6), "wait": True})
    return f"{head[:-1]}, {rng.choice(endings[flaw])}}}"


class Exactness:
    def __init__(self, trading: Trading) -> None:
        self.trading, self.api, self.record = trading, trading.api, trading.record

    def ask_on(self, rng: Random) -> None:
        while not self.trading.stopping.wait(rng.uniform(0.1, 0.5)):
            if self.api.cluster.runs_new_build:
                rng.choice([self.spell, self.spell, self.ask_for_a_register, self.list_the_reconciliation])(rng)

    def spell(self, rng: Random) -> None:
        api, node, flaw = self.api, rng.choice(TWINS), rng.choice([None, FRACTION, REPEATED_KEY])
        meant = rng.choice([70, 2**53 + 1 + 2 * rng.randrange(10**6)])  # No float holds an odd number above 2^53.
        body, encoding = _body(rng, meant, flaw), rng.choice(["utf-8", "utf-8", "utf-8-sig", "utf-16"])
        token, address, began = api.token(node, [CLERK], [CLERK]), api.cluster.address[node], time.time()
        call = http_api.Call(address, api.https, "Submit", api.pb.SubmitRequest(), token, 4, api.pb.TradeStatus, False)
        verb, path, _, headers = call.request
        call.request = verb, path, body.encode(encoding), headers
        try:
            reply = call.whole()
            amounts = [leg.amount for leg in reply.update.legs] + [run.amount for run in reply.update.created]
            answer = {"status": api.status_name(reply.status), "amounts": amounts, "error": None}
        except http_api.HttpError as error:
            answer = {"status": None, "amounts": [], "error": api.failed(node, "Submit", error, began=began)}
        self.record.add("spelt", node=node, body=body, encoding=encoding, meant=meant, flaw=flaw, **answer)

    def ask_for_a_register(self, rng: Random) -> None:
        party, instrument = rng.choice([*TRADERS, *ISSUER.values()]), rng.choice(list(ISSUER))
        node, method = rng.choice(nodes_of(party)), rng.choice(["GetBalances", "ListContracts"])
        error = self.api.call(node, party, method, party=party, instrument=instrument, as_issuer=True)[1]
        self.record.add("register", node=node, party=party, instrument=instrument, method=method, got=error or "OK")

    def list_the_reconciliation(self, rng: Random) -> None:
        """The listing has no offset of its own, so a read on each side of it tells when it was made."""
        party = rng.choice([*TRADERS, *ISSUER.values()])
        node = rng.choice(nodes_of(party))
        methods = ("GetBalances", "GetReconciliation", "GetBalances")
        before, listing, after = (self.api.call(node, party, method, party=party)[0] for method in methods)
        if before and listing and after:
            rows = [*listing.comparisons, *listing.uncompared, *listing.unshared]
            fields = {"accounts": [(row.owner, row.instrument) for row in rows], "uncompared": len(listing.uncompared)}
            self.record.add("reconciled", node=node, party=party, span=(before.offset, after.offset), **fields)
