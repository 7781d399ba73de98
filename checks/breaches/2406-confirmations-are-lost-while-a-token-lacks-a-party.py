#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a sese.023 is answered by a "sese.025 for each part that settles", the gateway "takes a renewed token from
its profile", and where history goes unreported it stops, or says so with GAPS.
A gateway with --all has taken an instruction of fund-a. It is restarted with a token that lacks fund-a, by mistake, and runs on without a
word. The trade settles. The token is put right, and the gateway serves fund-a again. No sese.025 or camt.054 for the trade ever comes,
and no GAPS, although the node has all of its history. (The feed stops if a token drops a party, and needs --accept-gaps if one adds it.)
Cause: `Place` in crates/iso20022/src/state.rs has one offset for all parties and does not say for which, so `follow` in reports.rs moves
it past whatever the present token does not read. `Session::open` compares only the participant's name.
CONTROL=1 has both parties in the second token too."""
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


def write_profile(c, path, node, *words):
    """The node's profile, with a new token for these parties."""
    token = json.loads(c.cli("token", f"{c.dir}/nodes/{node}/node.toml", *words, "--json"))["token"]
    text = open(f"{c.dir}/clients/participants/{node}.toml").read()  # noqa: SIM115
    with open(path + ".new", "w") as file:
        file.write(re.sub('(?m)^token = ".*"', f'token = "{token}"', text))
    os.rename(path + ".new", path)
    return token


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("govern", "add-party", "fund-a", "--host", "bank-a")
    c.cli(*["mandate", "grant", "central-bank", "EUR", "--limit", "500", "--as", "fund-a"])
    c.cli(*["issue", "500", "EUR", "--to", "fund-a", "--as", "central-bank"])
    c.fund("bank-b", 100, "XS1", "registrar")
    profile, both = c.dir + "/clients/participants/gateway.toml", ["--act", "bank-a", "--act", "fund-a"]
    write_profile(c, profile, "bank-a", *both)
    buyer, seller = Gateway(c, "bank-a", "--all", "--profile", profile), Gateway(c, "bank-b")
    buyer.put(sese023("P-1", "fund-a", "bank-b", "RECE", 100, day(), cash=500))
    assert until(lambda: buyer.got("sese.024", "AckdAccptd", party="fund-a"), 20)

    def renew(words):
        c.kill(buyer.name, number=signal.SIGTERM)
        write_profile(c, profile, "bank-a", *words)
        try:
            buyer.start()
        except AssertionError:
            pass  # It may refuse the token.

    renew(both if os.environ.get("CONTROL") else both[:2])
    seller.put(sese023("S-1", "bank-b", "fund-a", "DELI", 100, day(), cash=500))
    assert until(lambda: seller.got("sese.025", "<Cd>TRAD<"), 20)
    time.sleep(3)
    renew(both)
    is_told = lambda: buyer.got("sese.025", "P-1", party="fund-a") or buyer.got("admi.007", "GAPS", party="fund-a")
    if not until(is_told, 20) and buyer.process.poll() is None:
        raise Broken("P-1 has settled for EUR 500, and fund-a's outbox has no sese.025, {} camt.054 and no GAPS, while its gateway runs".format(len(buyer.got("camt.054", "DBIT", party="fund-a"))))
    return "fund-a was told"


run(scenario)
