"""Tokens for bank-a's node, with rights that `harbourline token` does not give."""

import base64
import hashlib
import hmac
import json

from harness import FAR


def token(c, **rights):
    with open(c.dir + "/nodes/bank-a/keys/token.key") as file:
        key = bytes.fromhex(file.read().strip())
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = dict(iss="harbourline", aud="harbourline.v1.Ledger", exp=FAR // 10**6, jti="job", **rights)
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return signed + "." + text(hmac.digest(key, signed.encode(), hashlib.sha256))
