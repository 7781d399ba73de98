#!/usr/bin/env python3
"""docs/operate/quotas.md: a token's `unsent_bytes` (64 MiB) is "of answers that it has not yet read". clients.md: streams "resume after any outage with no update lost or repeated".

All settings are the defaults, and nothing fails. A custodian's token names 80 parties, and a Python program follows each of them from the beginning. Each has 256 kB of
history, and the program reads every batch at once. About 64 streams catch up. The others never get a single batch, and every read of that token whose answer is over 4 KiB
gets `QUOTA_EXCEEDED`, for as long as the first streams stay open. Those are idle, and nothing is unread.

The cause: `Unsent` (access/src/unsent.rs) charges a stream for the largest batch that it has ever sent, times four in JSON, until the stream ends. `Piece::drop` lowers
`queued`, but never `peak`. With CONTROL=1 each stream is opened afresh once it has caught up."""
import logging

from harness import *

sys.path.insert(0, "clients/python")
from harbourline import Client

logging.disable()
FUNDS = [f"fund-{n}" for n in range(80)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    text = open(c.root + "/consortium.toml").read()  # noqa: SIM115
    open(c.root + "/consortium.toml", "w").write(text.replace('parties = ["bank-a"]', "parties = " + json.dumps(["bank-a"] + FUNDS)))  # noqa: SIM115
    shutil.rmtree(c.dir), c.cli("init", c.root + "/consortium.toml")
    c.tls = ssl.create_default_context(cafile=c.dir + "/clients/authority.pem")
    token = re.search(r"eyJ\S+", c.cli("token", c.dir + "/nodes/bank-a/node.toml", *("--act=" + it for it in FUNDS))).group()
    c.up()
    clients = [Client(it, "https://" + c.api_at["bank-a"][0], c.dir + "/clients/authority.pem", token, participant="bank-a") for it in FUNDS]
    for client in clients:
        client.grant("central-bank", ["EUR"], limit=10**6, until=FAR)
        c.settle("central-bank", client.party, *[leg("central-bank", client.party, 100, kind="KIND_ISSUE", contracts=5, memo="x" * 4000)] * 64)
    caught_up = []

    def follow(client):
        stream = client.follow(0)
        offset = next(batch.offset for batch in stream if batch.updates)
        caught_up.append(client.party)
        if os.environ.get("CONTROL"):
            stream.close()
            stream = client.follow(offset)
        for _ in stream:
            pass

    for client in clients:
        threading.Thread(target=follow, args=[client], daemon=True).start()
        time.sleep(0.05)
    until(lambda: len(caught_up) == len(FUNDS), 40)
    link = c.connect("bank-a")
    link.request("GET", "/v1/contracts?party=fund-0", headers={"authorization": "Bearer " + token})
    listing = json.load(link.getresponse()).get("error", {}).get("code", "an answer")
    if len(caught_up) < len(FUNDS) or listing != "an answer":
        raise Broken(f"after 40 s with nothing unread, {len(FUNDS) - len(caught_up)} of {len(FUNDS)} streams have had no batch, and a listing of 320 contracts gets {listing}")
    return "every stream has caught up, and reads are answered"


run(scenario)
