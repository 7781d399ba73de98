"""Two banks that trade through ISO 20022 gateways, which are killed at random while the nodes fail."""

import contextlib
import itertools
import subprocess
import time
from collections import defaultdict
from random import Random
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from trading import Trading

# The buyer's member has twins. Each bank issues what it pays or delivers.
BUYER, SELLER = "iso-buyer", "iso-seller"
HOST = {BUYER: "central", SELLER: "alpha"}
SECURITY, CURRENCY = "PAPER", "XTS"
ISSUER = {SECURITY: SELLER, CURRENCY: BUYER}
PLOTS = ["plain", "repeated", "released", "other terms", "cancelled", "inexact", "broken", "raced"]
SETTLING = PLOTS[:4]
FIELDS = {
    "id": "BizMsgIdr", "kind": "MsgDefIdr", "marked": "PssblDplct", "reference": "AcctOwnrTxId", "request": "CxlReqRef",
    "file": "RltdRef/Ref", "quantity": "SttldQty/Qty/Unit", "cash": "SttldAmt/Amt",
    "movement": "SctiesMvmntTp", "sign": "SttldAmt/CdtDbtInd", "entry": "Ntfctn/Ntry/Amt", "entry_sign": "Ntfctn/Ntry/CdtDbtInd",
}  # fmt: skip


def document(kind: str, root: str, body: str) -> str:
    return f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}"><{root}>{body}</{root}></Document>'


def instruction(party: str, reference: str, quantity: int, cash: str, is_held: bool) -> str:
    movement, sign, side, other = ("RECE", "DBIT", "Dlvrg", SELLER) if party == BUYER else ("DELI", "CRDT", "Rcvg", BUYER)
    body = f"""<TxId>{escape(reference)}</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
        <TradDtls><SttlmDt><Dt><DtTm>2020-01-01T00:00:00Z</DtTm></Dt></SttlmDt></TradDtls>
        <FinInstrmId><OthrId><Id>{SECURITY}</Id><Tp><Prtry>name</Prtry></Tp></OthrId></FinInstrmId>
        <QtyAndAcctDtls><SttlmQty><Qty><Unit>{quantity}</Unit></Qty></SttlmQty></QtyAndAcctDtls>
        <SttlmParams><HldInd><Ind>{is_held:d}</Ind></HldInd><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
        <{side}SttlmPties><Pty1><Id><PrtryId><Id>{other}</Id><Issr>check</Issr></PrtryId></Id></Pty1></{side}SttlmPties>
        <SttlmAmt><Amt Ccy="{CURRENCY}">{cash}</Amt><CdtDbtInd>{sign}</CdtDbtInd></SttlmAmt>"""
    return document("sese.023.001.11", "SctiesSttlmTxInstr", body)


def cancellation(party: str, reference: str) -> str:
    movement = "RECE" if party == BUYER else "DELI"
    ids = f"<TxId>{escape(reference)}</TxId><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt>"
    body = f"<AcctOwnrTxId><SctiesSttlmTxId>{ids}</SctiesSttlmTxId></AcctOwnrTxId>"
    return document("sese.020.001.07", "SctiesTxCxlReq", body)


class Gateways:
    def __init__(self, trading: Trading) -> None:
        self.api, self.stopping = trading.api, trading.stopping
        self.cluster, self.record = self.api.cluster, self.api.record
        self.folder, self.files = self.cluster.spare_folder(), itertools.count()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.awaited: dict[tuple[str, str], set[str]] = defaultdict(set)

    def _command(self, party: str, *words: str) -> list[str]:
        profile = self.cluster.dir / f"clients/participants/{HOST[party]}.toml"
        return [self.cluster.binary, *words, "--as", party, "--profile", str(profile)]

    def _restart(self, party: str) -> None:
        if old := self.processes.get(party):
            self.record.add("iso_kill", party=party, had_ended=old.poll())
            old.kill()
            old.wait()
            self._collect()
        (self.folder / party / "inbox").mkdir(parents=True, exist_ok=True)
        with open(self.folder / party / "log", "a") as log:
            command = self._command(party, "iso20022", str(self.folder / party), "--wait-for-writer", "1s")
            self.processes[party] = subprocess.Popen(command, stderr=log)

    def _send(self, party: str, xml: str) -> str:
        draft = self.folder / party / "draft"
        draft.write_text(xml, encoding="utf-8")
        return draft.rename(self.folder / party / f"inbox/{next(self.files):08}.xml").name

    def _collect(self) -> None:
        for party in HOST:
            for file in sorted((self.folder / party).glob("outbox/*.xml")):
                taken = file.rename(self.folder / "taken")
                root = ElementTree.parse(taken).getroot()
                taken.unlink()
                found = {name: root.findtext(".//{*}" + path.replace("/", "/{*}"), "") for name, path in FIELDS.items()}
                found["kind"] = found["kind"][:8]
                status = [it.tag.partition("}")[2] for it in root.iterfind(".//{*}PrcgSts/*")]
                text = "|".join(root[1].itertext())
                self.record.add("iso_message", party=party, status=status, text=text, **found)
                self.awaited[party, found["kind"]].discard(found["reference"] or found["request"] or found["file"])
                if status == ["Rjctd"]:
                    self.awaited[party, "a rejection"].discard(found["reference"])
                if found["kind"] == "sese.025" or (found["kind"], status) == ("sese.024", ["Canc"]):
                    self.awaited[party, "an end"].discard(found["reference"])

    def _play(self, rng: Random, number: int) -> None:
        plot, reference, quantity, file = PLOTS[number % len(PLOTS)], f"réf {number} <&>", 1 + number, ""
        cash = f"{7 * quantity}{'.5' * (plot == 'inexact')}"
        sale = instruction(SELLER, reference, quantity, cash, plot == "released")
        sends = [(SELLER, sale), (BUYER, instruction(BUYER, reference, quantity, cash, False))]
        if plot == "broken":
            file = self._send(SELLER, sale[: rng.randrange(len(sale))])
            self.awaited[SELLER, "admi.007"].add(file)
        elif plot == "cancelled":
            self._send(SELLER, sale)
            self._send(SELLER, cancellation(SELLER, reference))
            self.awaited[SELLER, "sese.027"].add(reference)
        elif plot == "raced":
            for party, xml in sends:
                self._send(party, xml)
            time.sleep(rng.uniform(0, 0.3))
            for party in HOST:
                self._send(party, cancellation(party, reference))
                self.awaited[party, "an end"].add(reference)
        else:
            for party, xml in rng.sample(sends, 2) * (1 + (plot == "repeated")):
                self._send(party, xml)
                self.awaited[party, "sese.025" if plot in SETTLING else "sese.024"].add(reference)
        if plot == "other terms":
            self._send(SELLER, instruction(SELLER, reference, quantity + 1, cash, False))
            self.awaited[SELLER, "a rejection"].add(reference)
        if plot == "released":
            body = f"<Ref><AcctOwnrTxId>{escape(reference)}</AcctOwnrTxId></Ref><HldInd><Ind>false</Ind></HldInd>"
            self._send(SELLER, document("sese.030.001.09", "SctiesSttlmCondsModReq", f"<ReqDtls>{body}</ReqDtls>"))
            self.awaited[SELLER, "sese.031"].add(reference)
        self.record.add("iso_plot", plot=plot, reference=reference, quantity=quantity, cash=cash, file=file)

    def _fund(self) -> None:
        for instrument, party in ISSUER.items():
            for _ in self.api.tries(self.stopping):
                command = self._command(party, "issue", str(10**12), instrument)
                if subprocess.run(command, check=False, capture_output=True).returncode == 0:
                    break

    def _close(self) -> None:
        deadline = time.time() + 90 * self.api.patience
        while any(self.awaited.values()) and time.time() < deadline:
            time.sleep(0.2)
            self._collect()
        for party, process in self.processes.items():
            self.record.add("iso_kill", party=party, had_ended=process.poll())
        at = self.api.pb.ReadAt(at_least=int(time.time() * 1e6))
        for party, instrument in [(BUYER, SECURITY), (SELLER, CURRENCY)]:
            reply = self.api.call(HOST[party], party, "GetBalances", party=party, instrument=instrument, at=at)[0]
            self.record.add("iso_received", party=party, amount=reply and sum(it.amount for it in reply.balances))

    def trade_on(self, rng: Random) -> None:
        while not (self.cluster.has_new_format and self.cluster.has_new_client):
            if self.stopping.wait(1):
                return
        self._fund()
        with contextlib.ExitStack() as ending:
            for party in HOST:
                self._restart(party)
                ending.callback(lambda party: self.processes[party].kill(), party)
            for number in itertools.count():
                if self.stopping.wait(rng.uniform(0, 0.2)):
                    break
                self._play(rng, number)
                self._collect()
                if number % 25 == 24:
                    time.sleep(rng.uniform(0, 0.1))
                    self._restart(rng.choice(list(HOST)))
            self._close()
