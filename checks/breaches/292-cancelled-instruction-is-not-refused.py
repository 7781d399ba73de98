#!/usr/bin/env python3
"""docs/instructions.md, Waiting: once an instruction is cancelled, `GetTrade` says REFUSED to a coordinator that gives an expiry
which has passed. But if the cancellation overtakes the node's own attempt, it says UNKNOWN for a moment, which tells a client to send again.
With CONTROL=1 no side instructs, so there is no attempt."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1, "bank-c": 1})
    c.up()
    c.fund("bank-c", 10**6)
    one, end, judged, delay = leg("bank-c", "bank-b", 1), time.time() + 60, 0, 0.002
    while time.time() < end and judged < 400:
        name, by = dict(coordinator="bank-a", trade_id="d%x" % random.getrandbits(64)), int((time.time() + 60) * 1e6)
        for side in ("bank-b", "bank-c") if not os.environ.get("CONTROL") else ():
            c.call(side, "instruct", party=side, legs=[one], settle_by=by, **name)
        coordinating, *links = [c.connect("bank-a", replica) for replica in (0, 0, 1)]

        def ask(link, path, **body):
            c.send(link, "bank-a", path, dict(party="bank-a", **body))
            return json.load(link.getresponse())

        c.send(coordinating, "bank-a", "coordinate", dict(sides=["bank-b", "bank-c"], settle_by=by, **name))
        time.sleep(delay)
        status = ask(links[0], "cancel-instruction", **name)
        coordinating.getresponse().read()
        # It keeps to the last moment at which a cancellation still wins, when the attempt is already on its way.
        is_in_time = status.get("state") == "STATE_CANCELLED" or status.get("error", {}).get("code") == "UNKNOWN_INSTRUCTION"
        delay = min(delay * (1.2 if is_in_time else 0.8), 0.1)
        for link in links * 2 if status.get("state") == "STATE_CANCELLED" else ():
            at = int(status["offset"])
            answer = ask(link, "trade", submitter="bank-a", trade_id=name["trade_id"], expires_at=at - 10**6, min_offset=at)
            judged += "error" not in answer
            if "error" not in answer and answer["status"] != "STATUS_REFUSED":
                raise Broken("the instruction was cancelled by offset %d, and with an expiry that had passed its coordinator was told %s at %s" % (at, outcome(answer), answer["offset"]))
    assert judged >= 20, "too few cancellations came in time"
    return "%d answers about cancelled instructions all said REFUSED" % judged


run(scenario)
