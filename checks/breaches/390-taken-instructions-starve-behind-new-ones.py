#!/usr/bin/env python3
"""docs/instructions.md: "New instructions are turned away before those that have been taken go short", and docs/protocol.md: their attempts
"go first, oldest first". Here the cash issuer's node is so slow that it is overloaded. Instructions that were funded, matched and coordinated
with most of their 8 s left get no attempt at all, and fail, while others that were given seconds later are taken, tried and settled.
With CONTROL=1 the node is not slowed."""
from harness import *
import collections


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    c.up()
    c.fund("bank-a", 10**9)
    now, stop, taken, refused = lambda: int(time.time() * 1e6), threading.Event(), {}, []
    legs = [leg("bank-a", "bank-b", 1, memo="m" * 1000)] * 48

    def deal():
        links = {party: c.connect(party) for party in ("bank-a", "bank-b")}
        while not stop.wait(0.05):
            terms = dict(coordinator="bank-b", trade_id="d%x" % random.getrandbits(64), settle_by=(began := now()) + 8_000_000)
            calls = [(party, "instruct", dict(party=party, legs=legs)) for party in links] + [("bank-b", "coordinate", dict(sides=list(links)))]
            for party, path, body in calls:
                c.send(links[party], party, path, {**terms, **body})
                if "error" in (answer := json.load(links[party].getresponse())):
                    refused.append(answer["error"]["code"])
                    break
            else:
                taken[terms["trade_id"]] = began, now(), terms["settle_by"]

    clients = [threading.Thread(target=deal) for _ in range(12)]
    [client.start() for client in clients]
    end = time.time() + 30
    while time.time() < end:
        os.environ.get("CONTROL") == "1" or c.send_signal(signal.SIGSTOP, "central-bank")
        time.sleep(0.2), c.send_signal(signal.SIGCONT, "central-bank"), time.sleep(0.002)
    stop.set(), [client.join() for client in clients], time.sleep(11)

    ends = {id: c.call("bank-b", "instruction", party="bank-b", coordinator="bank-b", trade_id=id) for id in taken}
    first_try = {id: int(end["attempts"][0]["requested_at"]) for id, end in ends.items() if end["attempts"]}
    overtook = lambda at, by: sum(taken[id][0] > at + 1e6 and tried < by - 2e6 for id, tried in first_try.items())
    starved = {id: count for id, (_, at, by) in taken.items() if id not in first_try and (count := overtook(at, by))}
    states = dict(collections.Counter(end["state"][6:] for end in ends.values()))
    if starved:
        raise Broken("%d deals that were taken never got an attempt, while up to %d that were given over 1 s later got one over 2 s before their time. "
                     "Those taken ended as %s, and %d were turned away" % (len(starved), max(starved.values()), states, len(refused)))
    assert "OVERLOADED" in refused or os.environ.get("CONTROL") == "1", "there was no overload"
    return "no deal that was taken starved behind later ones. They ended as %s, and %d were turned away" % (states, len(refused))


run(scenario)
