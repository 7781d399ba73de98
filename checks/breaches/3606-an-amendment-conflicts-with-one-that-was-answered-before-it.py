#!/usr/bin/env python3
"""docs/integrate/dates.md, Amending: a call gets `ID_CONFLICT` only if its instruction was changed after its `as_of`, and either replica takes the call. (E1, N36, N49)

One of a bank's replicas is 40 ms from the sequencers. A program lowers a priority at the near one, gets its answer, and gives an earlier deadline at the far one,
as of that answer. That must not conflict with the priority, as it did while a replica dated a call by its own round trips. With CONTROL=1 both calls go to the far replica."""
import contextlib
import queue
import socket

from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


class Link:
    """It carries a node's bytes to the sequencers and back, each way with a delay."""

    def __init__(self, c, node, delay):
        self.delay, path = delay, f"{c.dir}/nodes/{node}/node.toml"
        with open(path) as file:
            text = file.read()
        for target in json.loads(re.search(r"(?m)^sequencers = (.*)", text).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(target, f"{c.ip}:{listener.getsockname()[1]}")
            threading.Thread(target=self.accept, args=(listener, target.split(":")), daemon=True).start()
        with open(path, "w") as file:
            file.write(text)

    def accept(self, listener, target):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection((target[0], int(target[1])))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                under_way = queue.Queue()
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.take, args=(source, under_way), daemon=True).start()
                threading.Thread(target=self.give, args=(under_way, sink), daemon=True).start()

    def take(self, source, under_way):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                under_way.put((time.time() + self.delay, data))
        under_way.put(None)

    def give(self, under_way, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(under_way.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    Link(c, "bank-a-1", 0.04)
    c.up()
    terms, refused = {"party": "bank-a", "coordinator": "bank-a", "trade_id": "t1"}, []
    assert "error" not in c.call("bank-a", "instruct", legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **terms)
    for number in range(1, 21):
        seen = c.call("bank-a", "amend-instruction", replica=int(CONTROL), priority="PRIORITY_LOW", **terms)["offset"]
        answer = c.call("bank-a", "amend-instruction", replica=1, as_of=seen, settle_by=FAR - number * 10**6, **terms)
        if "error" in answer:
            assert answer["error"]["code"] == "ID_CONFLICT", answer
            refused.append(answer["error"]["message"])
    if refused:
        raise Broken(f"{len(refused)} of 20 earlier deadlines that were given after the last change was answered got: {refused[0]}")
    return "every deadline was taken"


run(scenario)
