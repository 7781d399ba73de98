#!/usr/bin/env python3
"""U1: a fault may cost time, but never a right answer. docs/integrate/dates.md: a date stands "for its close as a deadline", and "a new
calendar also counts for what is already waiting".

A seller offers until today's close. Its link to the sequencers stalls for a second. Meanwhile governance brings the close forward, and the
seller changes only the offer's priority. That puts the deadline back to the old close, which now lies within tomorrow, and the bonds
leave tomorrow.

Cause: an `OfferChange` carries the whole `settle_by` that the node had read. `OfferChange::apply_to` in
crates/participant/src/offer_notice.rs keeps a `settle_from` that a calendar has moved meanwhile, but overwrites the deadline.
CONTROL=1 does not stall the link."""
import contextlib
import json
import os
import re
import socket
import threading
import time
from pathlib import Path

from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Uplink:
    """Stands between one node and the sequencers. While it is stalled, what is sent either way is delayed, and nothing is lost."""

    def __init__(self, c, node):
        self.flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"
        self.flows.set()
        text = Path(path).read_text()
        for address in json.loads(re.search(r"^sequencers = (.*)", text, re.MULTILINE).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(f'"{address}"', '"%s:%d"' % listener.getsockname())  # noqa: UP031
            self.spawn(self.accept, listener, (c.ip, int(address.split(":")[1])))
        Path(path).write_text(text)

    def spawn(self, work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=quietly, daemon=True).start()

    def accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            self.spawn(self.copy, near, far), self.spawn(self.copy, far, near)

    def copy(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            self.flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    return c.cli("govern", "set-calendar", c.root + "/calendar.json", check=False)


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-b")
    c.up()
    c.fund("bank-b", 10, "XS1", "registrar")
    now, terms = int(time.time()), ["10", "XS1", "--reference", "R", "--settle-from", day()]

    def close_today_at(close):
        assert "error[" not in set_calendar(c, (day(), now - 100, close), (day(1), close, now + 86400))

    close_today_at(now + 3600)
    c.cli("offer", "deliver", *terms, "--to", "bank-a", "--settle-by", day(), "--as", "bank-b")
    uplink.flows.clear()
    amending = threading.Thread(target=lambda: c.call("bank-b", "amend-offer", party="bank-b", reference="R", priority="PRIORITY_HIGH"))
    if CONTROL:
        uplink.flows.set()
    amending.start()
    time.sleep(0.3)
    close_today_at(now + 10)
    uplink.flows.set()
    amending.join()
    assert time.time() < now + 9, "too slow"
    time.sleep(now + 12 - time.time())
    c.cli("offer", "receive", *terms, "--from", "bank-b", "--settle-within", "1h", "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1") == 10, 6):
        raise Broken(f"an offer with the deadline {day()} settled on {day(1)}")
    return "the offer ended with its date"


run(scenario)
