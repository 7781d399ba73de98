"""bank-b sells 40 bonds to bank-a, in a trade of three sides in which bank-c pays bank-a. A coupon's record time passes while that is open."""
import json
import time

from harness import FAR, Cluster, leg, until

LEGS = [leg("bank-b", "bank-a", 40, "XS1"), leg("bank-a", "bank-b", 3980), leg("bank-c", "bank-a", 3980)]


def claims(instructing, dated):
    """Returns the cash that each of seller and buyer is told is owed, and the state of its instruction at the record time."""
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar"), c.fund("registrar", 10_000)
    key, date = {"coordinator": "bank-a", "trade_id": "sale"}, c.now("bank-a")
    for party in instructing:
        legs = [it for it in LEGS if party in (it["sender"], it["receiver"])]
        assert "error" not in c.call(party, "instruct", party=party, **key, legs=legs, settle_by=FAR, settle_from=date * (party in dated))
    assert "error" not in c.call("bank-a", "coordinate", **key, sides=["bank-a", "bank-b", "bank-c"], settle_by=FAR)
    time.sleep(3)
    at, states = c.now("registrar"), {party: c.call(party, "instruction", party=party, **key)["state"] for party in ("bank-b", "bank-a")}
    terms = {"instrument": "XS1", "currency": "EUR", "rate": {"numerator": 5, "denominator": 1}, "record_at": at, "pay_from": at}
    assert "error" not in c.call("registrar", "announce-event", party="registrar", event_id="C1", kind="KIND_COUPON", **terms)
    assert until(lambda: c.balance("bank-b") == 500, 10), "the seller was not paid for all of its 100 bonds"
    return {party: sum(it["cash"] for it in json.loads(c.cli("events", "claims", "C1", "--as", party, "--json"))["claims"]) for party in states}, states
