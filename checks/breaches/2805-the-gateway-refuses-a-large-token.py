#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Callers show a bearer token of the node, which checks it at each call ... Errors are as in the API".
docs/integrate/api.md allows a token of 256 KiB.

A custodian's token names 900 of its parties, and has 48 KB. The node takes it. The gateway answers HTTP/2, which curl and Java choose by
themselves, with an empty 431, so no message gets in or out.

The cause: crates/iso20022/src/https.rs, Https::serve, leaves hyper's limit of 16 KiB on HTTP/2's headers, which
crates/participant-node/src/server.rs raises to api::MAX_HEADER_BYTES. Needs curl and openssl. CONTROL=1 calls the gateway with HTTP/1.1."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "custodian": 1}, sequencers=4)
    c.up()
    parties = [f"pension-fund-{number:04d}" for number in range(1000)]
    with open(c.root + "/parties.csv", "w") as file:
        file.write("name,host\n" + "".join(it + ",custodian\n" for it in parties))
    c.cli("govern", "add-parties", c.root + "/parties.csv")
    ask = ["token", c.dir + "/nodes/custodian/node.toml", "--json", *[word for it in parties[:900] for word in ("--act", it)]]
    assert until(lambda: '"token"' in c.cli(*ask, check=False), 15)
    token = json.loads(c.cli(*ask))["token"]
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -keyout key.pem -out cert.pem -addext subjectAltName=IP:"
    subprocess.run((make + c.ip).split(), cwd=c.root, check=True, capture_output=True)
    address = c.ip + ":8443"
    words = ["iso20022", "gateway", "--all", "--profile", c.dir + "/clients/participants/custodian.toml", "--listen", address]
    c.processes["gateway"] = subprocess.Popen([BINARY, *words, "--certificate", "cert.pem", "--key", "key.pem"], cwd=c.root, stderr=subprocess.DEVNULL)

    def status(url, authority, *more):
        words = ["curl", "-s", "--noproxy", "*", "-o", os.devnull, "-w", "%{http_code}", "--cacert", authority, "-H", "authorization: Bearer " + token]
        return subprocess.run([*words, *more, url], capture_output=True, text=True, timeout=30).stdout

    at_node = lambda: status("https://{}/v1/offset".format(c.api_at["custodian"][0]), c.dir + "/clients/authority.pem", "--http2", "-d", "{}")
    at_gateway = lambda version: status(f"https://{address}/v1/{parties[0]}/outbox", c.root + "/cert.pem", version)
    assert until(lambda: at_node() == "200", 15), at_node()
    assert until(lambda: at_gateway("--http1.1") == "200", 20), at_gateway("--http1.1")
    if (answer := at_gateway("--http1.1" if os.environ.get("CONTROL") else "--http2")) != "200":
        raise Broken(f"the node takes a token of {len(token)} bytes over HTTP/2, and the gateway answers it with {answer}")
    return "the gateway takes the token"


run(scenario)
