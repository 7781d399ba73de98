#!/usr/bin/env python3
"""upgrade.md: `govern upgrade` "lists other old nodes under `behind`, and goes ahead", and a node that is late "is silent until it starts the new
binary". The command says that such nodes "serve nobody". api.md: "The libraries move to the other endpoint when one is dead, frozen or much slower".

bank-a's first replica still runs the previous release after the upgrade, and its twin has the new one and is ready. Instructing works, since
the client moves on to the twin. But a hold on that instruction fails with INVALID_REQUEST, "Trying the same again will not help", however often
it is given, and the payment then settles. Every call on offers and the calendar fails likewise, with INVALID_REQUEST or INVALID_PROFILE.

Cause: the late node answers a call that it does not know before it looks at whether it is ready. The client (crates/client) takes that answer
for the caller's mistake, and never tries the other endpoint. The Python client does the same.

CONTROL=1 stops the late node, so that it really is silent."""
import harness
from harness import *


def scenario():
    harness.BINARY = os.path.abspath(os.environ["OLD_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1})
    c.up()
    c.fund("bank-a", 1000)
    others = [node for node in c.nodes if node != "bank-a"]
    c.kill(*others, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up(*others)
    c.cli("govern", "upgrade")
    if os.environ.get("CONTROL"):
        c.kill("bank-a")

    c.cli(*["instruct", "--as", "bank-a", "--coordinator", "bank-b", "--id", "t1", "--settle-within", "1h"], "1000 EUR from bank-a to bank-b")
    for _ in range(3):
        said = c.cli(*["instructions", "amend", "t1", "--coordinator", "bank-b", "--hold", "--as", "bank-a"], check=False)
    terms = {"coordinator": "bank-b", "trade_id": "t1", "settle_by": FAR}
    c.call("bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 1000)], **terms)
    c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
    if until(lambda: c.shows("bank-b", "bank-b", "t1") == "COMMITTED", 5):
        raise Broken("the twin was ready, but the hold could not be placed, and the payment settled: " + said.splitlines()[0])
    return "the hold reached the twin"


run(scenario)
