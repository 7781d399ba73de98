#!/usr/bin/env python3
"""docs/integrate/quotas.md: a token's other work cannot keep out "holds, new deadlines, cancellations and revocations". Client.java says that `exchange`
makes changes "side by side".

One exchange begins with a hold that also extends the offer's deadline, and goes on with 40,000 new offers. All settings are the defaults. The seller gets
its bonds 2 s after the call has begun. The first call of the list has not even been sent, so the trade settles, and the hold gets TOO_LATE.

Cause: since the fix of 4027, `tieNext` in clients/java/src/main/java/harbourline/Exchange.java takes a call that needs a revision only once no other is
left. That is any new deadline, and with it any hold or cancellation that follows a priority or a deadline of the same offer.
CONTROL=1 leaves the deadline out of the hold. Needs Java and Maven."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import FAR, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = """import harbourline.v1.LedgerOuterClass.*; import java.util.*;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var calls = new ArrayList<ExchangeRequest>();
    var hold = AmendOfferRequest.newBuilder().setReference("S-1").setHold(Hold.HOLD_ON).setSettleBy(Long.parseLong(words[1]));
    calls.add(ExchangeRequest.newBuilder().setAmendOffer(hold).build());
    var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_RECEIVE).setCounterparty("registrar").setInstrument("XS1").setQuantity(1).setSettleBy(Long.MAX_VALUE);
    for (int n = 0; n < 40000; n++) calls.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("BULK-" + n)).build());
    System.out.println(client.exchange(List.of(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("FIRST")).build())).get(0).hasOffer());
    var it = client.exchange(calls).get(0);
    System.out.println(it.hasProblem() ? it.getProblem().getCode() : "done");
  }
}}"""


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    Path(c.root, "Main.java").write_text(PROGRAM)
    c.up()
    for party, direction, other in ("bank-b", "DELIVER", "bank-a"), ("bank-a", "RECEIVE", "bank-b"):
        terms = {"counterparty": other, "instrument": "XS1", "quantity": 100, "settle_by": FAR}
        assert "error" not in c.call(party, "make-offer", party=party, reference="S-1", direction="DIRECTION_" + direction, **terms)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", str(0 if CONTROL else FAR + 10**9)]
    program = c.processes["java"] = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline().strip() == "true"
    began = time.time()
    time.sleep(2)
    c.fund("bank-b", 100, "XS1", "registrar")
    if (answer := program.stdout.readline().strip()) != "done":
        raise Broken(f"the hold got {answer}, from an exchange that took {time.time() - began:.0f} s")
    return f"the hold took effect, in an exchange that took {time.time() - began:.0f} s"


run(scenario)
