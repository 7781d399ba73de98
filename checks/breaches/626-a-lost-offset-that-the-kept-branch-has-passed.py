#!/usr/bin/env python3
"""docs/api.md: a call that follows from a lost offset fails with OFFSET_ABANDONED, and docs/receipts.md: a lost trade's receipt fails against
fresh keys. Here old disks and an old store go on unnoticed while one sequencer's clock is slow, so both branches use the same offsets.
The real ones then come back, and a member's position is all that is left of the other branch. It needs a C compiler.
With CONTROL=1 the clocks are right, which is bug 724: the client must be sent back far enough to learn of the real branch's trade."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec -= 100;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    members = [node for node in c.nodes if node not in SEQUENCERS]
    data = {node: "%s/nodes/%s/data" % (c.dir, node) for node in c.nodes}
    data["objects"] = c.dir + "/objects"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)

    def stop_and_copy(name):
        c.kill(*list(c.processes))
        for folder in data.values():
            shutil.copytree(folder, folder + name)

    def put_back(name, but=None):
        for folder in (folder for node, folder in data.items() if node != but):
            shutil.rmtree(folder), os.rename(folder + name, folder)

    def pay(id):
        at = c.settle("bank-a", id, leg("bank-a", "bank-b", 1))
        with open("%s/%s.json" % (c.root, id), "w") as file:
            file.write(c.cli("receipt", id, "--submitter", "bank-a", "--as", "bank-b", "--min-offset", str(at)))
        return at

    def verifies(id):
        words = [BINARY, "verify", "%s/%s.json" % (c.root, id), "--keys", c.root + "/keys.json"]
        return subprocess.run(words, capture_output=True).returncode == 0

    def follow(after, until_offset):
        """The ids of the updates, or the error."""
        link, ids = c.connect("bank-b"), []
        c.send(link, "bank-b", "updates/stream", {"party": "bank-b", "after": after})
        answer = link.getresponse()
        if answer.status != 200:
            return json.load(answer)["error"]
        for batch in map(json.loads, answer):
            ids += [update["trade_id"] for update in batch.get("updates", [])]
            if "error" in batch or int(batch["offset"]) >= until_offset:
                return batch.get("error", ids)

    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    shared = pay("shared")
    time.sleep(2)
    stop_and_copy("-old")
    c.up()
    real = pay("real")
    time.sleep(10)
    stop_and_copy("-real")

    put_back("-old")
    if os.environ.get("CONTROL") != "1":
        os.environ["LD_PRELOAD"] = c.root + "/clock.so"
    c.start(SEQUENCERS[0])
    os.environ.pop("LD_PRELOAD", None)
    c.up(*SEQUENCERS[1:], *members)
    assert until(lambda: c.health("bank-b")["offset"] > real, 30)
    lost = pay("forked")
    assert until(lambda: c.health("bank-b")["flushed"] >= lost, 30)
    c.kill(*list(c.processes))

    put_back("-real", but="bank-b")
    c.start(*c.nodes)
    asked = lambda: re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 40), "the fork is not noticed"
    assert until(asked, 40), "the sequencers offer no way on"
    c.cli("govern", "resume-log", "--lost-after", asked().group(1))
    c.kill(*members)
    c.up(*members)
    after = pay("after")
    with open(c.root + "/keys.json", "w") as file:
        file.write(c.cli("public-keys", "--as", "central-bank"))

    wrongs = ["the receipt of the lost trade verifies"] * verifies("forked")
    wrongs += ["the receipt of %s does not verify" % id for id in ("shared", "after") if not verifies(id)]
    refusal = follow(lost, after)
    if isinstance(refusal, list):
        wrongs.append("a client follows on from the lost trade's offset, and is told of %s" % refusal)
    else:
        assert refusal["code"] == "OFFSET_ABANDONED", refusal
        earliest = int(refusal["earliest_offset"])
        told = follow(earliest, after)
        if told != ["real", "after"] or earliest < shared:
            wrongs.append("a client that goes back as it is told learns of %s" % told)
    if "error" in c.call("bank-b", "receipt", party="bank-b", submitter="bank-a", trade_id="real", min_offset=real):
        wrongs.append("it cannot fetch the receipt of a trade that stands, as a feed must")
    if wrongs:
        raise Broken("; ".join(wrongs))
    return "the client was sent back to the fork, and the lost receipt fails"


run(scenario)
