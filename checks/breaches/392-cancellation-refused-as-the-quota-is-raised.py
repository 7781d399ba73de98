#!/usr/bin/env python3
"""docs/quotas.md: cancellations and changes of mandates are not refused for a member's quota, but wait for room. Yet just as
governance raises the quota, and what has waited goes out, they fail at once with OVERLOADED, on a ledger that is idle.
With CONTROL=1 the quota is never lowered."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    c.up()
    c.fund("bank-a", 10**9)
    c.grant("bank-b", "bank-a", "EUR")
    token, refused = {"authorization": "Bearer " + c.setting("clients/bank-a.toml", "token")}, []
    bodies = {
        "submit": lambda id: dict(submitter="bank-a", trade_id=id, legs=[leg("bank-a", "bank-b", 1, memo="m" * 2000)]),
        # The node knows no such instruction, so it must first read the log to its end.
        "cancel-instruction": lambda id: dict(party="bank-a", coordinator="bank-b", trade_id=id),
        "set-mandates": lambda id: dict(grantor="bank-a", grant=[dict(grantee="central-bank", instruments=["EUR"], limit=1, expires_at=FAR)]),
    }

    def repeat(path):
        link = c.connect("bank-a")
        while not over.wait(0.02 if path == "submit" else 0):
            link.request("POST", "/v1/" + path, json.dumps(bodies[path]("t%x" % random.getrandbits(64))), token)
            if json.load(link.getresponse()).get("error", {}).get("code") in ("OVERLOADED", "QUOTA_EXCEEDED") and path != "submit":
                refused.append((path, time.time() - raised_at))

    for _ in range(6):
        if not os.environ.get("CONTROL"):
            c.cli("govern", "set-quota", "bank-a", "--bytes-per-s", "1000", "--burst-bytes", "4204304")
        over, raised_at = threading.Event(), time.time() + 4
        threads = [threading.Thread(target=repeat, args=(path,), daemon=True) for path in [*bodies] * 3]
        [thread.start() for thread in threads]
        time.sleep(4), c.cli("govern", "set-quota", "bank-a"), time.sleep(0.5)
        over.set(), [thread.join() for thread in threads]
        if refused:
            raise Broken("%d calls of %s were refused, from %.2f to %.2f s after the command that raised the quota began" % (len(refused), sorted({path for path, _ in refused}), refused[0][1], refused[-1][1]))
    return "no cancellation or change of mandates was refused across six raisings of the quota"


run(scenario)
