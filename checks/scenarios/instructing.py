"""Scenarios of what clients are told while they wait: instructions, streams and comparisons."""
from support import *

FAULTS = ["kill", "wipe", "pause"]


def strike(c, node, fault):
    if fault == "pause":
        c.send_signal(signal.SIGSTOP, node), time.sleep(2.5), c.send_signal(signal.SIGCONT, node)
    else:
        c.kill(node), fault == "wipe" and c.wipe(node), c.up(node)


def obstacles(status):
    return state(status), sorted((one["kind"][5:], one["party"] or one["instrument"]) for one in status.get("waiting_for", ()))


@scenario
def obstacles_are_right_under_faults():
    """I27, I17"""
    c, cash, a, b = bank(SMALL, replicas=2)
    twin, by, wanted = Party(c, "bank-a", 1), ahead(900), {}
    pays = lambda amount: leg("bank-a", "bank-b", amount)
    issue(cash, "bank-a", 10)

    def give(n):
        """One instruction in each open state. The cash issuer coordinates, and is no side."""
        side = lambda party, id, amount: party.instruct("central-bank", "%s-%d" % (id, n), pays(amount), settle_by=by)
        expect = lambda id, **seen: wanted.update({("%s-%d" % (id, n), who): what for who, what in seen.items()})
        side(a, "lone", 1)
        expect("lone", a=("UNMATCHED", [("NOT_INSTRUCTED", "bank-b")]), b=("ALLEGED", None))
        side(a, "other", 1), side(b, "other", 2)
        expect("other", a=("MISMATCHED", [("INSTRUCTED_OTHERWISE", "bank-b")]), b=("MISMATCHED", [("INSTRUCTED_OTHERWISE", "bank-a")]))
        side(a, "withdrawn", 1), side(b, "withdrawn", 1), b.cancel("central-bank", "withdrawn-%d" % n)
        expect("withdrawn", a=("UNMATCHED", [("CANCELLED", "bank-b")]), b=("CANCELLED", []))
        side(a, "uncoordinated", 1), side(b, "uncoordinated", 1)
        expect("uncoordinated", a=("PENDING", [("OTHERS", "")]), b=("PENDING", [("OTHERS", "")]))
        side(a, "short", 1000), side(b, "short", 1000), cash.coordinate("short-%d" % n, "bank-a", "bank-b", settle_by=by)
        expect("short", a=("PENDING", [("FUNDS", "EUR")]), b=("PENDING", [("OTHERS", "")]), cash=("PENDING", [("SIDE", "bank-a")]))

    def wrong():
        seen = {who: [party.states() for party in parties] for who, parties in dict(a=[a, twin], b=[b], cash=[cash]).items()}
        found = [(id, who, obstacles(states[id]) if id in states else ("nothing", None), what) for (id, who), what in wanted.items() for states in seen[who]]
        return [(id, who, got) for id, who, got, what in found if got[0] != what[0] or what[1] is not None and got[1] != what[1]]

    faults = [(node, fault) for node in ("bank-a", "bank-a-1", "bank-b", "central-bank", "leader") for fault in FAULTS]
    for n, (node, fault) in enumerate(random.sample(faults, len(faults))):
        give(n)  # The fault comes before the allegements have gone out.
        time.sleep(random.choice([0, 0.3, 0.5]))
        strike(c, leader(c) if node == "leader" else node, fault)
        must(until(lambda: not wrong(), 20), "20 s after", fault, node, wrong()[:3])
    for nodes, named in (["bank-b"], "bank-b"), (["central-bank"], "central-bank"), (MEDIATORS, ""):
        silent = lambda: [name for kind, name in obstacles(a.instruction("central-bank", "uncoordinated-0"))[1] if kind == "NODE"]
        c.kill(*nodes)
        must(until(lambda: silent() == [named], 10), "without", nodes, a.instruction("central-bank", "uncoordinated-0"))
        c.up(*nodes)
        must(until(lambda: not wrong(), 20), "once", nodes, "were back:", wrong()[:3])
    c.kill("bank-a", "bank-a-1"), issue(cash, "bank-b", 1), c.wipe("bank-a", "bank-a-1"), c.up("bank-a", "bank-a-1")
    issue(cash, "bank-a", 1000 * len(faults))
    wanted.update({key: ("SETTLED", []) for key in wanted if key[0].startswith("short")})
    must(until(lambda: not wrong(), 30), "with the funds there:", wrong()[:3])
    return "%d instructions in five open states named the right obstacles after each of %d faults" % (5 * len(faults), len(faults) + 4)


@scenario
def idle_streams_report_their_offset():
    """R7"""
    c, cash, a, b = bank(SMALL, replicas=2)
    issue(cash, "bank-a", 5)
    beats = collections.defaultdict(list)

    def follow(replica, options):
        link = c.connect("bank-a", replica)
        link.request("POST", "/v1/updates/stream", json.dumps(dict(party="bank-a", **options)), a.headers)
        for line in link.getresponse():
            beats[replica, str(options)].append((time.time(), int(json.loads(line)["offset"])))

    now = int(a.call("offset")["offset"])
    kinds = [dict(after=0), dict(after=now), dict(after=now, instructions=True, allegements=True)]
    [background(follow, replica, options) for replica in (0, 1) for options in kinds]
    assert until(lambda: len(beats) == 6, 10)
    worst = 0
    for when, act in [("on a quiet ledger", lambda: time.sleep(8)), ("beside others' trades", lambda: c.traffic(8, legs=1)),
                      ("without mediators", lambda: (c.kill(*MEDIATORS), time.sleep(6))), ("without a counterparty", lambda: (c.kill("bank-b"), time.sleep(6)))]:
        began = time.time()
        act()
        for stream, own in beats.items():
            times = [began] + [at for at, _ in own if at > began] + [time.time()]
            offsets = [offset for at, offset in own if at > began]
            worst = max(worst, silence := max(two - one for one, two in zip(times, times[1:])))
            must(silence < 1.5, when, stream, "was silent for %.2f s" % silence)  # The half second is for a busy machine.
            must(offsets == sorted(offsets) and offsets[-1] - offsets[0] > 3e6, when, stream, "stood still:", offsets)
    return "six idle streams reported rising offsets, and the longest silence was %.2f s" % worst


@scenario
def every_account_is_compared():
    """V6, V3"""
    c, cash, a, b = bank("reconcile_interval_ms = 2000\n" + SMALL, replicas=2)
    bonds = ["B%d" % n for n in range(3)]
    for bond in bonds:
        c.cli("govern", "add-instrument", bond, "--kind", "bond", "--issuer", "bank-a"), c.grant("bank-b", "bank-a", bond)
        assert outcome(a.pay(leg("bank-a", "bank-b", 5, bond, kind="KIND_ISSUE"), retry=True)) == "COMMITTED"
    issue(cash, "bank-a", 10**6), issue(cash, "bank-b", 1)
    held = [("bank-b", bond, replica) for bond in bonds for replica in (0, 1)]
    issued = [("bank-a", "EUR", 0)] + [("bank-b", bond, 0) for bond in bonds]
    shared = {cash: [("bank-a", "EUR", 0), ("bank-a", "EUR", 1), ("bank-b", "EUR", 0)], a: issued, Party(c, "bank-a", 1): issued, b: [("bank-b", "EUR", 0)] + held}

    def stale(since):
        found = []
        for party, accounts in shared.items():
            rows = party.call("reconciliation", party=party.name)["comparisons"]
            must(all(row["agrees"] for row in rows), "the books differ:", rows)
            fresh = {(row["owner"], row["instrument"], row["peer_replica"]) for row in rows if int(row["offset"]) > since}
            found += [(party.name, party.replica, account) for account in accounts if account not in fresh]
        return found

    with repeating(lambda: a.pay(leg("bank-a", "bank-b", 1))):
        for node, fault in [(None, None)] + [(node, fault) for node in ("bank-a-1", "bank-b", "central-bank", "leader") for fault in FAULTS]:
            node and strike(c, leader(c) if node == "leader" else node, fault)
            for seconds in 12, 6:  # The first round after a fault may be put off. Another must then follow within three intervals.
                since = ahead(0)
                must(until(lambda: not stale(since), seconds), "after", fault, node, "these were not compared:", stale(since))
    return "every replica compared every shared account with every replica of its peer, again and again, after twelve faults"
