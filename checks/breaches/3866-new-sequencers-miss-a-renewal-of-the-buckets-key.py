#!/usr/bin/env python3
"""deploy.md: a bucket's credentials come from the file that `credentials` names, "which can be renewed while nodes run".

`add-sequencers` gives each new replica a copy of that file, so a renewal misses those, and they lose the archive with the old key.

Cause: `write_settings` in crates/cluster/src/governance/growing.rs treats the file as an object server's key. No node is started."""
from pathlib import Path

from harness import *


def scenario() -> str:
    with tempfile.NamedTemporaryFile("w") as key:
        key.write("id:secret")
        key.flush()
        store = f'objects = {{ kind = "s3", bucket = "b", endpoint = "http://127.0.0.1:1", credentials = "{key.name}" }}'
        c = Cluster({"central-bank": 1}, store)
        more = Path(c.root, "more.toml")
        more.write_text(f'[[sequencer]]\naddress = "{c.ip}:9000"\nhealth = "{c.ip}:9001"\n')
        c.cli("govern", "add-sequencers", str(more))
        if (read := c.setting("nodes/sequencer-3/node.toml", "credentials")) != key.name:
            raise Broken(f"the new replica reads {read}, and not the file that is renewed")
    return "the new replica reads the same file as the old ones"


run(scenario)
