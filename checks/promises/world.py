"""The consortium under test, and the plain shapes in which the record holds legs and contracts."""

import os
import random
from collections import namedtuple

DECISION_TIMEOUT_US = 2_000_000
LATE_MANDATE_S = 12  # docs/api.md: "about ten seconds"
MUCH_LATER_S = 20  # When a lapsed instruction is given again for the second time.
STANDING_LIMIT = 10**9
# Each run has an address of its own, so that no other program takes a node's port while that node is down.
LOOPBACK = os.environ.setdefault("PROMISES_LOOPBACK", f"127.{random.randrange(1, 20)}.{random.randrange(256)}.1")

HOSTED = {
    "central": ["party-cash", "party-ward"],
    "registry": ["party-bonds"],
    "alpha": ["party-anna", "party-axel"],
    "beta": ["party-bert", "party-funds"],
    "gamma": ["party-gina", "party-broker"],
}
HOST = {party: member for member, parties in HOSTED.items() for party in parties}
PARTIES = list(HOST)
ISSUER = {"CASH": "party-cash", "BOND": "party-bonds", "FUND": "party-funds"}
TRADERS = ["party-anna", "party-axel", "party-bert", "party-gina"]

# Everybody has a standing mandate from everybody, except the broker. Its two come and go.
BROKER = "party-broker"
BROKER_CLIENTS = ["party-anna", "party-bert"]
# This one gives no standing mandate. See consent.py.
WARD = "party-ward"

# `check` says which counts each form can have. No rule depends on it.
SEQUENCERS = [f"sequencer-{number}" for number in range(int(os.environ.get("PROMISES_SEQUENCERS", "3")))]
MAJORITY = len(SEQUENCERS) // 2 + 1
MAY_BE_DOWN = len(SEQUENCERS) - MAJORITY
MEDIATORS = ["mediator-0", "mediator-1"]
REPLICAS = {member: [member] for member in HOSTED} | {"central": ["central", "central-1"]}
MEMBER = {node: member for member, nodes in REPLICAS.items() for node in nodes}
PARTICIPANTS = list(MEMBER)
NODES = SEQUENCERS + MEDIATORS + PARTICIPANTS

# In an extended run. Longer than any episode keeps a party's stream waiting, since the books are kept from that.
HISTORY_S = dict.fromkeys(PARTICIPANTS, 40) | {"central-1": 12}

# In the episode that lowers it.
TOKEN_QUOTA = {"calls_per_s": 5, "bytes_per_s": 100_000, "burst_seconds": 4}

KINDS = ["transfer", "issue", "redeem"]
FINAL = ("COMMITTED", "ABORTED", "REFUSED")
FINAL_STATES = ("SETTLED", "FAILED", "CANCELLED", "EXPIRED")
NEVER_SENT = ("NOT_READY", "OVERLOADED", "QUOTA_EXCEEDED", "NODE_SILENT", "STALE_REGISTRY")
NEVER = 2**63

Leg = namedtuple("Leg", "kind sender receiver instrument amount lot memo")
Run = namedtuple("Run", "owner instrument offset leg serial count amount last lot")


def stakeholders(leg):
    return {leg.sender, leg.receiver, ISSUER[leg.instrument]}


def parties_of(legs):
    return set().union(*map(stakeholders, legs))


def view_of(party, legs):
    return sorted(leg for leg in legs if party in stakeholders(leg))


def nodes_of(party):
    return REPLICAS[HOST[party]]
