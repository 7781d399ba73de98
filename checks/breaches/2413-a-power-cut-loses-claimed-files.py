#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A kill at any moment loses no message", and after a power cut only "the last files may be empty until it
has started again".
Twenty instructions are safely on the disk, in the inbox. The power fails just as the gateway has moved them into a new folder
`inbox/.claim-N`. Some of the moves have reached the disk, and the folder's own name has not. Those instructions are gone, with no answer.
It takes a file system that gives only what POSIX promises, as in 118. One that commits names in order, as ext4 does, is safe.
Cause: `Inbox::claim` in crates/iso20022/src/inbox.rs moves files into the new folder before it has synced the inbox.
CONTROL=1 has names reach the disk in order. Needs a C compiler, for checks/breaches/power.py."""
from harness import *

sys.path.append("checks/breaches")
import power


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


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


class Machine(power.Cluster):
    """Only the gateway's inbox and state lose power."""
    start, cli = Cluster.start, Cluster.cli

    def disk_of(self, path):
        return "gateway" if "/gateway/inbox" in path or "/gateway/state" in path else "shared"


def scenario():
    c = Machine({"registrar": 1, "bank-b": 1}, sequencers=4, ordered=bool(os.environ.get("CONTROL")))
    c.up()
    folder = c.root + "/gateway"
    for name in "inbox", "outbox", "state":
        os.makedirs(folder + "/" + name)

    def start(*faults):
        c.faults("gateway", *faults)
        words = [BINARY, "iso20022", folder, "--dir", c.dir, "--as", "bank-b"]
        c.processes["gateway"] = subprocess.Popen(words, env=c.env("gateway"), stderr=subprocess.DEVNULL)

    def unanswered():
        texts = "".join(open(folder + "/outbox/" + name).read() for name in os.listdir(folder + "/outbox") if name.endswith(".xml"))  # noqa: SIM115
        return [it for it in references if f">{it}<" not in texts]

    for turn in range(12):
        references = [f"S-{turn}-{n}" for n in range(20)]
        for reference in references:
            with open(f"{folder}/inbox/{reference}.xml", "w") as file:
                file.write(sese023(reference, "bank-b", "registrar", "DELI", 100, day(3)))
        start("sync */inbox/* kill 1")
        until(lambda: c.processes["gateway"].poll() is not None or not unanswered(), 20)
        c.cut("gateway", loss=0.5)
        start()
        if not until(lambda: not unanswered(), 15):
            assert c.processes["gateway"].poll() is None
            raise Broken("after the power cut, {} of 20 instructions are unanswered, the node says {} of the first, and the inbox has {}".format(len(unanswered()), outcome(c.call("bank-b", "offer", party="bank-b", reference=unanswered()[0])), os.listdir(folder + "/inbox")))
        c.kill("gateway")
        c.write_back()
    return "no instruction was lost in 12 cuts"


run(scenario)
