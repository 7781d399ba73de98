#!/usr/bin/env python3
"""Client.java says that `exchange` makes changes "side by side", and "retries each as if it had been made alone". docs/integrate/dates.md:
"No counterparty or quota can block a hold or an earlier deadline".

One Java exchange has a priority for an offer, and then a hold with an earlier deadline. Nobody else changes the offer. The hold gets
ID_CONFLICT, and the offer is not held. Of any two different changes that need a revision, one fails.

Cause: `tieEach` in clients/java/src/main/java/harbourline/Exchange.java reads all revisions before it sends anything, so both get the same,
and `Ties.needsRevision` now covers such a hold. CONTROL=1 uses two exchanges. Needs Java and Maven."""
import os
import shutil
import subprocess
from pathlib import Path

from harness import FAR, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


PROGRAM = """import harbourline.v1.LedgerOuterClass.*; import java.util.List;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var offer = AmendOfferRequest.newBuilder().setReference("S-1");
    var priority = ExchangeRequest.newBuilder().setAmendOffer(offer.clone().setPriority(Priority.PRIORITY_LOW)).build();
    var hold = ExchangeRequest.newBuilder().setAmendOffer(offer.setHold(Hold.HOLD_ON).setSettleBy(Long.parseLong(words[1]))).build();
    for (var calls : words[2].equals("True") ? List.of(List.of(priority), List.of(hold)) : List.of(List.of(priority, hold)))
      for (var answer : client.exchange(calls)) System.out.println(answer.hasProblem() ? answer.getProblem().getCode() : "done");
  }
}}"""


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    Path(c.root, "Main.java").write_text(PROGRAM)
    c.up()
    offer = {"party": "bank-b", "reference": "S-1"}
    assert "error" not in c.call("bank-b", "make-offer", direction="DIRECTION_DELIVER", counterparty="bank-a", instrument="XS1", quantity=1, settle_by=FAR, **offer)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", str(FAR - 10**9), str(CONTROL)]
    answers = subprocess.run(words, cwd=c.root, check=True, capture_output=True, text=True).stdout.split()
    if answers != ["done", "done"]:
        raise Broken(f"the priority and the hold got {answers}, and the offer's hold is {c.call('bank-b', 'offer', **offer)['hold']}")
    return "both took effect"


run(scenario)
