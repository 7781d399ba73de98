#!/usr/bin/env python3
"""docs/integrate/dates.md, Amending: "A new deadline that passes on its way to the log also gives `TOO_LATE`, and still ends the instruction." (N50)

A bank gives an instruction one more second, while the sequencers are paused for a second and a half. The call succeeds, although the deadline that it asked for
was never set: the instruction has expired, under another `settle_by`. `AmendOffer` does the same.

The cause: `look` in commands/amendment.rs counts any change that has taken a revision as met, and then says `TOO_LATE` only if the instruction has settled.
`look` in commands/offers.rs has the same rule. With CONTROL=1 nothing is paused."""
from harness import *

SEQUENCERS = [] if os.environ.get("CONTROL") else [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"party": "bank-a", "coordinator": "bank-a", "trade_id": "t1"}
    assert "error" not in c.call("bank-a", "instruct", legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **terms)
    link, deadline = c.connect("bank-a"), int(c.call("bank-a", "offset")["now"]) + 10**6
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    c.send(link, "bank-a", "amend-instruction", dict(terms, settle_by=deadline, if_revision=0))
    time.sleep(1.3)
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    answer = json.load(link.getresponse())
    if "error" in answer:
        assert answer["error"]["code"] == "TOO_LATE", answer
        return "the call was too late"
    late = int(answer["settle_by"]) - deadline
    if late:
        raise Broken(f"the deadline reached the log {late / 1e6:.1f} s late, and the call succeeded with {answer['state']}")
    return "the deadline was set in time"


run(scenario)
