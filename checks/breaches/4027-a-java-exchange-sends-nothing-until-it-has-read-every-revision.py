#!/usr/bin/env python3
"""Client.java says that `exchange` makes changes "side by side", the journal's entry for 3943 that "Other calls do not wait", and Ties.java that nothing may delay a hold.

One exchange begins with a hold, and goes on with new priorities for 3,000 other offers. All settings are the defaults. The buyer is paid 3 s after the
call has begun. The hold has not even been sent, so the trade settles, and the hold gets TOO_LATE.

Cause: `tieEach` in clients/java/src/main/java/harbourline/Exchange.java reads every revision, one after another and each through the log, before it sends
the first call. The last release read none. CONTROL=1 has holds in place of the priorities. Needs Java and Maven."""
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
    List<ExchangeRequest> offers = new ArrayList<>(), changes = new ArrayList<>();
    var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_DELIVER).setCounterparty("registrar").setInstrument("XS1").setQuantity(1).setSettleBy(Long.MAX_VALUE);
    var hold = AmendOfferRequest.newBuilder().setHold(Hold.HOLD_ON);
    changes.add(ExchangeRequest.newBuilder().setAmendOffer(hold.setReference("S-1")).build());
    var other = words[1].equals("True") ? hold : AmendOfferRequest.newBuilder().setPriority(Priority.PRIORITY_LOW);
    for (int n = 0; n < 3000; n++) {
      offers.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("BULK-" + n)).build());
      changes.add(ExchangeRequest.newBuilder().setAmendOffer(other.setReference("BULK-" + n)).build());
    }
    System.out.println(client.exchange(offers).stream().allMatch(it -> it.hasOffer()));
    var answer = client.exchange(changes).get(0);
    System.out.println(answer.hasProblem() ? answer.getProblem().getCode() : "done");
  }
}}"""


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    Path(c.root, "Main.java").write_text(PROGRAM)
    c.up()
    c.fund("bank-b", 1, "XS1", "registrar")
    for party, direction, other in ("bank-b", "DELIVER", "bank-a"), ("bank-a", "RECEIVE", "bank-b"):
        terms = {"counterparty": other, "instrument": "XS1", "quantity": 1, "currency": "EUR", "cash_amount": 1, "settle_by": FAR}
        assert "error" not in c.call(party, "make-offer", party=party, reference="S-1", direction="DIRECTION_" + direction, **terms)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", str(CONTROL)]
    program = c.processes["java"] = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline().strip() == "true"
    began = time.time()
    time.sleep(3)
    c.fund("bank-a", 1)
    if (answer := program.stdout.readline().strip()) != "done":
        raise Broken(f"the hold got {answer}, from an exchange that took {time.time() - began:.0f} s")
    return f"the hold took effect, in an exchange that took {time.time() - began:.0f} s"


run(scenario)
