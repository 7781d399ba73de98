#!/usr/bin/env python3
"""500 trades a second are flowing when 100,000 instructed trades, which have 100 s to settle, arrive at once, as at the opening. The batch can wait, so 95% of the
ordinary trades of the next 15 s should commit within 1 s, and none should be lost. In fact they queue with the batch, and some never commit.
The driver gives a call up after 15 s, so the batch itself is not judged. It takes about three minutes. With CONTROL=1 the batch is of 200."""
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


def scenario():
    batch = set()

    def edit(lines):
        for line in lines:
            if line["type"] == "trade" and (line["at_ms"] == 10000 or line["id"] in batch):
                batch.add(line["id"])
                line.update(blind=True, settle_by_ms=110000)
            yield line

    size = 200 if os.environ.get("CONTROL") else 100000
    trades = replay(["--seconds", "30", "--rate", "500", "--burst", f"10000:{size}"], edit, 6)
    waits = [wait for at, wait in trades if 10000 < at < 25000]
    prompt, lost = sum(wait <= 1000 for wait in waits), waits.count(math.inf)
    said = f"of {len(waits)} ordinary trades in the 15 s after the burst, {prompt} committed within 1 s, and {lost} never did"
    if lost or prompt < 0.95 * len(waits):
        raise Broken(said)
    return said


run(scenario)
