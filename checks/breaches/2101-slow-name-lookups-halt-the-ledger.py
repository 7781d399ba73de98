#!/usr/bin/env python3
"""docs/operate/sites.md: "This layout keeps settling when any one site is lost". recovery.md: "Ordering goes on while a minority is
down, frozen or cut off", and a leader that dies "is replaced within about half a second". (F23, F1, N157)

The sequencers are given by host name, as in deploy.md. The leader's site is lost, and with it the first name server of resolv.conf.
Every lookup still succeeds, at the second server, after the resolver's usual timeout of 5 s. The four sequencers that are left elect
a leader over the connections that they have. But no mediator or participant ever connects to that leader, so nothing settles again
for as long as the site is away. A sequencer that restarts would not reach its peers either.

Cause: every dial looks the name up afresh (`connect` in crates/shell/src/net.rs), no address is remembered, and the lookup counts
against the patience for the whole connection. That is 3.2 s at most for a member (LONGEST_PATIENCE in crates/stream/src/route.rs), and
2 s for a replica (DEAD_AFTER in `send`, crates/sequencer/src/node/peers.rs). So each dial is dropped before its answer comes.

It needs a C compiler. With CONTROL=1 the same site is lost, and lookups stay quick."""
from harness import *

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name && strstr(name, ".ledger.test")) {
        if (access(getenv("FIRST_NAME_SERVER_IS_DOWN"), F_OK) == 0) sleep(5);
        name = getenv("ADDRESS_OF_ALL_NAMES");
    }
    return real(name, service, hints, found);
}"""


def scenario():
    c = Cluster({"central-bank": 1}, sequencers=6)
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/resolver.so", "-"], input=RESOLVER.encode(), check=True)
    for node in c.nodes:
        path = f"{c.dir}/nodes/{node}/node.toml"
        with open(path) as file:
            text = file.read()
        listed = re.search(r"^(?:replicas|sequencers) = (\[.*\])", text, re.M).group(1)
        by_name = [address.replace(c.ip, f"seq-{n}.ledger.test") for n, address in enumerate(json.loads(listed))]
        with open(path, "w") as file:
            file.write(text.replace(listed, json.dumps(by_name)))
    os.environ.update(LD_PRELOAD=c.root + "/resolver.so", FIRST_NAME_SERVER_IS_DOWN=c.root + "/down", ADDRESS_OF_ALL_NAMES=c.ip)
    c.up()
    del os.environ["LD_PRELOAD"]

    def issue():
        link = c.connect("central-bank")
        legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")]
        c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": f"t-{random.getrandbits(64):x}", "legs": legs, "wait": True})
        return outcome(json.load(link.getresponse()))

    assert until(lambda: issue() == "COMMITTED", 30)
    leaders = lambda: [node for node in sequencers if node in c.processes and c.health(node).get("leader")]
    assert until(leaders, 10)
    site = sequencers.index(leaders()[0]) // 2
    if os.environ.get("CONTROL") != "1":
        open(c.root + "/down", "w").close()
    c.kill(*sequencers[2 * site:2 * site + 2])
    lost_at = time.time()
    time.sleep(3)
    if not until(lambda: issue() == "COMMITTED", 87):
        raise Broken("nothing has settled for {:.0f} s since one site was lost, though {} leads and every name resolves: a trade gets {}, and the node waits for {}".format(time.time() - lost_at, "".join(leaders()) or "nobody", issue(), c.health("central-bank")["waiting_for"]))
    return f"trades went on within {time.time() - lost_at:.0f} s of the site's loss"


run(scenario)
