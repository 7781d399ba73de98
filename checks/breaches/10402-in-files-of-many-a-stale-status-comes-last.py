"""X11, X8, X14: an instruction's statuses sort in their order, and sending a sese.023 again is safe. With `--messages-per-file`,
the order is that of the files' names, and within a file from the top.

Trigger: plain use. A bank sends a file of unmatched instructions again, as it may when in doubt, while its counterparty
books the other sides. For some, the answer to the repeat, which says "unmatched", is written after the status that says
"matched" or after the confirmation, and nothing follows it. With CONTROL=1 the file is not sent again.

Cause: `status_answer` in crates/iso20022/src/requests/instruct.rs reads a status, waits until the stream has been reported up to
it, and queues it although the stream may by then have gone further. With a file for each message the id sorts it back into
its place. `files_of` in outbox.rs goes by the order of the queue.
"""

import re
import time

from connectors import CONTROL, instruction, many, told
from gateway import Gateway
from harness import Broken, Cluster, run, until
from services import write

COUNT = 1500


def last_words(gateway):
    last = {}
    for _, document in told(gateway):
        if ("sese.024" in document[:80] or "sese.025" in document[:80]) and "NONREF" not in document:
            word = "settled" if "sese.025" in document[:80] or "has settled" in document else "unmatched" if "<Umtchd>" in document else "matched"
            last.setdefault(re.search("<AcctOwnrTxId>(.*?)<", document).group(1), []).append(word)
    return last


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 10**12, "XS1", "registrar")
    a = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1000")
    for turn in range(4):
        numbers = range(1 + turn * COUNT, 1 + (turn + 1) * COUNT)
        file = many(instruction(f"S-{n}", "bank-a", "bank-b", "DELI", n) for n in numbers)
        a.put(file)
        assert until(lambda numbers=numbers: len(last_words(a)) == numbers[-1], 30)
        rows = "".join(f"P-{n},receive,bank-a,XS1,{n}\n" for n in numbers)
        rows = write(c.root + "/rows.csv", "reference,direction,counterparty,instrument,quantity\n" + rows)
        if not CONTROL:
            a.put(file)
        c.cli("offers", "book", rows, "--settle-within", "1h", "--as", "bank-b")
        assert until(lambda: all("settled" in it for it in last_words(a).values()) or time.sleep(0.5), 40)
        time.sleep(4)
        words = last_words(a)
        stale = {it: said for it, said in words.items() if said[-1] == "unmatched"}
        if stale:
            raise Broken(f"the last word on {len(stale)} of {len(words)} settled instructions is 'unmatched', such as {next(iter(stale.items()))}")
    return f"no status of {len(words)} instructions came after a later one"


run(scenario)
