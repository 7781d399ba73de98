#!/usr/bin/env python3
"""docs/integrate/api.md, Retrying: a trade that was answered `PENDING` is on its way to the log, and only a crash of its node can lose
it. Limits: a trade may have 64 legs, and a memo 4 KiB. (E9, C8, U1)

bank-a can send 2 Mbit/s to the sequencers, and trades well. It submits one trade of 64 legs with long memos, which takes 3 s to send,
and expires in a day. That trade never reaches the log. The node keeps trying, and meanwhile is silent half of the time, so nearly half of its
own and of others' trades with it are refused with NODE_SILENT. It says that it is ready throughout.

Cause: the leader hangs up on a member whose last `HasRead` is 2 s old (HANG_UP_AFTER in `Leader::heartbeat`,
crates/sequencer/src/replica/ordering/leader/sessions.rs), although bytes are arriving all the time: the report waits behind the submission on
the same connection. `Outbox::dial` (crates/stream/src/outbox.rs) then sends the same submission again from its first byte.

A relay stands in for the line. With CONTROL=1 the same legs go over the same line as eight trades."""
import socket

from harness import *

BYTES_PER_S = 250_000


def relay(ip, target):
    listener = socket.create_server((ip, 0))

    def copy(source, sink, rate):
        try:
            while data := source.recv(16384):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((ip, int(target.split(":")[1])))
            except OSError:
                near.close()
                continue
            for one, other, rate in (near, far, BYTES_PER_S), (far, near, 1e12):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy, args=(one, other, rate), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return "%s:%d" % listener.getsockname()  # noqa: UP031


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    relays = [relay(c.ip, c.setting(f"nodes/sequencer-{n}/node.toml", "listen")) for n in range(4)]
    with open(c.dir + "/nodes/bank-a/node.toml", "r+") as file:
        text = re.sub(r"(?m)^sequencers = .*", "sequencers = " + json.dumps(relays), file.read())
        file.seek(0), file.write(text), file.truncate()
    c.up()
    c.fund("bank-a", 10**6)
    c.grant("bank-b", "bank-a", "EUR")
    c.settle("bank-a", "before", leg("bank-a", "bank-b", 1))

    count = 8 if os.environ.get("CONTROL") == "1" else 1
    for n in range(count):
        legs = [leg("bank-a", "bank-b", 1, memo="x" * 4000)] * (64 // count)
        taken = outcome(c.call("bank-a", "submit", submitter="bank-a", trade_id=f"large-{n}", legs=legs, expires_at=FAR))
        assert taken in ("PENDING", "COMMITTED"), taken
    taken = outcome(c.call("bank-a", "submit", submitter="bank-a", trade_id="small", legs=[leg("bank-a", "bank-b", 1)], expires_at=FAR))
    ids = [f"large-{n}" for n in range(count)] + ["small"] * (taken in ("PENDING", "COMMITTED"))
    lacking = lambda: [id for id in ids if c.shows("bank-b", "bank-a", id) == "UNKNOWN"]
    if not until(lambda: not lacking(), 60):
        raise Broken(f"60 s after they were answered PENDING, {lacking()} have not reached the log, on a line that could have carried them 19 times")
    if not until(lambda: outcome(c.submit("bank-a", f"after-{random.getrandbits(64):x}", leg("bank-a", "bank-b", 1))) == "COMMITTED", 30):
        raise Broken("bank-a settles nothing any more")
    return "all reached the log, and bank-a trades on"


run(scenario)
