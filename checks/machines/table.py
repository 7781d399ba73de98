"""table.py RUN RESULTS...: prints, in Markdown, where a run's time went. Each RESULTS is one machine's folder."""

import gzip
import json
import re
import sys
from collections import Counter
from pathlib import Path
from typing import Any

Sample = dict[str, Any]


def print_table(rows: list[list[object]]) -> None:
    rule: list[object] = ["---"] * len(rows[0])
    for row in [rows[0], rule, *rows[1:]]:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def role(process: str) -> str:
    return re.sub(r"-\d+$", "", process) if not re.match(r"p(?!001)\d", process) else "other participants"


def busiest(counters: Counter[str], prefix: str) -> int:
    return max((value for name, value in counters.items() if name.startswith(prefix) and name != f"{prefix} lo"), default=0)


def machine_row(samples: list[Sample], stalls: list[Sample]) -> list[object]:
    span_ms = sum(sample["to"] - sample["from"] for sample in samples) * 1000
    counters: Counter[str] = Counter()
    processes: Counter[str] = Counter()
    threads: dict[tuple[str, ...], list[int]] = {}
    for sample in samples:
        counters.update(sample["counters"])
        processes.update({role(name): us for name, us in sample["process_us"].items() if name != "others"})
        for *key, ran_ms, _ in sample["threads"]:
            threads.setdefault(tuple(key), []).append(round(ran_ms / (sample["to"] - sample["from"])))

    def share(*states: str) -> str:
        return f"{100 * sum(counters[f'{state}_ms'] for state in states) / span_ms / samples[0]['cores']:.0f}"

    led = sum(any(node.get("leader") for name, node in sample["metrics"].items() if name.startswith("seq")) for sample in samples)
    top = sorted(threads.items(), key=lambda item: -sum(item[1]))[:3]
    return [
        samples[0]["machine"],
        "".join(name for name, _ in processes.most_common(1)) + (" (leader)" if 2 * led > len(samples) else ""),
        share("user", "nice"),
        share("system", "irq", "softirq"),
        share("steal"),
        max((stall["ms"] for stall in stalls), default=""),
        share("idle", "iowait"),
        f"{sum(sample['waited_for_a_processor_ms'] for sample in samples) / span_ms:.1f}",
        f"{100 * busiest(counters, 'disk_ms') / span_ms:.0f}",
        f"{busiest(counters, 'bytes_out') / span_ms / 1000:.0f}",
        f"{(counters['segments_in'] + counters['segments_out']) / span_ms:.0f}",
        ", ".join(f"{'' if key[0] == 'others' else key[0] + ' '}`{key[1]}` {sum(ms) / len(samples) / 10:.0f} ({max(ms) / 10:.0f})" for key, ms in top),
    ]


def main() -> None:
    run, *machines = map(Path, sys.argv[1:])
    report, phases = (json.loads((run / name).read_text()) for name in ["report.json", "phases.json"])
    start = phases["start_ms"] / 1000
    end = start + len(report["by_second"])
    offered = sum(second["offered"] for second in report["by_second"])
    print(f"`{(run / 'options').read_text().strip()}` exited with {(run / 'verdict').read_text().strip()}.")
    print(f"Goodput {report['goodput_per_s']:.0f}/s, waits {report['wait_ms']}, refusals {report['refusals_by_reason']}, aborts {report['aborts_by_reason']}.\n")

    for kind, figures in phases["kinds"].items():
        header: list[object] = [f"committed {kind}, ms", "least", "half", "90%", "99%", "last", "mean of the slowest 1%"]
        print_table([header, *([name, *spans.values(), figures["slowest_mean_ms"][name]] for name, spans in figures["ms"].items())])
        print(f"Of {figures['sampled'] // 100 + 1} in the slowest 1%, these were last at {figures['slowest_last_at']}, and due in the seconds {figures['slowest_due_in_second']}.\n")

    rows: list[list[object]] = []
    costs: Counter[str] = Counter()
    for machine in machines:
        with gzip.open(machine / "probe.jsonl.gz", "rt") as lines:
            samples = [sample for sample in map(json.loads, lines) if start <= (sample["from"] + sample["to"]) / 2 < end]
        stalls = [stall for stall in map(json.loads, (machine / "stalls.jsonl").read_text().splitlines()) if start <= stall["from"] < end]
        if samples:
            rows.append(machine_row(samples, stalls))
        for sample in samples:
            for name, us in sample["process_us"].items():
                costs[role(name)] += us
    header = ["machine", "runs", "user, %", "kernel, %", "stolen, %", "longest standstill, ms", "idle, %"]
    header += ["threads waiting for a processor", "disk busy, %", "MB/s out", "thousand segments/s"]
    print_table([[*header, "busiest threads, mean (and most) % of a core"], *sorted(rows, key=lambda row: str(row[0]))])
    print("CPU, µs for each trade offered: " + ", ".join(f"{name} {us / offered:.0f}" for name, us in costs.most_common()) + ".")


if __name__ == "__main__":
    main()
