"""X8: other terms under a sese.023's `TxId` get `REFE`, and the first stands.

Trigger: plain use. A custodian instructs a delivery from one client's account, sees the mistake, and sends the same `TxId` with the right
client's. That is answered `AckdAccptd`, as a repeat. The counterparty's side then matches the first, and the wrong client's bonds go. With
CONTROL=1 the second message also has another quantity, and gets `REFE`.

Cause: `instruct` in crates/iso20022/src/requests/instruct.rs knows a repeat by `digest_of(instruction)`. An `Instruction` has no own
account, which is in `Request::owner`. That did no harm while a party had one account.
"""

from connectors import CONTROL, codes, holdings, instruction
from gateway import Gateway
from harness import Broken, Cluster, leg, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.grant("bank-a", "registrar", "XS1")
    for client in "client-7", "client-8":
        c.cli("accounts", "open", f"bank-a/{client}", "--as", "bank-a")
        c.settle("registrar", client, leg("registrar", f"bank-a/{client}", 1000, "XS1", kind="KIND_ISSUE"))
    a = Gateway(c, "bank-a")
    a.put(instruction("TX-1", "bank-a/client-7", "bank-b", "DELI", 100))
    assert until(lambda: a.got("sese.024", ">TX-1<"), 20)
    a.put(instruction("TX-1", "bank-a/client-8", "bank-b", "DELI", 101 if CONTROL else 100))
    assert until(lambda: len(a.got("sese.024", ">TX-1<")) == 2, 20)
    if any("REFE" in codes(it) for it in a.got("sese.024", "<Rjctd>")):
        return "other terms under the TxId got REFE"

    c.cli(*["offer", "receive", "100", "XS1", "--from", "bank-a/client-7", "--reference", "P-1", "--settle-within", "1h", "--wait", "--as", "bank-b"])
    raise Broken(f"TX-1 for client-8 was answered with AckdAccptd, and the holdings are then {holdings(c, 'bank-a')}")


run(scenario)
