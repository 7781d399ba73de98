"""Lines of a given round trip between the nodes of a cluster, made of threads on its own loopback address."""

import contextlib
import json
import queue
import re
import socket
import threading
import time


def spawn(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


class Line:
    """Carries connections to `target`. `there` and `back` are its delays in seconds. While one is None, that way carries nothing."""

    def __init__(self, c, target, delay=0.0):
        self.listener, self.there, self.back = socket.create_server((c.ip, 0), backlog=256), delay, delay
        self.address, self.target = "{}:{}".format(*self.listener.getsockname()), (c.ip, int(target.rsplit(":", 1)[1]))
        spawn(self.serve)

    def serve(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for source, sink, way in (near, far, "there"), (far, near, "back"):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                waiting = queue.SimpleQueue()
                spawn(self.take, source, waiting), spawn(self.give, sink, waiting, way)

    def take(self, source, waiting):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                waiting.put((time.time(), data))
        waiting.put((time.time(), b""))

    def give(self, sink, waiting, way):
        while True:
            at, data = waiting.get()
            while (delay := getattr(self, way)) is None:
                time.sleep(0.02)
            time.sleep(max(0, at + delay - time.time()))
            if not data:
                return sink.shutdown(socket.SHUT_RDWR)
            sink.sendall(data)


def rewrite(c, node, pattern, replacement):
    with open(f"{c.dir}/nodes/{node}/node.toml", "r+") as file:
        text = re.sub(pattern, replacement, file.read(), flags=re.MULTILINE)
        file.seek(0), file.truncate(), file.write(text)


def line_to_the_store(c, *nodes):
    """One line for these nodes, or for all. The cluster has an object server, and has yet to be started."""
    line = Line(c, c.setting("nodes/objects-0/node.toml", "listen"))
    for node in nodes or c.nodes:
        rewrite(c, node, r"^endpoint = .*", f'endpoint = "http://{line.address}"')
    return line


def lines_to_the_sequencers(c, *nodes):
    """By sequencer, the one line on which these members' nodes dial it."""
    lines = {it: Line(c, c.setting(f"nodes/{it}/node.toml", "listen")) for it in c.nodes if it.startswith("sequencer-")}
    for node in nodes:
        rewrite(c, node, r"^sequencers = \[.*", "sequencers = " + json.dumps([line.address for line in lines.values()]))
    return lines
