"""Calls whose right answer is known beforehand: wrong tokens, bad input, and the stated limits."""

import contextlib
import socket
import subprocess
import threading
import time

from trading import canary, together
from world import BROKER, ISSUER, LATE_MANDATE_S, LOOPBACK, WARD, Leg

NODE, OWN, NEIGHBOUR, FOREIGN = "alpha", "party-anna", "party-axel", "party-bert"
HELD_S = 18


def wrong_token(api, trading, rng):
    """One call at the node of two parties, with a token that must not open it."""
    legs = [trading.leg(rng, OWN, NEIGHBOUR, "CASH", 1)]
    trade_id, wire = canary(rng), api.wire_legs(legs)
    reads = {
        "GetBalances": {"party": OWN},
        "ListContracts": {"party": OWN},
        "FollowUpdates": {"party": OWN},
        "GetTrade": {"party": OWN, "trade_id": trade_id},
        "ListMandates": {"grantor": OWN},
    }
    acts = {
        "Submit": {"submitter": OWN, "trade_id": trade_id, "legs": wire},
        "SubmitSealed": {"submitter": OWN, "sealed": b"x"},
        "Instruct": {"party": OWN, "coordinator": OWN, "trade_id": trade_id, "legs": wire},
        "Coordinate": {"coordinator": OWN, "trade_id": trade_id, "sides": [OWN, NEIGHBOUR]},
        "SetMandates": {"grantor": OWN, "revoke": [api.pb.Revocation(grantee=NEIGHBOUR)]},
    }
    everything = reads | acts | {"GetRegistry": {}, "GetOffset": {}}
    name, token, calls, expected = rng.choice([
        ("no token", "", everything, "UNAUTHENTICATED"),
        ("another node's", api.token("beta", "all", "all"), everything, "UNAUTHENTICATED"),
        ("expired", api.token(NODE, "all", "all", exp=int(time.time()) - 120), everything, "UNAUTHENTICATED"),
        ("unsigned", api.token(NODE, "all", "all", "none"), everything, "UNAUTHENTICATED"),
        ("another audience's", api.token(NODE, "all", "all", aud="other"), everything, "UNAUTHENTICATED"),
        ("the neighbour's", api.token(NODE, [NEIGHBOUR], [NEIGHBOUR]), reads | acts, "PERMISSION_DENIED"),
        ("read only", api.token(NODE, read="all"), acts, "PERMISSION_DENIED"),
        ("act only", api.token(NODE, act="all"), reads, "PERMISSION_DENIED"),
    ])  # fmt: skip
    method = rng.choice(sorted(calls))
    _, error = api.call(NODE, OWN, method, token=token, **calls[method])
    api.record.add("probe", group="token", name=f"{method}, {name}", expected=[expected], got=error or "OK")


def stolen_page_token(api):
    page, _ = api.call(NODE, OWN, "ListContracts", party=OWN, page_size=1)
    reply, _ = api.call(NODE, NEIGHBOUR, "ListContracts", party=NEIGHBOUR, page_token=page.next_page_token)
    leaked = reply and any(contract.owner != NEIGHBOUR for contract in reply.contracts)
    api.record.add(
        "probe", group="token", name="a neighbour's page token", expected=["OK"], got="LEAK" if leaked else "OK"
    )


def limits(api, trading, rng):
    """Bad input is turned away under one id, which must then still be good for a trade."""

    def note(name, got, *expected):
        api.record.add("probe", group="limit", name=name, expected=expected, got=got or "OK")

    def outcome(name, submitter, legs, expected, trade=None):
        answer = trading.prepare(rng, submitter, legs, trade=trade)
        note(name, answer["error"] or (answer["update"] or {}).get("code") or answer["status"], expected)

    good = Leg("transfer", OWN, NEIGHBOUR, "CASH", 1, "", "")
    at_the_limits = [good] * 63 + [good._replace(memo="m" * 4096)]
    trade = trading.declare(rng, OWN, "plain", [at_the_limits], 30)
    common = {"submitter": OWN, "trade_id": trade["key"].split("/")[1], "expires_at": trade["expires_at"], "wait": True}
    for name, legs, *expected in [
        ("65 legs", [good] * 65, "TOO_LARGE"),
        ("no legs", [], "INVALID_REQUEST"),
        ("a memo of 4,097 bytes", [good._replace(memo="m" * 4097)], "TOO_LARGE"),
        ("an amount of 0", [good._replace(amount=0)], "INVALID_AMOUNT"),
        ("an amount of 2^63", [good._replace(amount=2**63)], "INVALID_AMOUNT"),
        ("an unknown party", [good._replace(receiver="nobody")], "UNKNOWN_PARTY"),
        ("an unknown instrument", [good._replace(instrument="XXX")], "UNKNOWN_INSTRUMENT"),
        ("a bad name", [good._replace(receiver="a b\0")], "INVALID_NAME"),
        ("a foreign leg", [good, good._replace(sender=FOREIGN, receiver="party-gina")], "FOREIGN_LEG"),
        ("an issue by another than the issuer", [good._replace(kind="issue")], "INVALID_REQUEST"),
    ]:
        note(name, api.call(NODE, OWN, "Submit", legs=api.wire_legs(legs), **common)[1], *expected)
    issue = good._replace(kind="issue", sender=ISSUER["CASH"], amount=10**6)
    note(
        "100,001 contracts",
        api.call(NODE, OWN, "Submit", legs=api.wire_legs([issue], 100_001), **common)[1],
        "TOO_LARGE",
    )
    note(
        "noise for a sealed trade",
        api.call(NODE, OWN, "SubmitSealed", submitter=OWN, sealed=rng.randbytes(900))[1],
        "INVALID_REQUEST",
    )
    note("another node's party", api.call(NODE, FOREIGN, "GetBalances", party=FOREIGN)[1], "WRONG_NODE")
    outcome("64 legs and a memo of 4 KiB, under the id that was turned away", OWN, at_the_limits, "COMMITTED", trade)

    bonds, cash = ISSUER["BOND"], ISSUER["CASH"]
    outcome("a label that is taken", bonds, [Leg("issue", bonds, OWN, "BOND", 50, "L0", "")], "LOT_LABEL_TAKEN")
    outcome("a lot that nobody has", OWN, [Leg("transfer", OWN, FOREIGN, "BOND", 50, "L99", "")], "UNKNOWN_LOT")
    outcome("more than is held", OWN, [good._replace(amount=10**8)], "INSUFFICIENT_FUNDS")
    outcome("the largest balance", cash, [Leg("issue", cash, cash, "CASH", 2**63 - 1, "", "")], "COMMITTED")
    outcome("one more", cash, [Leg("issue", cash, cash, "CASH", 1, "", "")], "BALANCE_OVERFLOW")
    outcome("redeeming it", cash, [Leg("redeem", cash, cash, "CASH", 2**63 - 1, "", "")], "COMMITTED")


def wrong_units(api, trading):
    """The present, in seconds, milliseconds and nanoseconds, wherever the API takes an offset."""
    own, legs = {"party": OWN}, api.wire_legs([Leg("transfer", OWN, NEIGHBOUR, "CASH", 10**8, "", "")])
    for unit, factor in {"seconds": 1, "milliseconds": 10**3, "nanoseconds": 10**9}.items():
        moment, trade = int((time.time() + 60) * factor), {"trade_id": "in-" + unit}
        side = own | trade | {"coordinator": OWN, "legs": legs}
        exact = {
            "GetBalances exactly": own | {"at": api.pb.ReadAt(exactly=moment)},
            "ListContracts exactly": own | {"at": api.pb.ReadAt(exactly=moment)},
            "Submit expires_at": trade | {"submitter": OWN, "legs": legs, "expires_at": moment},
            "Instruct expires_at": side | {"expires_at": moment},
            "Instruct settle_by": side | {"settle_by": moment},
            "Coordinate settle_by": trade | {"coordinator": OWN, "sides": [OWN, NEIGHBOUR], "settle_by": moment},
            "GetTrade expires_at": own | trade | {"expires_at": moment},
            "SetMandates expires_at": {"grantor": OWN, "grant": [trading.mandate(WARD, 1, moment)]},
        }
        lower_bounds = {
            "GetBalances at_least": own | {"at": api.pb.ReadAt(at_least=moment)},
            "GetTrade min_offset": own | trade | {"min_offset": moment},
            "ListInstructions min_offset": own | {"min_offset": moment},
            "FollowUpdates after": own | {"after": moment},
        }
        for name, fields in (exact | lower_bounds).items():
            expected = "OK" if name in lower_bounds and unit != "nanoseconds" else "INVALID_TIME"
            got = api.call(NODE, OWN, name.split()[0], **fields)[1] or "OK"
            api.record.add("probe", group="time", name=f"{name} in {unit}", expected=[expected], got=got)


def repeated_mandate(api, trading, rng):
    """Neither a copy of an old grant, at the other replica, nor an expired grant may undo a revocation."""
    grantor, now = ISSUER["CASH"], int(time.time() * 1e6)
    grant = {"grant": [trading.mandate(BROKER, 7, now + 10**9)], "change_id": canary(rng)}
    grant |= {"expires_at": now + api.patiently(10**7), "as_of": api.highest}

    def granted_after(node, **change):
        for _ in range(api.patiently(2)):  # A change whose outcome is unknown may yet take effect, at any step after it.
            if api.call(node, grantor, "SetMandates", 15, grantor=grantor, **change)[1] != "UNAVAILABLE":
                break
        time.sleep(0.3)
        own = {"grantor": grantor, "grantee": BROKER, "min_offset": api.highest}  # The other replica may lag.
        return bool(api.call(node, grantor, "ListMandates", **own)[0].mandates)

    assert granted_after("central", **grant), "the grant was not made"
    settled = granted_after("central", revoke=[api.pb.Revocation(grantee=BROKER)])
    api.record.add("late_mandate", what="a copy", settled=settled, later=granted_after("central-1", **grant))
    expired = grant | {"change_id": canary(rng), "expires_at": now}
    api.record.add("late_mandate", what="expired", settled=settled, later=granted_after("central", **expired))


def late_mandate(api, instrument, nth):
    """The network holds up the `nth` request of a grant until long after its client has given up."""
    cluster, grantor = api.cluster, NEIGHBOUR
    server = socket.create_server((LOOPBACK, 0))
    profile = cluster.dir / f"clients/slow-{nth}.toml"
    text = (cluster.dir / f"clients/{grantor}.toml").read_text()
    profile.write_text(text.replace(f":{cluster.port[NODE]}", f":{server.getsockname()[1]}"))

    def forward(source, target, held=None):
        requests = 0
        with contextlib.suppress(OSError):
            for number, data in enumerate(iter(lambda: source.recv(1 << 16), b"")):
                requests += number >= 2 and len(data) > 60  # Neither the TLS handshake nor an acknowledgement.
                if requests == held:
                    time.sleep(HELD_S)
                    return target.sendall(data)
                target.sendall(data)

    def relay():
        client, node = server.accept()[0], socket.create_connection((LOOPBACK, cluster.port[NODE]))
        together(lambda: forward(client, node, nth), lambda: forward(node, client))

    def granted():
        reply, error = api.call(NODE, grantor, "ListMandates", grantor=grantor, grantee=BROKER)
        return error or any(instrument in mandate.instruments for mandate in reply.mandates)

    threading.Thread(target=relay, daemon=True).start()
    command = [cluster.binary, "mandate", "grant", BROKER, instrument, "--limit", "7", "--timeout", "2s", "--json"]
    began = time.time()
    if "UNAVAILABLE" in subprocess.run([*command, "--profile", profile], capture_output=True, text=True).stderr:
        time.sleep(LATE_MANDATE_S)
        settled = granted()
        time.sleep(max(0, began + HELD_S + 3 - time.time()))
        api.record.add("late_mandate", what="held up", settled=settled, later=granted())
