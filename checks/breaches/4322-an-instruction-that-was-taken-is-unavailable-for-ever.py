#!/usr/bin/env python3
"""docs/integrate/api.md: "To a token that may act and not read, a change answers without legs ...", and after a retryable error, "send the same
again". docs/integrate/errors.md: an error has its documented code, and says whether a retry can help.

With a token that may only act, `instruct` and `coordinate` with a settle-by time take effect and the trade settles. Yet each exits with 1 and a
retryable UNAVAILABLE, as does every repeat, also after the commit. A script that follows the manual retries for ever.

Cause: `Instructing::send` in crates/harbourline/src/calls/order.rs reads the status after the send, and turns that read's PERMISSION_DENIED into
UNAVAILABLE. CONTROL=1 lets the token read too."""
import base64
import hmac
import json
import os
import re
import time
from pathlib import Path

from harness import Broken, Cluster, run, until


def token(c, **claims):
    encode = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
    key = bytes.fromhex(Path(c.dir, "nodes/bank-a/keys/token.key").read_text().strip())
    claims |= {"iss": "harbourline", "aud": "harbourline.v1.Ledger", "exp": int(time.time()) + 90 * 86400}
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(json.dumps(claims).encode())
    return (signed + b"." + encode(hmac.digest(key, signed, "sha256"))).decode()


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    acting = token(c, act=["bank-a"], read=["bank-a"] if os.environ.get("CONTROL") else [])
    profile = Path(c.dir, "clients/acting.toml")
    profile.write_text(re.sub(r'(?m)^token = ".*"', f'token = "{acting}"', Path(c.dir, "clients/bank-a.toml").read_text()))
    terms = "--id", "t1", "--settle-within", "1h"
    instruct = "instruct", "--coordinator", "bank-a", *terms, "50 EUR from bank-a to bank-b"
    c.cli(*instruct, "--as", "bank-b")
    both = lambda: [c.cli(*words, "--profile", profile, check=False) for words in (instruct, ("coordinate", *terms, "bank-a", "bank-b"))]
    answers = both()
    assert until(lambda: c.balance("bank-b") == 50, 10), answers
    if codes := re.findall(r"error\[(\w+)", "".join(answers + both())):
        raise Broken(f"the trade has settled, but the two commands and their repeats failed with {codes}")
    return "the commands succeeded"


run(scenario)
