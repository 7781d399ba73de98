#!/usr/bin/env python3
"""`bench` and `replay` exit with 1, for trades with "no outcome anywhere", when many instructions expire together under overload.

Promise (docs/develop/measuring.md): "The exit code is 0 if every guarantee held, 1 if one broke". And the table in
docs/integrate/instructions.md, of `GetTrade` for an instruction that has run out of time: "`REFUSED` to a coordinator that gives
an expiry which has passed".

What happens: this is `bench --netting --wave 130000:1000000` in small. Thousands of instructions with one settle-by time wait for
cash, which comes too late for all to settle, so their node is still working through them at the deadline. No fault is involved.
Two seconds later the driver asks after each, once, with its expiry and a `min_offset` beyond that. The node answers PENDING, and
the checker reports `Undecided`. Each of these trades does end as OVERLOADED_UNTIL_DEADLINE some seconds later, and nothing is lost.

Cause: timers are taken at 50,000 a second (participant/src/core/instruction/expiries.rs), and a trade has one for each
instruction, allegement and contribution. Until its timer is taken, `fate` in participant/src/snapshot/queries/instructions.rs
gives no fate to an instruction that overload may have stopped. `status` in queries/history.rs then says PENDING at an offset
past the settle-by time. `closing_offset` in workload/src/driver.rs allows only the decision timeout, and `ask` in
driver/close.rs takes PENDING as the last word.

CONTROL=1 gives the last trade a later deadline, so that the driver asks 20 s later.
"""
from harness import *

TRADES, PAYEES, SPREAD_MS = 6000, 24, 20000
DEADLINE_MS = SPREAD_MS + 25000


def trace():
    payees = [f"client-{number:02d}" for number in range(PAYEES)]
    for name in "p001", "p002":
        yield {"type": "participant", "name": name}
    yield {"type": "party", "name": "central-bank", "participant": "p001"}
    for name in payees + ["paying-agent"]:
        yield {"type": "party", "name": name, "participant": "p002"}
    yield {"type": "instrument", "name": "EUR", "kind": "cash", "issuer": "central-bank"}
    yield {"type": "holding", "owner": "central-bank", "instrument": "EUR", "amount": 10**9}
    pays = lambda sender, receiver, amount: {"from": sender, "to": receiver, "instrument": "EUR", "amount": amount}
    terms = {"type": "trade", "submitter": "paying-agent", "blind": True}
    for number in range(TRADES):
        legs = [pays("paying-agent", payee, 1) for payee in payees]
        deadline = DEADLINE_MS + (20000 if os.environ.get("CONTROL") and number == TRADES - 1 else 0)
        yield dict(terms, at_ms=SPREAD_MS * number / TRADES, id=f"t{int(TRADES - number):05d}", legs=legs, settle_by_ms=deadline)
    cash = [pays("central-bank", "paying-agent", 10**8)]
    yield {"type": "trade", "at_ms": DEADLINE_MS - 1500, "id": "cash", "submitter": "central-bank", "legs": cash}


def scenario():
    with tempfile.TemporaryDirectory(prefix="repro-") as folder:
        with open(folder + "/trace.jsonl", "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in trace())
        words = [BINARY, "replay", folder + "/trace.jsonl", "--dir", folder + "/run", "--json"]
        done = subprocess.run(words, capture_output=True, text=True, timeout=600)
        assert done.returncode in (0, 1), done.stderr
        report = json.loads(done.stdout)
    if done.returncode:
        raise Broken("the replay exited with 1, for {}, such as: {}".format(report["violation_counts"], report["violations"][0]["message"]))
    return "every guarantee held, and the refusals were {}".format(report["refusals_by_reason"])


run(scenario)
