"""Scenarios in which the sequencers lose their disks, or everything stands still for hours."""
from support import *


def copy_disks(c, nodes, name):
    c.send_signal(signal.SIGSTOP, *nodes), time.sleep(0.3)
    for node in nodes:
        shutil.copytree(data(c, node), "%s/%s-%s" % (c.root, node, name))
    c.send_signal(signal.SIGCONT, *nodes)


def put_back(c, nodes, name):
    for node in nodes:
        c.wipe(node), shutil.copytree("%s/%s-%s" % (c.root, node, name), data(c, node))


@scenario
def what_was_taken_back_stays_so():
    """L12. $SEED chooses what becomes of each replica."""
    say("seed", seed := int(os.environ.get("SEED") or random.getrandbits(32)))
    rng, twins, tried = random.Random(seed), ["bank-a", "bank-a-1"], []
    c, cash, a, b = bank("backup_interval_ms = 500", replicas=2, more={"mallory": 1})
    mallory = Party(c, "mallory")
    issue(cash, "bank-a", 100)
    for turn in range(4):
        for grantee in "mallory", "central-bank", "bank-b":
            c.grant("bank-a", grantee, "EUR")
        amount = c.balance("bank-a") + 1000
        deal(a, b, "cancelled-%d" % turn, amount, None, by=(by := ahead(900))), deal(a, b, "kept-%d" % turn, amount + 1, None, by=by)
        time.sleep(1), copy_disks(c, SEQUENCERS + twins, turn), time.sleep(2)

        told, is_twin_down = rng.randrange(2), rng.random() < 0.4
        is_twin_down and c.kill(twins[1 - told])
        teller = Party(c, "bank-a", told)
        change = rng.choice([{"revoke": [{"grantee": "mallory"}]}, {"grant": [dict(grantee="mallory", instruments=["EUR"], limit=1, expires_at=FAR)], "as_of": teller.call("offset", before_change=True)["offset"]}])
        assert "offset" in (answer := teller.call("set-mandates", grantor="bank-a", **change)), answer
        assert state(answer := teller.cancel("bank-b", "cancelled-%d" % turn)) == "CANCELLED", answer
        fates = {node: rng.choice(["runs", "restarts", "empty", "old"]) for node in twins}
        late = rng.choice([None] * 6 + twins)
        tried.append("%s at %s%s, then %s, with %s late" % (next(iter(change)), twins[told], " alone" * is_twin_down, "/".join(fates.values()), late))
        say(tried[-1]), time.sleep(rng.choice([0, 0, 1.5]))

        c.kill(*[node for node in twins if node in c.processes and (fates[node] != "runs" or node == late)], *SEQUENCERS)
        put_back(c, SEQUENCERS + [node for node in twins if fates[node] == "old"], turn)
        c.wipe(*[node for node in twins if fates[node] == "empty"])
        c.start(*[node for node in c.nodes if node not in c.processes and node != late])
        taken = []
        with repeating(lambda: taken.append(outcome(mallory.pay(leg("bank-a", "mallory", 2), expires_at=ahead(3)))), 2):
            way_on(c)
            must(all_serve(c, 90, [node for node in c.nodes if node != late]), tried[-1], unready(c))
            time.sleep(1)
            late and c.start(late)
            must(all_serve(c, 90), tried[-1], unready(c))
            must(until(lambda: taken[-1:] == ["ABORTED NO_MANDATE"] or "COMMITTED" in taken, 30), tried[-1], taken[-3:])
        must("COMMITTED" not in taken and c.balance("mallory") == 0, tried[-1], ": the grantee took cash under a mandate that had been taken back")

        listed = [one for replica in (0, 1) for one in Party(c, "bank-a", replica).call("mandates", grantor="bank-a")["mandates"]]
        must(listed and all(one["frozen"] for one in listed), tried[-1], ": not every mandate is frozen:", listed)
        c.grant("bank-a", "central-bank", "EUR")
        assert outcome(cash.pay(leg("central-bank", "bank-a", 2 * amount + 1, kind="KIND_ISSUE"), retry=True)) == "COMMITTED"
        b.instruct("bank-b", "cancelled-%d" % turn, leg("bank-a", "bank-b", amount), settle_by=by)
        deal(a, b, "kept-%d" % turn, amount + 1, None, by=by)
        ends = lambda replica: [state(Party(c, "bank-a", replica).instruction("bank-b", "%s-%d" % (id, turn))) for id in ("cancelled", "kept")]
        must(until(lambda: ends(0) == ends(1) == ["PENDING", "SETTLED"], 40), tried[-1], ": the instructions are", ends(0), ends(1))
        must(c.shows("bank-b", "bank-b", "cancelled-%d" % turn) != "COMMITTED", tried[-1], ": a cancelled instruction settled")
    must(a.history()[0] == Party(c, "bank-a", 1).history()[0], "the twins' histories differ")
    return "only what was given again counted after four disasters, under seed %d" % seed


@scenario
def nothing_goes_on_without_a_witness():
    """L4, L11"""
    c, cash, a, b = bank("backup_interval_ms = 500")
    objects, members = c.dir + "/objects", ["central-bank", "bank-a", "bank-b"]
    is_halted = lambda: not until(lambda: any(c.health(node)["ready"] for node in members), 10)
    issue(cash, "bank-a", 100), time.sleep(2), copy_disks(c, SEQUENCERS + members, "first"), time.sleep(2)
    issue(cash, "bank-a", 20), time.sleep(3), copy_disks(c, SEQUENCERS + members, "second"), c.kill(*c.nodes)

    # Every member is there, and none knows better, but one has no disk and so shows nothing.
    put_back(c, SEQUENCERS + members, "first"), c.wipe("bank-a"), os.rename(objects, c.root + "/away"), c.start(*c.nodes)
    must(is_halted(), "old disks went on, on the word of a node with an empty disk")
    os.rename(c.root + "/away", objects), way_on(c)
    must(all_serve(c, 60), "after the way on:", unready(c))
    assert c.balance("bank-a") == 100
    issue(cash, "bank-a", 3), time.sleep(3), c.kill(*c.nodes)

    # The disks of the history that was given up, while the only record of that order is away.
    put_back(c, SEQUENCERS, "second"), os.rename(objects, c.root + "/away"), c.start(*SEQUENCERS), time.sleep(6)
    end = max(c.health(node).get("offset") or 0 for node in SEQUENCERS)
    named = re.search(r"after offset (\d+)", said := c.cli("govern", "resume-log", check=False))
    said += c.cli("govern", "resume-log", "--lost-after", named[1] if named else str(end), check=False)
    must(not until(lambda: any(c.health(node)["ready"] for node in SEQUENCERS), 5), "an order was taken without the object store:", said)
    os.rename(c.root + "/away", objects), c.start(*MEDIATORS, *members)
    with repeating(lambda: [(c.wipe(node), c.start(node)) for node in SEQUENCERS if c.processes[node].poll() and "LOG_ABANDONED" in c.log(node)]):
        way_on(c)
    must(all_serve(c, 60), "after the second way on:", unready(c))
    must(c.balance("bank-a") in (100, 103), "an issue that had been given up counts again:", c.balance("bank-a"))
    return "a node with an empty disk vouched for nothing, no order was taken without the store, and what had been given up stayed so"


@scenario
def hours_pass_only_if_the_members_agree():
    """N1. It needs a C compiler."""
    c, cash, a, b = bank()
    clocks, day = Clocks(c), 86400
    lead = lambda: int(cash.call("offset")["offset"]) / 1e6 - time.time()
    issue(cash, "bank-a", 100)
    assert "offset" in a.call("set-mandates", grantor="bank-a", grant=[dict(grantee="bank-b", instruments=["EUR"], limit=9, expires_at=ahead(3600))])
    c.kill(*c.nodes)
    for node in c.nodes:
        clocks.skew(node, day * (node in SEQUENCERS or node == "bank-b")), clocks.start(node)
    must(until(lambda: any("clocks" in (c.health(node)["waiting_for"] or "") for node in SEQUENCERS), 30), "the sequencers do not name the clocks:", unready(c))
    [clocks.skew(node, 0) for node in c.nodes]
    must(all_serve(c, 60) and abs(lead()) < 60, "after the clocks were set:", unready(c))
    must(outcome(b.pay(leg("bank-a", "bank-b", 1), retry=True)) == "COMMITTED", "a mandate ended by wrong clocks")

    c.kill(*c.nodes)
    for node in c.nodes:
        clocks.skew(node, day * (node != "bank-b")), clocks.start(node)
    must(all_serve(c, 60), "after an outage of a day, with one member's clock behind:", unready(c))
    got = outcome(b.pay(leg("bank-a", "bank-b", 1), retry=True))
    must(got == "ABORTED NO_MANDATE" and abs(lead() - day) < 60, "a day after its end a mandate gave", got, "and the ledger is", lead(), "s ahead")
    return "one member's word did not move the time by a day, and that of two did, which ended a mandate"
