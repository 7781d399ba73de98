"""A forgery of the record for each rule in rules_survival.py."""

from functools import partial

from forgeries import Forger
from rules_survival import BY_EPISODES


def _offsets_swapped(f: Forger) -> None:
    """This needs two offsets that differ, or the run has not tested the second."""
    loss = f.first("given_up", lambda loss: loss["after"] < loss["through"])
    f.set(loss, after=loss["through"], through=loss["after"])


SURVIVAL_FORGERIES = {number: partial(Forger.unmet, number=number) for number in (*BY_EPISODES, "I32")}
SURVIVAL_FORGERIES["L13"] = _offsets_swapped
