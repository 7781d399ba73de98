#!/usr/bin/env python3
"""docs/integrate/api.md: once any try of the command line may have taken effect, "The message has the id and the expiry with which to find out".

An `issue` without `--id` gets SIGKILL while its trade is in flight. The trade commits, and the command has named no id to repeat it with.
Cause: crates/harbourline/src/calls/order.rs shows the id that it made up only with an outcome or an error. CONTROL=1 sends SIGTERM."""
import os
import signal
import subprocess

from harness import BINARY, Broken, Cluster, run, until


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, "decision_timeout_ms = 20000", sequencers=4)
    c.up()
    c.grant("bank-a", "central-bank", "EUR")
    c.send_signal(signal.SIGSTOP, "bank-a")
    words = [BINARY, "issue", "1000", "EUR", "--to", "bank-a", "--as", "central-bank", "--dir", c.dir]
    command = c.processes["issue"] = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def in_flight():
        return c.call("central-bank", "trades-in-flight", party="central-bank")["trades"]

    assert until(in_flight, 15)
    id = in_flight()[0]["trade_id"]
    command.send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
    said = command.communicate(timeout=70)[0]
    c.send_signal(signal.SIGCONT, "bank-a")
    assert until(lambda: c.balance("bank-a") == 1000, 15)
    if id not in said:
        raise Broken(f"the command printed {said!r}, and its trade committed")
    return "the command named its id"


run(scenario)
