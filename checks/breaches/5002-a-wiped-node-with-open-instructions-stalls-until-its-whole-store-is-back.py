#!/usr/bin/env python3
"""N168 and B8 (sizing.md, A restore): "A wiped node serves again once it has fetched 64 MiB and replayed the log since its last backup, whatever its size."
Also F3: "A node that cannot go on says what it waits for." bank-a has some 145,000 open instructions for tomorrow, with long memos, in a store of about 340 MB.
Its disk is lost. Its object store is 40 ms away, over a link of 50 Mbit/s (MBIT), and another bank pays it ten times a second. The node fetches 64 MiB,
reads to the head of the log, and says that it is ready. With the bug it then stood still, and payments failed until its whole store was back. Meanwhile
/healthz could say `ready`, with no alarm. After a start the scheduler looks at every open instruction (`rescan`, `Look::take`), and the core's thread
waited in `Fetcher::read` for each block that this needs. It takes about three minutes. With CONTROL=1 the store is as large, but holds settled trades."""
import asyncio
import itertools
import json
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from harness import FAR, Broken, Cluster, leg, outcome, run, until

NODE, ONE_WAY, MBIT, SIZE = "bank-a", 0.02, float(os.environ.get("MBIT", "50")), 250 << 20


class StoreLink:
    """Stands between one node and the object server. It is slow once `is_far` is set."""

    def __init__(self, c):
        self.is_far, self.fetched, self.free_at, path = False, 0, 0, Path(f"{c.dir}/nodes/{NODE}/node.toml")
        self.target, loop = c.setting("nodes/objects-0/node.toml", "listen"), asyncio.new_event_loop()
        server = loop.run_until_complete(asyncio.start_server(self.serve, c.ip, 0))
        text = path.read_text().replace("http://" + self.target, "http://{}:{}".format(*server.sockets[0].getsockname()))
        path.write_text(text), threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, reader, writer):
        try:
            far = await asyncio.open_connection(*self.target.split(":"))
            await asyncio.gather(self.copy(reader, far[1], False), self.copy(far[0], writer, True))
        except OSError:
            writer.close()

    async def copy(self, reader, writer, is_download):
        later = lambda *call: asyncio.get_running_loop().call_later(ONE_WAY, *call) if self.is_far else call[0](*call[1:])
        while data := await reader.read(16384 if self.is_far else 1 << 20):
            if self.is_far and is_download:
                self.fetched, self.free_at = self.fetched + len(data), max(self.free_at, time.time()) + len(data) * 8e-6 / MBIT
                await asyncio.sleep(self.free_at - time.time())
            later(writer.write, data), await writer.drain()
        later(writer.close)


def many(c, path, bodies):
    token, (host, port) = c.setting(f"clients/participants/{NODE}.toml", "token"), c.api_at[NODE][0].split(":")

    async def one_link():
        reader, writer = await asyncio.open_connection(host, int(port), ssl=c.tls)
        for data in map(json.dumps, bodies):
            for _ in range(300):
                writer.write(f"POST /v1/{path} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\ncontent-length: {len(data)}\r\n\r\n{data}".encode())
                answer = await reader.readexactly(int(re.search(rb"content-length: (\d+)", await reader.readuntil(b"\r\n\r\n"), re.IGNORECASE)[1]))
                if b'"retryable":true' not in answer:
                    break
                await asyncio.sleep(0.2)
            assert b'"error"' not in answer, answer
        writer.close()

    async def all_links():
        await asyncio.gather(*[one_link() for _ in range(100)])

    asyncio.run(all_links())


def scenario():
    c = Cluster({"central-bank": 1, NODE: 1, "bank-b": 1, "bank-c": 1}, object_server=True, sequencers=4)
    link, numbers = StoreLink(c), itertools.count()
    c.up(), c.fund("bank-c", 10**9), c.fund(NODE, 10**9), c.grant(NODE, "bank-c", "EUR"), c.grant("bank-b", NODE, "EUR")
    size = lambda: int(subprocess.run(["du", "-sb", f"{c.dir}/nodes/{NODE}/data/store"], capture_output=True, check=False).stdout.split()[0])
    legs = lambda count: [leg(NODE, "bank-b", 1, memo=os.urandom(500).hex()) for _ in range(count)]
    while size() < SIZE * 1.3:  # A merge may need a part of that.
        ids = [f"a{next(numbers):07}" for _ in range(5000)]
        if os.environ.get("CONTROL"):
            many(c, "submit", ({"submitter": NODE, "trade_id": id, "legs": legs(4), "wait": True} for id in ids))
        else:
            many(c, "instruct", ({"party": NODE, "coordinator": "bank-b", "trade_id": id, "legs": legs(2), "settle_from": FAR - 3600 * 10**6, "settle_by": FAR} for id in ids))
    commits, stop, filed = [], threading.Event(), next(numbers)

    def pay(id):
        one = c.connect("bank-c")
        c.send(one, "bank-c", "submit", {"submitter": "bank-c", "trade_id": id, "legs": [leg("bank-c", NODE, 1)], "wait": True})
        outcome(json.load(one.getresponse())) == "COMMITTED" and commits.append((time.time(), link.fetched)), one.close()

    def keep_paying():
        while not stop.wait(0.1):
            threading.Thread(target=pay, args=(f"p{next(numbers):07}",), daemon=True).start()

    threading.Thread(target=keep_paying, daemon=True).start(), time.sleep(25)
    now = time.time() * 1e6
    assert until(lambda: c.health(NODE)["backed_up"] > now, 90) and commits, "there is no recent backup"
    stored = size()
    assert stored > 180 << 20, stored
    c.kill(NODE), c.wipe(NODE), time.sleep(2.5)
    link.is_far, began, commits[:], falsely_ready = True, time.time(), [], 0
    c.start(NODE)
    while len(commits) < 50 and time.time() < began + 180:
        health = c.health(NODE)
        falsely_ready += 0.5 * (health["ready"] and not health["alarms"] and (health["lag_ms"] or 0) > 3000)
        time.sleep(0.5)
    stop.set()
    at, fetched = commits[49] if len(commits) >= 50 else (time.time(), link.fetched)
    said = f"with {filed} rows in {stored >> 20} MiB, 50 payments had committed only after {at - began:.0f} s, when {fetched >> 20} MiB had been fetched."
    said += f" For {falsely_ready:.0f} s it was `ready` with no alarm, and over 3 s behind"
    if fetched > 150 << 20 or falsely_ready > 1:
        raise Broken(said)
    return said.replace(" only", "")


run(scenario)
