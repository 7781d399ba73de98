#!/usr/bin/env python3
"""ledger.proto: `AmendOffer` "is safe to repeat", and on `Exchange` each call "is answered when it is done". docs/concepts/protocol.md: "No other member, quota or overload can
keep a party from cancelling or holding".

All settings are the defaults, and nothing fails. A Java program holds its 20,000 offers with one `exchange`, which takes two seconds. It then makes the same call again, as it
would after a crash of its own. Not one hold is answered. The node sends read barriers to the log until the client's patience ends, and all 20,000 get `UNAVAILABLE`.

The cause: a change that is already met waits for its own read barrier. `ChangeOffer` (participant/src/commands/offers.rs) listens to its offer's topic, which the barrier does
not touch, so it looks only after 0.25 to 1 s. By then its nonce has left the 256 that `pass_barrier` (participant/src/core/notices.rs) remembers, and it sends another, which
pushes out those of the other calls. With CONTROL=1 the second call also changes the priority, so it needs no barrier of its own. Needs Java and Maven."""
from harness import *

PROGRAM = """import harbourline.v1.LedgerOuterClass.*; import java.util.function.IntFunction; import java.util.stream.IntStream;
public class Main {
  static void all(harbourline.Client client, IntFunction<ExchangeRequest.Builder> call) {
    var answers = client.exchange(IntStream.range(0, 20_000).mapToObj(n -> call.apply(n).build()).toList());
    System.out.println(answers.stream().filter(ExchangeResponse::hasOffer).count());
  }
  public static void main(String[] words) {
    try (var usual = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
      var client = usual.withPatience(java.time.Duration.ofSeconds(50));
      var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_RECEIVE).setCounterparty("bank-b").setInstrument("XS1").setQuantity(10)
        .setSettleBy(Long.parseLong(words[1]));
      all(client, n -> ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("P" + n)));
      for (var priority : new Priority[] {Priority.PRIORITY_UNSPECIFIED, Priority.valueOf(words[2])})
        all(client, n -> ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("P" + n).setHold(Hold.HOLD_ON).setPriority(priority)));
    }
}}"""


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    open(c.root + "/Main.java", "w").write(PROGRAM)  # noqa: SIM115
    c.up()
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-a.toml", str(FAR),
             "PRIORITY_LOW" if os.environ.get("CONTROL") else "PRIORITY_UNSPECIFIED"]
    job = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    try:
        assert job.stdout.readline() == "20000\n"
        began = time.time()
        assert job.stdout.readline() == "20000\n"
        first = time.time() - began
        threading.Timer(max(70, 10 * first), job.kill).start()
        answered = job.stdout.readline().strip()
    finally:
        job.kill()
    again = time.time() - began - first
    if answered != "20000":
        raise Broken("20,000 holds took {:.0f} s. Of their repeats, {} were answered in {:.0f} s".format(first, answered or "not all", again))
    return f"20,000 holds took {first:.0f} s, and {again:.0f} s the second time"


run(scenario)
