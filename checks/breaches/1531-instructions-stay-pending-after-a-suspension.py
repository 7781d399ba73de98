#!/usr/bin/env python3
"""docs/integrate/instructions.md: "With `settle_by`, the nodes see an instruction through with no client connected", and they pause for "30 s at most" (I5).

Funded, matched deliveries wait out a suspension of their bond. Governance adds a party, and then ends the suspension. The deliverer's node is busy,
and reads those two changes in two batches in a row, which short pauses arrange here. It never releases the deliveries, and shows NEXT_ATTEMPT
until they expire or the registry changes again. No key is rotated, and no node restarts.

The cause: a change of the registry only asks for a rescan (participant/src/core/registry.rs). `Scheduler::rescan` (scheduler.rs) passes over each
case that has an appointment, as one does whose look is still with another thread. That look saw the suspension and found nothing to do, and
`follow_up` then takes its report and strikes the appointment. With CONTROL=1 no party is added."""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    health = c.setting("nodes/bank-a/node.toml", "health")
    with open(c.dir + "/nodes/bank-a/node.toml", "r+") as file:
        text = "threads = 2\n" + re.sub(r"(?m)^threads = .*\n", "", file.read())  # Its core then has its own thread, as any busy node's does.
        text = text.replace(health, c.ip + ":9000")  # Or `govern` would wait for its health port during the pauses.
        file.seek(0), file.write(text), file.truncate()
    c.up()
    c.fund("bank-a", 1000, "XS1", "registrar")

    def other_work():
        link = c.connect("central-bank")
        for _ in range(24):
            terms = {"coordinator": "bank-a", "trade_id": f"p-{random.getrandbits(64):x}", "settle_by": FAR}
            c.send(link, "central-bank", "instruct", dict(party="central-bank", legs=[leg("central-bank", "bank-b", 1, kind="KIND_ISSUE")], **terms))
            assert "error" not in (answer := json.load(link.getresponse())), answer

    for turn in range(4):
        c.cli("govern", "suspend", "--instrument", "XS1")
        ids = [f"t{turn}-{n}" for n in range(5)]
        for id in ids:
            terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": FAR}
            for party in "bank-a", "bank-b":
                assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 1, "XS1")], **terms)
            assert "error" not in c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
        time.sleep(3)

        c.send_signal(signal.SIGSTOP, "bank-a")
        other_work()
        if os.environ.get("CONTROL") != "1":
            c.cli("govern", "add-party", f"client-{turn}", "--host", "registrar")
        time.sleep(0.05)
        c.send_signal(signal.SIGSTOP, *SEQUENCERS)
        c.send_signal(signal.SIGCONT, "bank-a")
        time.sleep(0.05)
        c.send_signal(signal.SIGSTOP, "bank-a")
        c.send_signal(signal.SIGCONT, *SEQUENCERS)
        other_work()
        c.cli("govern", "restore", "--instrument", "XS1")
        time.sleep(0.05)
        c.send_signal(signal.SIGCONT, "bank-a")

        shown = lambda: [c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id) for id in ids]  # noqa: B023
        waiting = lambda: [it for it in shown() if it["state"] != "STATE_SETTLED"]  # noqa: B023
        if not until(lambda: not waiting(), 40):  # noqa: B023
            c.settle("registrar", "later", leg("registrar", "bank-a", 1, "XS1", kind="KIND_ISSUE"))
            raise Broken("40 s after the suspension has ended, {} of 5 funded deliveries wait for {}, while a new trade in the bond commits".format(len(waiting()), [it["kind"] for it in waiting()[0]["waiting_for"]]))
    return "all settled after each of four suspensions"


run(scenario)
