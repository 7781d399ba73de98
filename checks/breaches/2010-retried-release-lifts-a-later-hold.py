#!/usr/bin/env python3
"""docs/integrate/dates.md: amendments "are safe to repeat", and "Once a hold has succeeded, nothing settles until it is lifted."

A job whose token may act for bank-a, but not read it (api.md: "Neither implies the other"), runs `instructions amend --release` once. The release takes
effect, and the connection breaks before the answer. The bank sees the release, puts the hold on again, and is told that it is in force.
The command then retries by itself and lifts that hold too, so the trade settles.

The cause: `amend_once` (client/src/amend.rs) ties its retries to a revision that it reads first, and sends them untied if that read is denied.
The Python and Java clients do the same. With CONTROL=1 the token may also read."""
import base64
import hashlib
import hmac
import socket

from harness import *


class Path:
    """It passes TCP on. Answers take 0.4 s, and those under way are lost when it breaks."""

    def __init__(self, ip, target):
        self.listener, self.target, self.sockets, self.is_open = socket.create_server((ip, 0)), target, [], threading.Event()
        self.address = "%s:%d" % self.listener.getsockname()  # noqa: UP031
        self.is_open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            self.is_open.wait()
            host, port = self.target.split(":")
            far = socket.create_connection((host, int(port)))
            self.sockets += near, far
            for way in (near, far, 0), (far, near, 0.4):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink, delay):
        try:
            while data := source.recv(65536):
                time.sleep(delay)
                sink.sendall(data)
        except OSError:
            pass

    def cut(self):
        self.is_open.clear()
        while self.sockets:
            try:
                self.sockets.pop().shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def token(c, **rights):
    with open(c.dir + "/nodes/bank-a/keys/token.key") as file:
        key = bytes.fromhex(file.read().strip())
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = dict(iss="harbourline", aud="harbourline.v1.Ledger", exp=FAR // 10**6, jti="job", **rights)
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return signed + "." + text(hmac.digest(key, signed.encode(), hashlib.sha256))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
        assert "error" not in answer, answer
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    status = lambda: c.call("bank-a", "instruction", party="bank-a", **terms)
    assert status()["hold"]

    path = Path(c.ip, c.api_at["bank-a"][0])
    jobs = token(c, act=["bank-a"], read=["bank-a"] if os.environ.get("CONTROL") == "1" else [])
    with open(c.dir + "/clients/bank-a.toml") as usual, open(c.dir + "/clients/job.toml", "w") as file:
        file.write(usual.read().replace(c.api_at["bank-a"][0], path.address).replace(c.setting("clients/bank-a.toml", "token"), jobs))
    words = ["instructions", "amend", "t1", "--coordinator", "bank-a", "--release", "--profile", c.dir + "/clients/job.toml"]
    job = subprocess.Popen([BINARY, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        while job.poll() is None and status()["hold"]:
            pass
        path.cut()
        if status()["hold"]:
            return "the release is refused: " + job.stdout.read().strip()
        answer = c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **terms)
        assert answer.get("hold") and job.poll() is None, answer
        path.is_open.set()
        job.communicate(timeout=70)
    finally:
        job.kill()
    c.fund("bank-a", 100)
    if until(lambda: c.shows("bank-a", "bank-a", "t1") == "COMMITTED", 5):
        raise Broken("one release lifted two holds, and the trade settled although its last hold had been confirmed")
    return "the second hold stands"


run(scenario)
