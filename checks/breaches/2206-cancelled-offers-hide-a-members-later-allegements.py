#!/usr/bin/env python3
"""instructions.md, Allegements: "If an instruction is still open after 0.5 s ... its node tells each counterparty the legs between those two
... It shows in ListInstructions". Limits: "A node keeps 4 MiB of one member's unanswered allegements, which is about 4,000."

bank-b makes 8,300 offers to deliver to bank-a, one after another, and cancels each while it is unmatched. So nothing is open, and bank-a
has no allegement and no alleged offer. bank-b then instructs one payment to bank-a. bank-a is never told of it. That lasts until the
cancelled offers' settle-by times, and so for ever if they were good until cancelled. The bond's issuer is blinded in the same way. No fault.

Cause: each cancelled offer sends a withdrawal of an instruction that was never alleged (`announce_withdrawal`,
crates/participant/src/core/offer/life_cycle.rs). `file_withdrawal` (core/instruction/allegements.rs) keeps it unseen until its time, and charges
it to the same sum in CHARGES that `file_allegement` holds against the 4 MiB, so 8,192 of them leave room for no allegement at all.

CONTROL=1 cancels only 300 offers."""
from concurrent.futures import ThreadPoolExecutor

from harness import *

COUNT, THREADS = 300 if os.environ.get("CONTROL") == "1" else 8300, 20


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()

    def churn(first):
        link = c.connect("bank-b")

        def call(path, **body):
            while True:
                c.send(link, "bank-b", path, body)
                answer = json.load(link.getresponse())
                if not answer.get("error", {}).get("retryable"):
                    return answer
                time.sleep(0.2)

        for n in range(first, COUNT, THREADS):
            own = {"party": "bank-b", "reference": f"quote-{n}"}
            call("make-offer", direction="DIRECTION_DELIVER", counterparty="bank-a", instrument="XS1", quantity=1 + n, settle_by=FAR, **own)
            assert call("cancel-offer", **own)["state"] == "STATE_CANCELLED"

    began = time.time()
    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(churn, range(THREADS)))
    # A node sends about 300 withdrawals a second.
    time.sleep(max(3, began + COUNT / 200 - time.time()))
    for party in "bank-a", "bank-b":
        assert c.call(party, "offers", party=party)["offers"] == c.call(party, "instructions", party=party)["instructions"] == []
    for party in "bank-a", "registrar":
        answer = c.call("bank-b", "instruct", party="bank-b", coordinator="bank-b", trade_id="to-" + party, legs=[leg("bank-b", party, 50)], settle_by=FAR)
        assert outcome(answer) == "PENDING", answer
    untold = lambda: [it for it in ("bank-a", "registrar") if not c.call(it, "instructions", party=it)["instructions"]]
    if not until(lambda: not untold(), 25):
        raise Broken(f"after {COUNT} cancelled offers and with nothing open, bank-b's new instructions are not alleged to {untold()} in 25 s")
    return "the new instructions were alleged"


run(scenario)
