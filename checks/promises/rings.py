"""Banks that own nothing and owe each other in rings. Their parties and currency are in no other rule's books."""

import itertools
import math
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import grpc
from google.protobuf.json_format import MessageToJson

from api import Api
from deals import LONG_S, in_seconds
from faults import Faults
from receipts import tamper
from trading import Trading, canary
from world import FINAL_STATES, REPLICAS, Leg

# The agent's member has twins, and hosts one of the banks.
AGENT, MINT, CURRENCY = "central", "ring-mint", "RING"
BANKS = {"ring-c": "central", "ring-a": "alpha", "ring-b": "beta"}
HOST, ISSUER = BANKS | {MINT: "registry"}, {CURRENCY: MINT}
PLOTS = ["whole", "held", "short", "one trade"]
ANSWERS = (None, "TOO_LATE", "ID_CONFLICT", "INVALID_REQUEST", "NOT_COMMITTED")


def name_the_agent(f: Faults) -> None:
    tries = range(f.trading.api.patience)
    assert any(f.govern("set-netting-agent", AGENT)[0] for _ in tries), "`govern set-netting-agent` failed"


def verify(binary: str, receipt: Any, keys: Any) -> int:
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, name) for name in ("receipt.json", "keys.json")]
        for file, message in zip(files, (receipt, keys)):
            file.write_text(MessageToJson(message, preserving_proto_field_name=True))
        command = [binary, "verify", files[0], "--keys", files[1]]
        return subprocess.run(command, capture_output=True, check=False).returncode


class Rings:
    def __init__(self, api: Api, trading: Trading) -> None:
        self.api, self.record, self.stopping = api, api.record, trading.stopping
        self.end: float = math.inf
        self.followers: list[threading.Thread] = []

    def open(self) -> list[Callable[[Random], None]]:
        self.follow()
        return [self.play_on]

    def follow(self) -> None:
        """Starts to read each party's stream from its beginning, at every replica."""
        for party, member in HOST.items():
            for node in REPLICAS[member]:
                self.followers.append(threading.Thread(target=self.read_stream, args=(party, node), daemon=True))
                self.followers[-1].start()

    def play_on(self, rng: Random) -> None:
        plots = itertools.cycle(PLOTS)
        while not self.stopping.wait(0.2):
            if self.api.cluster.has_new_format and self.api.cluster.has_new_client:
                self.play(rng, next(plots))

    def insist(self, rng: Random, caller: str, method: str, until: Callable[[Any], bool] = bool, **fields: object) -> Any:
        """Makes a call at either twin until it is refused for good, or has an answer that will do."""
        for _ in self.api.tries(self.stopping):
            reply, error = self.api.call(rng.choice(REPLICAS[HOST[caller]]), caller, method, **fields)
            if error in ANSWERS and (error or until(reply)):
                return reply
        return None

    def play(self, rng: Random, plot: str) -> None:
        """One ring ends before the next begins, so no trade can be funded by any other ring."""
        banks, amount = rng.sample(list(BANKS), rng.choice([2, 3, 3])), rng.randrange(1, 10**9)
        legs = [Leg("transfer", a, b, CURRENCY, amount, "", canary(rng)) for a, b in zip(banks, banks[1:] + banks[:1])]
        legs[0] = legs[0]._replace(amount=amount + (plot == "short"))
        groups = [legs] if plot == "one trade" else [[leg] for leg in legs]
        names = [{"coordinator": rng.choice(list(BANKS)), "trade_id": canary(rng)} for _ in groups]
        keys = [f"{name['coordinator']}/{name['trade_id']}" for name in names]
        self.record.add("ring", plot=plot, trades=dict(zip(keys, groups)))
        for leg in legs:
            self.record.add("secret", promise="I54", text=leg.memo, hosts=[HOST[it] for it in (leg.sender, leg.receiver, MINT)])
        terms = {"settle_by": in_seconds(LONG_S), "netting": plot != "one trade"}
        for name, group in zip(names, groups):
            sides = sorted({side for leg in group for side in (leg.sender, leg.receiver)})
            for side in sides:
                own = self.api.wire_legs(leg for leg in group if side in (leg.sender, leg.receiver))
                hold = (plot, side, name) == ("held", banks[1], names[0])
                more = {"party": side, "legs": own, "hold": hold, "net_funding": plot == "one trade"}
                self.insist(rng, side, "Instruct", **name, **terms, **more)
            self.insist(rng, name["coordinator"], "Coordinate", sides=sides, **name, **terms)

        not_before = 0
        if plot in ("held", "short"):
            time.sleep(rng.uniform(1, 4))
        if plot == "held":
            not_before = self.api.highest
            self.insist(rng, banks[1], "AmendInstruction", party=banks[1], hold="HOLD_OFF", if_revision=0, **names[0])
        for name, group in zip(names, groups) if plot == "short" else ():
            for party in {group[0].sender, group[0].receiver, name["coordinator"]}:
                self.insist(rng, party, "CancelInstruction", party=party, **name)
        for key, group in zip(keys, groups):
            self.record.add("ring_end", plot=plot, key=key, not_before=not_before, **self.end_of(rng, key, group[0].sender))

    def end_of(self, rng: Random, key: str, party: str) -> dict[str, Any]:
        """Waits for the party's instruction to end. Returns its state, and what `verify` says of its receipt and of a changed one."""

        def has_ended(reply: Any) -> bool:
            return self.api.standing(reply)["state"] in FINAL_STATES

        coordinator, trade_id = key.split("/")
        name = {"party": party, "trade_id": trade_id}
        reply = self.insist(rng, party, "GetInstruction", has_ended, coordinator=coordinator, **name)
        state = reply and self.api.standing(reply)["state"]
        if state != "SETTLED":
            return {"state": state, "exits": None}
        receipt = self.insist(rng, party, "GetReceipt", submitter=coordinator, min_offset=reply.offset, **name)
        # The keys must be as new as the signature of whichever twin gave the receipt.
        at = self.api.pb.ReadAt(at_least=max(self.api.highest, in_seconds(0)))
        self.insist(rng, MINT, "GetBalances", party=MINT, at=at)
        keys = self.insist(rng, MINT, "GetPublicKeys")
        exits = receipt and keys and [verify(self.api.cluster.binary, it, keys) for it in (receipt, tamper(receipt, rng)[0])]
        return {"state": state, "exits": exits}

    def read_stream(self, party: str, node: str) -> None:
        after, updates = 0, []
        while True:
            stream = self.api.open(node, party, "FollowUpdates", 30, party=party, after=after)
            try:
                for batch in stream:
                    updates += [self.api.update(it) for it in batch.updates if it.offset <= self.end]
                    if (after := batch.offset) >= self.end:
                        stream.cancel()
                        self.record.add("ring_stream", party=party, node=node, updates=updates)
                        return
            except grpc.RpcError:
                time.sleep(1)

    def close(self) -> None:
        """Reads again what was followed under faults."""
        if not self.followers:
            return
        self.end = in_seconds(1)
        self.follow()
        deadline = time.time() + 60 * self.api.patience
        for follower in self.followers:
            follower.join(max(0, deadline - time.time()))
