#!/usr/bin/env python3
"""docs/integrate/iso20022.md: if the ledger gives up commits, "With --accept-gaps it goes on", and "Each date's close brings semt.002,
semt.017 and camt.053".
The ledger halts with LOG_LOST, and a day's close passes before governance resumes it. (Without a calendar, midnight in UTC will do.) From
then on the gateway drops its connection and starts again four times a second, and a restart does not help. No later date gets
its whole statements. Instructions and holds get a few milliseconds in each round, so they take seconds, or go unanswered.
Cause: the close is an offset in the abandoned range, so `Run::balances` in crates/iso20022/src/statements.rs gets OFFSET_ABANDONED.
`is_own_trouble` (lib.rs) makes `send_statements` keep the order, and `Session::run` turns the problem into `Moved`, which begins a new
session that meets the same order. `harbourline statement` fails for that date and the next, for the same reason.
CONTROL=1 has the day close after the ledger has gone on."""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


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


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    json.dump({"days": listed}, file := open(c.root + "/calendar.json", "w")), file.close()  # noqa: SIM115
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"registrar": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    gateway, now = Gateway(c, "bank-b", "--as", "bank-b", "--accept-gaps"), time.time()
    first = now + (30 if os.environ.get("CONTROL") else 6)
    set_calendar(c, (day(), now - 100, first), (day(1), first, now + 33), (day(2), now + 33, now + 36), (day(3), now + 36, now + 7200))
    time.sleep(1)
    copy_disks(c)
    go_on_from_the_copies(c)
    assert time.time() < now + 30, "too slow"
    time.sleep(now + 37 - time.time())
    c.kill(gateway.name)
    gateway.start()

    for n in range(10):
        gateway.put(sese023(f"S-{n}", "bank-b", "registrar", "DELI", 100, day(3)))
        gateway.put(sese030(f"H-{n}", f"S-{n}", "bank-b", "<HldInd><Ind>true</Ind></HldInd>"))
    holds, statements = lambda: len(gateway.got("sese.031")), lambda: len(gateway.got("semt.002", f"<Dt>{day(2)}<"))
    time.sleep(20)
    sessions = gateway.log().count("is running")
    if holds() < 10 or not statements() or sessions > 20:
        raise Broken(f"in 20 s after a restart the gateway has begun afresh {sessions} times and answered {int(holds())} of 10 holds. A day that began after the "
                     f"ledger went on has {int(statements())} semt.002")
    return "the gateway goes on"


run(scenario)
