"""The faults. Each episode breaks something, says what must hold meanwhile, and is then undone."""

import signal
import time

import contests
from governing import govern
from trading import FILLING_LEGS, together
from world import BROKER, HOSTED, ISSUER, MAJORITY, MAY_BE_DOWN, MEDIATORS, NODES, PARTICIPANTS, REPLICAS, SEQUENCERS

# The documents give no times. These are this check's own, and generous, for a busy machine.
FAILOVER_S = 20
SILENT_S = 3  # docs/protocol.md: 0.4 s, or 2 s more after the leader was held up
RECOVERY_S = 60


class Faults:
    def __init__(self, cluster, trading, consent, canaries, rng, probe_rng):
        self.cluster, self.trading, self.consent, self.canaries = cluster, trading, consent, canaries
        self.rng, self.probe_rng, self.record = rng, probe_rng, cluster.record
        self.name, self.began, self.undo = "start", time.time(), []

    # ---- What can be done to a cluster

    def did(self, what, nodes, undo, **more):
        self.record.add("fault", episode=self.name, began=self.began, what=what, nodes=list(nodes), **more)
        self.undo.append(undo)

    def undo_all(self):
        while self.undo:
            self.undo.pop()()

    def kill(self, *nodes, disk=None):
        """`disk` is what they come back with: their own, or one that is empty, old or damaged."""
        self.cluster.kill(*nodes)
        died = time.time()  # The search of their disks can take seconds.
        for node in nodes if disk else ():
            self.canaries.search_disk(node)
            if disk == "empty":
                self.cluster.wipe(node)
            elif disk == "old":
                self.cluster.put_back_disk(node)
            else:
                self.cluster.damage(node, self.probe_rng)
        self.did(f"kill, {disk or 'own'} disk", nodes, lambda: self.start(*nodes), died=died)

    def start(self, *nodes):
        for node in nodes:
            if node not in self.cluster.processes:
                self.cluster.start(node)

    def pause(self, *nodes):
        for node in nodes:
            self.cluster.signal(node, signal.SIGSTOP)
        self.did("pause", nodes, lambda: [self.cluster.signal(node, signal.SIGCONT) for node in nodes])

    def cut(self, side, others=NODES, way="both"):
        pairs = [(a, b) for a in side for b in others if a != b]
        links = (pairs if way != "in" else []) + ([(b, a) for a, b in pairs] if way != "out" else [])
        for link in links:
            self.cluster.relays.cut(*link)
        self.did(f"cut {way}", side, lambda: [self.cluster.relays.cut(*link, -1) for link in links], others=others)

    def store_away(self):
        self.cluster.swap_object_store()
        self.did("object store away", [], self.cluster.swap_object_store)

    def mount(self, folder):
        self.cluster.swap_object_store(folder)
        self.did("wrong object store", [], lambda: self.cluster.swap_object_store(folder))

    def disk_full(self, *nodes):
        for node in nodes:
            self.cluster.refuse_writes(node, True)
        self.did("disk full", nodes, lambda: [self.cluster.refuse_writes(node, False) for node in nodes])

    def damage_backups(self, node):
        """Flips a bit in every object of a node that is down. Undoing it puts the objects back."""
        # An upload that the kill cut short can have left an empty file, which has no bit to flip.
        originals = {file: file.read_bytes() for file in self.cluster.backups(node) if file.stat().st_size}
        for file, data in originals.items():
            middle = len(data) // 2
            file.write_bytes(data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :])
        self.did(
            "backups damaged", [node], lambda: [f.write_bytes(data) for f, data in originals.items() if f.exists()]
        )

    def roles(self):
        """The leader, and then the followers."""
        leader = self.cluster.leader()
        return [leader] + [node for node in SEQUENCERS if node != leader]

    def govern(self, *words):
        """The governing client of a wide run may have the folder. A command that has begun is never repeated."""
        patience = self.trading.api.patience
        offset, error = govern(self.cluster, *words, patience=patience)
        deadline = time.time() + RECOVERY_S * patience
        while "DATA_DIR_IN_USE" in (error or "") and time.time() < deadline:
            time.sleep(0.2)
            offset, error = govern(self.cluster, *words, patience=patience)
        return offset, error

    # ---- What must hold meanwhile

    def alarmed(self, node, code):
        """A condition on this node, or without one on whichever leads."""
        return lambda: code in (self.cluster.health(node or self.cluster.leader()) or {}).get("alarms", ())

    def _await(self, condition, limit):
        began = time.time()
        while time.time() < began + limit * self.trading.api.patience:
            if condition():
                return time.time() - began
            time.sleep(0.1)
        return None

    def _commits(self):
        return self.trading.commit_everywhere(self.probe_rng)

    def goes_on(self, seconds=2):
        took = self._await(self._commits, FAILOVER_S)
        self.record.add("went_on", episode=self.name, took=took)
        time.sleep(max(0, seconds - (took or 0)))

    def halts(self, seconds=5, member=None, health=True):
        """Nothing may commit, or nothing that needs `member`. `health` is whether a live node can tell."""
        began = time.time()
        time.sleep(seconds)
        states = {node: self.cluster.health(node) for node in NODES if node in self.cluster.processes}
        self.record.add("halt", episode=self.name, began=began, member=member, must_say=health, health=states)

    def says(self, node, field, words):
        """The node's health check must come to have these words in this field."""
        took = self._await(lambda: words in ((self.cluster.health(node) or {}).get(field) or ""), FAILOVER_S)
        said = self.cluster.health(node)
        self.record.add("said", episode=self.name, node=node, field=field, words=words, took=took, health=said)

    def expects(self, promise, what, condition, limit=FAILOVER_S):
        took = self._await(condition, limit)
        states = {node: self.cluster.health(node) for node in NODES} if took is None else {}
        health = {node: state for node, state in states.items() if state and (state["alarms"] or not state["ready"])}
        self.record.add("expected", promise=promise, episode=self.name, what=what, took=took, health=health)

    def goes_on_or_says(self, node):
        def either():
            health = self.cluster.health(node) or {}
            return (health.get("ready") is False and "leader" in (health["waiting_for"] or "")) or self._commits()

        took = self._await(either, FAILOVER_S)
        said = self.cluster.health(node)
        self.record.add(
            "said", episode=self.name, node=node, field="waiting_for", words="leader", took=took, health=said
        )
        self.goes_on_without(node)

    def goes_on_without(self, member):
        took = self._await(lambda: self.trading.commit_without(self.probe_rng, member), FAILOVER_S)
        self.record.add("went_on", episode=f"{self.name}, without {member}", took=took)

    def turns_away(self, member):
        """`member`, or the mediator, has been silent for a while. Each probe is sent once, and outlives the fault."""
        trading, rng, cash, key = self.trading, self.probe_rng, ISSUER["CASH"], None
        owner = HOSTED[member][0]

        def refused():
            nonlocal key
            trade = trading.declare(rng, cash, "plain", [[trading.leg(rng, cash, owner, "CASH", 1, "issue")]], 20)
            if trading.send(rng, trade, wait=False)["error"] == "NODE_SILENT":
                key = trade["key"]
            return key

        self._await(refused, SILENT_S)
        opening = next(t for t in trading.sent if t["key"] in trading.opened and t["terms"][0][0].receiver == owner)
        known = trading.insist(lambda: trading.send(rng, opening, contracts=trading.opened[opening["key"]]))
        revocation = trading.api.pb.Revocation(grantee=BROKER, instruments=list(ISSUER))
        _, error = trading.set_mandates(rng, ISSUER["BOND"], revoke=[revocation])
        self.record.add("silence", episode=self.name, key=key, known=known["error"] or known["status"], mandate=error)
        if trading.api.exchange and (member == "beta" or not set(MEDIATORS) & set(self.cluster.processes)):
            self.turns_away_a_coordination()

    def turns_away_a_coordination(self):
        """Both sides and the coordinator are present. The fund's issuer, or the mediator, is not."""
        trading, rng, key = self.trading, self.probe_rng, None

        def refused():
            nonlocal key
            legs = [trading.leg(rng, "party-anna", "party-gina", "FUND", 1)]
            trade = trading.declare(rng, ISSUER["CASH"], "instructed", [legs], 20)
            for side in (legs[0].sender, legs[0].receiver):
                trading.instruct(rng, trade, side, legs)
            if trading.send(rng, trade)["error"] == "NODE_SILENT":
                key = trade["key"]
            return key

        self._await(refused, 3 * SILENT_S)  # A call that is cut short by its stream's end can cost a whole try.
        self.record.add("silent_coordination", episode=self.name, key=key)

    def hold_verdicts(self):
        """Freezes the mediators for less than it takes to call them silent, so that trades pile up undecided."""
        self.pause(*MEDIATORS)
        time.sleep(0.25)
        self.undo.pop()()

    def vouch(self):
        """The one step that an operator takes. docs/recovery.md: after a routine rotation, name the newest backup."""
        for node in PARTICIPANTS:
            state = self.cluster.health(node) or {}
            if "BACKUP_UNVOUCHED" in f"{state.get('waiting_for')} {state.get('alarms')}":
                self.record.add("vouched", episode=self.name, began=self.began, node=node)
                self.cluster.kill(node)
                self.cluster.vouch(node, True)
                self.cluster.start(node)
            elif state.get("ready"):
                self.cluster.vouch(node, False)

    def recover(self):
        """Undoes the episode. The cluster must then come back with nobody's help."""
        self.undo_all()

        def whole():
            self.cluster.note_exits()
            self.start(*NODES)  # An exit is a breach of F4 already. The other promises can still be judged.
            self.vouch()
            return not self.cluster.unready() and self._commits()

        took = self._await(whole, RECOVERY_S)
        self.record.add(
            "recovered", episode=self.name, took=took, unready=self.cluster.unready() if took is None else {}
        )
        return took

    def run(self, episode):
        self.name, self.began = episode.__name__.replace("_", " "), time.time()
        episode(self)
        return self.recover()


EPISODES = []


def episode(function):
    EPISODES.append(function)
    return function


# ---- The ledger must go on


@episode
def leader_killed_with_a_mediator_and_a_cash_replica(f):
    f.kill(f.roles()[0], f.rng.choice(MEDIATORS), f.rng.choice(REPLICAS["central"]))
    f.goes_on()


@episode
def leader_frozen_with_a_mediator_and_a_cash_replica(f):
    f.pause(f.roles()[0], f.rng.choice(MEDIATORS), f.rng.choice(REPLICAS["central"]))
    f.goes_on(4)


@episode
def leader_cut_from_its_peers_but_not_from_members(f):
    f.cut(f.roles()[:1], SEQUENCERS)
    f.goes_on(3)


@episode
def leader_hears_nobody(f):
    f.cut(f.roles()[:1], way="in")
    f.goes_on()


@episode
def leader_is_heard_by_nobody(f):
    f.cut(f.roles()[:1], way="out")
    f.goes_on()


@episode
def leader_cut_from_one_follower(f):
    leader, follower, *_ = f.roles()
    f.cut([leader], [follower])
    f.goes_on()


@episode
def leader_loses_its_disk(f):
    f.kill(f.roles()[0], disk="empty")
    f.goes_on()


@episode
def leader_gets_an_old_disk(f):
    f.kill(f.roles()[0], disk="old")
    f.goes_on()


@episode
def disks_of_a_sequencer_and_a_cash_replica_damaged(f):
    """The operator then deletes the files that the sequencer has set aside, as the runbook says."""
    f.kill(sequencer := f.rng.choice(SEQUENCERS), f.rng.choice(REPLICAS["central"]), disk="damaged")
    f.goes_on()
    f.recover()
    for file in f.cluster.home(sequencer).glob("data/**/*.aside-*"):
        file.unlink()


@episode
def object_store_away(f):
    f.store_away()
    f.kill(f.roles()[0])
    f.goes_on(4)
    f.says("alpha", "warning", "backups")


@episode
def disks_of_the_leader_and_a_cash_replica_full(f):
    f.disk_full(f.roles()[0], "central")
    f.goes_on()
    f.says("central", "waiting_for", "disk")


@episode
def every_sequencer_loses_its_disk_in_turn(f):
    for node in f.rng.sample(SEQUENCERS, len(SEQUENCERS)):
        f.kill(node, disk="empty")
        f.recover()


@episode
def twins_sleep_past_the_pruning_and_must_then_take_over(f):
    f.pause("mediator-1", "central-1")
    f.goes_on(16)
    f.kill("mediator-0", "central")
    f.undo.pop(0)()
    f.goes_on()


@episode
def all_is_revoked_at_a_replica_that_lags(f):
    for hold_back in [f.pause, lambda node: f.cut([node], way="in")] * 2:
        f.consent.revoke_behind(f.probe_rng, hold_back, lambda: f.undo.pop()())


# ---- Trades meet, and must wait their turn


@episode
def payments_pile_up_on_one_contract(f):
    for _ in range(2):
        contests.spend_to_the_last_unit(f.trading, f.probe_rng, f.hold_verdicts)


@episode
def payments_pile_up_on_one_contract_and_the_leader_dies(f):
    leader = f.roles()[0]

    def strike():
        f.hold_verdicts()
        f.kill(leader, f.rng.choice(REPLICAS["central"]))

    contests.spend_to_the_last_unit(f.trading, f.probe_rng, strike)


@episode
def bids_pile_up_behind_one_that_cannot_pay(f):
    """On a busy machine the bids can miss each other, so it goes on until they have met three times."""
    met = []
    while len(met) < 6 or (sum(met) < 3 and len(met) < 60):
        met.append(contests.bid_behind_a_pauper(f.trading, f.probe_rng, f.hold_verdicts))


# ---- One participant is silent, and trades that need it must abort


@episode
def participant_frozen_for_ten_seconds(f):
    f.pause("beta")
    f.halts(10, "beta", health=False)
    f.turns_away("beta")
    f.goes_on_without("beta")


@episode
def flood_while_a_participant_freezes_and_the_leader_dies(f):
    def strike():
        time.sleep(1)
        f.pause("gamma")
        time.sleep(1)
        f.kill(f.roles()[0])

    together(strike, *[lambda: f.trading.flood(f.probe_rng, 4)] * 6)


@episode
def participant_hears_but_is_not_heard(f):
    f.cut(["alpha"], way="out")
    f.halts(4, "alpha", health=False)
    f.goes_on_or_says("alpha")
    f.turns_away("alpha")


@episode
def participant_cut_off(f):
    f.cut(["gamma"])
    f.halts(5, "gamma")
    f.turns_away("gamma")


@episode
def participant_is_cut_off_and_the_leader_dies(f):
    f.cut(["beta"])
    f.kill(f.roles()[0])
    f.halts(3, "beta", health=False)


@episode
def participant_cut_from_the_leader_alone(f):
    """Either there is a way round, or the node must say that it is waiting."""
    f.cut(f.roles()[:1], ["alpha"])
    f.goes_on_or_says("alpha")


@episode
def both_cash_replicas_lose_their_disks(f):
    f.kill(*REPLICAS["central"], disk="empty")
    f.halts(2, "central", health=False)


@episode
def participants_get_old_and_damaged_disks(f):
    f.kill("alpha", "central", disk="old")
    f.kill("beta", "registry", disk="damaged")


@episode
def participant_loses_its_disk_while_the_object_store_is_away(f):
    f.store_away()
    f.kill("alpha", disk="empty")
    f.start("alpha")
    f.halts(4, "alpha")
    f.says("alpha", "waiting_for", "object store")


@episode
def participant_dies_again_and_again_while_it_restores(f):
    f.kill("central", "beta", disk="empty")
    for _ in range(8):
        f.start("central", "beta")
        time.sleep(f.rng.uniform(0.01, 0.2))
        f.kill("central", "beta")


# ---- The whole ledger must halt, and then go on by itself


@episode
def both_mediators_killed(f):
    f.kill(*MEDIATORS)
    f.halts(4, health=False)
    f.turns_away("alpha")


@episode
def both_followers_frozen(f):
    f.pause(*f.roles()[1:])
    f.halts()


@episode
def sequencers_cut_from_each_other(f):
    f.cut(SEQUENCERS, SEQUENCERS)
    f.halts()


@episode
def sequencer_restarts_while_another_is_down(f):
    """Those that are down and those that restart are together a majority."""
    struck = f.roles()[:MAJORITY]
    f.kill(*struck)
    f.start(*struck[MAY_BE_DOWN:])
    f.halts()


@episode
def only_copy_of_new_commits_is_down_while_its_peer_comes_back_empty(f):
    leader, *followers = f.roles()
    behind, witnesses = followers[:MAY_BE_DOWN], followers[MAY_BE_DOWN:]
    f.cut(behind)
    f.goes_on(1)
    f.kill(leader)
    f.kill(*witnesses, disk=f.rng.choice(["empty", "old"]))
    f.undo.pop(0)()
    f.start(*witnesses)
    f.halts()


@episode
def old_leader_wakes_beside_a_peer_that_has_forgotten_the_new_one(f):
    roles = f.roles()
    new, *witnesses = roles[MAY_BE_DOWN:]
    f.pause(*roles[:MAY_BE_DOWN])
    f.goes_on(1)
    f.cut([new])
    f.kill(*witnesses, disk="empty")
    f.start(*witnesses)
    f.undo.pop(0)()
    f.halts()


@episode
def both_mediators_die_again_and_again_with_votes_in_the_air(f):
    for _ in range(5):
        f.kill(*MEDIATORS)
        time.sleep(f.rng.uniform(0, 0.6))
        f.start(*MEDIATORS)
        time.sleep(f.rng.uniform(0, 0.3))


@episode
def disks_of_two_sequencers_full(f):
    f.disk_full(*f.rng.sample(SEQUENCERS, MAY_BE_DOWN + 1))
    time.sleep(0.5)
    f.halts(health=False)


@episode
def flood_until_the_backlog_for_the_object_store_is_full(f):
    f.store_away()
    together(*[lambda: f.trading.flood(f.probe_rng, 15, until="OVERLOADED", size=FILLING_LEGS)] * 6)
    f.says(f.roles()[0], "waiting_for", "object store")


@episode
def everything_killed(f):
    f.kill(*NODES)


@episode
def everything_killed_and_disks_lost(f):
    """Only the object store can vouch then. It needs a recent note, and the last episode may have kept it away."""
    heads = f.cluster.dir / "objects/archive/heads"
    before = set(heads.iterdir())
    f.expects("S21", "the leader leaves a note", lambda: any("#" not in it.name for it in set(heads.iterdir()) - before))
    f.kill(*NODES)
    f.kill(f.rng.choice(SEQUENCERS), *PARTICIPANTS, disk="empty")


# ---- These come last, as they need a log that has been pruned


def cash_replica_loses_its_disk_and_its_backups(f):
    f.kill("central", disk="empty")
    f.damage_backups("central")
    f.start("central")
    f.goes_on(4)


def participant_loses_its_disk_and_its_backups(f):
    f.kill("gamma", disk="empty")
    f.damage_backups("gamma")
    f.start("gamma")
    f.halts(3, "gamma")
    f.says("gamma", "waiting_for", "member-")


LATE_EPISODES = [cash_replica_loses_its_disk_and_its_backups, participant_loses_its_disk_and_its_backups]


def storm(f):
    """Faults at random, overlapping. Of three sequencers' disks one at most is harmed, and of four or six half."""
    spared = f.rng.sample(SEQUENCERS, max(2, len(SEQUENCERS) // 2)) + MEDIATORS
    for _ in range(7):
        node = f.rng.choice(NODES + SEQUENCERS)
        what = f.rng.choice(["kill", "disk", "disk", "pause", "cut", "cut", "store"])
        if what == "pause":
            f.pause(node)
        elif what == "cut":
            f.cut([node], f.rng.sample(NODES, 7), f.rng.choice(["both", "in", "out"]))
        elif what == "store":
            f.store_away()
        else:
            disk = f.rng.choice(["empty", "old", "damaged"])
            f.kill(node, disk=disk if what == "disk" and node not in spared else None)
        time.sleep(f.rng.uniform(0, 1))
        if f.rng.random() < 0.55:
            f.undo.pop(f.rng.randrange(len(f.undo)))()
