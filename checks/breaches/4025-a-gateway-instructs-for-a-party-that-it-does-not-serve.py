#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a sese.023 is answered by "sese.025 for each part that settles", and a sese.020 cancels it. `--all` serves the parties "that the
token may read".

The token of a gateway with `--all` may act for both of a node's parties, and read only one. The other's sese.023 is accepted. Its sese.020 is rejected for
a name that is not wrong, and the trade then settles without a confirmation.

Cause: `serves` in crates/iso20022/src/lib.rs is true of any party under `--all`. A cancellation first reads the offer, and the library cannot parse what
`get_before_change` answers to such a token, as that names no party. CONTROL=1 lets the token read both."""
import base64
import hashlib
import hmac
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def token(c, **rights):
    with open(c.dir + "/nodes/bank-a/keys/token.key") as file:
        key = bytes.fromhex(file.read().strip())
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = dict(iss="harbourline", aud="harbourline.v1.Ledger", exp=FAR // 10**6, jti="job", **rights)
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return signed + "." + text(hmac.digest(key, signed.encode(), hashlib.sha256))


def sese023(reference, own, other, movement, quantity, date, cash=None, more=""):
    """`date` is a day, or a time with its zone."""
    party = lambda name: f"<Pty1><Id><PrtryId><Id>{name}</Id><Issr>Harbourline</Issr></PrtryId></Id></Pty1>"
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


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, Path(f"{c.root}/gateway-{name}"), 0
        self.words = words or ("--as", name, "--accept-gaps")
        os.makedirs(self.folder / "inbox")
        self.start()

    def start(self):
        with open(f"{self.folder}.log", "w") as log:
            words = [harness.BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def stop(self):
        time.sleep(2.5)  # Its outbox is synced by then.
        self.c.kill(self.name, number=signal.SIGTERM)

    def log(self):
        return Path(f"{self.folder}.log").read_text()

    def put(self, text):
        self.count += 1
        (self.folder / "draft").write_text(text)
        os.rename(self.folder / "draft", self.folder / f"inbox/{self.count:06d}.xml")

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        found = (it.read_text() for it in sorted((self.folder / "outbox" / party).glob(f"*{kind}.xml")))
        return [text for text in found if all(it in text for it in texts)]

    def empty(self):
        for file in (self.folder / "outbox").rglob("*.xml"):
            file.unlink()


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("govern", "add-party", "fund", "--host", "bank-a")
    c.fund("bank-a", 100, "XS1", "registrar")
    profile, narrow = Path(c.dir, "clients/desk.toml"), token(c, act="all", read="all" if CONTROL else ["fund"])
    profile.write_text(Path(c.dir, "clients/bank-a.toml").read_text().replace(c.setting("clients/bank-a.toml", "token"), narrow))
    seller = Gateway(c, "bank-a", "--all", "--profile", profile)
    seller.put(sese023("S-1", "bank-a", "bank-b", "DELI", 100, day()))
    assert until(lambda: seller.got("sese.024", party="bank-a"), 20)
    name = "<SctiesSttlmTxId><TxId>S-1</TxId><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>FREE</Pmt></SctiesSttlmTxId>"
    seller.put(headed("C-1", "sese.020.001.07", f"<SctiesTxCxlReq><AcctOwnrTxId>{name}</AcctOwnrTxId><SfkpgAcct><Id>bank-a</Id></SfkpgAcct></SctiesTxCxlReq>"))
    assert until(lambda: seller.got("sese.027", party="bank-a"), 20)
    terms = {"counterparty": "bank-a", "instrument": "XS1", "quantity": 100, "settle_from": int(time.time()) // 86400 * 86400 * 10**6, "settle_by": FAR}
    assert "error" not in c.call("bank-b", "make-offer", party="bank-b", reference="P-1", direction="DIRECTION_RECEIVE", **terms)
    if until(lambda: c.balance("bank-b", "XS1"), 8):
        until(lambda: seller.got("sese.025", "<Cd>TRAD<", party="bank-a"), 5)
        why = re.search("<AddtlRsnInf>([^<]*)", seller.got("sese.027", party="bank-a")[0]).group(1)
        raise Broken(f"the cancellation got {why!r}, and the trade settled with {len(seller.got('sese.025', party='bank-a'))} confirmations")
    return "nothing settled"


run(scenario)
