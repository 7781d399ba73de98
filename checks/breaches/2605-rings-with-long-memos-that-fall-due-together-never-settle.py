#!/usr/bin/env python3
"""Rings that balance are not netted, and expire, if they have long memos and fall due together.

Promise (docs/integrate/netting.md): a ring in which nobody can pay settles "about two seconds later". "A batch [...] has up to 32
trades and 64 legs". docs/integrate/api.md allows a memo of 4 KiB.

What happens: two banks have 120 rings of two trades each, for the same settlement date. Each trade has 8 legs with memos of 4,000
bytes, so each ring is a quarter of the largest batch. No fault is involved, and the ledger is otherwise idle. They have 45 s to
settle, and half or more expire without a batch ever having been made for them.

Cause: `NettingNotice::answers` in participant/src/netting_notice.rs splits a host's answers by their number of names, and not by
their bytes. Each release has its legs once for every confirmer, so the notice exceeds the largest submission of 4 MiB.
`Netting::follow_up` in participant/src/netting.rs drops it in silence (`if let Ok(it) = snapshot.notices(..)`). All of its trades
count as released, rest for the same doubling pause, and so meet again in the next notice.

CONTROL=1 has memos of 40 bytes.
"""
from bulk import many
from harness import *

RINGS, LEGS, MEMO = 120, 8, "m" * (40 if os.environ.get("CONTROL") else 4000)
BANKS = ["bank-a", "bank-b"]


def scenario():
    bonds = "".join(f'[[instrument]]\nname = "B{number}"\nkind = "bond"\nissuer = "registrar"\n' for number in range(RINGS))
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, 'netting_agent = "registrar"\n' + bonds, sequencers=4)
    c.up()
    now = lambda: int(c.call("bank-a", "offset")["now"])
    due = now() + 20 * 10**6
    terms = {"coordinator": "bank-a", "settle_by": due + 45 * 10**6, "netting": True}
    trades = {
        f"{number}-from-{sender}": [leg(sender, receiver, 5, f"B{number}", memo=MEMO)] * LEGS
        for number in range(RINGS)
        for sender, receiver in (BANKS, BANKS[::-1])
    }
    for bank in BANKS:
        many(c, bank, "instruct", [dict(terms, party=bank, trade_id=id, legs=trades[id], settle_from=due) for id in trades], links=20)
    many(c, "bank-a", "coordinate", [dict(terms, trade_id=id, sides=BANKS) for id in trades], links=20)
    assert now() < due - 3 * 10**6, "the machine is too slow"

    asked = [{"party": "bank-a", "submitter": "bank-a", "trade_id": id} for id in trades]
    settled = lambda: sum(it["status"] == "STATUS_COMMITTED" for it in many(c, "bank-a", "trade", asked, links=2))
    while settled() < len(trades):
        if now() > terms["settle_by"] + 3 * 10**6:
            raise Broken(f"only {int(settled())} of {len(trades)} trades had settled at their deadline, 45 s after they fell due")
        time.sleep(2)
    return f"all {len(trades)} trades settled within {(now() - due) / 10**6:.0f} s"


run(scenario)
