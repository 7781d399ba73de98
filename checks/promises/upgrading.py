"""A ledger that a build of an earlier format has begun with three sequencers is upgraded while its clients go on, and then grows.

The steps are those of docs/operate/upgrade.md, and of "Adding sequencers" in docs/operate/governance.md.
"""

import os
import threading
import time
from pathlib import Path

import faults
import rings
from api import Record
from cluster import Cluster
from faults import RECOVERY_S, Faults
from governing import TURN
from storage import rotate
from world import NODES, SEQUENCERS

FOUNDERS = 3
LATE_MEMBER, LATE_TWIN = "gamma", "central-1"


class OldCluster(Cluster):
    """The sequencers that are still `absent` have ports and relays, but no folder."""

    runs_new_build = has_new_format = has_new_client = False

    def __init__(self, binary: str, folder: Path, record: Record) -> None:
        self.old_build, self.new_build = str(Path(os.environ["PROMISES_OLD_BUILD"]).resolve()), binary
        self.absent, self.routes = SEQUENCERS[FOUNDERS:], {}
        super().__init__(self.old_build, folder, record)

    def absent_tables(self) -> str:
        table = '[[sequencer]]\naddress = "{}"\nhealth = "{}"\n'
        return "".join(table.format(self.address[node], self.health_address[node]) for node in self.absent)

    def _consortium(self) -> str:
        return super()._consortium().replace(self.absent_tables(), "")

    def _dial(self, node: str, routes: list[tuple]) -> None:
        self.routes[node] = routes
        if node not in self.absent:
            super()._dial(node, routes[: len(SEQUENCERS) - len(self.absent)])

    def take_in_the_absent(self) -> None:
        self.absent = []
        for node, routes in self.routes.items():
            self._dial(node, routes)

    def start(self, node: str) -> None:
        if node not in self.absent:
            super().start(node)

    def keep_disk(self, node: str) -> None:
        if node not in self.absent:
            super().keep_disk(node)

    def unready(self) -> dict[str, dict | None]:
        return {node: state for node, state in super().unready().items() if node not in self.absent}


def _the_rest_trade(f: Faults, promise: str, when: str) -> None:
    def trade() -> bool:
        ready = set(f.cluster.unready()) <= {LATE_MEMBER, LATE_TWIN}
        return ready and f.trading.commit_without(f.probe_rng, LATE_MEMBER)

    f.expects(promise, f"all but the late nodes are ready, and trade, {when}", trade, RECOVERY_S)
    time.sleep(4)  # Backups are taken meanwhile, and the log is archived and pruned.


def _the_rest_wait(f: Faults, when: str) -> None:
    """Nothing trades on the new build until the upgrade."""

    def wait() -> bool:
        ready = set(f.cluster.unready()) <= {LATE_MEMBER, LATE_TWIN}
        return ready and "UPGRADE_PENDING" in f.cluster.command("status").stdout

    f.expects("S22", f"all but the late nodes are ready, and await the upgrade, {when}", wait, RECOVERY_S)
    time.sleep(4)  # Backups are taken meanwhile.


def _wipe(f: Faults, *nodes: str) -> None:
    f.kill(*nodes, disk="empty")
    f.undo.pop()()


def _replace_binaries(f: Faults, binary: str) -> None:
    f.kill(*f.cluster.processes)
    f.cluster.binary = binary
    f.undo.pop()()


def _upgrade_as_the_leader_dies(f: Faults) -> None:
    """The calling thread restarts the leader, because Linux kills a node when the thread that has started it ends."""
    leader, governor = f.roles()[0], threading.Thread(target=f.govern, args=["upgrade"], daemon=True)
    governor.start()
    time.sleep(f.rng.uniform(0, 0.2))
    f.kill(leader)
    f.undo.pop()()
    governor.join()
    f.expects("S22", "`govern upgrade` can be repeated", lambda: f.govern("upgrade")[0], RECOVERY_S)


def the_ledger_is_upgraded_while_a_member_and_a_twin_are_down(f: Faults) -> None:
    cluster = f.cluster
    with TURN:
        f.kill(LATE_MEMBER, LATE_TWIN)
        _replace_binaries(f, cluster.new_build)
        _the_rest_wait(f, "on the old build's disks")
        _wipe(f, "beta")
        _the_rest_wait(f, "after a restore of the old build's backup")
        rotate(f, "alpha")
        _the_rest_wait(f, "after a rotation in the old format")

        _replace_binaries(f, cluster.old_build)
        _the_rest_trade(f, "S23", "with the old build put back")
        _wipe(f, "alpha", f.roles()[0])
        _the_rest_trade(f, "S23", "after the old build has restored what the new one stored")

        _replace_binaries(f, cluster.new_build)
        cluster.runs_new_build = True
        _the_rest_wait(f, "with the new build again")
        _upgrade_as_the_leader_dies(f)
        _the_rest_trade(f, "S22", "in the new format")
        rings.name_the_agent(f)
        cluster.has_new_format = True

        cluster.binary = cluster.old_build
        f.start(LATE_MEMBER)
        f.expects("S24", "the late member's old build says why it waits", f.alarmed(LATE_MEMBER, "VERSION_MISMATCH"))
        _the_rest_trade(f, "S22", "with the old build as the client that seals")
        f.halts(4, LATE_MEMBER)
        cluster.binary = cluster.new_build

        late = f.rng.sample([LATE_MEMBER, LATE_TWIN], 2)
        f.kill(late[0])
        f.kill(late[1], disk="empty")
        cluster.has_new_client = True
        f.undo_all()
        what = f"{late[0]} catches up on its old disk, and {late[1]} from a backup"
        f.expects("S24", what, lambda: not cluster.unready(), RECOVERY_S)

        def backed_up() -> bool:
            version = (cluster.health(LATE_MEMBER) or {}).get("format_version")
            return any(file.name.endswith(f".v{version}.backup") for file in cluster.backups(LATE_MEMBER))

        f.expects("S24", "the late member takes a backup of the new format", backed_up)


def sequencers_are_added(f: Faults) -> None:
    cluster, added = f.cluster, f.cluster.absent
    file = cluster.spare_folder() / "more.toml"
    file.write_text(cluster.absent_tables())
    with TURN:
        for what in ("succeeds", "can be repeated"):
            done = cluster.command("govern", "add-sequencers", str(file))
            f.expects("G14", f"`add-sequencers` {what}: {done.stdout}", lambda done=done: not done.returncode, 1)
        f.kill(*NODES)
        cluster.take_in_the_absent()
        f.undo_all()
        f.expects("G14", f"all are ready with {len(SEQUENCERS)} sequencers", lambda: not cluster.unready(), RECOVERY_S)
    for node in added:
        cluster.keep_disk(node)


# These come first, in this order. The old disks of the last are of the earlier format.
EPISODES = [
    faults.leader_killed_with_a_mediator_and_a_cash_replica,
    faults.twins_sleep_past_the_pruning_and_must_then_take_over,
    the_ledger_is_upgraded_while_a_member_and_a_twin_are_down,
    sequencers_are_added,
    faults.participants_get_old_and_damaged_disks,
]
