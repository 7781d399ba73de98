#!/usr/bin/env python3
"""docs/concepts/protocol.md: "No other member, quota or overload can keep a party from cancelling or holding an instruction, shortening its time, or revoking a
mandate". dates.md: "No counterparty or quota can block a hold or an earlier deadline".

bank-a's operator gives each token 200 kB a second, since quotas.md wants the customers' rates to add up to less than the member's. bank-a has a funded payment that
waits only for bank-b. One of bank-a's programs is handing in a large file of instructions, at the pace that the quota allows. Meanwhile `instructions amend --hold`,
`instructions cancel` and `mandate revoke` all fail with `QUOTA_EXCEEDED`, although they use another token, and the payment settles.

The cause: `Service::give_place` (participant-node/src/service.rs) calls `Account::admit_call` whatever the `Purpose`. Retractions have spare places and a lane to the
leader, but share the caller's buckets with its new work. With CONTROL=1 no file is being handed in."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    settings, profile = c.dir + "/nodes/bank-a/node.toml", c.dir + "/clients/desk.toml"
    text = re.sub(r"(?m)^bytes_per_s = .*", "bytes_per_s = 200_000", open(settings).read())  # noqa: SIM115
    open(settings, "w").write(text)  # noqa: SIM115
    desks = re.search(r"eyJ\S+", c.cli("token", settings, "--act", "bank-a")).group()
    open(profile, "w").write(open(c.dir + "/clients/bank-a.toml").read().replace(c.setting("clients/bank-a.toml", "token"), desks))  # noqa: SIM115
    c.up()
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-b", **terms)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    is_paced, is_over = threading.Event(), threading.Event()

    def hand_in():
        link, legs = c.connect("bank-a"), [leg("bank-b", "bank-a", 1, memo="x" * 2000)] * 32
        while not is_over.is_set():
            c.send(link, "bank-a", "instruct", {"party": "bank-a", "coordinator": "bank-b", "trade_id": f"f{random.getrandbits(64):x}", "legs": legs, "settle_by": FAR})
            if error := json.load(link.getresponse()).get("error"):
                if error["code"] == "QUOTA_EXCEEDED":
                    is_paced.set()
                time.sleep(error["retry_after_ms"] / 1000)

    if not os.environ.get("CONTROL"):
        for _ in range(8):
            threading.Thread(target=hand_in, daemon=True).start()
        assert is_paced.wait(60)
    commands = "instructions amend t1 --hold", "instructions cancel t1", "mandate revoke central-bank"
    refused = [it for it in commands * 5 if time.sleep(0.5) or "QUOTA_EXCEEDED" in c.cli(*it.split(), "--profile", profile, check=False)]
    is_over.set()
    c.call("bank-b", "amend-instruction", party="bank-b", hold="HOLD_OFF", **terms)
    has_settled = until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 5)
    if refused:
        raise Broken("{} of 15 holds, cancellations and revocations got QUOTA_EXCEEDED{}".format(len(refused), ", and the payment settled" * has_settled))
    assert not has_settled
    return "the quota stopped none of them"


run(scenario)
