"""Runs `harbourline replay`, which uses the Rust library, on three sites, and reads what became of each trade."""
import collections
import datetime
import json
import re
import subprocess
import time
from pathlib import Path

from harness import BINARY

Trade = collections.namedtuple("Trade", "due status reason decided seen")  # Seconds: by the replay's clock, until the verdict, and until every party knew.


class Replay:
    def __init__(self, c):
        self.c, words = c, [BINARY, "replay", c.root + "/trace.jsonl", "--cluster", c.dir + "/cluster.toml", "--dir", c.root + "/replay"]
        self.process = c.processes["replay"] = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        said = next((line for line in self.process.stdout if "the clock starts at" in line), "the replay did not begin")
        self.start = datetime.datetime.fromisoformat(re.search(r"\d{4}-\S+Z", said).group()).timestamp()

    def at(self, second):
        time.sleep(max(0, self.start + second - time.time()))

    def funded_trades(self):
        self.said = [line.rstrip() for line in self.process.stdout if "CanaryNotFound" not in line]  # It cannot have these nodes write their memory out.
        due = {it["id"]: it["at_ms"] / 1000 for it in map(json.loads, Path(self.c.root, "trace.jsonl").read_text().splitlines()) if it["type"] == "trade"}
        trades = []
        for it in map(json.loads, Path(self.c.root, "replay/outcomes.jsonl").read_text().splitlines()):
            if "INSUFFICIENT_FUNDS" not in json.dumps(it):
                at, parties = due[it["id"]], [party for party in it.get("parties", {}).values() if "offset" in party]
                decided = max((party["offset"] / 1e6 - self.start - at for party in parties), default=None)
                seen = max((party["seen_ms"] / 1000 - at for party in parties if "seen_ms" in party), default=None)
                trades.append(Trade(at, it["status"], it.get("reason") or it.get("code") or "", decided, seen))
        return trades


def quantile(values, share):
    values = sorted(it for it in values if it is not None)
    return values[int(share * (len(values) - 1))] if values else float("nan")


def timeline(trades):
    for second in range(int(max(it.due for it in trades)) + 1):
        those = [it for it in trades if int(it.due) == second]
        done = [it for it in those if it.status == "committed"]
        ends = collections.Counter(f"{it.status} {it.reason}".strip() for it in those if it.status != "committed")
        show = lambda values: " ".join(f"{quantile(values, share):5.2f}" for share in (0.5, 0.9, 0.99))
        print(f"{second:3} s {len(done):5} committed, decided after {show([it.decided for it in done])}, seen after {show([it.seen for it in done])} {dict(ends) or ''}")
