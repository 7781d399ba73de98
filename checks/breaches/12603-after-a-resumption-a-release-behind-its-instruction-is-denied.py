#!/usr/bin/env python3
"""X10, X16: messages about one `TxId` take effect in their order, and after a resumption the bank sends again what it still intends.
docs/integrate/iso20022.md: a release is denied only "if the offer has been changed by other means since the message came".

Trigger: the log is resumed. The bank sends again, with the ticket and in one file, what it had sent for a frozen sale: the sese.023 on hold, and its
release. The release is denied with "Another change has followed this request", and the sale stays on hold. With CONTROL=1 the bank sends the
release only when the sese.023 has been answered.

Cause: giving a frozen offer again takes a revision. `make_and_answer` in crates/iso20022/src/requests/instruct.rs does not note that with
`Revisions::add_own`, so `is_outdated` takes it for somebody else's.
"""

import re
import time

from connectors import CONTROL, instruction, many, modification, told
from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway, ticketed
from harness import Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--accept-gaps", "--messages-per-file", "1000")

    def got(kind: str, text: str = "") -> list[str]:
        return [document for header, document in told(gateway) if kind in header and text in document]

    held = instruction("S-1", "bank-a", "bank-b", "DELI", 100).replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>")
    gateway.put(held)
    assert until(lambda: got("sese.024"), 20)
    copy_disks(c)
    c.fund("bank-b", 1, "XS1", "registrar")
    go_on_from_the_copies(c)
    assert until(lambda: got("sese.024", "PRSY"), 30), gateway.log()
    time.sleep(2)
    gateway.empty()
    again, freeing = ticketed(c, held), ticketed(c, modification("S-1", "bank-a", hold=False))
    if CONTROL:
        gateway.put(again)
        assert until(lambda: got("sese.024"), 20)
        time.sleep(2)
    gateway.put(freeing if CONTROL else many([again, freeing]))
    assert until(lambda: got("sese.031"), 20), gateway.log()
    if c.call("bank-a", "offer", party="bank-a", reference="S-1")["hold"]:
        why = re.findall("<AddtlRsnInf>(.*?)<", got("sese.031")[0])
        raise Broken(f"only the bank's own sese.023 came before the release, yet that was answered {why}, and the sale is still on hold")
    return "the release has taken effect"


run(scenario)
