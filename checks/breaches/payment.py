"""A funded payment of 100 from bank-a to bank-b, which bank-a has put on hold."""

import json

from harness import FAR, leg, until

NAME = {"party": "bank-a", "coordinator": "bank-a", "trade_id": "t"}


class HeldPayment:
    def __init__(self, c):
        self.c, side = c, {"legs": [leg("bank-a", "bank-b", 100)], "settle_by": FAR}
        c.fund("bank-a", 100)
        assert "error" not in c.call("bank-a", "instruct", **NAME, **side)
        assert "error" not in c.call("bank-a", "coordinate", coordinator="bank-a", trade_id="t", sides=["bank-a", "bank-b"], settle_by=FAR)
        assert self.amend(hold="HOLD_ON", change_id="first")["revision"] == 1
        assert "error" not in c.call("bank-b", "instruct", **dict(NAME, party="bank-b"), **side)

    def amend(self, **change):
        """At bank-a's last replica."""
        return self.c.call("bank-a", "amend-instruction", -1, **NAME, **change)

    def amend_once(self, **change):
        """At its first replica, with no retry."""
        link = self.c.connect("bank-a")
        self.c.send(link, "bank-a", "amend-instruction", dict(NAME, **change))
        answer = json.load(link.getresponse())
        link.close()
        return answer

    def settles(self):
        return until(lambda: self.c.balance("bank-b") == 100, 10)
