#!/usr/bin/env python3
"""Every node dies at once, as in a loss of power. All come back with their disks, the object store and every member too, but for one sequencer of
five. Trades should go on within 30 s with no operator. In fact the four wait for the fifth. SEQUENCERS=3 has two of three come back.
With CONTROL=1 all come back."""
from harness import *


def cluster():
    """$SEQUENCERS is their number. `small-bank` trades with nobody."""
    ip = f"127.{int(random.randrange(20, 250))}.{int(random.randrange(250))}.2"
    more = range(int(os.environ.get("SEQUENCERS", 5)) - 3)
    settings = "".join(f'[[sequencer]]\naddress = "{ip}:{int(12000 + n)}"\nhealth = "{ip}:{int(12100 + n)}"\n' for n in more)
    c = Cluster({"central-bank": 2, "bank-a": 1, "bank-b": 1, "small-bank": 1}, settings, object_server=True)
    c.up()
    c.fund("bank-a", 10**9)
    c.grant("bank-b", "bank-a", "EUR")
    return c


class Payments:
    """Four clients pay from bank-a to bank-b throughout, and note when each payment commits."""

    def __init__(self, c):
        self.c, self.commits = c, []
        for _ in range(4):
            threading.Thread(target=self.pay, daemon=True).start()
        assert self.flow_within(10), "no payment commits even before the fault"

    def pay(self):
        while True:
            try:
                link = self.c.connect("bank-a")
                trade = {"submitter": "bank-a", "trade_id": f"t{random.getrandbits(64):x}", "legs": [leg("bank-a", "bank-b", 1)], "wait": True}
                self.c.send(link, "bank-a", "submit", trade)
                if outcome(json.load(link.getresponse())) == "COMMITTED":
                    self.commits.append(time.time())
                link.close()
            except (OSError, ValueError, http.client.HTTPException):
                pass
            time.sleep(0.05)

    def flow_within(self, seconds):
        before = len(self.commits)
        return until(lambda: len(self.commits) > before + 12, seconds)


def waits(c):
    said = (c.health(node)["waiting_for"] or "" for node in c.processes if node.startswith("sequencer"))
    return max(said, key=len)


def scenario():
    c = cluster()
    payments = Payments(c)
    time.sleep(3)
    c.kill(*c.nodes)
    time.sleep(2)
    c.start(*[node for node in c.nodes if node != "sequencer-2" or os.environ.get("CONTROL")])
    if not payments.flow_within(30):
        raise Broken("nothing commits 30 s after all nodes but one sequencer came back. The sequencers wait for " + waits(c))
    return "trades go on without an operator"


run(scenario)
