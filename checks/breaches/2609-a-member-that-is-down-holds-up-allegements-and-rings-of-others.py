#!/usr/bin/env python3
"""While one member is down, a bank's trades with a healthy member are not alleged in time, and their rings expire.

Promise (docs/concepts/guarantees.md): "While a member is down, the trades that need it wait or are refused, and the others go on."
And docs/integrate/instructions.md: an instruction is alleged after 0.5 s, and "during a burst that can take 20 s longer".

What happens: bank-b's node is down, which is the only fault, and bank-a instructs 60,000 payments to it. Afterwards the ledger is
nearly idle. Every two seconds bank-a and bank-c instruct a ring of two payments, with `netting` and 35 s to settle. Many are never
matched, and expire, and the rest take over 20 s.

Cause: the allegements for bank-b go out at 512 a second, and the rest are refused by the link again and again. Only an attempt is
parked for a silent member (`Look::act` in participant/src/scheduler/look.rs). So they fill the queues that all of the node's
follow-ups share (participant/src/scheduler.rs): an allegement for bank-c is deferred behind them, and one that finds no room
in `put` is left to a rescan, which gets on by only 16 refusals in 50 ms.

CONTROL=1 leaves bank-b's node up.
"""
import asyncio

from harness import *

PAYMENTS, RINGS = 60000, 15
BANKS = ["bank-a", "bank-c"]


def many(c, party, path, bodies, links=200):
    """Makes the calls side by side, repeats those that may be retried, and returns the answers in order."""
    token, (host, port) = c.setting(f"clients/{party}.toml", "token"), c.api_at[party][0].split(":")
    head = f"POST /v1/{path} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\n"
    work, answers = enumerate(bodies), {}

    async def one_link():
        reader, writer = await asyncio.open_connection(host, int(port), ssl=c.tls)
        for place, body in work:
            data = json.dumps(body)
            for _ in range(300):
                writer.write((f"{head}content-length: {len(data)}\r\n\r\n{data}").encode())
                length = re.search(rb"content-length: (\d+)", await reader.readuntil(b"\r\n\r\n"), re.I)
                answers[place] = json.loads(await reader.readexactly(int(length.group(1))))
                if not answers[place].get("error", {}).get("retryable"):
                    break
                await asyncio.sleep(0.2)
            assert "error" not in answers[place], answers[place]
        writer.close()

    async def all_links():
        await asyncio.gather(*[one_link() for _ in range(min(links, len(bodies)))])

    asyncio.run(all_links())
    return [answers[place] for place in sorted(answers)]


def scenario():
    members = {"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}
    c = Cluster(members, 'netting_agent = "registrar"', sequencers=4)
    c.up()
    c.fund("bank-a", 10**12)
    if not os.environ.get("CONTROL"):
        c.kill("bank-b")
    side = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a", "bank-b", 100)], "settle_by": FAR}
    many(c, "bank-a", "instruct", [dict(side, trade_id=f"t{number:05d}") for number in range(PAYMENTS)])

    for number in range(RINGS):
        settle_by = int(c.call("bank-a", "offset")["now"]) + 35 * 10**6
        for sender, receiver in BANKS, BANKS[::-1]:
            terms = {"coordinator": "bank-c", "trade_id": f"{number}-from-{sender}", "settle_by": settle_by, "netting": True}
            for bank in BANKS:
                many(c, bank, "instruct", [dict(terms, party=bank, legs=[leg(sender, receiver, 2**number, "XS1")])])
            many(c, "bank-c", "coordinate", [dict(terms, sides=BANKS)])
        time.sleep(2)

    asked = [{"party": "bank-c", "coordinator": "bank-c", "trade_id": f"{number}-from-bank-a"} for number in range(RINGS)]
    states = lambda: [it["state"] for it in many(c, "bank-c", "instruction", asked, links=1)]
    assert until(lambda: set(states()) <= {"STATE_SETTLED", "STATE_EXPIRED", "STATE_FAILED"}, 60)
    settled = states().count("STATE_SETTLED")
    if settled < RINGS:
        raise Broken(f"{int(RINGS - settled)} of {RINGS} rings between bank-a and bank-c ran out of their 35 s")
    return f"all {RINGS} rings settled"


run(scenario)
