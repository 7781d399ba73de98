"""Parties and instruments that are in no other rule's books, and the episode in which they are suspended."""

from deals import LONG_S, in_seconds
from faults import Faults
from trading import canary
from world import HOSTED, MEMBER, REPLICAS, Leg

# The clerk's member has twins. The clerk coordinates, and the maker issues to the taker.
CLERK, MAKER, TAKER = "clerk", "maker", "taker"
HOST = {CLERK: "central", MAKER: "alpha", TAKER: "beta"}
TWINS, SIDES = REPLICAS[HOST[CLERK]], [MAKER, TAKER]
EXACT, LATE, HALTED, RANKED = "EXACT", "LATE", "HALTED", "RANKED"
ISSUER = {EXACT: CLERK, LATE: MAKER, HALTED: MAKER, RANKED: MAKER}


def register(f: Faults, hosts: dict[str, str] = HOST, issuers: dict[str, str] = ISSUER, kind: str = "fund") -> None:
    api = f.trading.api
    changes = [("add-party", party, "--host", host) for party, host in hosts.items()]
    changes += [("add-instrument", name, "--kind", kind, "--issuer", issuer) for name, issuer in issuers.items()]
    for words in changes:
        for _ in range(api.patience):  # Only the short form repeats what a slow machine has cut short.
            offset, error = f.govern(*words)
            if offset:
                break
        assert offset, f"`govern {words[0]}` failed with no fault on: {error}"
    for node, member in MEMBER.items():
        party = HOSTED[member][0]
        api.call(node, party, "GetBalances", party=party, at=api.pb.ReadAt(at_least=offset))


def an_instrument_is_suspended_under_a_matched_instruction(f: Faults) -> None:
    api, settle_by = f.trading.api, in_seconds(LONG_S)
    name = {"coordinator": CLERK, "trade_id": canary(f.probe_rng)}
    legs = api.wire_legs([Leg("issue", MAKER, TAKER, HALTED, 1, "", "")])

    def hand_in(caller: str, method: str, **fields: object) -> None:
        fields |= name | {"settle_by": settle_by}
        f.expects("I32", f"the {caller}'s call is taken", lambda: api.call(HOST[caller], caller, method, **fields)[0])

    def comes_to(party: str, state: str, obstacles: list[tuple[str, str]]) -> None:
        def shown() -> bool:
            reply = api.call(HOST[party], party, "GetInstruction", party=party, **name)[0]
            seen = api.standing(reply) if reply else {"state": None, "waiting_for": []}
            return (seen["state"], [(kind, what) for kind, _, what, _ in seen["waiting_for"]]) == (state, obstacles)

        f.expects("I32", f"the {party}'s instruction is {state}, and waits for {obstacles}", shown)

    f.govern("suspend", "--instrument", HALTED)
    for side in SIDES:
        hand_in(side, "Instruct", party=side, legs=legs)
    hand_in(CLERK, "Coordinate", sides=SIDES)
    for side in SIDES:
        comes_to(side, "PENDING", [("SUSPENDED", HALTED)])
    f.govern("restore", "--instrument", HALTED)
    for side in SIDES:
        comes_to(side, "SETTLED", [])


EPISODES = [an_instrument_is_suspended_under_a_matched_instruction]
