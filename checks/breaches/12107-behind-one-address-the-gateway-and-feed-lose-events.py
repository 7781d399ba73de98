#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Each event brings every party a seev.031". docs/integrate/feed.md: the tables "hold everything up to the
offset in `progress`". docs/integrate/api.md: the libraries "read nothing older than they have seen". SECURITY.md advises a proxy in front
of the API.

A participant's two replicas stand behind one proxy, which shares the calls between them, so the profile has one endpoint. One
replica is 0.1 s further from the sequencers, and nothing fails. An issuer announces coupons. The gateway never tells of some, and the feed's
`event_changes` lacks some, with no gap and no warning.

Cause: `Client::floor` in crates/client/src/client.rs sends no minimum offset if the profile has one endpoint. Events are not in the
stream, so both connectors ask for them after each batch, and take an answer from the replica that is a moment behind for complete.
The Python and Java clients always send their minimum.

Needs nginx and PostgreSQL. With CONTROL=1 the profile lists the same proxy's address twice."""

import json
import re
import socket
import time
from pathlib import Path

from gateway import Gateway
from harness import BINARY, FAR, Broken, Cluster, run, until
from services import CONTROL, Line, Postgres, spawn, write

COUNT = 100


def proxy(c: Cluster, party: str) -> str:
    keys, servers = f"{c.dir}/nodes/{party}/keys", "".join(f"server {it} max_fails=0;" for it in c.api_at[party])
    folders = "".join(f"{it}_temp_path {c.root}/nginx;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = f"""daemon off; master_process off; pid {c.root}/nginx.pid; events {{}}
        http {{ access_log off; {folders} upstream twins {{ {servers} keepalive 16; }} server {{
            listen {c.ip}:8443 ssl http2; ssl_certificate {keys}/api.pem; ssl_certificate_key {keys}/api.key;
            location / {{ grpc_pass grpcs://twins; }} }} }}"""
    spawn(c, "nginx", ["nginx", "-e", c.root + "/nginx-errors.log", "-c", write(c.root + "/nginx.conf", settings)])
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)
    return c.ip + ":8443"


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 2}, sequencers=4)
    settings = Path(c.dir, "nodes/bank-a-1/node.toml")
    text = settings.read_text()
    for address in json.loads(re.search(r"(?m)^sequencers = (.*)", text)[1]):
        text = text.replace(f'"{address}"', f'"{Line(c, address, 0.2).address}"')
    settings.write_text(text)
    c.up(*[it for it in c.nodes if it != "bank-a-1"])
    database, endpoints = Postgres(c), [proxy(c, "bank-a")] * (2 if CONTROL else 1)
    usual = Path(c.dir, "clients/bank-a.toml").read_text()
    profile = write(c.dir + "/clients/proxied.toml", re.sub(r"(?s)endpoints = \[.*?\]", f"endpoints = {endpoints}", usual))
    gateway = Gateway(c, "bank-a", "--profile", profile)
    feed_log = spawn(c, "feed", [BINARY, "feed", "--profile", profile, "--database", database.address()])
    assert until(lambda: "feeding" in feed_log(), 30), feed_log()
    time.sleep(1)
    c.up("bank-a-1")
    terms = {"kind": "KIND_COUPON", "instrument": "XS1", "currency": "EUR", "rate": {"numerator": 1, "denominator": 1}}
    for n in range(COUNT):
        last = c.call("registrar", "announce-event", party="registrar", event_id=f"C{n}", record_at=FAR, pay_from=FAR + 10**6, **terms)
        assert "error" not in last, last
        # An ordinary change of the party's own, which its stream shows at once.
        assert "error" not in c.call("registrar", "make-offer", party="registrar", reference=f"R{n}", direction="DIRECTION_DELIVER", counterparty="bank-a", instrument="XS1", quantity=n + 1, settle_by=FAR)
    assert until(lambda: int(database.ask("SELECT ledger_offset FROM harbourline.progress") or 0) > int(last["offset"]), 30)
    assert until(lambda: len(gateway.got("sese.028")) >= COUNT, 30)
    time.sleep(5)
    told, rows = len(gateway.got("seev.031")), int(database.ask("SELECT count(*) FROM harbourline.event_changes"))
    if min(told, rows) < COUNT:
        raise Broken(f"of {COUNT} events, the gateway has told of {told}, and the feed has {rows}")
    return "both have every event"


run(scenario)
