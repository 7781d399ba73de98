"""Times the same work through each interface. journal/what-each-interface-costs.md says how to run it.

timing.py fill                 gives a new cluster of examples/consortium.toml its holdings
timing.py INTERFACE...         any of grpc, json, command and python
"""

import json
import os
import ssl
import statistics
import subprocess
import sys
import time
import tomllib
import uuid
from collections.abc import Callable
from datetime import timedelta
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import grpc
from harbourline import Client, Leg

PROFILES = Path(os.environ["HARBOURLINE_DIR"]) / "clients"
PARTIES = "bank-a", "bank-b", "registrar", "central-bank", "pension-fund"
CLIENTS = {party: Client.from_profile(PROFILES / f"{party}.toml") for party in PARTIES}
FAR = CLIENTS["bank-a"].offset(timedelta(days=1))
PAYMENT = {"sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": 1}
SIDES = ("bank-b", "deliver", "bank-a"), ("bank-a", "receive", "bank-b")


def new_id() -> str:
    return uuid.uuid4().hex


def address(party: str) -> tuple[str, dict[str, str]]:
    profile = tomllib.loads((PROFILES / f"{party}.toml").read_text())
    return profile["endpoints"][0], {"authorization": f"Bearer {profile['token']}"}


def fill() -> None:
    CLIENTS["bank-b"].grant("bank-a", ["EUR"], limit=1, until=FAR)
    issues = [("central-bank", "bank-a", "EUR", 1), ("registrar", "bank-b", "XS0001", 1)]
    issues += [
        ("registrar", "bank-b", "LU0001", 1000),
        *[("registrar", "bank-a", "LU0001", 100_000)] * 10,
    ]
    for issuer, owner, instrument, count in issues:
        CLIENTS[owner].grant(issuer, [instrument], limit=10**9, until=FAR)
        leg = Leg(issuer, owner, instrument, 10**9, "issue", contracts=count)
        assert CLIENTS[issuer].submit(new_id(), [leg]).status == "committed"


class Stock:
    """A program that has only a stock library, and keeps its connections."""

    def call(self, caller: str, name: str, **request: Any) -> Callable[[str], Any]:
        """Returns a function that gives a field of the answer."""
        raise NotImplementedError

    def read(self) -> None:
        assert self.call("bank-a", "GetBalances", party="bank-a")("balances")

    def trade(self) -> None:
        trade = self.call(
            "bank-a", "Submit", submitter="bank-a", trade_id=new_id(), legs=[PAYMENT], wait=True
        )
        assert trade("status") in (2, "STATUS_COMMITTED")

    def offer(self, party: str, direction: str, other: str) -> None:
        terms = {
            "instrument": "XS0001",
            "quantity": 1,
            "settle_by": FAR,
            "wait": direction == "receive",
        }
        terms |= {"direction": f"DIRECTION_{direction.upper()}", "counterparty": other}
        self.call(party, "MakeOffer", party=party, reference=new_id(), **terms)

    def count(self, party: str, what: str) -> int:
        request = {
            "contracts": {"instrument": "LU0001", "page_size": 10_000},
            "offers": {"page_size": 1000},
        }[what]
        count = 0
        while True:
            page = self.call(party, f"List{what.title()}", party=party, **request)
            count, request["page_token"] = count + len(page(what)), page("next_page_token")
            if not request["page_token"]:
                return count


class Grpc(Stock):
    def __init__(self) -> None:
        sys.path.append(str(Path(__file__).resolve().parents[2] / "proto/harbourline/v1"))
        self.messages, services = grpc.protos_and_services("ledger.proto")
        self.stubs, tls = (
            {},
            grpc.ssl_channel_credentials((PROFILES / "authority.pem").read_bytes()),
        )
        for party in PARTIES:
            endpoint, headers = address(party)
            self.stubs[party] = (
                services.LedgerStub(grpc.secure_channel(endpoint, tls)),
                list(headers.items()),
            )

    def call(self, caller: str, name: str, **request: Any) -> Callable[[str], Any]:
        stub, headers = self.stubs[caller]
        answer = getattr(stub, name)(
            getattr(self.messages, f"{name}Request")(**request), metadata=headers
        )
        return lambda field: getattr(answer, field)


class Json(Stock):
    def __init__(self) -> None:
        self.links, tls = {}, ssl.create_default_context(cafile=PROFILES / "authority.pem")
        for party in PARTIES:
            endpoint, headers = address(party)
            self.links[party] = HTTPSConnection(endpoint, context=tls), headers

    def call(self, caller: str, name: str, **request: Any) -> Callable[[str], Any]:
        link, headers = self.links[caller]
        path = name.removeprefix("Get").removeprefix("List").replace("Make", "make-").lower()
        link.request("POST", f"/v1/{path}", json.dumps(request), headers)
        return json.load(link.getresponse()).__getitem__


class Command:
    def run(self, *words: str) -> bytes:
        return subprocess.check_output([os.environ["HARBOURLINE_BINARY"], *words, "--json"])

    def read(self) -> None:
        self.run("balances", "--as", "bank-a")

    def trade(self) -> None:
        self.run("submit", "1 EUR from bank-a to bank-b", "--as", "bank-a")

    def offer(self, party: str, direction: str, other: str) -> None:
        whom = ["--to", other] if direction == "deliver" else ["--from", other, "--wait"]
        self.run(
            "offer",
            direction,
            "1",
            "XS0001",
            *whom,
            "--reference",
            new_id(),
            "--settle-within",
            "1h",
            "--as",
            party,
        )

    def count(self, party: str, what: str) -> int:
        words = {"contracts": ["LU0001"], "offers": ["list"]}[what]
        return self.run(what, *words, "--as", party).count(
            b'"amount"' if what == "contracts" else b'"quantity"'
        )


class Python:
    def read(self) -> None:
        assert CLIENTS["bank-a"].balances()

    def trade(self) -> None:
        assert CLIENTS["bank-a"].submit(new_id(), [Leg(**PAYMENT)]).status == "committed"

    def offer(self, party: str, direction: Any, other: str) -> None:
        CLIENTS[party].make_offer(
            new_id(), direction, other, "XS0001", 1, settle_by=FAR, wait=direction == "receive"
        )

    def count(self, party: str, what: str) -> int:
        client = CLIENTS[party]
        return sum(
            1 for _ in (client.contracts("LU0001") if what == "contracts" else client.offers())
        )


def report(name: str, repeats: int, work: Callable[[], object]) -> None:
    times = []
    for _ in range(repeats):
        began, result = time.perf_counter(), work()
        times.append(time.perf_counter() - began)
    print(
        f"{statistics.median(times) * 1000:10.2f} ms  {result if isinstance(result, int) else 1} {name}",
        flush=True,
    )


def measure(interface: Stock | Command | Python) -> None:
    report("read", 300, interface.read)
    report("trade", 100, interface.trade)
    report("pair of offers", 50, lambda: [interface.offer(*side) for side in SIDES])
    report("contracts", 21, lambda: interface.count("bank-b", "contracts"))
    report("contracts", 3, lambda: interface.count("bank-a", "contracts"))
    report("offers", 3, lambda: interface.count("pension-fund", "offers"))


if __name__ == "__main__":
    for word in sys.argv[1:]:
        print(word)
        if word == "fill":
            fill()
        else:
            measure({"grpc": Grpc, "json": Json, "command": Command, "python": Python}[word]())
