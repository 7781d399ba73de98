#!/usr/bin/env python3
"""upgrade.md: "Whatever needs the new format stays off until `govern upgrade` ... That includes offers, dates, holds", and "A build refuses anything
of a version that it does not read". `instruct --help`: with --hold "It is matched, and does not settle until you release it".

A bank's back office has the new command line while its node runs the previous release, as it does after "Going back", or once the new package is
installed and before the service is restarted. Every other command works between the two. `instruct --hold` exits with 0, but the hold is
dropped in silence, and the payment settles at once. A node of the new release refuses the same call until the upgrade. A refusal, or a hold
that holds, would both be right.

Cause: the client puts `hold`, `settle_from`, `priority`, `net_funding` and `netting` into new fields of the old call `Instruct`, which a node
of format 4 passes over, as gRPC does. crates/client never compares them with the registry's `format_version`, which such a node leaves at 0.

CONTROL=1 has the nodes run the new release, before `govern upgrade`."""
import harness
from harness import *


def scenario():
    harness.BINARY = os.path.abspath(os.environ["OLD_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    if os.environ.get("CONTROL"):
        harness.BINARY = BINARY
    c.up()
    harness.BINARY = BINARY
    c.fund("bank-a", 1000)
    terms = {"coordinator": "bank-b", "trade_id": "t1", "settle_by": FAR}
    c.call("bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 1000)], **terms)
    c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
    words = ["instruct", "--as", "bank-a", "--coordinator", "bank-b", "--id", "t1", "--settle-within", "1h", "--hold"]
    said = c.cli(*words, "1000 EUR from bank-a to bank-b", check=False)
    if until(lambda: c.shows("bank-a", "bank-b", "t1") == "COMMITTED", 5):
        raise Broken("`instruct --hold` answered {!r}, and the payment settled with no release: bank-a has {} EUR".format(said.splitlines()[0], int(c.balance("bank-a"))))
    return "nothing settled: " + said.splitlines()[0]


run(scenario)
