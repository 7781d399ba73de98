#!/usr/bin/env python3
"""docs/operate/deploy.md: "`objects` names an S3 bucket", and only its credentials come from the `AWS_*` variables, if no file is named.

The consortium's file gives the store's `endpoint` and a file of credentials. A member's machine has AWS_ENDPOINT_URL_S3 set for its own tools.
The member's node ignores the configured endpoint, and sends its signed requests to that other server. On a new disk it never becomes ready.

CONTROL=1 sets AWS_ENDPOINT_URL, which loses as it should."""

import os

from bucket import Bucket
from harness import Broken, run
from services import CONTROL, Line


def scenario() -> str:
    c = Bucket().cluster({"central-bank": 1})
    other = Line(c, f"127.0.0.1:{Bucket().server.server_port}", 0)
    c.up(*[it for it in c.nodes if it != "central-bank"])
    os.environ["AWS_ENDPOINT_URL" if CONTROL else "AWS_ENDPOINT_URL_S3"] = "http://" + other.address
    c.start("central-bank")
    is_ready = c.becomes_ready("central-bank", 20)
    if other.dials:
        raise Broken(f"the other server was dialled {other.dials} times")
    assert is_ready
    return "the node used the configured endpoint"


run(scenario)
