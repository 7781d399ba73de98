#!/usr/bin/env python3
"""docs/integrate/accounts.md, After a resumed log: a freeze that the log has lost allows no debit.

An issuer freezes one holder, and another holder freezes its own main account. Neither has set anything before. `resume-log` loses
both freezes. Each holder then pays with the ticket, which must fail until whoever had frozen it has reopened.

Cause: a resumption froze only what the kept log showed to have been set."""
from disaster import copy_disks, go_on_from_the_copies
from harness import Broken, Cluster, leg, outcome, run


def scenario():
    c = Cluster({"central-bank": 1, "seized": 1, "careful": 1}, sequencers=4)
    c.reopen_accounts = lambda: None
    c.up()
    for holder in "seized", "careful":
        c.fund(holder, 10)
    copy_disks(c)
    c.cli("accounts", "freeze", "seized", "--instrument", "EUR", "--as", "central-bank")
    c.cli("accounts", "freeze", "careful", "--as", "careful")
    go_on_from_the_copies(c)

    def pays(holder, id):
        c.grant("central-bank", holder, "EUR")
        return outcome(c.submit(holder, id, leg(holder, "central-bank", 1))) == "COMMITTED"

    for holder, freezer in ("seized", "central-bank"), ("careful", "careful"):
        c.cli("accounts", "reopen", "--as", "seized", check=False)  # A build with this bug lacks the command.
        if pays(holder, "frozen"):
            raise Broken(f"{holder} has paid, although {freezer} had frozen it before the log was resumed")
        c.cli("accounts", "reopen", "--as", freezer)
        assert pays(holder, "reopened"), holder
    return "neither holder could pay until whoever had frozen it had reopened"


run(scenario)
