"""Episodes at the edges of the table in docs/operate/recovery.md, which says what each count of sequencers survives."""

from itertools import cycle

from faults import RECOVERY_S, Faults
from world import MAJORITY, MAY_BE_DOWN, SEQUENCERS


def _commits(f: Faults, what: str, *limit: float) -> None:
    f.expects("F18", f"a trade commits {what}", lambda: f.trading.commit_everywhere(f.probe_rng), *limit)


def as_many_sequencers_die_as_may_and_then_one_more_freezes(f: Faults) -> None:
    roles = f.roles()
    f.kill(*roles[:MAY_BE_DOWN])
    _commits(f, f"without {MAY_BE_DOWN} of the sequencers")
    f.pause(f.rng.choice(roles[MAY_BE_DOWN:]))
    f.halts()


def as_many_sequencers_lose_their_disks_as_may(f: Faults) -> None:
    f.kill(*f.roles()[: MAJORITY - 1], disk="empty")
    f.undo_all()
    _commits(f, f"after {MAJORITY - 1} of the sequencers' disks were lost at once", RECOVERY_S)


def as_many_sequencers_die_as_may_and_the_others_restart_in_turn(f: Faults) -> None:
    roles = f.roles()
    f.kill(*roles[:MAY_BE_DOWN])
    _commits(f, f"without {MAY_BE_DOWN} of the sequencers")
    for node, disk in zip(roles[MAY_BE_DOWN:], cycle(f.rng.sample([None, "empty", "old"], 3))):
        f.kill(node, disk=disk)
        f.undo.pop()()

        def is_back(node: str = node) -> bool:
            return node not in f.cluster.unready() and f.trading.commit_everywhere(f.probe_rng)

        f.expects("F20", f"{node} is ready on its {disk or 'own'} disk, and a trade commits", is_back, RECOVERY_S)


EPISODES = [as_many_sequencers_die_as_may_and_then_one_more_freezes, as_many_sequencers_lose_their_disks_as_may]
if len(SEQUENCERS) > 3:
    EPISODES.append(as_many_sequencers_die_as_may_and_the_others_restart_in_turn)
