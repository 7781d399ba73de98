#!/usr/bin/env python3
"""N52, N43 (docs/integrate/dates.md): when a party cannot pay all that is due, its funds go to normal instructions before low ones.

Trigger: a bank with 100 owes a normal and a low payment of 100, both matched and due at one date. It gave the
date of the low one itself, and the payee gave that of the normal one. The payee's node is paused until 0.1 s after
the date, well within the quarter of a second that a side has. The low one is paid. Without the pause that happens now and then.
Cause: the normal one was released at its filing, so it is in no waitlist, and the low one gets a turn at once. `is_out_of_turn`
(participant/src/core/instruction/contenders.rs) lets whatever has just had a turn pass, although that turn knew of no contender.
CONTROL=1 has the payee give both dates.
"""
import os
import signal
import time

from harness import Broken, Cluster, leg, outcome, run, until

ROUNDS = 6


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.grant("a", "central-bank", "EUR")

    def low_one_wins(number):
        c.settle("central-bank", f"cash-{number}", leg("central-bank", "a", 100, kind="KIND_ISSUE"))
        assert until(lambda: c.balance("a") == 100, 10)
        date = int((time.time() + 4) * 1e6)
        for name, dated_by in ("low", "b" if os.environ.get("CONTROL") else "a"), ("normal", "b"):
            terms = {"coordinator": "a", "trade_id": f"{name}-{number}", "settle_by": date + 600 * 10**6}
            for party in "ab":
                more = {"settle_from": date} if party == dated_by else {}
                more |= {"priority": "PRIORITY_" + name.upper()} if party == "a" else {}
                assert outcome(c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **terms, **more)) == "PENDING"
            assert outcome(c.call("a", "coordinate", sides=["a", "b"], **terms)) == "PENDING"

        def ask(path):
            return [c.call("a", path, party="a", coordinator="a", trade_id=f"{it}-{number}").get("state") for it in ("low", "normal")]

        assert until(lambda: ask("instruction") == ["STATE_PENDING"] * 2, 4) and time.time() * 1e6 < date, "the machine is too slow"
        time.sleep(max(0, date / 1e6 - 0.05 - time.time()))
        c.send_signal(signal.SIGSTOP, "b")
        time.sleep(0.15)
        c.send_signal(signal.SIGCONT, "b")
        assert until(lambda: "STATE_SETTLED" in ask("instruction"), 30)
        ask("cancel-instruction")
        return ask("instruction")[0] == "STATE_SETTLED"

    wins = sum(map(low_one_wins, range(ROUNDS)))
    if wins:
        raise Broken(f"the low payment took the cash of the normal one in {wins} of {ROUNDS} rounds")
    return "the normal payment went first in every round"


run(scenario)
