#!/usr/bin/env python3
"""docs/integrate/api.md: `REFUSED` "is final only if no send had a later expiry, so give the same one in every send, or none in any. A call without an expiry is refused only
once the node has closed the id in the log". And: "one id of one submitter has one outcome for ever".

Nothing fails. A Python program coordinates a trade and gives no expiry. The sides are late, so after 30 s it is told `refused`, with the advice to take a new id. The sides
then instruct, the very same call is made again, and the trade commits. `harbourline coordinate` does the same.

The cause: the node closes an id only if the request has no expiry, but the libraries always put in one of their own, and a new one for each call (`_hand_in` in the Python
client, `give_time` in client/src/trades.rs, `sendWithDefaultExpiry` in Java). They pass a refusal at that expiry on as final. With CONTROL=1 the same calls are made in plain JSON."""
from harness import *

sys.path.insert(0, "clients/python")
from harbourline import Client


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 200)
    client, sides, told = Client.from_profile(c.dir + "/clients/central-bank.toml"), ["bank-a", "bank-b"], {}
    ways = {
        "python": lambda id: client.coordinate(id, sides).status,
        "command": lambda id: json.loads(c.cli("coordinate", "--as", "central-bank", "--id", id, *sides, "--json", check=False).splitlines()[0])["status"],
    }

    def in_json(id):
        link = c.connect("central-bank")
        link.sock.settimeout(60)
        c.send(link, "central-bank", "coordinate", {"coordinator": "central-bank", "trade_id": id, "sides": sides, "wait": True})
        return outcome(json.load(link.getresponse())).split()[0].lower()

    if os.environ.get("CONTROL"):
        ways = {"json": in_json}

    def twice(id):
        first = ways[id](id)
        for party in sides:
            c.call(party, "instruct", party=party, coordinator="central-bank", trade_id=id, legs=[leg("bank-a", "bank-b", 100)])
        told[id] = first, ways[id](id)

    jobs = [threading.Thread(target=twice, args=[id]) for id in ways]
    [it.start() for it in jobs], [it.join() for it in jobs]
    assert [first for first, _ in told.values()] == ["refused"] * len(ways), told
    if any(again == "committed" for _, again in told.values()):
        raise Broken(f"one call without an expiry had two outcomes: {told}")
    return "the refusal is final"


run(scenario)
