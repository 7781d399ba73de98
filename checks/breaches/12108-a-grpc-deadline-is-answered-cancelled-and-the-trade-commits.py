#!/usr/bin/env python3
"""docs/integrate/api.md: "`UNAVAILABLE` and `INTERNAL` leave the outcome open. A node's other errors say that this one try changed nothing."
docs/integrate/errors.md: every error has a stable code. Any gRPC client may be used.

A raw gRPC client gives its `Submit` a deadline, as gRPC advises, and the payee's node is slow for a moment. The node itself then answers
with the status CANCELLED, "Timeout expired", and no problem in the trailer. The payment commits. `CANCELLED` is also the ledger's own code
for what will never settle. grpcio got this in place of its own DEADLINE_EXCEEDED in 2 of 40 calls. curl has no timer, so it always does.

Cause: tonic's server enforces `grpc-timeout` outside the layer `api::explain_refusal` (crates/participant-node/src/server.rs), and calls
it a cancellation.

Needs curl with HTTP/2. With CONTROL=1 the call has no deadline."""

import re
import signal
import struct
import subprocess
import threading
from pathlib import Path

from harness import Broken, Cluster, run, until
from services import CONTROL

PROTO = Path("proto/harbourline/v1/ledger.proto").read_text()


def encode(message: str, **fields: bytes | int) -> bytes:
    """Only for lengths and numbers below 128."""
    body, encoded = re.search(rf"(?ms)^message {message} {{(.*?)^}}", PROTO)[1], b""
    for name, value in fields.items():
        tag = int(re.search(rf" {name} = ([0-9]+);", body)[1]) << 3
        encoded += bytes([tag | 2, len(value)]) + value if isinstance(value, bytes) else bytes([tag, value])
    return encoded


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    leg = encode("Leg", sender=b"bank-a", receiver=b"bank-b", instrument=b"EUR", amount=100)
    request = encode("SubmitRequest", submitter=b"bank-a", trade_id=b"pay", legs=leg, wait=1)
    words = ["curl", "-sS", "--http2", "--noproxy", "*", "--cacert", c.dir + "/clients/authority.pem", "-D", "-", "-o", c.root + "/answer"]
    for header in "content-type: application/grpc", "te: trailers", "authorization: " + c.headers("bank-a")["authorization"], *["grpc-timeout: 300m"] * (not CONTROL):
        words += "-H", header
    words += "--data-binary", "@-", f"https://{c.api_at['bank-a'][0]}/harbourline.v1.Ledger/Submit"
    c.send_signal(signal.SIGSTOP, "bank-b")
    threading.Timer(1, c.send_signal, (signal.SIGCONT, "bank-b")).start()
    headers = subprocess.run(words, input=struct.pack(">BI", 0, len(request)) + request, capture_output=True, check=True).stdout.decode()
    assert until(lambda: c.shows("bank-a", "bank-a", "pay") == "COMMITTED", 10), headers
    status = int(re.search("grpc-status: ([0-9]+)", headers)[1])
    ok, deadline_exceeded, internal, unavailable = 0, 4, 13, 14
    if status not in (ok, deadline_exceeded, internal, unavailable):
        raise Broken(f"the node answered with the gRPC status {status}, {re.search('grpc-message: (.*)', headers)[1].strip()}, and the payment has committed")
    return f"the status was {status}"


run(scenario)
