#!/usr/bin/env python3
"""The nodes have four processors, and the driver has others. A first run raises the load steadily, and takes for capacity the most trades a second
that committed within 1 s. A second offers twice that for 20 s. In its last 15 s, goodput should stay above half of capacity, where
docs/performance.md aims at 80%. In fact next to nothing commits within a second. It takes about two minutes. With CONTROL=1 the load is 60% of capacity."""
import collections
import math

from harness import *


def replay(options, edit, cores):
    """Replays `peak` for 20 participants, as `edit` changes it. The nodes get `cores` processors, and the driver the others.
    Returns the due time of each trade that can be paid for, and its wait, both in ms. The wait is infinite if it never committed."""
    allowed = sorted(os.sched_getaffinity(0))
    assert len(allowed) >= cores + 3, f"it needs {int(cores + 3)} processors"
    root = tempfile.mkdtemp(prefix="repro-")

    def command(*words, on=allowed):
        return subprocess.run([BINARY, *words], cwd=root, capture_output=True, text=True, timeout=400, preexec_fn=lambda: os.sched_setaffinity(0, on))

    try:
        made = command("trace", "peak", "--seed", "7", "--participants", "20", "--contracts", "100000", "--replicas", "2", *options)
        held, due = collections.Counter(), {}
        with open(root + "/trace.jsonl", "w") as file:
            for line in edit(map(json.loads, made.stdout.splitlines())):
                print(json.dumps(line), file=file)
                if line["type"] == "holding":
                    held[line["owner"], line["instrument"]] += line["amount"]
                if line["type"] == "trade" and all(it["amount"] <= held[it["from"], it["instrument"]] for it in line["legs"]):
                    due.setdefault(line["id"], line["at_ms"])
        with open(root + "/consortium.toml", "w") as file:
            file.write(command("consortium", "trace.jsonl").stdout)
        assert command("init", "consortium.toml", "--dir", "c").returncode == 0
        assert command("up", "--dir", "c", on=allowed[:cores]).returncode == 0
        done = command("replay", "trace.jsonl", "--cluster", "c/cluster.toml", "--dir", "out", on=allowed[cores:])
        if done.returncode == 1:
            raise Broken("a guarantee broke: {}".format(json.load(open(root + "/out/report.json"))["violation_counts"]))  # noqa: SIM115
        assert done.returncode == 0, done.stderr
        trades = []
        for it in map(json.loads, open(root + "/out/outcomes.jsonl")):  # noqa: SIM115
            if it["id"] in due:
                seen = max(party["seen_ms"] for party in it["parties"].values()) if it["status"] == "committed" else math.inf
                trades.append((due[it["id"]], seen - due[it["id"]]))
        return trades
    finally:
        command("down", "--dir", "c")
        shutil.rmtree(root, ignore_errors=True)


def paced(rate_at, seconds):
    def edit(lines):
        now = 0
        for line in lines:
            if line["type"] == "trade":
                now += 1 / rate_at(now)
                if now > seconds:
                    return
                line["at_ms"] = round(now * 1000, 3)
            yield line

    return replay(["--seconds", str(seconds), "--rate", str(int(1.05 * rate_at(seconds / 2)))], edit, 4)


def goodput(trades, begin, end):
    return sum(begin * 1000 <= at < end * 1000 and wait <= 1000 for at, wait in trades) / (end - begin)


def scenario():
    ramp = paced(lambda now: 1000 + 600 * now, 30)
    capacity = max(goodput(ramp, second, second + 2) for second in range(29))
    assert goodput(ramp, 28, 30) < 16000, "the first run did not reach this machine's capacity"
    rate = capacity * (0.6 if os.environ.get("CONTROL") else 2)
    trades = paced(lambda now: rate, 20)
    good, commits = goodput(trades, 5, 20), sum(5000 <= at + wait < 20000 for at, wait in trades) / 15
    said = f"capacity is {capacity} a second. Offered {rate}, it commits {commits} a second, and {good} within 1 s"
    if good < capacity / 2:
        raise Broken(said)
    return said


run(scenario)
