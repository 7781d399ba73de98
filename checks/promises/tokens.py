"""A bank's own identity provider, and wrong tokens on the calls for instructions, receipts and the console."""

import base64
import hmac
import json
import time

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from probes import NEIGHBOUR, NODE, OWN

ISSUER_URL = "https://login.alpha.example"
SETTINGS = f"""
[role.participant.api.identity_provider]
issuer = "{ISSUER_URL}"
audience = "harbourline"
algorithms = ["EdDSA"]
jwks = "jwks.json"
"""


def _encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    def __init__(self, api, trading):
        self.api, self.trading, self.key = api, trading, Ed25519PrivateKey.generate()
        self.public = self.key.public_key().public_bytes_raw()
        key = {"kty": "OKP", "crv": "Ed25519", "kid": "one", "alg": "EdDSA", "use": "sig", "x": _encode(self.public)}
        home = api.cluster.home(NODE)
        (home / "jwks.json").write_text(json.dumps({"keys": [key]}))
        (home / "node.toml").write_text((home / "node.toml").read_text() + SETTINGS)

    def token(self, algorithm="EdDSA", sign=None, **changes):
        claims = {"iss": ISSUER_URL, "aud": ["harbourline"], "exp": int(time.time()) + 600, "read": OWN, "act": [OWN]}
        claims = {name: value for name, value in (claims | changes).items() if value is not None}
        body = ".".join(_encode(json.dumps(part).encode()) for part in ({"alg": algorithm, "kid": "one"}, claims))
        return f"{body}.{_encode((sign or self.key.sign)(body.encode()))}"

    def probe(self, rng):
        ours = {"party": OWN, "coordinator": OWN, "trade_id": "none"}
        reads = {
            "GetBalances": ({"party": OWN}, "OK"),
            "ListInstructions": ({"party": OWN, "page_size": 1}, "OK"),
            "GetInstruction": (ours, "UNKNOWN_INSTRUCTION"),
            "GetReceipt": ({"party": OWN, "trade_id": "none"}, "NOT_COMMITTED"),
            "GetReconciliation": ({"party": OWN}, "OK"),
            "ListTradesInFlight": ({"party": OWN}, "OK"),
            "ListUpdates": ({"party": OWN, "page_size": 1}, "OK"),
        }
        acts = {"CancelInstruction": (ours, "UNKNOWN_INSTRUCTION")}
        both, unknown, denied = reads | acts, "UNAUTHENTICATED", "PERMISSION_DENIED"
        name, token, calls, expected = rng.choice([
            ("good", self.token(), both, None),
            ("no token", "", both, unknown),
            ("another issuer's", self.token(iss=ISSUER_URL + "/"), both, unknown),
            ("as the node's own issuer", self.token(iss="harbourline", aud="harbourline.v1.Ledger"), both, unknown),
            ("another audience's", self.token(aud="other"), both, unknown),
            ("no audience", self.token(aud=None), both, unknown),
            ("expired", self.token(exp=int(time.time()) - 120), both, unknown),
            ("no expiry", self.token(exp=None), both, unknown),
            ("another key's", self.token(sign=Ed25519PrivateKey.generate().sign), both, unknown),
            ("unsigned", self.token("none", lambda _: b""), both, unknown),
            ("the public key as a secret", self.token("HS256", lambda b: hmac.digest(self.public, b, "sha256")), both, unknown),
            ("all", self.token(read="all", act="all"), both, denied),
            ("the neighbour's", self.token(read=NEIGHBOUR, act=NEIGHBOUR), both, denied),
            ("the neighbour's, from the node", self.api.token(NODE, [NEIGHBOUR], [NEIGHBOUR]), both, denied),
            ("read only", self.token(act=None), acts, denied),
            ("act only", self.token(read=None), reads, denied),
        ])  # fmt: skip
        method = rng.choice(sorted(set(calls) & set(self.api.methods)))
        fields, if_let_in = calls[method]
        got = self.api.call(NODE, OWN, method, token=token, **fields)[1] or "OK"
        self.api.record.add(
            "probe", group="provider", name=f"{method}, {name}", expected=[expected or if_let_in], got=got
        )

    def intrude_on(self, rng):
        while not self.trading.stopping.wait(0.1):
            self.probe(rng)

    def _follow_past(self, token, offset):
        try:
            stream = self.api.open(NODE, OWN, "FollowUpdates", 8, token, party=OWN, after=self.api.highest)
            for batch in stream:
                if batch.offset >= offset:
                    stream.cancel()
                    return "OK"
        except grpc.RpcError as error:
            return self.api.failed(NODE, "FollowUpdates", error, OWN, 2**63)
        return "grpc:UNAVAILABLE"

    def outstay_on(self, rng):
        """Follows a stream, or waits for an offset, until 2 s after the token has expired."""
        while not self.trading.stopping.wait(0.1):
            expiry = int(time.time()) + 2
            token = rng.choice([self.token(exp=expiry), self.api.token(NODE, [OWN], exp=expiry)])
            name, late = rng.choice(["stream", "wait"]), (expiry + 2) * 10**6
            if name == "stream":
                got = self._follow_past(token, late)
            else:
                at = self.api.pb.ReadAt(at_least=late)
                got = self.api.call(NODE, OWN, "GetBalances", 8, token, party=OWN, at=at)[1] or "OK"
            self.api.record.add("probe", group="outstay", name=name, expected=["UNAUTHENTICATED"], got=got)
