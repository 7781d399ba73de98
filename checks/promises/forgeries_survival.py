"""A forgery of the record for each rule in rules_survival.py."""

from functools import partial

from forgeries import Forger
from rules_survival import BY_EPISODES

SURVIVAL_FORGERIES = {number: partial(Forger.unmet, number=number) for number in (*BY_EPISODES, "I32")}
SURVIVAL_FORGERIES["L13"] = lambda f: f.set(loss := f.first("given_up"), through=loss["after"] - 1)
