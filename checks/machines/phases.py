"""phases.py OUTCOMES RUN CLUSTER_FILE < TRACE: splits the waits of a sample of the trades into phases, in RUN/phases.json."""

import json
import re
import sys
import tomllib
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLED_TRADES = 100_000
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
    for node in tomllib.loads(cluster.read_text())["node"]:
        machines.setdefault(node.get("participant", ""), set()).add(node["machine"])
    places, cash = {}, set()
    trades: dict[str, tuple[float, str]] = {}
    for line in sys.stdin:
        if line.startswith('{"type":"trade"') and not sampled(line):
            continue
        item = json.loads(line)
        if item["type"] == "party":
            places[item["name"]] = "+".join(sorted(machines[item["participant"]]))
        elif item["type"] == "instrument" and item["kind"] == "cash":
            cash.add(item["name"])
        elif item["type"] == "trade":
            delivers = any(leg["from"] == "ccp" and leg["instrument"] not in cash for leg in item["legs"])
            # One that is sent twice keeps its first due time.
            trades.setdefault(item["id"], (item["at_ms"], "deliveries" if delivers else "trades"))

    rows: dict[str, list[tuple[list[float], str, int]]] = {}
    with outcomes.open() as lines:
        for outcome in map(json.loads, filter(sampled, lines)):
            if outcome["status"] != "committed":
                continue
            due_ms, kind = trades[outcome["id"]]
            seen = sorted((party["seen_ms"], name, party["offset"]) for name, party in outcome["parties"].items())
            first_ms, last_ms, verdict_ms = seen[0][0], seen[-1][0], seen[0][2] / 1000 - start_ms
            spans = [verdict_ms - due_ms, first_ms - verdict_ms, last_ms - first_ms, last_ms - due_ms]
            rows.setdefault(kind, []).append((spans, places[seen[-1][1]], int(due_ms // 1000)))

    phases: dict[str, Any] = {}
    for kind, committed in rows.items():
        slowest = sorted(committed, key=lambda row: -row[0][-1])[: len(committed) // 100 + 1]
        phases[kind] = {
            "sampled": len(committed),
            "ms": {name: quantiles([row[0][index] for row in committed]) for index, name in enumerate(PHASES)},
            "slowest_mean_ms": {name: round(sum(row[0][index] for row in slowest) / len(slowest)) for index, name in enumerate(PHASES)},
            "slowest_last_at": Counter(row[1] for row in slowest).most_common(3),
            "slowest_due_in_second": Counter(row[2] for row in slowest).most_common(5),
        }
    (run / "phases.json").write_text(json.dumps({"start_ms": start_ms, "kinds": phases}))


if __name__ == "__main__":
    main()
