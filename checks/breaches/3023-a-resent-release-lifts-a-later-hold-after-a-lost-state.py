#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A sese.020 or sese.030 takes effect once under one BizMsgIdr", and without its folder `state` the gateway
only "loses the requests that it had not answered" (N130, N140). dates.md: "Once a hold has succeeded, nothing settles until it is lifted."

A seller releases a sale under the id R-1, and later holds it again under H-2. Both are answered with Cmpltd. The gateway loses its state,
and R-1 is delivered once more, as by a queue that is in doubt after the crash. It takes effect a second time, and the bonds leave.

Cause: `answer_again` in crates/iso20022/src/requests/changes.rs knows a repeat only by the state's table `answers`. The amendment that goes
to the node has no identity, and `modify` ties it to the revision that it has just read, which is that of the later hold.
CONTROL=1 kills the gateway, and keeps its state."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def sese023(reference, own, other, movement, quantity, date, cash=None, more=""):
    """`date` is a day, or a time with its zone."""

    def party(name):
        return f"<Pty1><Id><PrtryId><Id>{name}</Id><Issr>Harbourline</Issr></PrtryId></Id></Pty1>"

    deliverer, receiver, sign = (own, other, "CRDT") if movement == "DELI" else (other, own, "DBIT")
    when = f"<DtTm>{date}</DtTm>" if "T" in date else f"<Dt>{date}</Dt>"
    amount = f'<SttlmAmt><Amt Ccy="EUR">{cash}</Amt><CdtDbtInd>{sign}</CdtDbtInd></SttlmAmt>' if cash else ""
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>{reference}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{"APMT" if cash else "FREE"}</Pmt></SttlmTpAndAddtlParams>
<TradDtls><SttlmDt><Dt>{when}</Dt></SttlmDt></TradDtls><FinInstrmId><OthrId><Id>XS1</Id><Tp><Prtry>Harbourline</Prtry></Tp></OthrId></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>{quantity}</FaceAmt></Qty></SttlmQty><SfkpgAcct><Id>{own}</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>{more}</SttlmParams><DlvrgSttlmPties>{party(deliverer)}</DlvrgSttlmPties>
<RcvgSttlmPties>{party(receiver)}</RcvgSttlmPties>{amount}</SctiesSttlmTxInstr></Document>"""


def headed(id, definition, body):
    side = "<FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></FIId>"
    return f"""<RequestPayload><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03"><Fr>{side}</Fr><To>{side}</To>
<BizMsgIdr>{id}</BizMsgIdr><MsgDefIdr>{definition}</MsgDefIdr><CreDt>2027-01-01T09:30:00Z</CreDt></AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}">{body}</Document></RequestPayload>"""


def sese030(id, reference, own, change):
    return headed(id, "sese.030.001.09", f"""<SctiesSttlmCondsModReq><SfkpgAcct><Id>{own}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref>{change}</ReqDtls></SctiesSttlmCondsModReq>""")


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, f"{c.root}/gateway-{name}", 0
        self.words = words or ("--as", name)
        os.makedirs(self.folder + "/inbox")
        self.start()

    def start(self, *more):
        with open(self.folder + ".log", "w") as log:
            words = [BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words, *more]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def log(self):
        return Path(self.folder + ".log").read_text()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{self.count:06}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (Path(folder + name).read_text() for name in names) if all(it in text for it in texts)]


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller, buyer = Gateway(c, "bank-b"), Gateway(c, "bank-a")
    hold = "<HldInd><Ind>true</Ind></HldInd>"
    release = sese030("R-1", "S-1", "bank-b", "<HldInd><Ind>false</Ind></HldInd>")
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(), more=hold))
    seller.put(release)
    seller.put(sese030("H-2", "S-1", "bank-b", hold))
    assert until(lambda: len(seller.got("sese.031", "<Cmpltd>")) == 2, 20)
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: buyer.got("sese.024", "PRCY"), 20)

    c.kill(seller.name)
    if not CONTROL:
        shutil.rmtree(seller.folder + "/state")
    seller.start()
    seller.put(release.replace("</CreDt>", "</CreDt><PssblDplct>true</PssblDplct>"))
    if until(lambda: c.balance("bank-a", "XS1"), 8):
        raise Broken("R-1 took effect a second time, over the later hold H-2, and 100 bonds were delivered")
    return "the sale is still on hold"


run(scenario)
