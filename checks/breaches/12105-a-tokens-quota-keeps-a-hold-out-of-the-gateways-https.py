#!/usr/bin/env python3
"""docs/operate/quotas.md: holds and cancellations "are counted apart, against the same rates, so the token's other work cannot keep them
out." docs/integrate/dates.md: "No counterparty or quota can block a hold".

A bank's gateway and the program that calls it over HTTPS have tokens for the same party, and so are one caller. The gateway is working
through a batch at the pace that `calls_per_s` allows. The program posts holds for earlier instructions, one every 0.4 s. Many get
429 QUOTA_EXCEEDED, and each try after `Retry-After` has the same odds.

Cause: `Caller::from_request_parts` in crates/iso20022/src/https.rs checks the token with `GetAccess`, before it has read the message. The
node counts that call as ordinary work, for which the gateway's own 2,048 tasks are all waiting.

With CONTROL=1 the same holds go into the inbox folder."""

import http.client
import json
import socket
import time

from connectors import instruction, limited_profile, many, modification, told
from gateway import Gateway
from harness import Broken, Cluster, run, until
from services import CONTROL

HOLDS = 30


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    profile = limited_profile(c, "bank-b", calls_per_s=50, burst_seconds=2)
    c.up()
    keys, address = f"{c.dir}/nodes/bank-b/keys", c.ip + ":8443"
    https = "--listen", address, "--certificate", keys + "/api.pem", "--key", keys + "/api.key"
    seller = Gateway(c, "bank-b", "--profile", profile, "--messages-per-file", "1000", *https)
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)
    headers = {"authorization": "Bearer " + c.cli("token", c.dir + "/nodes/bank-b/node.toml", "--act", "bank-b").split()[0]}
    link = http.client.HTTPSConnection(address, context=c.tls, timeout=30)

    def post(message: str) -> tuple[int, str]:
        link.request("POST", "/v1/bank-b/inbox", message, headers)
        response = link.getresponse()
        text = response.read()
        return response.status, json.loads(text)["error"]["code"] if text else ""

    def is_held(reference: str) -> bool:
        link = c.connect("bank-b")
        token = c.setting("clients/participants/bank-b.toml", "token")
        link.request("POST", "/v1/offer", json.dumps({"party": "bank-b", "reference": reference}), {"authorization": "Bearer " + token})
        return json.load(link.getresponse())["hold"]

    for n in range(HOLDS):
        seller.put(instruction(f"S-{n}", "bank-b", "bank-a", "DELI", 1 + n))
    assert until(lambda: sum("sese.024" in header for header, _ in told(seller)) >= HOLDS, 20)
    seller.put(many([instruction(f"batch-{n}", "bank-b", "registrar", "DELI", 1 + n) for n in range(6000)]))
    assert until(lambda: "calls_per_s" in seller.log(), 20), seller.log()
    refusals = []
    for n in range(HOLDS):
        time.sleep(0.4)
        if CONTROL:
            seller.put(modification(f"S-{n}", "bank-b", hold=True))
        elif (answer := post(modification(f"S-{n}", "bank-b", hold=True)))[0] != 202:
            refusals.append(answer)
    if refusals:
        raise Broken(f"{len(refusals)} of {HOLDS} holds were refused, with {set(refusals)}")
    assert until(lambda: all(is_held(f"S-{n}") for n in range(HOLDS)), 10)
    return "every hold was taken, and took effect"


run(scenario)
