#!/usr/bin/env python3
"""docs/integrate/iso20022.md: void messages may come again "under their old ids or new ones. A release that a hold has followed then lifts nothing".

A bank instructs on hold and releases. Its desk then holds the sale. The ledger gives all that up, and the gateway loses its state. The bank
sends the release again under a new id, and the bonds go.
Cause: only the state or the old id tells a void release from a new one. CONTROL=1 keeps the state."""
import os
import shutil
import time

from days import day
from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def headed(id, definition, body):
    side = "<FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></FIId>"
    return f"""<RequestPayload><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03"><Fr>{side}</Fr><To>{side}</To>
<BizMsgIdr>{id}</BizMsgIdr><MsgDefIdr>{definition}</MsgDefIdr><CreDt>2027-01-01T09:30:00Z</CreDt></AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}">{body}</Document></RequestPayload>"""


def sese030(id, reference, own, change):
    return headed(id, "sese.030.001.09", f"""<SctiesSttlmCondsModReq><SfkpgAcct><Id>{own}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref>{change}</ReqDtls></SctiesSttlmCondsModReq>""")


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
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
    seller.put(sale)
    seller.put(release.replace("M-1", "M-2"))
    assert until(lambda: seller.got("sese.031"), 20)
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1") == 100, 8):
        raise Broken("a release from before the desk's hold has lifted it, and 100 bonds have gone")
    return "the hold stands"


run(scenario)
