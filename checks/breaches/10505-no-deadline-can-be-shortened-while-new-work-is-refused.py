#!/usr/bin/env python3
"""G20; docs/concepts/protocol.md: "No other member, quota or overload can keep a party from cancelling or holding an instruction, shortening its time".

Trigger: another member is down, and its envelopes fill `retention.archive_bytes`, so the leader refuses new work. A hold passes. But for as long as that
lasts, `instructions amend --settle-by` and `offers amend --settle-by` with an earlier time fail with OVERLOADED. That is the only way
to end a matched offer alone.

Cause: an earlier deadline needs `as_of`, which the libraries read with `before_change`. participant-node/src/service/changes.rs, `reach_present`,
sends an ordinary barrier for that (`catch_up`), and falls back on its clock only if the member is over its quota, and not if the leader sheds."""
import time

from full_archive import command, fill, ledger
from harness import Broken, run, until


def scenario():
    c = ledger("archive_bytes")
    instruction = ["--coordinator", "bank-b", "--as", "bank-a"]
    for id in "held", "shortened":
        c.cli("instruct", *instruction, "--id", id, "--settle-within", "1h", "--no-wait", "5 EUR from bank-a to bank-b")
    terms = ["5", "XS1", "--for", "5 EUR", "--reference", "r", "--settle-within", "1h"]
    c.cli("offer", "receive", *terms, "--from", "bank-b", "--as", "bank-a")
    c.cli("offer", "deliver", *terms, "--to", "bank-a", "--as", "bank-b")
    fill(c)
    c.cli("instructions", "amend", "held", "--hold", *instruction)
    sooner, refused = ["--settle-by", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 300)), "--timeout", "5s"], []
    for words in ["instructions", "amend", "shortened", *instruction], ["offers", "amend", "r", "--as", "bank-a"]:
        tries = []
        if not until(lambda tries=tries, words=words: tries.append(command(c, *words, *sooner)) or tries[-1].returncode == 0, 15):
            refused.append(f"`{' '.join(words[:2])}` failed {len(tries)} times in 15 s with {tries[-1].stderr.split(':')[0]}")
    if refused:
        raise Broken("a hold passed, but with an earlier deadline " + ", and ".join(refused))
    return "both deadlines were shortened"


run(scenario)
