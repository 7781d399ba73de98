#!/usr/bin/env python3
"""docs/integrate/dates.md, of `if_revision`: "The client libraries give it for their own retries of all but holds, if the token may read", and
"Once a hold has succeeded, nothing settles until it is lifted." Client.java says that `exchange` "retries each as if it had been made alone".

A Java program with bank-a's usual token releases an instruction once, through `exchange`. The release takes effect, and the connection breaks before
the answer. The bank sees the release, puts the hold on again, and is told that it is in force. The library then sends the release again by itself,
which lifts that hold too, and the trade settles.

The cause: clients/java/src/main/java/harbourline/Exchange.java resends each call as it was given. Only `Change.amendOnce` ties an amendment to a revision,
and `exchange` does not use it. Refusing such a call before it is sent would be right too. With CONTROL=1 the program calls `amendInstruction`.
Needs Java and Maven."""
import contextlib
import socket

from harness import *

PROGRAM = """import harbourline.v1.LedgerOuterClass.*;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var release = AmendInstructionRequest.newBuilder().setCoordinator("bank-a").setTradeId("t1").setHold(Hold.HOLD_OFF).build();
    if (words[1].equals("alone")) client.amendInstruction(release);
    else System.out.println(client.exchange(java.util.List.of(ExchangeRequest.newBuilder().setAmendInstruction(release).build())).get(0).getProblem());
  } catch (harbourline.ProblemException refusal) { System.out.println(refusal.getMessage()); }
}}"""


class Path:
    """It passes TCP on. Answers take 0.4 s, and those under way are lost when it breaks."""

    def __init__(self, ip, target):
        self.listener, self.target, self.sockets, self.is_open = socket.create_server((ip, 0)), target, [], threading.Event()
        self.address = "%s:%d" % self.listener.getsockname()  # noqa: UP031
        self.is_open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            self.is_open.wait()
            host, port = self.target.split(":")
            far = socket.create_connection((host, int(port)))
            self.sockets += near, far
            for way in (near, far, 0), (far, near, 0.4):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay)
                sink.sendall(data)

    def cut(self):
        self.is_open.clear()
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    open(c.root + "/Main.java", "w").write(PROGRAM)  # noqa: SIM115
    c.up()
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
        assert "error" not in answer, answer
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    status = lambda: c.call("bank-a", "instruction", party="bank-a", **terms)

    path, profile = Path(c.ip, c.api_at["bank-a"][0]), c.dir + "/clients/job.toml"
    with open(c.dir + "/clients/bank-a.toml") as usual, open(profile, "w") as file:
        file.write(usual.read().replace(c.api_at["bank-a"][0], path.address))
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", profile, "alone" if os.environ.get("CONTROL") else "exchange"]
    job = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        while job.poll() is None and status()["hold"]:
            time.sleep(0.01)
        path.cut()
        if status()["hold"]:
            assert job.returncode == 0, job.stdout.read()
            return "the release is refused: " + " ".join(job.stdout.read().split())
        answer = c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **terms)
        assert answer.get("hold") and job.poll() is None, answer
        path.is_open.set()
        job.communicate(timeout=70)
    finally:
        job.kill()
    c.fund("bank-a", 100)
    if until(lambda: c.shows("bank-a", "bank-a", "t1") == "COMMITTED", 5):
        raise Broken("one release lifted two holds, and the trade settled although its last hold had been confirmed")
    return "the second hold stands"


run(scenario)
