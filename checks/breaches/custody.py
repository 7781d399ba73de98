"""What the scripts from 10800 share: a consortium with a bond, and calls under any token."""

import base64
import hmac
import http.client
import json
import os
import resource
import threading
import time
from collections import Counter

from bulk import many
from gateway import headed
from harness import FAR, Cluster, leg, outcome

CONTROL = os.environ.get("CONTROL") == "1"


def consortium(*more, settings=""):
    c = Cluster({name: 1 for name in ("central-bank", "registrar", "bank-a", "bank-b", *more)}, settings, sequencers=4)
    c.up()
    return c


def token(c, node, **rights):
    """As docs/integrate/api.md says to make one."""
    with open(f"{c.dir}/nodes/{node}/keys/token.key") as file:
        key = bytes.fromhex(file.read().strip())
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = dict(iss="harbourline", aud="harbourline.v1.Ledger", exp=FAR // 10**6, jti=os.urandom(6).hex(), **rights)
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return signed + "." + text(hmac.digest(key, signed.encode(), "sha256"))


def call_with(c, node, bearer, path, **body):
    for _ in range(50):
        link = http.client.HTTPSConnection(c.api_at[node][0], context=c.tls, timeout=30)
        link.request("POST", "/v1/" + path, json.dumps(body), {"authorization": "Bearer " + bearer})
        answer = json.load(link.getresponse())
        link.close()
        if not answer.get("error", {}).get("retryable"):
            break
        time.sleep(0.2)
    return answer


def ok(answer):
    assert "error" not in answer, answer
    return answer


def open_account(c, name):
    party = name.split("/")[0]
    return ok(c.call(party, "set-account", party=party, account=name, state="STATE_OPEN"))


def issue(c, account, amount, instrument="XS1", issuer="registrar"):
    if account.split("/")[0] != issuer:
        c.grant(account.split("/")[0], issuer, instrument, 2**63 - 1)
    return c.settle(issuer, "issue-" + os.urandom(6).hex(), leg(issuer, account, amount, instrument, kind="KIND_ISSUE"))


def cap(process, mebibytes):
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (mebibytes << 20, mebibytes << 20))


def peak(process):
    """In MiB."""
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def add_clients(c, host, count):
    """Returns the profile for all of that node's parties."""
    with open(c.root + "/parties.csv", "w") as file:
        file.write("name,host\n" + "".join(f"client-{n},{host}\n" for n in range(count)))
    c.cli("govern", "add-parties", c.root + "/parties.csv")
    return f"{c.dir}/clients/participants/{host}.toml"


def announce(c, numbers):
    """Coupons that are due tomorrow."""
    terms = {"kind": "KIND_COUPON", "instrument": "XS1", "currency": "EUR", "rate": {"numerator": 1, "denominator": 40}, "record_at": FAR, "pay_from": FAR}
    many(c, "registrar", "announce-event", [dict(party="registrar", event_id=f"XS1-C{n}", **terms) for n in numbers], 10)


def holds(number, count):
    """A sese.030 of bank-a, with so many holds."""
    hold = "\n<ReqDtls><Ref><AcctOwnrTxId>T-%d-%d</AcctOwnrTxId></Ref><HldInd><Ind>true</Ind></HldInd></ReqDtls>"
    requests = "".join(hold % (number, n) for n in range(count)).ljust(100 * len(hold % (number, 10)))
    body = f"<SctiesSttlmCondsModReq><SfkpgAcct><Id>bank-a</Id></SfkpgAcct>{requests}</SctiesSttlmCondsModReq>"
    return headed(f"M-{number}", "sese.030.001.09", f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.09">{body}</Document>')


def trades_during(c, work):
    """bank-a pays bank-b twenty times a second meanwhile. Returns how often each outcome came, and the longest wait."""
    outcomes, waits, done = Counter(), [0.0], threading.Event()

    def pay():
        while not done.wait(0.05):
            began, link = time.time(), c.connect("bank-a")
            c.send(link, "bank-a", "submit", {"submitter": "bank-a", "trade_id": os.urandom(8).hex(), "legs": [leg("bank-a", "bank-b", 1)], "wait": True})
            outcomes[outcome(json.load(link.getresponse()))] += 1
            waits.append(time.time() - began), link.close()

    thread = threading.Thread(target=pay)
    thread.start()
    try:
        work()
    finally:
        done.set(), thread.join()
    return dict(outcomes), max(waits)


def processor_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
