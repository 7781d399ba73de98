#!/usr/bin/env python3
"""Two members sell side by side to a third: one from any of 100,000 sub-accounts, and the other from its main account. The first's node
should take at most 1.2 times the CPU of the second's. Each of its trades reads and writes rows of an account that no cache has, where the
other's all share a few. With CONTROL=1 both sell from their main accounts."""

import os
import random
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Broken, Cluster, run, until
from services import CONTROL, write

ACCOUNTS, LOT, TRADES, ROUNDS, UNITS = 100_000, 100, 3_000, 8, 10**6
SELLERS = ["custodian", "dealer"]
HEADER = "reference,direction,account,counterparty,instrument,quantity,currency,cash\n"


def cpu(c: Cluster, node: str) -> int:
    return sum(map(int, Path(f"/proc/{c.processes[node].pid}/stat").read_text().split()[13:15]))


def sell(c: Cluster, seller: str, first: int) -> None:
    """One lot, until it has settled. In a larger one the dealer's offers would crowd one slot of its book, and flatter the custodian."""
    accounts = [f"{seller}/c{random.randrange(ACCOUNTS)}" if seller == "custodian" and not CONTROL else seller for _ in range(LOT)]
    for party in "buyer", seller:
        sides = (f"receive,buyer,{it}" if party == "buyer" else f"deliver,{it},buyer" for it in accounts)
        rows = "".join(f"{seller}-{price},{side},XS1,1,EUR,{price}\n" for price, side in enumerate(sides, first + 1))
        c.cli("offers", "book", write(f"{c.root}/{seller}.csv", HEADER + rows), "--settle-within", "1h", "--as", party)
    assert until(lambda: c.balance(seller) == (first + LOT) * (first + LOT + 1) // 2, 120)


def scenario() -> str:
    c = Cluster(dict.fromkeys(["central-bank", "registrar", "buyer", *SELLERS], 1), sequencers=4)
    c.up()
    c.fund("buyer", 10**12)
    for seller in SELLERS:
        c.fund(seller, UNITS, "XS1", "registrar")
    register = write(c.root + "/register.csv", "owner,instrument,units\n" + "".join(f"custodian/c{it},XS1,{UNITS}\n" for it in range(ACCOUNTS)))
    c.cli("import", register, "--consent", "--as", "custodian")
    c.cli("import", register, "--as", "registrar")
    ratios = []
    for turn in range(ROUNDS):
        before = [cpu(c, it) for it in SELLERS]
        with ThreadPoolExecutor() as threads:
            for first in range(turn * TRADES, (turn + 1) * TRADES, LOT):
                list(threads.map(sell, [c] * 2, SELLERS, [first] * 2))
        many, none = (cpu(c, it) - earlier for it, earlier in zip(SELLERS, before, strict=True))
        ratios.append(many / none)
        print(f"{many * 10**6 // os.sysconf('SC_CLK_TCK') // TRADES} and {none * 10**6 // os.sysconf('SC_CLK_TCK') // TRADES} µs for a trade", flush=True)
    # The first rounds also pay for merging what the import has written.
    ratio = statistics.median(ratios[3:])
    said = f"a trade takes the custodian's node {ratio:.2f} times the CPU of the dealer's"
    if ratio > 1.2:
        raise Broken(said)
    return said


run(scenario)
