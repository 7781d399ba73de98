#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen".

One exchange begins with a release, and goes on with 40,000 new offers. All settings are the defaults. Two seconds after the call has begun, a desk puts
the sale on hold, which is confirmed. Much later the exchange lifts that hold, and the bonds go.

Cause: since the fix of 4027, `tieNext` in clients/java/src/main/java/harbourline/Exchange.java reads a revision only when its call can be sent, and a
call that needs one waits for all that need none. So it names a revision from long after its caller decided.
CONTROL=1 leaves the new offers out. Needs Java and Maven."""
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
    calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("S-1").setHold(Hold.HOLD_OFF)).build());
    var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_RECEIVE).setCounterparty("registrar").setInstrument("XS1").setQuantity(1).setSettleBy(Long.MAX_VALUE);
    for (int n = 0; n < Integer.parseInt(words[1]); n++) calls.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("BULK-" + n)).build());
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
        terms = {"counterparty": other, "instrument": "XS1", "quantity": 100, "settle_by": FAR, "hold": party == "bank-b"}
        assert "error" not in c.call(party, "make-offer", party=party, reference="S-1", direction="DIRECTION_" + direction, **terms)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", "0" if CONTROL else "40000"]
    program = c.processes["java"] = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline().strip() == "true"
    began = time.time()
    time.sleep(2)
    assert c.call("bank-b", "amend-offer", party="bank-b", reference="S-1", hold="HOLD_ON").get("hold")
    assert CONTROL or program.poll() is None, "the desk came too late"
    answer = program.stdout.read().strip()
    assert answer
    took = time.time() - began
    c.fund("bank-b", 100, "XS1", "registrar")
    if until(lambda: c.balance("bank-a", "XS1"), 4):
        raise Broken(f"an exchange of {took:.0f} s lifted a hold that came 2 s after it began, and the bonds have gone")
    return f"the hold stands, and the release got: {answer}"


run(scenario)
