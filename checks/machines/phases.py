"""phases.py OUTCOMES RUN CLUSTER_FILE < TRACE: splits the waits of a sample of the trades into phases, in RUN/phases.json."""

import json
import math
import re
import sys
import tomllib
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

# A second of a fault needs some hundreds for its p99.
SAMPLED_TRADES = 500_000
ID = re.compile(r'"id":"t(\d+)"')
PHASES = ["due to verdict", "verdict to first party", "first to last party", "whole"]


def quantiles(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    return {name: round(values[int(share * (len(values) - 1))], 1) for name, share in [("least", 0), ("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("most", 1)]}


def main() -> None:
    outcomes, run, cluster = map(Path, sys.argv[1:])
    report = json.loads((run / "report.json").read_text())
    clock = re.search(r"the clock starts.* (\S+Z)", (run / "driver.log").read_text())
    assert clock, "the driver's log does not say when the clock started"
    start_ms = datetime.fromisoformat(clock[1]).timestamp() * 1000
    # An odd stride takes receipts and deliveries alike, which alternate.
    stride = sum(second["offered"] for second in report["by_second"]) // SAMPLED_TRADES | 1

    def sampled(line: str) -> bool:
        found = ID.search(line, 0, 80)
        return bool(found and int(found[1]) % stride == 0)

    machines: dict[str, set[str]] = {}
    layout = tomllib.loads(cluster.read_text())
    for node in layout["node"]:
        machines.setdefault(node.get("participant", ""), set()).add(node["machine"])
    site_of = {machine["name"]: machine["site"] for machine in layout["machine"]}
    places, only_site, issuers, cash = {}, {}, {}, set()
    supply: Counter[str] = Counter()
    trades: dict[str, tuple[float, str, set[str]]] = {}
    for line in sys.stdin:
        if line.startswith('{"type":"trade"') and not sampled(line):
            continue
        item = json.loads(line)
        if item["type"] == "party":
            places[item["name"]] = "+".join(sorted(machines[item["participant"]]))
            sites = {site_of[machine] for machine in machines[item["participant"]]}
            only_site[item["name"]] = sites if len(sites) == 1 else set()
        elif item["type"] == "instrument":
            issuers[item["name"]] = item["issuer"]
            if item["kind"] == "cash":
                cash.add(item["name"])
        elif item["type"] == "holding":
            supply[item["instrument"]] += item["amount"]
        elif item["type"] == "trade" and all(leg["amount"] <= supply[leg["instrument"]] for leg in item["legs"]):
            parties = {party for leg in item["legs"] for party in (leg["from"], leg["to"], issuers[leg["instrument"]])}
            needed_sites = set().union(*(only_site[party] for party in parties))
            delivers = any(leg["from"] == "ccp" and leg["instrument"] not in cash for leg in item["legs"])
            # One that is sent twice keeps its first due time.
            trades.setdefault(item["id"], (item["at_ms"], "deliveries" if delivers else "trades", needed_sites))

    rows: dict[str, list[tuple[list[float], str, int]]] = {}
    without: dict[str, dict[int, list[float]]] = {}
    with outcomes.open() as lines:
        for outcome in map(json.loads, filter(sampled, lines)):
            if outcome["id"] not in trades:
                continue  # Nobody could have paid for it.
            due_ms, kind, needed_sites = trades[outcome["id"]]
            committed = outcome["status"] == "committed"
            wait_ms = max(party["seen_ms"] for party in outcome["parties"].values()) - due_ms if committed else math.inf
            # A delivery depends on its receipt's seller too, which the trade does not name.
            for site in set(site_of.values()) - needed_sites if kind == "trades" else []:
                without.setdefault(site, {}).setdefault(int(due_ms // 1000), []).append(wait_ms)
            if not committed:
                continue
            seen = sorted((party["seen_ms"], name, party["offset"]) for name, party in outcome["parties"].items())
            first_ms, last_ms, verdict_ms = seen[0][0], seen[-1][0], seen[0][2] / 1000 - start_ms
            spans = [verdict_ms - due_ms, first_ms - verdict_ms, last_ms - first_ms, last_ms - due_ms]
            rows.setdefault(kind, []).append((spans, places[seen[-1][1]], int(due_ms // 1000)))

    phases: dict[str, Any] = {}
    for kind, sample in rows.items():
        slowest = sorted(sample, key=lambda row: -row[0][-1])[: len(sample) // 100 + 1]
        phases[kind] = {
            "sampled": len(sample),
            "ms": {name: quantiles([row[0][index] for row in sample]) for index, name in enumerate(PHASES)},
            "slowest_mean_ms": {name: round(sum(row[0][index] for row in slowest) / len(slowest)) for index, name in enumerate(PHASES)},
            "slowest_last_at": Counter(row[1] for row in slowest).most_common(3),
            "slowest_due_in_second": Counter(row[2] for row in slowest).most_common(5),
        }
    by_second = {site: {second: quantiles(waits) for second, waits in sorted(seconds.items())} for site, seconds in without.items()}
    (run / "phases.json").write_text(json.dumps({"start_ms": start_ms, "kinds": phases, "waits_of_trades_that_need_not": by_second}))


if __name__ == "__main__":
    main()
