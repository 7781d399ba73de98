#!/usr/bin/env python3
"""docs/integrate/iso20022.md: without its folder `state` the gateway "repeats what the node's history has", and it "stops with
HISTORY_PRUNED if it was away for longer than that history". docs/integrate/api.md: a stream that needs pruned history fails with
"the `earliest_offset` that works".
A bank has used its node for longer than its history (here 4 s): it was paid, and later made and cancelled an offer. It now starts a
gateway for the first time, which ends within a second with HISTORY_PRUNED, although it was never away.
Cause: `updates_until` in crates/participant/src/snapshot/queries/history.rs and `changes` in update_page.rs each name only their own
mark, for one party. So a stream from that `earliest_offset` fails again, at the mark of the offers' changes, or with --all at the next
party's. `keep_reporting` in crates/iso20022/src/reports.rs counts the gateway as new only while its offset is zero, so for one skip.
CONTROL=1 leaves the offer out."""
from harness import *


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
        return open(self.folder + ".log").read()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{int(self.count):06d}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (open(folder + name).read() for name in names) if all(it in text for it in texts)]


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.S).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    c.fund("bank-a", 40, "XS1", "registrar")
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        c.cli(*["offer", "deliver", "5", "XS1", "--to", "registrar", "--reference", "old", "--settle-within", "1d", "--as", "bank-a"])
        c.cli(*["offers", "cancel", "old", "--as", "bank-a"])
    assert until(lambda: int(c.call("bank-a", "updates", party="bank-a")["pruned_through"]), 60)
    time.sleep(12)
    gateway = Gateway(c, "bank-a")
    time.sleep(3)
    gateway.put(sese023("S-1", "bank-a", "registrar", "DELI", 10, day()))
    if not until(lambda: gateway.got("sese.024", "S-1"), 10):
        assert gateway.process.poll() is not None, gateway.log()
        raise Broken("a new gateway has ended with {}: {}".format(int(gateway.process.poll()), " ".join(gateway.log().splitlines()[-2:])))
    return "the new gateway serves"


run(scenario)
