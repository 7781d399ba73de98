#!/usr/bin/env python3
"""R7 (api.md): "A stream has one JSON value on each line, at least once a second", and after "a longer silence" clients are to give it up. For 15 s, a
bank's application sends its node about twice as many payments as it can take (RATE, 25,000 a second), as single calls on one HTTP/2 connection.
Meanwhile the party, under its own token and on connections of its own, follows its updates, reads its balance, and cancels 24 instructions. The node
keeps up with the log and commits thousands of trades a second, but the stream and those calls get nothing for seconds. The cancellations take effect
in time, and only their answers are late. In some runs the node refuses most of the load, and the waits are shorter, so there are up to three tries of
25 s each. With CONTROL=1 the rate is 500 a second."""
import json
import multiprocessing
import os
import socket
import ssl
import struct
import threading
import time

from harness import FAR, Broken, Cluster, leg, outcome, run

RATE, SECONDS = 500 if os.environ.get("CONTROL") else int(os.environ.get("RATE", "25000")), 15


def flood(c):
    """An open-loop client, which keeps to HTTP/2's windows and to 30,000 calls in progress."""
    tls = ssl.create_default_context(cafile=c.dir + "/clients/authority.pem")
    tls.set_alpn_protocols(["h2"])
    host, port = c.api_at["bank-a"][0].split(":")
    link = tls.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host)

    def frame(kind, flags, stream, data):
        return struct.pack(">I", len(data))[1:] + struct.pack(">BBI", kind, flags, stream) + data

    def text(it):
        return (bytes([len(it)]) if len(it) < 127 else bytes([127, (len(it) - 127) % 128 + 128, (len(it) - 127) // 128])) + it.encode()

    token = c.setting("clients/participants/bank-a.toml", "token")
    first = b"\x83\x87\x44" + text("/v1/submit") + b"\x41" + text(host) + b"\x57" + text("Bearer " + token)
    out = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(8, 0, 0, struct.pack(">I", 2**31 - 2**17))
    link.setblocking(False)
    began, sent, answered, window, received = time.time(), 0, 0, 65535, b""
    while time.time() < began + SECONDS or answered < sent and time.time() < began + 90:
        while sent < min(time.time() - began, SECONDS) * RATE and sent - answered < 30000 and window > 1000 and len(out) < 1 << 16 and time.time() < began + SECONDS:
            body = json.dumps({"submitter": "bank-a", "trade_id": f"t{sent:07}", "legs": [leg("bank-a", "bank-b", 1)], "wait": True}).encode()
            out += frame(1, 4, 2 * sent + 1, b"\x83\x87\xc0\xbf\xbe" if sent else first) + frame(0, 1, 2 * sent + 1, body)
            sent, window = sent + 1, window - len(body)
        try:
            out = out[link.send(out[:16384]):] if out else out
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass
        try:
            while data := link.recv(1 << 16):
                received += data
            raise SystemExit("the node closed the connection")
        except ssl.SSLWantReadError:
            time.sleep(0.001)
        at = 0
        while at + 9 <= len(received) and (end := at + 9 + int.from_bytes(received[at:at + 3], "big")) <= len(received):
            kind, flags, stream = struct.unpack(">BBI", received[at + 3:at + 9])
            answered += kind in (0, 1) and flags & 1 or kind == 3
            window += int.from_bytes(received[at + 9:end], "big") * (kind == 8 and not stream)
            out += frame(kind, 1, 0, received[at + 9:end] * (kind == 6)) * (kind in (4, 6) and not flags & 1)
            at = end
        received = received[at:]


def one_try():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up(), c.fund("bank-a", 10**12), c.grant("bank-b", "bank-a", "EUR")
    start = time.time() + 5
    for n in range(24):
        key, legs = {"coordinator": "bank-b", "trade_id": f"i{n}", "settle_by": FAR}, [leg("bank-a", "bank-b", 10**9)]
        for party in "bank-a", "bank-b":
            assert outcome(c.call(party, "instruct", party=party, **key, legs=legs, settle_from=int((start + 4 + n / 2) * 1e6))) == "PENDING"
        assert outcome(c.call("bank-b", "coordinate", **key, sides=["bank-a", "bank-b"])) == "PENDING"
    worst, stop, errors = {"stream": 0, "read": 0, "cancellation": 0}, threading.Event(), []

    def follow(link):
        c.send(link, "bank-a", "updates/stream", {"party": "bank-a"})
        answer, last = link.getresponse(), time.time()
        while not stop.is_set() and answer.read1(1 << 20):
            worst["stream"], last = max(worst["stream"], time.time() - last), time.time()

    def timed(what, link, path, bodies, at=0, once=False):
        time.sleep(max(0, at - time.time()))
        for body in bodies:
            began = time.time()
            c.send(link, "bank-a", path, dict(body, party="bank-a"))
            answer = json.load(link.getresponse())
            worst[what] = max(worst[what], time.time() - began)
            "error" in answer and errors.append(answer["error"]["code"])
            if once or stop.wait(0.5):
                return

    sender, links = multiprocessing.Process(target=flood, args=(c,), daemon=True), [c.connect("bank-a") for _ in range(26)]
    for link in links:
        link.sock.settimeout(100), timed("read", link, "balances", [{}], once=True)
    assert time.time() < start, "the machine is too busy"
    time.sleep(start - time.time()), sender.start()
    threads = [threading.Thread(target=follow, args=links[-1:]), threading.Thread(target=timed, args=("read", links[-2], "balances", [{}] * 200))]
    threads += [threading.Thread(target=timed, args=("cancellation", links[n], "cancel-instruction", [{"coordinator": "bank-b", "trade_id": f"i{n}"}], start + 2 + n / 2)) for n in range(24)]
    [thread.start() for thread in threads]
    sender.join(), time.sleep(2), stop.set(), [thread.join() for thread in threads]
    assert sender.exitcode == 0
    link, late, end = c.connect("bank-a"), 0, time.time() * 1e6
    c.send(link, "bank-a", "updates/stream", {"party": "bank-a", "after": int(start * 1e6), "instructions": True})
    for batch in map(json.loads, link.getresponse()):
        late = max([late] + [int(it["offset"]) / 1e6 - start - 2 - int(it["trade_id"][1:]) / 2 for it in batch["instructions"] if it["state"] == "STATE_CANCELLED"])
        if int(batch["offset"]) > end:
            break
    settled, paid = divmod(c.balance("bank-b"), 10**9)
    waits = ", ".join("{:.1f} s for the {}".format(*it[::-1]) for it in worst.items())
    said = f"{paid} payments committed. The longest waits were {waits}. One took effect {late:.1f} s after it was sent, {settled} of the 24 settled, and the errors were {sorted(set(errors))}"
    if settled or max(worst.values()) > 3:
        raise Broken(said)
    c.close()
    return said


def scenario():
    return [one_try() for _ in range(1 if os.environ.get("CONTROL") else 3)][-1]


run(scenario)
