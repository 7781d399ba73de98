"""What the scripts about the gateway, the import and the feed share."""

import json
import os
import re
import subprocess
from pathlib import Path

import harness
from gateway import sese023, undated

CONTROL = os.environ.get("CONTROL") == "1"


def instruction(reference, own, other, movement, quantity, cash=None, kind="TRAD", more=""):
    """An undated sese.023. `own` and `other` are full names of accounts."""
    party = lambda name: name.split("/")[0]
    text = undated(sese023(reference, party(own), party(other), movement, quantity, "2031-01-01", cash, more))
    text = text.replace(f"<SfkpgAcct><Id>{party(own)}</Id>", f"<SfkpgAcct><Id>{own}</Id>").replace(">TRAD<", f">{kind}<")
    side = "RcvgSttlmPties" if movement == "DELI" else "DlvrgSttlmPties"
    return text.replace(f"</Pty1></{side}>", f"<SfkpgAcct><Id>{other}</Id></SfkpgAcct></Pty1></{side}>")


def cancellation(reference, own, movement, payment="FREE"):
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.07"><SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId>
<TxId>{reference}</TxId><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>{payment}</Pmt></SctiesSttlmTxId></AcctOwnrTxId>
<SfkpgAcct><Id>{own}</Id></SfkpgAcct></SctiesTxCxlReq></Document>"""


def modification(reference, own, hold):
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.09"><SctiesSttlmCondsModReq><SfkpgAcct><Id>{own}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref><HldInd><Ind>{str(hold).lower()}</Ind></HldInd></ReqDtls></SctiesSttlmCondsModReq></Document>"""


def codes(message):
    return re.findall(r"<Cd><Cd>(\w+)</Cd>", message)


def command(c, *words):
    """The exit code, and all that it has printed."""
    done = subprocess.run([harness.BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=100, check=False)
    return done.returncode, (done.stdout + done.stderr).strip()


def holdings(c, party, instrument="XS1"):
    at = {"at_least": c.call(party, "offset", before_change=True)["offset"]}
    lines = c.call(party, "balances", party=party, instrument=instrument, all_accounts=True, at=at)["balances"]
    return {it["owner"]: int(it["amount"]) for it in lines}


def many(messages):
    return "<Messages>\n" + "\n".join(messages) + "\n</Messages>\n"


def told(gateway, party=""):
    """Each message of an outbox with files of many, as its header and document, in the order in which they are to be read."""
    for file in sorted((gateway.folder / "outbox" / party).glob("*.xml")):
        yield from re.findall(r"(<AppHdr.*)\n(<Document.*)\n", file.read_text())


def claims(c, record_at, *parties):
    """Announces a coupon with that record time, and returns each party's claims as (trade, cash)."""
    later = str(c.now("registrar") + 3600 * 10**6)
    c.cli("events", "coupon", "C1", "XS1", "--currency", "EUR", "--rate", "2/1", "--record-at", str(record_at), "--pay-from", later, "--as", "registrar")
    assert all(harness.until(lambda it=it: c.call(it, "events", party=it)["events"], 10) for it in parties)
    listed = (json.loads(c.cli("events", "claims", "C1", "--json", "--as", it))["claims"] for it in parties)
    return [[(it["trade_id"], it["cash"]) for it in lines] for lines in listed]


def limited_profile(c, party, **quota):
    """Call it before the node starts. Returns a profile whose token names the party, and so has that quota."""
    settings, profile = Path(c.dir, f"nodes/{party}/node.toml"), Path(c.dir, "clients/desk.toml")
    for name, value in quota.items():
        settings.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", settings.read_text(), count=1))
    token = c.cli("token", settings, "--act", party).split()[0]
    profile.write_text(Path(c.dir, f"clients/{party}.toml").read_text().replace(c.setting(f"clients/{party}.toml", "token"), token))
    return str(profile)


def book_sales(c, count):
    """bank-a sells bonds to bank-b so many times, free of payment. Both book with their participants' profiles."""
    for party, other, direction in ("bank-a", "bank-b", "deliver"), ("bank-b", "bank-a", "receive"):
        rows = "".join(f"R-{n},{party},{direction},{other},XS1,{n + 1}\n" for n in range(count))
        Path(c.root, "rows.csv").write_text("reference,account,direction,counterparty,instrument,quantity\n" + rows)
        c.cli("offers", "book", c.root + "/rows.csv", "--settle-within", "1h", "--profile", f"{c.dir}/clients/participants/{party}.toml")
