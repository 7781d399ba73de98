#!/usr/bin/env python3
"""I52, N74 (docs/integrate/netting.md): the search "clears chains and rings".

Trigger: no fault. Five banks owe each other 1,000 in a ring, for one date. Each then agrees 8 more receipts of 1,000
for that date, from a bank that has no cash. The ring does not settle. A build of format 5 settles it.
Cause: each host goes round its own credits (participant/src/netting/credits.rs), and `note_tries` counts a try against
a link whoever spoils the proposal. So the ring closes only if all hosts happen on its credits in one proposal, and
the odds fall ninefold with each bank. Format 5 took the oldest credit four times in five.
CONTROL=1 leaves out the other receipts.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import FAR, Broken, Cluster, leg, outcome, run, until

BANKS = "abcde"
FAILS = 0 if os.environ.get("CONTROL") else 8


def scenario():
    c = Cluster(dict.fromkeys(["central-bank", "short", *BANKS], 1), 'netting_agent = "central-bank"', sequencers=4)
    c.up()
    due = int(time.time()) + 20

    def owe(id, payer, payee):
        terms = {"coordinator": payer, "trade_id": id, "settle_by": FAR, "netting": True}
        for party in payer, payee:
            answer = c.call(party, "instruct", party=party, legs=[leg(payer, payee, 1000)], settle_from=due * 10**6, **terms)
            assert outcome(answer) == "PENDING", answer
        assert outcome(c.call(payer, "coordinate", sides=[payer, payee], **terms)) == "PENDING"

    for place, payee in enumerate(BANKS):
        owe("ring", BANKS[place - 1], payee)
    with ThreadPoolExecutor(10) as pool:
        for fail in [pool.submit(owe, f"{payee}-{number}", "short", payee) for number in range(FAILS) for payee in BANKS]:
            fail.result()
    assert time.time() < due - 1, "the machine is too slow"
    time.sleep(due - time.time())
    if until(lambda: c.shows("a", "a", "ring") == "COMMITTED", 60):
        return f"the ring settled {time.time() - due:.1f} s after its date"
    shown = [c.call(party, "instruction", party=party, coordinator=party, trade_id="ring") for party in BANKS]
    assert all(it["state"] == "STATE_PENDING" for it in shown), shown
    raise Broken(f"a ring of five has not settled 60 s after its date, beside {FAILS} later receipts at each bank")


run(scenario)
