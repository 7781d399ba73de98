#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen".

One exchange has 40,000 new offers, and then holds a sale and releases it. A desk holds that sale after the call has begun, and the bonds go.
Cause: in clients/java/src/main/java/harbourline/Exchange.java the release reads its revision once the exchange's own hold has been answered.
CONTROL=1 leaves that hold out. Needs Java and Maven."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = """import harbourline.v1.LedgerOuterClass.*; import java.util.*;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var calls = new ArrayList<ExchangeRequest>();
    var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_RECEIVE).setCounterparty("registrar").setInstrument("XS1").setQuantity(1).setSettleBy(Long.MAX_VALUE);
    for (int n = 0; n < 40000; n++) calls.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("BULK-" + n)).build());
    if (words[1].equals("hold"))
      calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("S-1").setHold(Hold.HOLD_ON)).build());
    calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("S-1").setHold(Hold.HOLD_OFF)).build());
    System.out.println(client.exchange(List.of(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("FIRST")).build())).get(0).hasOffer());
    for (var it : client.exchange(calls).subList(40000, calls.size())) System.out.println(it.hasProblem() ? it.getProblem().getCode() : "done");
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
        terms = {"counterparty": other, "instrument": "XS1", "quantity": 100, "settle_by": FAR, "hold": party == "bank-b"}
        assert "error" not in c.call(party, "make-offer", party=party, reference="S-1", direction="DIRECTION_" + direction, **terms)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", "none" if CONTROL else "hold"]
    program = c.processes["java"] = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline().strip() == "true"
    began = time.time()
    assert until(lambda: "error" not in c.call("bank-b", "offer", party="bank-b", reference="BULK-1000"), 60)
    assert c.call("bank-b", "amend-offer", party="bank-b", reference="S-1", hold="HOLD_ON").get("revision") == 1, "the desk came too late"
    held_after = time.time() - began
    answers = program.stdout.read().split()
    assert answers
    took = time.time() - began
    c.fund("bank-b", 100, "XS1", "registrar")
    if until(lambda: c.balance("bank-a", "XS1"), 10):
        raise Broken(f"an exchange of {took:.0f} s lifted a hold that came {held_after:.0f} s after it began, and the bonds have gone. Its changes got {answers}")
    assert c.call("bank-b", "offer", party="bank-b", reference="S-1")["hold"]
    return f"the hold stands, and the changes got {answers}"


run(scenario)
