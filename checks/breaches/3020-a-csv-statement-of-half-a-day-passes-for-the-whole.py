#!/usr/bin/env python3
"""docs/integrate/statements.md: "For a day that is not over, the statement goes up to the present, and says so", and "an exit code of 0
says that it is whole" (R12, N107, N124). guarantees.md: a fault "may cost time, but never a right answer" (U1).

One of a bank's twins is cut off from the sequencers shortly before the close, and the other is healthy. The bank is paid, and the day
closes. Afterwards a job runs the manual's `statement DATE --csv`. It exits with 0, says nothing on standard error, and has a `closing`
row, but it lacks the payment. The next day's statement opens with another balance, so the payment is in neither file.

Cause: `run` in crates/harbourline/src/commands/reading/statement.rs takes the replica's own offset for the present, without catching up.
`Printer::new` in statement/printer.rs then drops `is_final` for CSV: only tables and JSON say that the day is not over. So with no fault
at all, a CSV that is taken before the close does not say so either.
A whole statement, a failure, or a word that the day is not over would each be right. CONTROL=1 cuts nothing off."""
import contextlib
import csv
import json
import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


class Uplink:
    """Stands between one node and the sequencers. While it is stalled, what is sent either way is delayed, and nothing is lost."""

    def __init__(self, c, node):
        self.flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"
        self.flows.set()
        text = Path(path).read_text()
        for address in json.loads(re.search(r"^sequencers = (.*)", text, re.MULTILINE).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(f'"{address}"', '"{}:{}"'.format(*listener.getsockname()))
            self.spawn(self.accept, listener, (c.ip, int(address.split(":")[1])))
        Path(path).write_text(text)

    def spawn(self, work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=quietly, daemon=True).start()

    def accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            self.spawn(self.copy, near, far), self.spawn(self.copy, far, near)

    def copy(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            self.flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def command(c, *words):
    return subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120, check=False)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    now = time.time()
    set_calendar(c, (day(), now - 100, now + 9), (day(1), now + 9, now + 7200))
    c.fund("bank-a", 1000)
    time.sleep(1)
    if not CONTROL:
        uplink.flows.clear()
    paid_at = c.settle("central-bank", "late", leg("central-bank", "bank-a", 500, kind="KIND_ISSUE"))
    assert paid_at < (now + 9) * 1e6, "too slow"
    time.sleep(now + 11 - time.time())
    done = command(c, "statement", day(), "--csv", "--as", "bank-a")
    uplink.flows.set()
    time.sleep(3)
    following = command(c, "statement", day(1), "--csv", "--as", "bank-a").stdout
    if done.returncode or "not over" in done.stdout + done.stderr:
        return "the command said that the statement is not whole"
    closing = [row["amount"] for row in csv.DictReader(done.stdout.lstrip("\ufeff").splitlines()) if row["section"] == "closing"]
    opening = [row["amount"] for row in csv.DictReader(following.lstrip("\ufeff").splitlines()) if row["section"] == "opening"]
    assert opening == ["1500"], following
    if closing != opening:
        raise Broken(f"after the close, the CSV closes with {closing} (exit 0, stderr {done.stderr!r}), and the next opens with {opening}")
    return "the statement closes with what the next opens with"


run(scenario)
