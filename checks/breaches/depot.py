"""What the scripts about accounts, events and claims share."""
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from disaster import copy_disks, go_on_from_the_copies
from harness import BINARY, FAR, Cluster, leg, until

CONTROL = os.environ.get("CONTROL") == "1"
SECOND = 10**6


def ledger(*banks, settings="", twins=()):
    """The central bank issues EUR, and the registrar the bond XS1."""
    names = ("central-bank", "registrar", *banks)
    return Cluster({name: 1 + (name in twins) for name in names}, settings, sequencers=4)


def ok(answer):
    assert "error" not in answer, answer
    return answer


def give(c, account, amount, instrument="EUR", **more):
    """Issues to an account, which is opened first if it is a sub-account."""
    party, issuer = account.split("/")[0], "central-bank" if instrument == "EUR" else "registrar"
    if "/" in account:
        ok(c.call(party, "set-account", party=party, account=account, state="STATE_OPEN"))
    if party != issuer and (party, issuer, instrument) not in c.granted:
        c.grant(party, issuer, instrument)
    return c.settle(issuer, f"give-{os.urandom(6).hex()}", leg(issuer, account, amount, instrument, kind="KIND_ISSUE", **more))


def holds(c, account, instrument="EUR"):
    party = account.split("/")[0]
    answer = ok(c.call(party, "balances", party=party, account=account, instrument=instrument))
    return sum(int(line["amount"]) for line in answer["balances"])


def coupon(c, id, record_at, pay_from=None, rate=(1, 1), instrument="XS1", **more):
    return c.call("registrar", "announce-event", party="registrar", event_id=id, kind="KIND_COUPON", instrument=instrument, currency="EUR",
                  rate={"numerator": rate[0], "denominator": rate[1]}, record_at=record_at, pay_from=pay_from or record_at, **more)


def event(c, party, id):
    """As the party sees it, or None if its node does not know it."""
    answer = c.call(party, "events", party=party, issuer="registrar", event_id=id)
    return None if answer.get("error", {}).get("code") == "UNKNOWN_EVENT" else ok(answer)["events"][0]


def mature(c, seconds, price="100/1", instrument="XS1"):
    at = int(time.time()) + seconds
    c.cli("govern", "set-maturity", instrument, "--at", time.strftime("%FT%TZ", time.gmtime(at)), "--currency", "EUR", "--price", price)
    return at * SECOND


def redemption(c, id, instrument="XS1", **more):
    return c.call("registrar", "announce-event", party="registrar", event_id=id, kind="KIND_REDEMPTION", instrument=instrument, **more)


def claims(c, party, id):
    """Each is a seller, a buyer, a quantity and the cash."""
    listed = json.loads(c.cli("events", "claims", id, "--as", party, "--json"))["claims"]
    return sorted((it["seller"], it["buyer"], it["quantity"], it["cash"]) for it in listed)


def instruct(c, party, coordinator, id, *legs, **more):
    return ok(c.call(party, "instruct", party=party, coordinator=coordinator, trade_id=id, legs=legs, **{"settle_by": FAR, **more}))


def coordinate(c, coordinator, id, *sides):
    return ok(c.call(coordinator, "coordinate", coordinator=coordinator, trade_id=id, sides=sides, settle_by=FAR))


def instruction(c, party, coordinator, id):
    return ok(c.call(party, "instruction", party=party, coordinator=coordinator, trade_id=id))


def open_instructions(c, party):
    """In short: each one's event or id, its state, and what it waits for."""
    listed = ok(c.call(party, "instructions", party=party)).get("instructions", [])
    return [(it.get("event_id") or it["trade_id"], it["state"], [one["kind"] for one in it.get("waiting_for", [])]) for it in listed]


def sleep_past(offset, more=0.0):
    time.sleep(max(0, offset / SECOND + more - time.time()))


def rotate(c, member, loses_seed=False):
    """A rotation in the manual's two steps. If it loses the seed, the member's files are left as they were before."""
    home, announced = f"{c.dir}/nodes/{member}/", c.root + "/announced.keys"
    shutil.copy(home + "keys/seed", c.root + "/seed")
    with open(announced, "w") as file:
        subprocess.run([BINARY, "new-keys", home + "node.toml"], stdout=file, stderr=subprocess.DEVNULL, check=True)
    c.cli("govern", "rotate-keys", member, "--to", announced)
    if loses_seed:
        shutil.copy(c.root + "/seed", home + "keys/seed")


def outlive_history(c, *parties):
    """Waits until their nodes have pruned all that has happened so far. With a long history it waits about as long."""
    at = c.now(parties[0]) + 3 * SECOND
    sleep_past(at, 1)
    is_pruned = lambda party: c.call(party, "balances", party=party, at={"exactly": at}).get("error", {}).get("code") == "HISTORY_PRUNED"
    assert until(lambda: all(map(is_pruned, parties)), 30 if CONTROL else 70) or CONTROL, "nothing was pruned"


def expire_in_a_halt(c, party, counterparty, count):
    """So many of the party's offers have their deadline in history that `resume-log` then gives up. Returns an offset before that."""
    deadline = c.now(party) + 14 * SECOND
    terms = {"party": party, "direction": "DIRECTION_DELIVER", "counterparty": counterparty, "instrument": "XS1", "quantity": 1, "settle_by": deadline}

    def offer(numbers):
        link = c.connect(party)
        for n in numbers:
            c.send(link, party, "make-offer", dict(terms, reference=f"S-{n}"))
            ok(json.load(link.getresponse()))

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(offer, [range(first, count, 16) for first in range(16)]))
    sleep_past(deadline, -4)
    before = c.now(party)
    assert before < deadline - 2 * SECOND, "the machine was too slow"
    copy_disks(c)
    give(c, party, 1)
    go_on_from_the_copies(c)
    return before
