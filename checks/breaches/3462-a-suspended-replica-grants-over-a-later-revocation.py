#!/usr/bin/env python3
"""docs/integrate/api.md: "A grant never undoes a change that its caller had not seen", and without `as_of` "the node takes the moment at which the request
arrives". dates.md: without `if_revision`, a call "gets `ID_CONFLICT` if another change is sequenced after it has reached the node". (C15, A9, N48)

A grant without `as_of`, as every client of format 5 sends it, and a release reach a replica. Before they get out, its machine is suspended for
2 s, so that its monotonic clock stands still. Meanwhile the twin confirms a revocation and a hold. The grant then brings the mandate back, and the release lifts the hold.

The cause: `CallStart::reckon` (participant/src/commands/change_call.rs) takes the greatest `offset - age` as the start of the call, which is too late by any time that
the node's clock has missed. It needs a C compiler. With CONTROL=1 the clock runs on through the pause."""
import contextlib
import socket

from harness import *

CONTROL = bool(os.environ.get("CONTROL"))
CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *step;
__attribute__((constructor)) static void begin(void) {
    step = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("STEP"), O_RDONLY), 0);
    real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) begin();
    int result = real(id, t);
    if (id == CLOCK_MONOTONIC) {
        long ns = t->tv_sec * 1000000000L + t->tv_nsec + *step;
        t->tv_sec = ns / 1000000000L, t->tv_nsec = ns % 1000000000L;
    }
    return result;
}
"""


class Uplink:
    """Stands between one node and the sequencers. While it is stalled, what is sent either way is delayed, and nothing is lost."""

    def __init__(self, c, node):
        self.flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"
        self.flows.set()
        text = open(path).read()  # noqa: SIM115
        for address in json.loads(re.search(r"^sequencers = (.*)", text, re.M).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(f'"{address}"', '"%s:%d"' % listener.getsockname())  # noqa: UP031
            self.spawn(self.accept, listener, (c.ip, int(address.split(":")[1])))
        open(path, "w").write(text)  # noqa: SIM115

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


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root + "/clock.so", "-xc", "-"], input=CLOCK, text=True, check=True)
    with open(c.root + "/step", "wb") as file:
        file.write(bytes(8))
    os.environ.update(LD_PRELOAD=c.root + "/clock.so", STEP=file.name)
    c.start("bank-a")
    del os.environ["LD_PRELOAD"]
    c.up(*[node for node in c.nodes if node not in c.processes])
    assert c.becomes_ready("bank-a", 60)
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    links = [c.connect("bank-a"), c.connect("bank-a")]
    mandate = {"grantee": "bank-b", "instruments": ["EUR"], "limit": 1000, "expires_at": FAR}
    as_of = c.call("bank-a", "offset", before_change=True)["offset"]
    uplink.flows.clear()
    c.send(links[0], "bank-a", "set-mandates", {"grantor": "bank-a", "grant": [mandate], "change_id": "g", "expires_at": int((time.time() + 30) * 1e6)})
    c.send(links[1], "bank-a", "amend-instruction", dict(party="bank-a", hold="HOLD_OFF", change_id="r", as_of=as_of, **terms))
    time.sleep(0.2)
    c.send_signal(signal.SIGSTOP, "bank-a")
    time.sleep(0.1)
    assert "offset" in c.call("bank-a", "set-mandates", 1, grantor="bank-a", revoke=[{"grantee": "bank-b"}])
    assert c.call("bank-a", "amend-instruction", 1, party="bank-a", hold="HOLD_ON", **terms)["hold"]
    if not CONTROL:
        with open(c.root + "/step", "r+b") as clock:
            clock.write((-2 * 10**9).to_bytes(8, sys.byteorder, signed=True))
    time.sleep(2)
    c.send_signal(signal.SIGCONT, "bank-a")
    uplink.flows.set()
    answers = [json.load(it.getresponse()).get("error", {}).get("code", "success") for it in links]
    has_settled = until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 5)
    is_back = bool(c.call("bank-a", "mandates", grantor="bank-a", grantee="bank-b")["mandates"])
    if has_settled or is_back:
        raise Broken(f"the earlier calls got {answers}. The revoked mandate is back: {is_back}. The held payment settled: {has_settled}")
    return f"the revocation and the hold stand, and the earlier calls got {answers}"


run(scenario)
