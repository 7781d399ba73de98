#!/usr/bin/env python3
"""`mandate grant --help`: "Repeating or amending a total limit keeps its expiry, and what has been used of it." docs/integrate/api.md: a total limit
bounds "all of the grantee's trades together", and a revocation "ends all of that grantee's mandates". (A8, A9, N76)

Of a total of 1,000 for 30 days, bank-b has taken 600. On a slow link, one clerk of bank-a lowers the total to 800. Meanwhile another revokes the mandate,
and that is confirmed. The command answers that "what was used stays used". But the revoked mandate is back for its whole 30 days with its count at zero,
and bank-b takes 800 more: 1,400 in all, after two changes that were both meant to give it less.

Cause: `grant` in crates/harbourline/src/commands/trading/mandate.rs reads the mandate, and then replaces it in a second call that depends on nothing.
CONTROL=1 leaves the revocation out."""
import contextlib
import queue
import socket

from harness import *

DELAY_S = 1.0


def slow_path(ip, target):
    """Returns an address that passes TCP on to the target, and delays what comes back."""
    listener = socket.create_server((ip, 0))

    def spawn(work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=quietly, daemon=True).start()

    def take(source, line, delay):
        while data := source.recv(65536):
            line.put((time.time() + delay, data))

    def give(line, sink):
        while True:
            due, data = line.get()
            time.sleep(max(0, due - time.time())), sink.sendall(data)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((ip, int(target.split(":")[1])))
            for source, sink, delay in (near, far, 0), (far, near, DELAY_S):
                line = queue.Queue()
                spawn(take, source, line, delay), spawn(give, line, sink)

    spawn(accept)
    return "%s:%d" % listener.getsockname()  # noqa: UP031


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 5000)
    c.cli(*["mandate", "grant", "bank-b", "EUR", "--total-limit", "1000", "--for", "30d", "--as", "bank-a"])
    c.settle("bank-b", "first", leg("bank-a", "bank-b", 600))
    with open(c.dir + "/clients/bank-a.toml") as usual, open(c.dir + "/clients/far.toml", "w") as file:
        file.write(usual.read().replace(c.api_at["bank-a"][0], slow_path(c.ip, c.api_at["bank-a"][0])))
    totals = lambda: [it["total_limit"] for it in c.call("bank-a", "mandates", grantor="bank-a", grantee="bank-b")["mandates"]]

    def lower(total):
        words = [BINARY, "mandate", "grant", "bank-b", "EUR", "--total-limit", total, "--json", "--profile", c.dir + "/clients/far.toml"]
        return time.time(), subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    began, command = lower("900")  # This shows how long the command takes to get to its change.
    assert until(lambda: totals() == ["900"], 30)
    takes = time.time() - began
    assert command.wait(30) == 0
    began, command = lower("800")
    time.sleep(takes - DELAY_S * 0.6)
    assert totals() == ["900"], "the change came sooner than it had before"
    if not os.environ.get("CONTROL"):
        assert "offset" in c.call("bank-a", "set-mandates", grantor="bank-a", revoke=[{"grantee": "bank-b"}])
    said = command.communicate(timeout=60)[0]
    if command.returncode != 0 or not json.loads(said)["amended"]:
        return "the command did not claim to have amended the mandate"
    if outcome(c.submit("bank-b", "second", leg("bank-a", "bank-b", 800))) == "COMMITTED":
        raise Broken("the mandate was revoked, and lowered to 800 with the word that the 600 stay used, and bank-b has now taken {}".format(int(c.balance("bank-b"))))
    return "bank-b could take no more than the total"


run(scenario)
