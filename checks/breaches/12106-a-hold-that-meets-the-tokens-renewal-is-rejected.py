#!/usr/bin/env python3
"""docs/integrate/iso20022.md: the gateway "takes a renewed token from its profile", and `SAFE` means a wrong account.

A bank has booked sales from a client's sub-account with `offers book`, and holds them through its gateway, 8,000 in all. The gateway's
token is always renewed in its profile in good time, and old ones expire during that work. Hundreds of the holds are rejected with SAFE,
"No instruction with this TxId is in the account", which is untrue, and those sales stay free to settle. Nothing has failed, and with an
identity provider's short tokens the moment comes often. Cancellations take the same path.

Cause: `check_account` in crates/iso20022/src/requests.rs takes any failure of its read, UNAUTHENTICATED included, for a wrong account,
unless this state remembers the instruction. The gateway reads its profile again only after a failure, so it meets one at every renewal.

With CONTROL=1 no token expires."""

import base64
import contextlib
import hashlib
import hmac
import json
import re
import threading
import time
from pathlib import Path

from connectors import codes, many, modification, told
from gateway import Gateway
from harness import Broken, Cluster, leg, run, until
from services import CONTROL, write

COUNT = 8000


def write_profile(c: Cluster, expires: int) -> str:
    def text(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    key = bytes.fromhex(Path(c.dir, "nodes/bank-a/keys/token.key").read_text().strip())
    claims = {"iss": "harbourline", "aud": "harbourline.v1.Ledger", "exp": expires, "read": ["bank-a"], "act": ["bank-a"]}
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    token = signed + "." + text(hmac.digest(key, signed.encode(), hashlib.sha256))
    profile = Path(c.dir, "clients/gateway.toml")
    draft = Path(c.dir, "clients/draft")
    draft.write_text(Path(c.dir, "clients/bank-a.toml").read_text().replace(c.setting("clients/bank-a.toml", "token"), token))
    draft.rename(profile)
    return str(profile)


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("accounts", "open", "bank-a/client-1", "--as", "bank-a")
    c.grant("bank-a", "registrar", "XS1")
    c.settle("registrar", "fund", leg("registrar", "bank-a/client-1", 10**6, "XS1", kind="KIND_ISSUE"))
    rows = "".join(f"S-{n},bank-a/client-1,deliver,bank-b,XS1,{n + 1}\n" for n in range(COUNT))
    file = write(c.root + "/rows.csv", "reference,account,direction,counterparty,instrument,quantity\n" + rows)
    c.cli("offers", "book", file, "--settle-within", "1h", "--as", "bank-a")

    def renew() -> str:
        return write_profile(c, int(time.time()) + (3600 if CONTROL else 2))

    def keep_renewing() -> None:
        with contextlib.suppress(OSError):
            while True:
                time.sleep(0.1)
                renew()

    profile = renew()
    threading.Thread(target=keep_renewing, daemon=True).start()
    gateway = Gateway(c, "bank-a", "--profile", profile, "--messages-per-file", "1000")
    for first in range(0, COUNT, 100):
        gateway.put(many([modification(f"S-{n}", "bank-a/client-1", hold=True) for n in range(first, first + 100)]))
        time.sleep(0.08)

    def answers() -> list[str]:
        return [document for header, document in told(gateway) if "sese.031" in header]

    assert until(lambda: len(answers()) >= COUNT or time.sleep(1), 60), gateway.log()
    if rejected := [it for it in answers() if "Rjctd" in it]:
        assert not c.call("bank-a", "offer", party="bank-a", reference=re.search(">(S-[0-9]+)<", rejected[0])[1])["hold"]
        raise Broken(f"{len(rejected)} of {COUNT} sound holds were rejected with {codes(rejected[0])}, and those offers are not on hold")
    return "every hold took effect"


run(scenario)
