#!/usr/bin/env python3
"""A change of mandates that is within its limit fails with TOO_LARGE, after it has revoked everything and granted nothing.

Promise (docs/integrate/api.md, Retrying): "`UNAVAILABLE` and `INTERNAL` leave the outcome open. A node's other errors say that this
one try changed nothing." errors.md says of `TOO_LARGE`: "The call has changed nothing". api.md, Limits: 10,000 "pairs of grantee
and instrument in one change of mandates".

What happens: a's broker has mandates for 90,000 securities. While their issuer's node is down, a narrows that to 6,000 in one call,
which revokes all of the broker's mandates and grants those. It is told "One call names at most 10,000 pairs", and not to retry.
But all 90,000 mandates are gone, including the 6,000 that both the old state and the new one have.

Cause: `change_or_withdrawal` in crates/participant/src/snapshot/submissions/mandates.rs sends the revocation of all in instalments.
Those for which the issuer has no room take effect alone, and leave rows in UNTOLD_REVOCATIONS. The next step adds
`untold_revocations` to what the caller has named, and checks the caller's limit against that sum, which is 12,000.

CONTROL=1 leaves the issuer's node running.
"""
from harness import *

NAMES = [f"S{number:05d}" for number in range(90000)]


def scenario():
    c = Cluster({"registrar": 1, "a": 1, "broker": 1}, sequencers=4)
    c.up()
    with open(c.root + "/securities.csv", "w") as file:
        file.write("name,kind,issuer\n" + "".join(name + ",bond,registrar\n" for name in NAMES))
    c.cli("govern", "add-instruments", c.root + "/securities.csv")
    grant = lambda names: [{"grantee": "broker", "instruments": names, "limit": 100, "expires_at": FAR}]
    on_file = lambda: sum(len(it["instruments"]) for it in c.call("a", "mandates", grantor="a")["mandates"])
    for first in range(0, len(NAMES), 10000):
        assert "offset" in c.call("a", "set-mandates", grantor="a", grant=grant(NAMES[first : first + 10000]))
    assert on_file() == len(NAMES)

    if not os.environ.get("CONTROL"):
        c.kill("registrar", number=signal.SIGTERM)
    time.sleep(3)
    link, as_of = c.connect("a"), c.call("a", "offset")["offset"]
    c.send(link, "a", "set-mandates", {"grantor": "a", "as_of": as_of, "revoke": [{"grantee": "broker"}], "grant": grant(NAMES[-6000:])})
    code, left = json.load(link.getresponse()).get("error", {}).get("code"), on_file()
    if code not in ("UNAVAILABLE", "INTERNAL") and left != (len(NAMES) if code else 6000):
        raise Broken("the one try was answered {}, and {} of the {} mandates are left".format(code or "as made", left, len(NAMES)))
    return "the answer was {}, and {} mandates are on file".format(code or "success", left)


run(scenario)
