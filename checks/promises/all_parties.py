"""Clients that follow all of a member's parties on one stream, and at the end read each party's own."""

import hashlib
import math
import os
import threading
import time
from functools import partial
from random import Random
from typing import Any

import grpc

import http_api
from api import Api
from deals import in_seconds
from trading import together
from world import HOSTED, REPLICAS

NEWS = ("updates", "instructions", "offers")


def _digest(item: Any) -> str:
    if "PROMISES_OLD_BUILD" in os.environ and item.problem.message:
        item.problem.message = ""  # Two builds word a problem differently.
    return hashlib.sha256(item.SerializeToString(deterministic=True)).hexdigest()[:16]


def items(batch: Any) -> list[tuple[str, int, str]]:
    """Each piece of news in a party's batch, as its kind, its offset and a digest of all its fields."""
    return [(kind, item.offset, _digest(item)) for kind in NEWS for item in getattr(batch, kind)]


class AllParties:
    def __init__(self, api: Api) -> None:
        self.api, self.record = api, api.record
        self.end: float = math.inf
        self.followers: list[threading.Thread] = []

    def _open(self, rng: Random, member: str, method: str, **fields: object) -> Any:
        node = rng.choice(REPLICAS[member])
        token = self.api.token(node, read="all")
        return self.api.open(node, None, method, rng.uniform(1, 8), token, instructions=True, offers=True, **fields)

    def follow(self, rng: Random, member: str) -> None:
        """Follows through the faults, hanging up now and then and resuming at any replica."""
        after = 0
        while after < self.end:
            stream = self._open(rng, member, "FollowAllUpdates", after=after)
            context = {"member": member, "json": isinstance(stream, http_api.Call)}
            try:
                for batch in stream:
                    news = [(it.party, items(it.batch)) for it in batch.parties]
                    self.record.add("all_batch", after=after, offset=batch.offset, news=news, **context)
                    if (after := batch.offset) >= self.end:
                        stream.cancel()
                        return
            except grpc.RpcError:
                time.sleep(0.3)

    def _read_own(self, rng: Random, member: str, party: str, deadline: float) -> None:
        after, news, commits = 0, [], []
        while after < self.end and time.time() < deadline:
            stream = self._open(rng, member, "FollowUpdates", party=party, after=after)
            try:
                for batch in stream:
                    news += items(batch)
                    for update in map(self.api.update, batch.updates):
                        if update["status"] == "COMMITTED" and update["offset"] <= self.end:
                            commits.append((update["key"], update["offset"], [leg[:5] for leg in update["legs"]]))
                    if (after := batch.offset) >= self.end:
                        stream.cancel()
                        break
            except grpc.RpcError:
                time.sleep(0.3)
        self.record.add("own_stream", member=member, party=party, end=self.end, reached=after, news=news, commits=commits)

    def close(self, rng: Random) -> None:
        if not self.followers:
            return
        self.end, deadline = in_seconds(0), time.time() + 120 * self.api.patience
        registry, error = self.api.call("alpha", HOSTED["alpha"][0], "GetRegistry", 30, catch_up=True)
        if error:
            return
        self.record.add("issuers", of={it.name: it.issuer for it in registry.instruments})
        names = {it.id: it.name for it in registry.members}

        def read(member: str) -> None:
            for party in registry.parties:
                if names[party.host] == member:
                    self._read_own(rng, member, party.name, deadline)

        together(*[partial(read, member) for member in HOSTED])
        for follower in self.followers:
            follower.join(max(0, deadline - time.time()))
