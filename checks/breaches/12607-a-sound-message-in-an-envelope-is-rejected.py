#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a file has its messages "in any envelope", and "a rejected message changes nothing".

Trigger: two sound files with one instruction each. The root of the first declares the message's namespace as the default, and has a small summary.
Nothing of it is taken. The second lists its sender and its message in elements of one name. Under `--messages-per-file` it is answered that its
message 1 is rejected, and yet its only instruction is made. With CONTROL=1 the summary has a prefix, and the sender's element another name.

Cause: `Finder::enter` and `Finder::run` in crates/iso20022/src/read/envelope.rs take an element of the envelope for a message without its `Document`,
if it has a message's namespace and children, or the name and depth of one that holds a document.
"""

import time

from connectors import CONTROL, instruction, told
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    one, several = Gateway(c, "bank-a"), Gateway(c, "bank-b", "--as", "bank-b", "--messages-per-file", "1000")
    info, sender = ("e:Info", "Sender") if CONTROL else ("Info", "Part")
    names = 'xmlns:e="urn:bank" xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"'
    one.put(f"<e:File {names}><{info}><e:Count>1</e:Count></{info}>{instruction('S-1', 'bank-a', 'registrar', 'DELI', 1)}</e:File>")
    several.put(f"<File><{sender}>AAAADEFF</{sender}><Part>{instruction('S-1', 'bank-b', 'registrar', 'DELI', 1)}</Part></File>")
    assert until(lambda: one.got("") and any("sese.024" in header for header, _ in told(several)), 20)
    time.sleep(1)
    wrongs = ["the first file was refused whole"] * len(one.got("admi.007"))
    wrongs += ["the second got RJCT for its message 1, and its only instruction stands" for header, _ in told(several) if "admi.007" in header]
    if wrongs:
        raise Broken("; ".join(wrongs))
    return "both were taken, and nothing was rejected"


run(scenario)
