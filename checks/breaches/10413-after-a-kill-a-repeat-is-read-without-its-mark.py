"""X5, X14: a message that is repeated after a kill has `PssblDplct`. With `--messages-per-file`, files are read in the order of their names.

Trigger: the gateway is killed and started while its outbox has files that the bank has not yet read. In the order of the names, the bank
meets confirmations first with `PssblDplct`, and then again without it. One that looks for an earlier copy only if a message is marked, as is
usual, books those twice. With CONTROL=1 there is a file for each message, and the repeat replaces the first.

Cause: `files_of` in crates/iso20022/src/outbox.rs names a file FIRST-LAST. After a restart the queue is grouped afresh, and the one
large file of repeats sorts before all but the first of the small files that it repeats.
"""

import re

from connectors import CONTROL, instruction, told
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000, "XS1", "registrar")
    c.cli("accounts", "open", "bank-a/client-7", "--as", "bank-a")
    a = Gateway(c, "bank-a", "--as", "bank-a", *(() if CONTROL else ("--messages-per-file", "1000")))
    for turn in range(5):
        for n in range(3):
            reference = f"M-{turn}-{n}"
            a.put(instruction(reference, "bank-a", "bank-a/client-7", "DELI", 1, kind="OWNI"))
            assert until(lambda reference=reference: any("sese.025" in it and f">{reference}<" in it for _, it in told(a)), 10)
        c.kill(a.name)
        a.start()
    a.stop()

    seen, unmarked = set(), []
    for header, document in told(a):
        id = re.search("<BizMsgIdr>(.*?)<", header).group(1)
        unmarked += [id] * (id in seen and "PssblDplct" not in header and "sese.025" in document)
        seen.add(id)
    if unmarked:
        raise Broken(f"read in order, {len(unmarked)} confirmations come a second time without PssblDplct, such as {unmarked[0]}")
    return f"every repeat among {len(seen)} messages is marked"


run(scenario)
