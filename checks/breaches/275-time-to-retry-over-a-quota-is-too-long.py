#!/usr/bin/env python3
"""docs/quotas.md: `QUOTA_EXCEEDED` comes with "the time until there is room, or 10 s if that is sooner". It says up to 10.2 s."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1})
    large = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 16

    def submit():
        link = c.connect("central-bank")
        c.send(link, "central-bank", "submit", dict(submitter="central-bank", trade_id="t%x" % random.getrandbits(64), legs=large))
        return json.load(link.getresponse()).get("error", {})

    c.up()
    c.cli("govern", "set-quota", "central-bank", "--bytes-per-s", "1000", "--burst-bytes", "4204304")
    assert until(lambda: submit().get("code") == "QUOTA_EXCEEDED", 20), "the quota was never used up"
    longest = max(int(submit().get("retry_after_ms", 0)) for _ in range(20))
    assert longest > 9000, "the member's debt was too small"
    if longest > 10_000:
        raise Broken("a caller was told to wait %d ms" % longest)
    return "the longest time to retry was %d ms" % longest


run(scenario)
