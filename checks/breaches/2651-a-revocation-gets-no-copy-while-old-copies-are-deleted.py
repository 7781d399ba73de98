#!/usr/bin/env python3
"""A confirmed revocation is lost with the disks, although the object store was never away and answered each request in 25 ms.

Promise (docs/operate/recovery.md, The way on): "Revocations, cancellations and holds survive. Each node keeps its own copies, and
makes them again before it votes or answers. If a twin [...] has lost its copies, the member logs `CONSENT_WITHDRAWN` [...]. A party
should also repeat what it took back while the object store was away, if its node has lost its disk since."

What happens: all settings are the defaults. a cancels about eight instructions a second, one after another. Just after a segment
has been archived, it revokes its broker's mandate, which is confirmed at once. Two seconds later the sequencers and a's node lose
their disks. No alarm had been raised. After `resume-log`, the mandate is in force again, nothing is withdrawn, and the broker takes
a's cash. Such a gap follows every segment, and lasts for about 7 s of every 30.

Cause: `Mirror::mirror` in crates/participant-node/src/mirror.rs stores new copies and prunes old ones in one loop, and
`prune_retractions` in crates/backup/src/retractions.rs deletes a segment's hundreds of copies one at a time. Nothing is stored
meanwhile. `until_kept` counts its 2 s of PATIENCE from the oldest retraction in the queue, so after one slow answer all others are
given with no copy and no wait. Nothing records the gap, so the node later takes its copies for whole.

CONTROL=1 leaves out the cancellations.
"""
import socket

from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
LATENCY = 0.025


def put_store_at_a_distance(c, node):
    """Each of the node's requests reaches the object store 25 ms late. None is lost or refused."""
    path = f"{c.dir}/nodes/{node}/node.toml"
    endpoint = c.setting(f"nodes/{node}/node.toml", "endpoint")
    server, store = socket.create_server((c.ip, 0)), (c.ip, int(endpoint.rsplit(":", 1)[1]))

    def pump(source, target, is_new, is_request):
        try:
            while data := source.recv(1 << 20):
                if not is_request:
                    is_new.set()
                elif is_new.is_set():
                    is_new.clear()
                    time.sleep(LATENCY)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve():
        while True:
            near, is_new = server.accept()[0], threading.Event()
            is_new.set()
            try:
                far = socket.create_connection(store)
            except OSError:
                near.close()
                continue
            for source, target in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(source, target, is_new, source is near), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    with open(path) as file:
        text = file.read()
    with open(path, "w") as file:
        file.write(text.replace(endpoint, "http://%s:%d" % server.getsockname()))  # noqa: UP031


def lose_disks_and_resume(c, node):
    def all_ready():
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])  # As `harbourline run` does.
        return all(c.health(it)["ready"] for it in c.nodes)

    c.kill(node, *SEQUENCERS)
    c.wipe(node, *SEQUENCERS)
    c.start(node, *SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(it).get("alarms", ()) for it in SEQUENCERS), 60), "the loss was not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 240), "the ledger did not go on"
    return int(after)


def judge(c, revoked):
    assert not c.health("a").get("alarms"), "the object store does not count as healthy"
    assert lose_disks_and_resume(c, "a") < int(revoked["offset"]), "the archive had the revocation"
    if outcome(c.submit("broker", "take", leg("a", "broker", 700))) == "COMMITTED":
        facts = c.balance("a", at_least=int(c.call("broker", "offset")["offset"])), "CONSENT_WITHDRAWN" in c.log("a")
        raise Broken("the broker took a's cash under a mandate whose revocation was confirmed: a has %d of 1000 EUR; CONSENT_WITHDRAWN: %s" % facts)  # noqa: UP031
    return "the revocation survived"


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "broker": 1}, object_server=True, sequencers=4)
    put_store_at_a_distance(c, "a")
    c.up()
    c.fund("a", 1000)
    c.grant("a", "broker", "EUR")
    c.cli("govern", "add-party", "newcomer", "--host", "broker")  # This begins a segment, which is archived after 30 s.

    end, number = time.time() + 38, 0
    while time.time() < end:
        began, number = time.time(), number + 1
        if not os.environ.get("CONTROL"):
            key = {"party": "a", "coordinator": "broker", "trade_id": f"order-{number}"}
            assert outcome(c.call("a", "instruct", legs=[leg("a", "broker", 1)], settle_by=FAR, **key)) == "PENDING"
            assert c.call("a", "cancel-instruction", **key)["state"] == "STATE_CANCELLED"
        if time.time() > max(began + 1.8, end - 8):
            break
        time.sleep(max(0, began + 0.12 - time.time()))

    revoked = c.call("a", "set-mandates", grantor="a", revoke=[{"grantee": "broker"}])
    time.sleep(2)
    return judge(c, revoked)


run(scenario)
