#!/usr/bin/env python3
"""docs/integrate/api.md, Retrying: once any try of the command line may have taken effect, "the message has the id and the expiry with which to find
out". `issue --help` says of `--id` that "the same command is safe to repeat [default: random]".

The README's `issue`, which has no `--id`, hangs while the receiver's node is paused for a moment. The clerk presses Ctrl-C. The command prints
nothing at all, and the trade commits. The clerk has no id to ask for or to repeat it with, gives the same command again, and the cash is issued twice.

The cause: `WholeTrade::send` (crates/harbourline/src/calls/order.rs) makes up the id, and shows it only with an outcome or an error. Nothing
handles SIGINT. `submit` and `redeem` use the same code.

CONTROL=1 gives `--id`."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def scenario():
    c = cluster()
    c.cli("govern", "set-timeout", "10s")
    c.grant("bank-a", "central-bank", "EUR")
    words = ["issue", "1000", "EUR", "--to", "bank-a", "--as", "central-bank"] + ["--id", "t1"] * CONTROL
    time.sleep(1)
    c.send_signal(signal.SIGSTOP, "bank-a")
    first = subprocess.Popen([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                             text=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    in_flight = lambda: c.call("central-bank", "trades-in-flight", party="central-bank")["trades"]
    try:
        assert until(in_flight, 5)
        id = in_flight()[0]["trade_id"]
    finally:
        first.send_signal(signal.SIGINT)
        c.send_signal(signal.SIGCONT, "bank-a")
    said = first.communicate(timeout=70)[0]
    assert until(lambda: c.balance("bank-a") == 1000, 15)
    if id in said:
        return "the interrupted command named its id"
    offset = json.loads(c.cli(*words, "--json"))["offset"]
    if (held := c.balance("bank-a", at_least=offset)) != 1000:
        raise Broken(f"the interrupted command printed {said!r} and committed. After the same command again, bank-a holds {held}")
    return "the cash was issued once"


run(scenario)
