#!/usr/bin/env python3
"""O57, O59 (docs/operate/governance.md): `rekey-archive` refuses while a sequencer runs, and after each move the operator updates the addresses
in every `node.toml`.

All four sequencers move in turn, and every `node.toml` is updated as the manual says. The first one's `governed/place.toml` still has the three
addresses that the others had when it moved, and overrides its `node.toml` without a word. So `rekey-archive` there finds nobody, and rewrites the
archive under three running sequencers. They lose it, and raise `ARCHIVE_FAILING`.

Cause: `Governed::apply_to` (cluster/src/governed.rs) replaces the whole of `replicas`, and not only the replica's own address, and no later move
rewrites that file. `rekey_archive` (governance/archive_key.rs) asks only those addresses.

With CONTROL=1 no sequencer moves."""

import os

from estate import Estate
from harness import Broken, run, until


def scenario():
    e = Estate(["s0", "s1", "s2", "s3"])
    for n in range(0 if os.environ.get("CONTROL") else 4):
        made = e.move(n, 50 + n)
        e.stop(f"s{n}")
        e.copy(made["to_copy"][0]["bundle"], f"s{n}")
        for file in e.root.glob("*/bundle/nodes/*/node.toml"):
            file.write_text(file.read_text().replace(f"{e.net}.{n + 2}:{17000 + n}", f"{e.net}.{50 + n}:{17000 + n}"))
        e.start(f"s{n}")
        assert e.becomes_ready()
    e.stop("s0")
    done = e.cli("rekey-archive", "s0/bundle/nodes/sequencer-0/node.toml")
    if done.returncode == 0:
        is_failing = until(lambda: "ARCHIVE_FAILING" in e.cli("status").stdout, 20)
        raise Broken(f"rekey-archive succeeded while three sequencers ran. They raise ARCHIVE_FAILING: {is_failing}")
    assert "is running" in done.stderr, done.stderr
    return "it refused while the others ran"


run(scenario)
