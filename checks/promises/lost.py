"""Most of the sequencers' disks are lost under load, and an operator takes the way on of docs/recovery.md.

Commits are then lost, as they are in no other run. So these episodes have a run of their own.
"""

import re
import time

import bystanders
from trading import canary
from world import ISSUER, MAJORITY, MEDIATORS, NODES, PARTIES, REPLICAS, SEQUENCERS, Leg, nodes_of

HALTED_S, WAY_ON_S = 6, 60  # This check's own.
OLD_S = 3  # docs/recovery.md: disks that are only a moment old can pass for the last.
# These are in no rule's books. The keeper moves the warden's gold between its own accounts, which needs no mandate.
KEEPER, WARDEN, GOLD = "keeper", "warden", "GOLD"
VAULT = {KEEPER: "alpha", WARDEN: "beta"}


def _outcome(f, party, leg):
    api = f.trading.api
    fields = {"submitter": party, "trade_id": canary(f.probe_rng), "legs": api.wire_legs([leg]), "wait": True}
    reply, error = api.call(VAULT[party], party, "Submit", **fields)
    return error or reply.problem.code or api.status_name(reply.status)


def open_a_vault(f):
    call = f.trading.api.call
    bystanders.register(f, VAULT, {GOLD: WARDEN})
    call(VAULT[KEEPER], KEEPER, "SetAccount", party=KEEPER, account=f"{KEEPER}/safe", state="STATE_OPEN")
    call(VAULT[KEEPER], KEEPER, "SetMandates", grantor=KEEPER, grant=[{"grantee": WARDEN, "instruments": [GOLD], "limit": 999}])
    assert _outcome(f, WARDEN, Leg("issue", WARDEN, KEEPER, GOLD, 999, "", "")) == "COMMITTED", "the vault was not filled"


def _reopens(f, party, ticket):
    def reopens():
        return not f.cluster.command("accounts", "reopen", "--as", party, "--ticket", ticket).returncode

    f.expects("L2", f"{party} reopens its accounts", reopens, WAY_ON_S)


def _the_vault_needs_both(f):
    outcomes = []

    def is_decided():
        outcomes.append(_outcome(f, KEEPER, Leg("transfer", KEEPER, f"{KEEPER}/safe", GOLD, 1, "", "")))
        return outcomes[-1] in ("COMMITTED", "INSUFFICIENT_FUNDS")

    for party in f.rng.sample(list(VAULT), 2):
        f.expects("N208", f"a debit is decided before the {party} reopens", is_decided)
        f.expects("N208", f"none has committed before the {party} reopens: {outcomes}", lambda: "COMMITTED" not in outcomes, 1)
        _reopens(f, party, f.trading.api.ticket)
    f.expects("N208", "a debit commits once both have reopened", lambda: is_decided() and outcomes[-1] == "COMMITTED")


def _all_say_why(f):
    states = [f.cluster.health(node) or {} for node in SEQUENCERS]
    return all(state.get("ready") is False and "LOG_LOST" in state["alarms"] for state in states)


def _stays_halted(f):
    f.expects("L1", "every sequencer is unready, and raises LOG_LOST", lambda: _all_say_why(f))
    f.halts(HALTED_S, health=False)
    f.expects("L1", "that lasts", lambda: _all_say_why(f), 3)


def _all_ready(f):
    """A member that has met a log without its position ends with LOG_FORKED. It is started again, as `run` would."""
    f.cluster.note_exits()
    f.start(*NODES)
    return not f.cluster.unready()


def _resume_log(f, *words):
    return f.cluster.command("govern", "resume-log", *words)


def _reached(f, sequencer):
    """An offset that this replica knows to be committed, or else that the archive has."""
    names = [file.name for file in (f.cluster.dir / "objects/archive/segments").glob("*") if "#" not in file.name]
    archived = max((int(re.match(r"\d*", name)[0] or 0) for name in names), default=0)
    return max(archived, (sequencer and f.cluster.health(sequencer) or {}).get("offset") or 0)


def _takes_the_way_on(f, kept, told=None, whole=False):
    """`kept` is an offset that a surviving disk has, and `told` the last that any client was shown before the loss.

    `whole` says that the disks have every commit.
    """
    api, told = f.trading.api, told or f.trading.api.highest
    asked = _resume_log(f)
    named = re.search(r"after offset (\d+)", asked.stdout)
    f.expects(
        "L2",
        f"`resume-log` names an offset and exits with 1: {asked.stdout}",
        lambda: named and asked.returncode == 1,
        1,
    )
    if not named:
        return
    through = int((re.search(r"through offset (\d+)", asked.stdout) or named)[1])
    f.record.add("given_up", after=int(named[1]), through=through, kept=kept, told=told, whole=whole)

    tickets = [""]

    def goes_on():
        done = _resume_log(f, "--lost-after", named[1])
        tickets.extend(re.findall(r"the ticket ([0-9a-f]{16})", done.stdout))
        return not done.returncode

    f.expects("L2", "`resume-log` goes on", goes_on, WAY_ON_S)
    f.expects("L2", "every node is ready", lambda: _all_ready(f), WAY_ON_S)
    for party in PARTIES:
        _reopens(f, party, tickets[-1])
        api.call(nodes_of(party)[0], party, "ListMandates", grantor=party)  # A grant must have seen the freeze.
    api.ticket = tickets[-1]  # Only now, since C9 excuses no abort for a frozen account.
    f.trading.grant_standing_mandates(f.probe_rng)
    _the_vault_needs_both(f)
    for party in PARTIES if told > through else ():
        for node in nodes_of(party):
            calls = {"FollowUpdates": {"after": told}, "GetBalances": {"at": api.pb.ReadAt(exactly=told)}}
            for method, fields in calls.items():
                got = api.call(node, party, method, 20, party=party, **fields)[1] or "OK"
                answer = {"got": got, "earliest": api.earliest.get((node, party, method))}
                f.record.add("abandoned", node=node, method=method, after=int(named[1]), **answer)


def _lose(f, *sequencers, disk="empty"):
    """One participant stops with its votes in the air. Another comes back from backups of the history that is lost."""
    f.kill("gamma")
    time.sleep(1.5)
    f.kill(*sequencers, "registry", disk=disk)
    f.undo_all()


def all_sequencers_get_old_disks_on_a_quiet_ledger(f, store_away=False):
    """One trade is lost, too small to reach the archive. Its nodes are away, and others that never knew try to trade."""
    trading, rng, cluster = f.trading, f.probe_rng, f.cluster
    witnesses, others = [*REPLICAS["central"], "gamma"], ["registry", "alpha", "beta"]

    def issue(instrument, owner):
        legs = [trading.leg(rng, ISSUER[instrument], owner, instrument, 1, "issue")]
        return trading.send(rng, trading.declare(rng, ISSUER[instrument], "plain", [legs], 3))

    def archived():
        return set((cluster.dir / "objects/archive/segments").glob("*"))

    f.kill(*others)
    for _ in range(5):
        time.sleep(2)
        kept, before = trading.api.highest, archived()
        for node in SEQUENCERS:
            cluster.keep_disk(node)
        time.sleep(OLD_S)
        lost = issue("CASH", "party-gina")
        if lost["status"] == "COMMITTED" and archived() <= before:
            break
    f.kill(*witnesses, *MEDIATORS)
    f.kill(*SEQUENCERS, disk="old")
    tested = lost["status"] == "COMMITTED" and archived() <= before
    if store_away:
        f.store_away()
    f.start(*SEQUENCERS, *MEDIATORS, *others)
    deadline = time.time() + HALTED_S * (1 + store_away)
    while time.time() < deadline:
        answer = issue("BOND", "party-anna")
        f.record.add("old_disks", key=answer["key"], got=answer["error"] or answer["status"], tested=tested)
        time.sleep(0.2)
    if store_away:
        f.undo.pop()()
    f.expects("L4", "every sequencer raises LOG_LOST, with no member to tell it", lambda: _all_say_why(f))
    f.undo_all()
    _stays_halted(f)
    _takes_the_way_on(f, kept, lost["offset"])


def all_sequencers_get_old_disks_while_no_witness_is_there(f):
    all_sequencers_get_old_disks_on_a_quiet_ledger(f, store_away=True)


def two_sequencers_get_old_disks_while_the_third_is_behind(f):
    """This comes first under load, since no disk from before a way on may be started again."""
    roles = f.roles()
    most, behind = roles[:MAJORITY], roles[MAJORITY:]
    kept = f.trading.api.highest
    time.sleep(3)
    kept = max(kept, _reached(f, behind[0]))
    f.cut(behind)
    f.goes_on(5)
    _lose(f, *most, disk="old")
    _stays_halted(f)
    _takes_the_way_on(f, kept)


def two_sequencers_lose_their_disks_while_the_third_is_behind(f):
    roles = f.roles()
    most, behind = roles[:MAJORITY], roles[MAJORITY:]
    kept = f.trading.api.highest
    time.sleep(3)
    kept = max(kept, _reached(f, behind[0]))
    f.cut(behind)
    f.goes_on(2)
    _lose(f, *most)
    _stays_halted(f)
    f.kill(*NODES)
    f.undo.pop()()
    _stays_halted(f)
    _takes_the_way_on(f, kept)


def all_sequencers_lose_their_disks(f):
    f.goes_on(5)
    kept = _reached(f, None)
    _lose(f, *SEQUENCERS)
    _stays_halted(f)
    _takes_the_way_on(f, kept)


def only_a_deposed_leader_keeps_its_disk(f):
    """It wakes alone, and stamps entries that are later than all that the others committed without it."""
    leader, *others = f.roles()
    kept = _reached(f, leader)
    f.cut([leader])
    f.pause(leader)
    f.goes_on(4)
    f.kill(*others, disk="empty")
    f.undo.pop(1)()
    time.sleep(1)
    f.undo_all()
    _stays_halted(f)
    _takes_the_way_on(f, kept)


def only_the_leader_keeps_its_disk_and_no_member_runs(f, alone_s=0):
    """Nothing proves its last entries, though clients may have been told of them."""
    f.goes_on(3)
    kept, others = _reached(f, None), f.roles()[1:]
    if alone_s:
        f.kill(*others)
        time.sleep(alone_s)
    f.kill(*NODES)
    f.kill(*others, disk="empty")
    f.start(*SEQUENCERS)
    _stays_halted(f)
    _takes_the_way_on(f, kept, whole=True)


def the_leader_writes_on_alone_and_then_only_its_disk_is_left(f):
    only_the_leader_keeps_its_disk_and_no_member_runs(f, alone_s=0.2)


def _set_aside(f, nodes):
    """Takes the disks out of these sequencers, and returns a way to put one back."""
    f.kill(*nodes)
    aside = f.cluster.spare_folder()
    for node in nodes:
        (f.cluster.home(node) / "data").rename(aside / node)

    def put_back(node):
        f.kill(node, disk="empty")
        (aside / node).rename(f.cluster.home(node) / "data")
        f.undo.pop()()

    return put_back


def all_disks_are_not_mounted_and_two_are_put_back(f):
    """No operator gives anything up, so nothing is struck from the record."""
    put_back = _set_aside(f, SEQUENCERS)
    f.undo_all()
    _stays_halted(f)
    for node in f.rng.sample(SEQUENCERS, MAJORITY):
        put_back(node)
    f.expects("L5", "every node is ready once most disks are back", lambda: _all_ready(f), WAY_ON_S)


def old_disks_are_started_and_real_ones_are_put_back(f, count=MAJORITY):
    for node in SEQUENCERS:
        f.cluster.keep_disk(node)
    f.goes_on(OLD_S + 2)
    put_back = _set_aside(f, SEQUENCERS)
    for node in SEQUENCERS:
        f.cluster.put_back_disk(node)
    f.undo_all()
    _stays_halted(f)
    for node in f.rng.sample(SEQUENCERS, count):
        put_back(node)
        time.sleep(2)
    if f._await(lambda: all((f.cluster.health(node) or {}).get("ready") for node in SEQUENCERS), HALTED_S) is None:
        _takes_the_way_on(f, 0, whole=True)
    f.expects("L8", "every node is ready with the real disks", lambda: _all_ready(f), WAY_ON_S)


def old_disks_are_started_and_all_real_ones_are_put_back(f):
    old_disks_are_started_and_real_ones_are_put_back(f, len(SEQUENCERS))


def participants_lose_their_disks_afterwards(f):
    f.kill("alpha", "central", "gamma", disk="empty")


# These come before the load begins.
QUIET_EPISODES = [
    all_sequencers_get_old_disks_on_a_quiet_ledger,
    all_sequencers_get_old_disks_while_no_witness_is_there,
]
EPISODES = [
    two_sequencers_get_old_disks_while_the_third_is_behind,
    two_sequencers_lose_their_disks_while_the_third_is_behind,
    participants_lose_their_disks_afterwards,
    all_sequencers_lose_their_disks,
    participants_lose_their_disks_afterwards,
    all_disks_are_not_mounted_and_two_are_put_back,
    old_disks_are_started_and_all_real_ones_are_put_back,
    old_disks_are_started_and_real_ones_are_put_back,
    only_a_deposed_leader_keeps_its_disk,
    only_the_leader_keeps_its_disk_and_no_member_runs,
    the_leader_writes_on_alone_and_then_only_its_disk_is_left,
    participants_lose_their_disks_afterwards,
]
