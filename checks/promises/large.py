"""The episodes of a large run: five sequencers, a member that holds up pruning, and a store of over 64 MiB."""

import base64
import hashlib
import re
import threading
import time

import grpc

import limping
from bucket import SlowBucket
from storage import HEALING_S, archive_is_pruned
from trading import canary, together
from world import SEQUENCERS, Leg

HELD_S = 45  # docs/recovery.md: 15 times `archive_ms`
NODE, PARTY, INSTRUMENT = "registry", "hoarder", "HOARD"  # No other rule's books have this party.
TRADES, LEGS = 1100, 32  # With memos of 4 KiB that is 137 MiB, or 110 if they are compressed.
FIRST_BYTES = 80 << 20  # docs/recovery.md: a node answers once it has the newest 64 MiB.


# ---- Five sequencers


def _ready(f, nodes):
    return lambda: all((f.cluster.health(node) or {}).get("ready") for node in nodes)


def _order(f, verb, node):
    def succeeds():
        return f.cluster.command("govern", f"{verb}-sequencer", node).returncode == 0

    f.expects("F10", f"`govern {verb}-sequencer` succeeds", succeeds, HEALING_S)


def _stays_unready(f, node, why):
    def waits():
        return (f.cluster.health(node) or {}).get("ready") is False

    f.expects("F10", f"{node} waits {why}", waits)
    f.goes_on()
    f.expects("F10", f"{node} still waits {why}", waits, 3)


def one_of_five_is_dead_and_retired_while_the_others_restart_in_turn(f):
    gone, *others = f.roles()
    f.kill(gone, disk="empty")
    f.goes_on()
    f.kill(others[0])
    f.start(others[0])
    f.expects("F10", f"{others[0]} restarts by the word of the three that have kept running", _ready(f, others))
    f.goes_on()
    f.kill(*others[:2])
    f.start(*others[:2])
    f.halts(health=False)
    f.expects("F10", "the two that restarted together wait for the dead one", lambda: set(others[:2]) <= set(f.cluster.unready()), 3)
    _order(f, "retire", gone)
    f.expects("F10", "the other four are ready", _ready(f, others), HEALING_S)
    ways = [limping.stop, lambda f, node: f.kill(node), lambda f, node: f.kill(node, disk="empty"), limping.stop]
    for node, way in zip(f.rng.sample(others, len(others)), ways):
        way(f, node)
        f.goes_on(1)
        f.start(node)
        f.expects("F10", f"{node} restarts without the retired one", _ready(f, [node]), HEALING_S)
    refused = f.cluster.command("govern", "retire-sequencer", others[0]).returncode != 0
    f.expects("F10", "a second one cannot be retired", lambda: refused, 1)
    f.start(gone)
    _order(f, "reinstate", gone)


def leader_is_retired_while_it_is_only_cut_off(f):
    leader, *others = f.roles()
    f.cut([leader], SEQUENCERS)
    _order(f, "retire", leader)
    f.undo.pop()()
    _stays_unready(f, leader, "for an operator")
    f.kill(*others[:2])
    f.halts(health=False)  # The retired one would make a majority.
    f.start(*others[:2])
    f.expects("F10", "the other four are ready", _ready(f, others), HEALING_S)
    _order(f, "reinstate", leader)


def two_of_five_lose_their_disks(f):
    f.kill(*f.roles()[:2], disk="empty")
    f.goes_on()


def three_of_five_are_frozen(f):
    f.pause(*f.roles()[2:])
    f.halts()


# ---- A member that reports no backup


def a_member_holds_up_pruning_until_it_is_released(f):
    """It keeps running and keeps its disk, so it must lose nothing. In the end only its new backups have its trades."""
    cluster, file = f.cluster, f.cluster.home("beta") / "node.toml"
    original = file.read_text()
    f.kill("beta")
    file.write_text(re.sub(r"(?m)^path = .*", f'path = "{cluster.spare_folder()}"', original))
    f.start("beta")

    def named():
        """docs/runbook.md: the alarm gives the member's id."""
        said = (cluster.health(cluster.leader()) or {}).get("alarms", {}).get("PRUNING_HELD", "")
        return re.findall(r"member-\d+", said) == [cluster.backup_folder("beta").parent.name]

    f.expects("S7", "the leader raises PRUNING_HELD, and names beta alone", named, HELD_S + HEALING_S)
    f.govern("suspend", "--member", "beta")
    error = f.govern("release-archive", "beta")[1]
    f.expects("S7", f"the archive is pruned again. `govern` said: {error}", archive_is_pruned(f), HEALING_S)
    f.expects("S7", "the alarm ends", lambda: not f.alarmed(None, "PRUNING_HELD")())
    f.govern("release-archive", "beta", "--undo")
    f.govern("restore", "--member", "beta")
    f.kill("beta")
    file.write_text(original)
    f.start("beta")
    now = f.trading.api.highest
    f.expects("S7", "beta backs up", lambda: ((cluster.health("beta") or {}).get("backed_up") or 0) > now, HEALING_S)
    f.kill("beta", disk="empty")


# ---- A node that answers before all of its backup is back


def _digest(*messages):
    return hashlib.sha256(b"".join(m.SerializeToString(deterministic=True) for m in messages)).hexdigest()[:16]


class _Hoard:
    """A party that issues to itself, with long memos. The record has digests of its answers, since they are so large."""

    def __init__(self, f):
        self.f, self.api, self.commits = f, f.trading.api, []

    def _call(self, method, **fields):
        return self.api.call(NODE, PARTY, method, 5, **fields)

    def _issue(self, rng, count):
        deadline = time.time() + 5 * HEALING_S
        while len(self.commits) < count and time.time() < deadline:
            memos = [base64.b85encode(rng.randbytes(3276)).decode() for _ in range(LEGS)]
            legs = self.api.wire_legs(Leg("issue", PARTY, PARTY, INSTRUMENT, 1, "", memo) for memo in memos)
            reply, _ = self._call("Submit", submitter=PARTY, trade_id=canary(rng), legs=legs, wait=True)
            if reply and self.api.status_name(reply.status) == "COMMITTED":
                self.commits.append((reply.update.offset, reply.update.trade_id))
            else:
                time.sleep(0.2)

    def grow(self):
        self.f.govern("add-party", PARTY, "--host", NODE)
        self.f.govern("add-instrument", INSTRUMENT, "--kind", "fund", "--issuer", PARTY)
        together(*[lambda: self._issue(self.f.probe_rng, TRADES)] * 4)
        self.commits.sort()

    def _follow(self, after, last):
        """A stream that fails may have given the beginning. One that passes `last` must have given all."""
        updates = []
        try:
            stream = self.api.open(NODE, PARTY, "FollowUpdates", 5, party=PARTY, after=after)
            for batch in stream:
                updates += [_digest(update) for update in batch.updates if update.offset <= last]
                if batch.offset >= last:
                    stream.cancel()
                    break
        except grpc.RpcError as error:
            return updates, self.api.failed(NODE, "FollowUpdates", error, PARTY, after)
        return updates, None

    def _read(self, method, number):
        """Returns the rows of the answer and its error."""
        (offset, trade_id), own = self.commits[number], {"party": PARTY}
        if method == "FollowUpdates":
            return self._follow(offset - 1, self.commits[number + 3][0])
        exactly = own | {"at": self.api.pb.ReadAt(exactly=offset)}
        fields, rows_of = {
            "GetTrade": (own | {"trade_id": trade_id}, lambda reply: [reply.update]),
            "GetReceipt": (own | {"trade_id": trade_id}, lambda reply: reply.legs),
            "GetBalances": (exactly, lambda reply: reply.balances),
            "ListContracts": (exactly | {"page_size": 40}, lambda reply: reply.contracts),
        }[method]
        reply, error = self._call(method, **fields)
        return [_digest(row) for row in rows_of(reply)] if reply else [], error

    def read(self, phase, places):
        """Each phase has places of its own, so that no cache answers for the store."""

        def read(method, number):
            rows, error = self._read(method, number)
            self.f.record.add("hoard", phase=phase, method=method, number=number, rows=rows, error=error)
            errors.append(error)

        errors, methods = [], ["FollowUpdates", "GetTrade", "GetReceipt", "GetBalances", "ListContracts"]
        for shift, method in enumerate(methods):
            together(*[lambda n=place + 5 * shift, method=method: read(method, n) for place in places])
        return not any(errors)


def a_large_store_is_read_while_it_is_restored(f):
    """The bucket gives the first parts and then holds the others back, but for single blocks. Then it gives nothing."""
    cluster, hoard = f.cluster, _Hoard(f)
    hoard.grow()
    places, given, rest, away = range(0, len(hoard.commits) - 30, 50), 0, threading.Event(), threading.Event()
    f.expects("S6", "the store is read whole beforehand", lambda: hoard.read("before", places), HEALING_S)
    now = f.trading.api.highest
    f.expects("S6", "it is backed up", lambda: ((cluster.health(NODE) or {}).get("backed_up") or 0) > now, HEALING_S)

    def admit(size):
        nonlocal given
        if size > 1 << 20 and (given := given + size) > FIRST_BYTES:
            f.record.add("part_held_back", size=size)
            rest.wait()
        return not away.is_set()

    f.kill(NODE, disk="empty")
    bucket = SlowBucket(cluster.dir / "objects", lambda file: 0, admit)
    with bucket.holding_the_backups_of(cluster, NODE):
        f.start(NODE)
        f.expects("S6", f"{NODE} is ready before all of its parts are back", _ready(f, [NODE]), HEALING_S)
        f.goes_on()
        hoard.read("parts held back", places[0::2])
        away.set()
        hoard.read("store away", places[1::2])
        away.clear()
        rest.set()
        f.expects("S6", "all is read once the store is back", lambda: hoard.read("after", places), HEALING_S)


EPISODES = [
    limping.leader_has_a_slow_link,
    one_of_five_is_dead_and_retired_while_the_others_restart_in_turn,
    leader_is_retired_while_it_is_only_cut_off,
    two_of_five_lose_their_disks,
    three_of_five_are_frozen,
    a_member_holds_up_pruning_until_it_is_released,
    a_large_store_is_read_while_it_is_restored,
]
