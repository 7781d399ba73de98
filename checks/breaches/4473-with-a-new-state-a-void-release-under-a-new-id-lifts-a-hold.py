#!/usr/bin/env python3
"""docs/integrate/iso20022.md: after the log has been resumed, a message that does not name the ticket is rejected.

A bank instructs on hold and releases. Its desk then holds the sale. The ledger gives all that up, and the gateway loses its state. The bank
gives the sale again on hold, and a queue sends the old release again under a new id. The bonds must stay. CONTROL=1 keeps the state."""
import os
import shutil
import time

from days import day
from disaster import SEQUENCERS, copy_disks, go_on_from_the_copies
from gateway import Gateway, headed, sese023, ticketed
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def sese030(id, reference, own, change):
    return headed(id, "sese.030.001.09", f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.09"><SctiesSttlmCondsModReq><SfkpgAcct><Id>{own}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref>{change}</ReqDtls></SctiesSttlmCondsModReq></Document>""")


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    seller = Gateway(c, "bank-b")
    sale = sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(), more="<HldInd><Ind>true</Ind></HldInd>")
    time.sleep(3)
    copy_disks(c)
    seller.put(sale)
    seller.put(release := sese030("M-1", "S-1", "bank-b", "<HldInd><Ind>false</Ind></HldInd>"))
    assert until(lambda: seller.got("sese.031", "Cmpltd"), 20)
    c.cli("offers", "amend", "--hold", "S-1", "--as", "bank-b")
    seller.stop()
    go_on_from_the_copies(c)
    assert "error" in c.call("bank-b", "offer", party="bank-b", reference="S-1"), "the offer was not lost"
    if not CONTROL:
        shutil.rmtree(seller.folder / "state")
    seller.empty()
    seller.start()
    time.sleep(2)
    seller.put(ticketed(c, sale))
    seller.put(release.replace("M-1", "M-2"))
    assert until(lambda: seller.got("sese.031"), 20)
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1") == 100, 8):
        raise Broken("a release from before the desk's hold has lifted it, and 100 bonds have gone")
    seller.put(ticketed(c, release.replace("M-1", "M-3")))
    assert until(lambda: c.balance("bank-a", "XS1") == 100, 30), "even a release that names the ticket lifts nothing"
    return "the hold stood until a release named the ticket"


run(scenario)
