#!/usr/bin/env python3
"""When a bank cancels a large file of instructions, its counterparty goes on being shown thousands of them, and matches them.

Promise (docs/integrate/instructions.md, States): "alleged: Another party has instructed, and awaits this party's instruction",
"unmatched: Nothing has been heard from a counterparty, or it has cancelled", "pending: It has matched". And
docs/concepts/protocol.md: a counterparty's node sees "the legs that another party alleges to have with its own, and its
cancellation".

What happens: bank-a instructs 14,500 payments to bank-b, and then cancels them all, newest first. Every cancellation succeeds. No
fault is involved. bank-b is still shown over 5,000 as alleged and not withdrawn, until their settle-by time. It instructs its side
of one, which then shows as PENDING, that is matched, although it can never settle.

Cause: `file_withdrawal` in participant/src/core/instruction/allegements.rs returns if the member's charge has no room for 512
more bytes, before it looks for the allegement that the withdrawal would replace, and whose 768 bytes it would free. The
withdrawals of the allegements that were never kept have filled that room. Nothing sends a withdrawal again.

CONTROL=1 has 7,000 payments.
"""
from bulk import many
from harness import *

PAYMENTS = 7000 if os.environ.get("CONTROL") else 14500


def listing(c, party, what, **more):
    token = ""
    while True:
        page = c.call(party, what, party=party, page_size=1000, page_token=token, **more)
        yield from page[what]
        token = page["next_page_token"]
        if not token:
            return


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 10**9)
    ids = [f"t{number:05d}" for number in range(PAYMENTS)]
    side = {"coordinator": "bank-a", "legs": [leg("bank-a", "bank-b", 100)], "settle_by": FAR}
    alleged = lambda: [it["trade_id"] for it in listing(c, "bank-b", "instructions") if it["state"] == "STATE_ALLEGED"]
    many(c, "bank-a", "instruct", [dict(side, party="bank-a", trade_id=id) for id in ids])
    assert until(lambda: len(alleged()) >= 4000, 60)
    time.sleep(5)
    answers = many(c, "bank-a", "cancel-instruction", [{"party": "bank-a", "coordinator": "bank-a", "trade_id": id} for id in ids[::-1]])
    assert all(it["state"] == "STATE_CANCELLED" for it in answers)

    if not until(lambda: time.sleep(1) or not alleged(), 30):
        left = alleged()
        many(c, "bank-b", "instruct", [dict(side, party="bank-b", trade_id=left[0])])
        time.sleep(5)
        state = lambda party: c.call(party, "instruction", party=party, coordinator="bank-a", trade_id=left[0])["state"]
        raise Broken(
            "30 s after all {} were cancelled, bank-b is still shown {} as alleged. It instructed {}, which shows {} there and {} at bank-a".format(PAYMENTS, len(left), left[0], state("bank-b"), state("bank-a"))
        )
    return f"none of the {PAYMENTS} cancelled instructions is still alleged"


run(scenario)
