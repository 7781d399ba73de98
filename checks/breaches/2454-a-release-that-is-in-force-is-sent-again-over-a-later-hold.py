#!/usr/bin/env python3
"""docs/integrate/dates.md, of `if_revision`: "The client libraries give it for their own retries of all but holds, if the token may read", and
"Once a hold has succeeded, nothing settles until it is lifted."

A Python program with bank-a's usual token releases an instruction once, over a slow line. The release takes effect, and the line breaks before the answer.
The bank sees the release and changes the priority. The line comes back. While the library is finding out where it stands, the bank puts the hold on again, and is
told that it is in force. The library lifts that hold too, and the trade settles.

The cause: `amend_once` (client/src/amend.rs, `_amend_once` in Python, `Change.amendOnce` in Java) does not stop when it reads that its amendment is in force.
It takes the newer revision as its base and sends again. If that meets a conflict, it counts only the one revision since the new base, forgets that the amendment has
been made, and sends it a third time. With CONTROL=1 the hold comes before the line is back."""
import contextlib
import socket

from harness import *

sys.path.insert(0, "clients/python")
from harbourline import Client, Problem


class Path:
    """It passes TCP on. Each way takes 0.4 s, and what is under way is lost when it breaks."""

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
            for way in (near, far), (far, near):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while source.recv(1, socket.MSG_PEEK):
                time.sleep(0.4)
                sink.sendall(source.recv(1 << 20))

    def cut(self):
        self.is_open.clear()
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
        assert "error" not in answer, answer
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    ask = lambda path, **more: c.call("bank-a", path, party="bank-a", **more, **terms)

    path, token, requests = Path(c.ip, c.api_at["bank-a"][0]), c.setting("clients/bank-a.toml", "token"), []
    client = Client("bank-a", "https://" + path.address, c.dir + "/clients/authority.pem", lambda: requests.append(1) or token)

    def release():
        with contextlib.suppress(Problem):
            client.amend_instruction("bank-a", "t1", hold=False)

    job = threading.Thread(target=release, daemon=True)
    job.start()
    while job.is_alive() and ask("instruction")["hold"]:
        time.sleep(0.01)
    requests.clear()
    path.cut()
    assert ask("amend-instruction", priority="PRIORITY_LOW")["hold"] is False
    if not os.environ.get("CONTROL"):
        path.is_open.set()
        while job.is_alive() and len(requests) < 3:  # The library tries again, reads the status, and then sends once more.
            time.sleep(0.01)
    assert ask("amend-instruction", hold="HOLD_ON")["hold"]
    path.is_open.set()
    job.join(60)
    c.fund("bank-a", 100)
    if until(lambda: c.shows("bank-a", "bank-a", "t1") == "COMMITTED", 5):
        raise Broken("one release lifted two holds, and the trade settled although its last hold had been confirmed")
    return "the second hold stands"


run(scenario)
