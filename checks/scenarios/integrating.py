"""Scenarios about the Java client, imports, the ISO 20022 gateway over HTTPS, and a netting agent that is away."""

import http.client
import json
import shutil
import signal
import ssl
import subprocess
import time
from pathlib import Path
from xml.etree import ElementTree

from dating import set_calendar
from harness import BINARY, Cluster, leg, until
from support import (
    SEQUENCERS,
    SMALL,
    Party,
    ahead,
    bank,
    issue,
    must,
    scenario,
    state,
    storm,
)


@scenario
def java_client_under_faults() -> str:
    """K7. It needs Java and Maven."""
    c, cash, a, _ = bank(SMALL, replicas=2)
    issue(cash, "bank-a", 10**6)
    project, root = Path(__file__).resolve().parents[2], Path(c.root)
    for folder in ("clients/java", "proto"):
        shutil.copytree(project / folder, root / folder, ignore=shutil.ignore_patterns("target"))
    build = ["mvn", "-q", "-DskipTests", "package", "dependency:copy-dependencies"]
    subprocess.run(build, cwd=root / "clients/java", check=True, capture_output=True)
    jars, printed = f"{root}/clients/java/target/*:{root}/clients/java/target/dependency/*", root / "printed"
    with printed.open("w") as output:
        words = ["java", "-cp", jars, str(Path(__file__).with_name("Paying.java")), f"{c.dir}/clients/bank-a.toml"]
        java = c.processes["java"] = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=output, stderr=subprocess.DEVNULL)

    def lines(kind: str) -> list[list[str]]:
        return [line.split()[1:] for line in printed.read_text().splitlines() if line.startswith(kind)]

    assert until(lambda: lines("told"), 90), printed.read_text()
    storm(c, 70, ["bank-a", "bank-a-1"] * 3 + ["bank-b", *SEQUENCERS])
    java.stdin.close()
    must(until(lambda: lines("stopped"), 130) and not lines("failed"), "it hung or failed:", lines("failed")[:3])
    whole = [[update["trade_id"], update["status"]] for update in a.history()[0]]
    must(until(lambda: lines("followed") == whole, 20), "it followed", len(lines("followed")), "updates of", len(whole))
    told = lines("told")
    must({name: got for name, got, _ in told if got != "STATUS_REFUSED"} == dict(whole[1:]), "its answers differ from the history")
    must(all(read == got for _, got, read in told if got != "STATUS_REFUSED"), "a read was from before an outcome")
    return f"{len(told)} trades, their reads and their stream were right across kills, wipes and pauses"


class Gateway:
    """A party's gateway, which is reached only over HTTPS."""

    def __init__(self, c: Cluster, party: str, port: int) -> None:
        self.c, self.party, self.address = c, party, f"{c.ip}:{port}"
        self.token = c.setting(f"clients/{party}.toml", "token")
        self.messages: dict[str, ElementTree.Element] = {}
        self.restart()

    def restart(self) -> None:
        c, name = self.c, f"gateway-{self.party}"
        if name in c.processes:
            c.kill(name)
        words = [BINARY, "iso20022", f"{c.root}/{name}", "--as", self.party, "--dir", c.dir, "--listen", self.address]
        words += ["--certificate", f"{c.root}/gateway.pem", "--key", f"{c.root}/gateway.key"]
        c.processes[name] = subprocess.Popen(words, stderr=subprocess.DEVNULL)
        assert until(lambda: self.call("GET", "outbox", self.token)[0] == 200, 30), "the gateway does not serve"

    def call(self, method: str, path: str, token: str, body: str | None = None) -> tuple[int, bytes]:
        trust = ssl.create_default_context(cafile=f"{self.c.root}/gateway.pem")
        link = http.client.HTTPSConnection(self.address, context=trust, timeout=30)
        try:
            link.request(method, f"/v1/{self.party}/{path}", body, {"authorization": f"Bearer {token}"} if token else {})
            reply = link.getresponse()
            return reply.status, reply.read()
        except OSError:
            return 0, b""
        finally:
            link.close()

    def values(self, kind: str, path: str) -> list[str]:
        """Takes all that is in the outbox, and returns this element of every message of this kind that has come so far."""
        for name in json.loads(self.call("GET", "outbox", self.token)[1])["messages"]:
            self.messages[name] = ElementTree.fromstring(self.call("GET", f"outbox/{name}", self.token)[1])
            self.call("DELETE", f"outbox/{name}", self.token)
        roots = [root for name, root in sorted(self.messages.items()) if name.endswith(f".{kind}.xml")]
        return [it.text or "" for root in roots for it in root.iterfind(".//{*}" + path.replace("/", "/{*}"))]


def instruction(party: str, reference: str) -> str:
    """Bank B sells 100 of the bond to bank A for 1,001, in parts if need be."""
    movement, sign, side, other = ("RECE", "DBIT", "Dlvrg", "bank-b") if party == "bank-a" else ("DELI", "CRDT", "Rcvg", "bank-a")
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>{reference}</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
        <TradDtls><SttlmDt><Dt><Dt>2031-03-01</Dt></Dt></SttlmDt></TradDtls>
        <FinInstrmId><OthrId><Id>XS1</Id><Tp><Prtry>name</Prtry></Tp></OthrId></FinInstrmId>
        <QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>100</FaceAmt></Qty></SttlmQty></QtyAndAcctDtls>
        <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp><PrtlSttlmInd>PART</PrtlSttlmInd></SttlmParams>
        <{side}SttlmPties><Pty1><Id><PrtryId><Id>{other}</Id><Issr>check</Issr></PrtryId></Id></Pty1></{side}SttlmPties>
        <SttlmAmt><Amt Ccy="EUR">1001</Amt><CdtDbtInd>{sign}</CdtDbtInd></SttlmAmt></SctiesSttlmTxInstr></Document>"""


@scenario
def gateways_settle_in_parts_over_https() -> str:
    """D24, D25. It needs `openssl`. The calendar's first date begins with the ledger, so its statements have the funding too."""
    c, cash, _, _ = bank(more={"registrar": 1})
    words = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:{c.ip}"
    subprocess.run([*words.split(), "-keyout", "gateway.key", "-out", "gateway.pem"], cwd=c.root, check=True, capture_output=True)
    issue(cash, "bank-a", 5000)
    c.fund("bank-b", 40, "XS1", "registrar")
    set_calendar(c, (opens := ahead(0), ahead(900)))
    buyer, seller = Gateway(c, "bank-a", 8443), Gateway(c, "bank-b", 8444)

    reader = c.cli("token", f"{c.dir}/nodes/bank-a/node.toml", "--read", "bank-a").split()[0]
    for token, refusal in [("", 401), (seller.token, 401), (reader, 403)]:
        got = buyer.call("POST", "inbox", token, instruction("bank-a", "unwanted"))[0]
        must(got == refusal, "an instruction with a wrong token got", got, "and not", refusal)
    listings = [buyer.call("GET", "outbox", token)[0] for token in ("", seller.token, reader)]
    must(listings == [401, 401, 200], "the outbox answered", listings)

    for gateway in (seller, buyer):
        must(gateway.call("POST", "inbox", gateway.token, instruction(gateway.party, "t1"))[0] == 202, "it was not accepted")
        gateway.restart()
    must(until(lambda: c.balance("bank-a", "XS1") == 40, 30), "the first part did not settle")
    buyer.restart()
    c.settle("registrar", "rest", leg("registrar", "bank-b", 70, "XS1", kind="KIND_ISSUE"))
    seller.restart()
    must(until(lambda: c.balance("bank-a", "XS1") == 100, 30), "the rest did not settle")
    set_calendar(c, (opens, ahead(2)), (ahead(3), ahead(900)))
    for gateway, bonds, euros in [(buyer, "100", ["0", "3999"]), (seller, "10", ["0", "1001"])]:
        for kind, path, expected in [
            ("sese.025", "SttldQty/Qty/FaceAmt", ["40", "60"] if gateway is buyer else ["40", "40", "70", "60"]),
            ("sese.025", "SttldAmt/Amt", ["400", "601"]),
            ("semt.002", "AggtBal/Qty/Qty/Qty/FaceAmt", [bonds]),
            ("semt.017", "PstngQty/Qty/FaceAmt", ["40", "60"] if gateway is buyer else ["40", "40", "70", "60"]),
            ("camt.053", "Bal/Amt", euros),
            ("camt.053", "Ntry/Amt", ["5000", "400", "601"] if gateway is buyer else ["400", "601"]),
        ]:
            until(lambda: gateway.values(kind, path) == expected, 70)  # noqa: B023 (it is called at once)
            must(gateway.values(kind, path) == expected, gateway.party, kind, path, "is", gateway.values(kind, path))
    must("unwanted" not in buyer.values("sese.024", "AcctOwnrTxId"), "an instruction with a wrong token was taken")
    return "wrong tokens opened nothing, accepted messages outlasted kills, and confirmations and statements had both parts"


@scenario
def an_unquoted_amount_is_refused() -> str:
    """G16"""
    c, _, _, _ = bank()
    file = Path(c.root, "positions.csv")
    for amount, imported in [("12,34,567", 0), ("1,500", 0), ("1,5", 0), ("1,23456", 0), ("1234567", 1234567)]:
        file.write_text(f"owner,instrument,amount,note,desk,source\nbank-a,EUR,{amount}\n")
        said = c.cli("import", str(file), "--as", "central-bank", check=False)
        must(c.balance("bank-a", at_least=ahead(0)) == imported, amount, "was imported as", c.balance("bank-a"), said)
    return "no amount that runs into the next column was imported"


@scenario
def a_silent_agent_delays_only_netting() -> str:
    """I59"""
    c, cash, a, b = bank('netting_agent = "agent"', more={"agent": 1})
    issue(cash, "bank-a", 10)

    def owes(name: str, payer: Party, payee: Party, amount: int) -> None:
        terms = {"settle_by": ahead(900), "netting": True}
        for side in (a, b):
            side.instruct("bank-a", name, leg(payer.name, payee.name, amount), **terms)
        a.coordinate(name, "bank-a", "bank-b", **terms)

    def settles(name: str) -> None:
        must(until(lambda: state(a.instruction("bank-a", name)) == "SETTLED", 60), name, a.instruction("bank-a", name))

    for turn, delay in enumerate([0, 0.9, 1.0, 1.1, 1.2, 1.5]):
        owes(f"there-{turn}", a, b, 500)
        owes(f"back-{turn}", b, a, 500)
        time.sleep(delay)
        c.send_signal(signal.SIGSTOP, "agent")
        owes(f"funded-{turn}", a, b, 1)
        settles(f"funded-{turn}")
        if turn % 2:
            c.send_signal(signal.SIGCONT, "agent")
        else:
            c.kill("agent")
            c.wipe("agent")
            c.up("agent")
        settles(f"there-{turn}")
        settles(f"back-{turn}")
    must(c.balance("bank-a") == 4, "bank-a is left with", c.balance("bank-a"))
    return "funded trades settled while the agent was frozen, and six rings settled once it had woken or been wiped"
