#!/usr/bin/env python3
"""docs/integrate/api.md: "once any try may have taken effect", the libraries "fail with `UNAVAILABLE`", and other errors say that nothing
changed. docs/integrate/clients.md: streams "resume after any outage". SECURITY.md advises a proxy in front of the API.

The proxy words its own 502 in JSON, as API gateways do: `{"error": {"code": "BAD_GATEWAY", "message": ...}}`. The node is killed while a
payment waits for its outcome, and is started again. `submit` raises a `Problem` that is not retryable, after one try, although the payment
has been sequenced and commits. A program that believes it pays again under a new id. `follow` ends for good at the same restart.
With `{"error": "Bad Gateway"}` in $BODY, the `Problem` has no code at all.

Cause: `_understand` in clients/python/harbourline/transport.py takes any body with a key `error` for the node's, before it looks at the
status. A missing `retryable` then reads as false, and `leaves_doubt` knows only the node's two codes.

Needs nginx. With CONTROL=1 the proxy gives its 502 in HTML."""

import os
import signal
import socket
import sys
import threading
import time

from harness import Broken, Cluster, run, until
from services import CONTROL, profile_via, spawn, write

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client, Leg, Problem

BODY = os.environ.get("BODY", '{"error": {"code": "BAD_GATEWAY", "message": "The upstream closed the connection"}}')


def proxy(c: Cluster, party: str) -> str:
    keys = f"{c.dir}/nodes/{party}/keys"
    folders = "".join(f"{it}_temp_path {c.root}/nginx;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = f"""daemon off; master_process off; pid {c.root}/nginx.pid; events {{}}
        http {{ access_log off; {folders} server {{
            listen {c.ip}:8443 ssl; ssl_certificate {keys}/api.pem; ssl_certificate_key {keys}/api.key;
            {"" if CONTROL else "error_page 502 @json;"}
            location @json {{ default_type application/json; return 502 '{BODY}'; }}
            location / {{ proxy_http_version 1.1; proxy_pass https://{c.api_at[party][0]}; }} }} }}"""
    spawn(c, "nginx", ["nginx", "-e", c.root + "/nginx-errors.log", "-c", write(c.root + "/nginx.conf", settings)])
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)
    return c.ip + ":8443"


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    client, ended = Client.from_profile(profile_via(c, "bank-a", proxy(c, "bank-a"))), {}

    def begin(name, call):
        def work():
            try:
                ended[name] = call()
            except Problem as error:
                ended[name] = error

        threading.Thread(target=work, daemon=True).start()

    begin("follow", lambda: next(it for batch in client.follow(0) for it in batch.updates if it.trade_id == "pay"))
    # The payee's node is slow for a moment, so that the kill falls between the send and the answer.
    c.send_signal(signal.SIGSTOP, "bank-b")
    begin("submit", lambda: client.submit("pay", [Leg("bank-a", "bank-b", "EUR", 100)]))
    assert until(lambda: c.shows("bank-a", "bank-a", "pay") == "PENDING", 3), ended
    time.sleep(0.2)
    c.kill("bank-a")
    c.send_signal(signal.SIGCONT, "bank-b")
    time.sleep(0.5)
    c.up("bank-a")
    assert until(lambda: len(ended) == 2, 60), ended
    assert until(lambda: c.shows("bank-a", "bank-a", "pay") == "COMMITTED", 20), c.shows("bank-a", "bank-a", "pay")
    leaves_it_open = lambda it: isinstance(it, Problem) and it.code == "UNAVAILABLE"
    wrong = {name: it for name, it in ended.items() if isinstance(it, Exception) and not (name == "submit" and leaves_it_open(it))}
    if wrong:
        raise Broken(f"the payment has committed, and bank-b has {c.balance('bank-b')}, but the library raised {wrong}")
    return "both went on through the restart"


run(scenario)
