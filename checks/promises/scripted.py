"""Episodes whose every answer the documents give beforehand. Their parties are in no other rule's books."""

import http.client
import json
import threading
import time

from faults import FAILOVER_S, Faults
from trading import canary
from world import ISSUER, MEDIATORS, NEVER_SENT, SEQUENCERS, Leg

SELLER, BUYER, UNIT = "seller", "buyer", "UNIT"  # The seller issues the unit, and coordinates.
NODE = {SELLER: "alpha", BUYER: "beta"}
OWN = "party-anna"


def _note(f, promise, name, got, *expected):
    f.record.add("scripted", promise=promise, name=name, got=got, expected=expected)


def _insist(f, node, caller, method, **fields):
    """Returns (reply, error), from the first try that was not held up."""
    deadline = time.time() + FAILOVER_S * f.trading.api.patience
    while True:
        reply, error = f.trading.api.call(node, caller, method, **fields)
        if error not in (*NEVER_SENT, "UNAVAILABLE", "grpc:DEADLINE_EXCEEDED") or time.time() > deadline:
            return reply, error
        time.sleep(0.2)


class _Deal:
    def __init__(self, f, sender, receiver, amount):
        self.f, self.api, kind = f, f.trading.api, "issue" if sender == SELLER else "transfer"
        self.name = {"coordinator": SELLER, "trade_id": canary(f.probe_rng)}
        self.leg = Leg(kind, sender, receiver, UNIT, amount, "", "")
        self.settle_by = int((time.time() + (300 if self.api.patience == 1 else 900)) * 1e6)

    def instruct(self, party, more=0, **naming):
        legs = self.api.wire_legs([self.leg._replace(amount=self.leg.amount + more)])
        fields = {"party": party, "legs": legs, "settle_by": self.settle_by, **self.name, **naming}
        return _insist(self.f, NODE[party], party, "Instruct", **fields)[1] or "OK"

    def agree(self, **controls):
        for party in NODE:
            self.instruct(party, **controls)
        _insist(self.f, NODE[SELLER], SELLER, "Coordinate", sides=list(NODE), settle_by=self.settle_by, **self.name)
        return self

    def comes_to(self, promise, party, state, obstacle=None):
        def shown():
            reply = self.api.call(NODE[party], party, "GetInstruction", party=party, **self.name)[0]
            seen = reply and self.api.standing(reply)
            return seen and seen["state"] == state and obstacle in (None, *(kind for kind, *_ in seen["waiting_for"]))

        what = f"the {party}'s instruction for {self.leg.amount} is {state}, and waits for {obstacle or 'nothing'}"
        self.f.expects(promise, what, shown)


def _the_oldest_that_is_covered_goes_first(f: Faults) -> None:
    """The funds first cover the second oldest, and then the oldest. Both times they would cover any later one."""
    deals = []
    for amount in (50, 40, 35, 33):
        deals.append(_Deal(f, BUYER, SELLER, amount).agree(priority="PRIORITY_NORMAL"))
        deals[-1].comes_to("I44", BUYER, "PENDING", "FUNDS")
    for deal in (deals[1], deals[0]):
        _Deal(f, SELLER, BUYER, deal.leg.amount).agree()
        deal.comes_to("I44", BUYER, "SETTLED")
    for deal in deals[2:]:
        deal.comes_to("I44", BUYER, "PENDING", "FUNDS")


def instructions_go_through_their_states(f, funded=True):
    for party, node in NODE.items():
        f.govern("add-party", party, "--host", node)
    offset, _ = f.govern("add-instrument", UNIT, "--kind", "fund", "--issuer", SELLER)
    for node, party in [("alpha", OWN), ("beta", "party-bert")]:
        _insist(f, node, party, "GetBalances", party=party, at=f.trading.api.pb.ReadAt(at_least=offset))

    deal = _Deal(f, BUYER, SELLER, 7)
    deal.instruct(SELLER)
    deal.comes_to("I17", SELLER, "UNMATCHED", "NOT_INSTRUCTED")
    deal.comes_to("I17", BUYER, "ALLEGED")
    deal.instruct(BUYER, more=1)
    for party in NODE:
        deal.comes_to("I17", party, "MISMATCHED", "INSTRUCTED_OTHERWISE")

    large, small, middle = (_Deal(f, BUYER, SELLER, amount).agree() for amount in (30, 10, 20))
    for deal in (large, small, middle):
        deal.comes_to("I17", BUYER, "PENDING", "FUNDS")
        deal.comes_to("I17", SELLER, "PENDING", "OTHERS")
    if funded:
        _Deal(f, SELLER, BUYER, 30).agree()
        for deal in (small, middle):
            deal.comes_to("I18", BUYER, "SETTLED")
        large.comes_to("I18", BUYER, "PENDING", "FUNDS")
        _the_oldest_that_is_covered_goes_first(f)

    deal, sides = _Deal(f, BUYER, SELLER, 99), list(NODE)
    for name, naming, *expected in [
        ("129 sides", {"sides": sides + [f"side-{n}" for n in range(127)]}, "TOO_LARGE"),
        ("a secret of 257 bytes", {"sides": sides, "sides_secret": "s" * 257}, "TOO_LARGE"),
        ("a secret of 256 bytes", {"sides": sides, "sides_secret": "s" * 256}, "OK"),
        ("the same sides in another order", {"sides": sides[::-1], "sides_secret": "s" * 256}, "OK"),
        ("other sides under the id", {"sides": [*sides, OWN], "sides_secret": "s" * 256}, "ID_CONFLICT"),
        ("no sides under the id", {}, "ID_CONFLICT"),
    ]:
        _note(f, "E4", name, deal.instruct(SELLER, **naming), *expected)


def instructions_wait_and_no_funds_come(f):
    """For the short form: on a slow machine an attempt can time out, and a larger amount then rightly gets its turn."""
    instructions_go_through_their_states(f, funded=False)


def _http(f, method, path, body=None, **headers):
    """Returns the status. Only the short form tries again if it finds the node unready."""
    api = f.trading.api
    deadline = time.time() + (limit := FAILOVER_S * api.patience)
    while True:
        connection = http.client.HTTPSConnection(f.cluster.address["alpha"], context=api.https, timeout=limit)
        connection.request(method, path, body and json.dumps(body), {"origin": "https://elsewhere.example", **headers})
        with connection.getresponse() as reply:
            reply.read()
            cors = [name for name in reply.headers if name.lower().startswith("access-control-")]
        connection.close()
        _note(f, "E4", f"the CORS headers of {method} {path}", cors, [])
        if reply.status != http.HTTPStatus.SERVICE_UNAVAILABLE or api.patience == 1 or time.time() > deadline:
            return reply.status
        time.sleep(0.2)


def the_edges_of_the_api_are_tried(f):
    api, neighbour = f.trading.api, "party-axel"
    signed = {"authorization": f"Bearer {api.token('alpha', [OWN], [OWN])}", "content-type": "application/json"}
    _http(f, "OPTIONS", "/v1/balances", **{"access-control-request-method": "POST"})
    _note(f, "E4", "the API's description, with no token", _http(f, "GET", "/openapi.json"), 200)
    _note(f, "E4", "a read as a POST", _http(f, "POST", "/v1/balances", {"party": OWN}, **signed), 200)
    _note(f, "E4", "a field too many", _http(f, "POST", "/v1/balances", {"party": OWN, "owner": OWN}, **signed), 400)
    for read, act in [([OWN], [neighbour]), ("all", []), ([OWN, "party-bert"], [])]:
        reply, error = _insist(f, "alpha", OWN, "GetAccess", token=api.token("alpha", read, act))
        got = error or [
            sorted(party for party in some if party.startswith("party-")) for some in (reply.read, reply.act)
        ]
        _note(f, "E4", f"the access of {read} and {act}", got, [[OWN, neighbour] if read == "all" else [OWN], act])
    revoke = [api.pb.Revocation(grantee=f"nobody-{n}", instruments=["CASH"]) for n in range(10_001)]
    error = _insist(f, "alpha", OWN, "SetMandates", grantor=OWN, revoke=revoke)[1]
    _note(f, "E4", "10,001 pairs in one change of mandates", error, "TOO_LARGE")


def governance_is_refused_or_ahead_of_a_replica(f):
    api, cash = f.trading.api, ISSUER["CASH"]
    theirs = f.cluster.another_ledger(f.cluster.binary) / "governance"
    for name, folder in [("no key", f.cluster.spare_folder()), ("another ledger's key", theirs)]:
        done = f.cluster.command("govern", "add-party", "intruder", "--host", "alpha", "--key", str(folder))
        _note(f, "G4", f"a change with {name}", [done.returncode, "NOT_GOVERNANCE" in done.stdout], [1, True])
    registry = _insist(f, "alpha", OWN, "GetRegistry", catch_up=True)[0]
    _note(f, "G4", "the party was added", registry and "intruder" in [p.name for p in registry.parties], False)
    if len(SEQUENCERS) == 3:
        retiring = f.cluster.command("govern", "retire-sequencer", "sequencer-2")
        _note(f, "G4", "retiring one of three", retiring.returncode, 1)

    def issue(instrument):
        """Its second leg is foreign, so that nothing is ever sent."""
        legs = [Leg("issue", cash, cash, instrument, 1, "", ""), Leg("transfer", OWN, "party-bert", "BOND", 1, "", "")]
        fields = {"submitter": cash, "trade_id": "never", "legs": api.wire_legs(legs)}
        return _insist(f, "central-1", cash, "Submit", **fields)[1]

    _note(f, "G4", "a name that nobody added", issue("ABSENT"), "UNKNOWN_INSTRUMENT")
    f.cut(["central-1"], way="in")
    if f.govern("add-instrument", "LATEST", "--kind", "cash", "--issuer", cash)[0]:
        heal = threading.Timer(0.5, f.undo.pop())
        heal.start()
        _note(f, "G4", "a new name, at a replica that lags", issue("LATEST"), "FOREIGN_LEG")
        heal.join()


def status_says_how_bad_it_is(f):
    """docs/operations.md gives the three exit codes."""

    def exits_with(code, when):
        f.expects("M3", f"`status` exits with {code} {when}", lambda: f.cluster.command("status").returncode == code)

    exits_with(0, "while all is well")
    f.kill(MEDIATORS[0])
    exits_with(1, "while one mediator is dead")
    f.kill(MEDIATORS[1])
    exits_with(3, "while both mediators are dead")
    f.recover()
    f.kill(*f.roles()[1:])
    exits_with(3, "while most sequencers are dead")


EPISODES = [
    status_says_how_bad_it_is,
    instructions_go_through_their_states,
    the_edges_of_the_api_are_tried,
    governance_is_refused_or_ahead_of_a_replica,
]
