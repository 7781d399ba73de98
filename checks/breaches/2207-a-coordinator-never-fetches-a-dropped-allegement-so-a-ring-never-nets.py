#!/usr/bin/env python3
"""instructions.md, Limits: "A node keeps 4 MiB of one member's unanswered allegements ... It drops the rest, and fetches those again when
its party instructs or coordinates." netting.md: a matched ring that balances is netted. Obstacle: KIND_NOT_INSTRUCTED means "`party` has
yet to instruct".

A venue coordinates trades in which it is no side, and does so after the banks have instructed. bank-a has 8,300 instructions that await
it. bank-a and bank-b then instruct a ring of two payments with `netting`, and the venue coordinates both. For good, the venue is told that
bank-a has yet to instruct, and the ring is never netted, although everybody has done everything. No fault.

Cause: an allegement is sent again only to a counterparty that `asks` in its own (`allege_at`, crates/participant/src/matching.rs). A mere
coordinator sends none. Its recall (`on_word`, core/instruction/life_cycle.rs) fetches only a release, and a side that is short has none. So
the coordination stays unmatched, and `Book::observe` (netting/book.rs) never takes it.

CONTROL=1 gives bank-a only 300 other instructions."""
from concurrent.futures import ThreadPoolExecutor

from harness import *

COUNT, THREADS = 300 if os.environ.get("CONTROL") == "1" else 8300, 20


def scenario():
    c = Cluster({"central-bank": 1, "venue": 1, "bank-a": 1, "bank-b": 1}, settings='netting_agent = "central-bank"', sequencers=4)
    c.up()
    terms = lambda id: {"coordinator": "venue", "trade_id": id, "settle_by": FAR, "netting": True}
    show = lambda party, id: c.call(party, "instruction", party=party, coordinator="venue", trade_id=id)

    def instruct_others(first):
        link = c.connect("bank-a")
        for n in range(first, COUNT, THREADS):
            while True:
                c.send(link, "bank-a", "instruct", dict(party="bank-a", legs=[leg("bank-a", "central-bank", 1000)], **terms(f"other-{n}")))
                answer = json.load(link.getresponse())
                if not answer.get("error", {}).get("retryable"):
                    break
                time.sleep(0.2)
            assert outcome(answer) == "PENDING", answer

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(instruct_others, range(THREADS)))
    time.sleep(10)
    ring = {"there": ("bank-a", "bank-b"), "back": ("bank-b", "bank-a")}
    for id, sides in ring.items():
        for party in sides:
            c.call(party, "instruct", party=party, legs=[leg(*sides, 100)], **terms(id))
        assert until(lambda: all(show(party, id)["state"] == "STATE_PENDING" for party in sides), 30)  # noqa: B023
    for id, sides in ring.items():
        assert outcome(c.call("venue", "coordinate", sides=sides, **terms(id))) == "PENDING"
    if not until(lambda: show("venue", "there")["state"] == "STATE_SETTLED", 45):
        seen = lambda party: "{}, waiting for {}".format(show(party, "there")["state"], [it["text"] for it in show(party, "there")["waiting_for"]])
        raise Broken("the ring has not settled in 45 s. The venue sees {}. bank-a sees {}".format(seen("venue"), seen("bank-a")))
    return "the ring was netted"


run(scenario)
