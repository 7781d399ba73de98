#!/usr/bin/env python3
"""docs/instructions.md: OVERLOADED_UNTIL_DEADLINE is said only under overload, and a trade that was sent late to a calm ledger is EXPIRED.
The leader's machine stutters under a light load, and it gives way. No node holds or refuses a single call, yet for some seconds
trades that are sent too late are told of an overload. With CONTROL=1 nothing stutters."""
from harness import *

SEQUENCERS, MEMBERS = ["sequencer-%d" % n for n in range(3)], ["central-bank", "bank-a", "bank-b", "bank-c"]


def stops(c, node):
    link = http.client.HTTPConnection(c.setting("nodes/%s/node.toml" % node, "health"), timeout=10)
    link.request("GET", "/metrics")
    return sum(map(float, re.findall(r'(?m)^harbourline_admission_stops_total\{code="OVERLOADED"} (\S+)', link.getresponse().read().decode())))


def once():
    c = Cluster(dict.fromkeys(MEMBERS, 1))
    c.up()
    for member in MEMBERS[1:]:
        c.fund(member, 10**6), c.grant("central-bank", member, "EUR")
    over, told = threading.Event(), []

    def trade(member, is_late):
        while not over.wait(0.05):
            body = dict(submitter=member, trade_id="t%x" % random.getrandbits(64), legs=[leg(member, "central-bank", 1)], wait=True)
            answer = c.call(member, "submit", expires_at=int((time.time() + (-0.01 if is_late else 10)) * 1e6), **body)
            "OVERLOADED_UNTIL" in outcome(answer) and told.append(time.time())

    threads = [threading.Thread(target=trade, args=(member, is_late), daemon=True) for member in MEMBERS[1:] for is_late in (False, False, True)]
    [thread.start() for thread in threads]
    time.sleep(5)
    slow, end = next(node for node in SEQUENCERS if c.health(node)["leader"]), time.time() + 4
    while time.time() < end and not os.environ.get("CONTROL"):
        c.send_signal(signal.SIGSTOP, slow), time.sleep(random.uniform(0.06, 0.3)), c.send_signal(signal.SIGCONT, slow), time.sleep(0.02)
    time.sleep(3), over.set(), [thread.join() for thread in threads]
    if told and not sum(stops(c, member) for member in MEMBERS):
        raise Broken("%d late trades over %.1f s were told OVERLOADED_UNTIL_DEADLINE, though no call was held or refused" % (len(told), told[-1] - told[0]))


def scenario():
    for _ in range(4):
        once(), CLUSTERS.pop().close()
    return "no trade was told of an overload that stopped no call"


run(scenario)
