#!/usr/bin/env python3
"""N36: no call of its own keeps a party from holding or from shortening a time. This is 4201 again.

One exchange begins with a hold that also brings a deadline forward. It goes on with 300 new offers, and with a priority for each of 20,000 others.
The sale is funded three seconds after the first of the new offers is in the log. The hold has still not been sent, and gets TOO_LATE.

Cause: `send` in clients/java/src/main/java/harbourline/Exchange.java fills the window with 256 later calls that need no revision. It then reads every
revision of the list, one at a time, and takes no answer meanwhile. So the window stays full, and the hold stays unsent, until the last has been read.
CONTROL=1 leaves the 300 new offers out. Needs Java and Maven."""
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
    for (int n = 0; n < 20000; n++) calls.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("OLD-" + n)).build());
    boolean made = client.exchange(calls).stream().allMatch(ExchangeResponse::hasOffer);
    calls.clear();
    calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("S-1").setHold(Hold.HOLD_ON).setSettleBy(Long.parseLong(words[2]))).build());
    for (int n = 0; n < Integer.parseInt(words[1]); n++) calls.add(ExchangeRequest.newBuilder().setMakeOffer(offer.setReference("NEW-" + n)).build());
    for (int n = 0; n < 20000; n++) calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference("OLD-" + n).setPriority(Priority.PRIORITY_LOW)).build());
    System.out.println(made);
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
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-b.toml", "0" if CONTROL else "300", str(FAR - 10**9)]
    program = c.processes["java"] = subprocess.Popen(words, cwd=c.root, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline().strip() == "true"
    began = time.time()
    assert CONTROL or until(lambda: "error" not in c.call("bank-b", "offer", party="bank-b", reference="NEW-0"), 30)
    time.sleep(3)
    c.fund("bank-b", 100, "XS1", "registrar")
    assert until(lambda: c.call("bank-b", "offer", party="bank-b", reference="OLD-0")["revision"], 300)
    took = time.time() - began
    answer = program.stdout.read().strip()
    assert answer
    if c.balance("bank-a", "XS1"):
        raise Broken(f"the hold was first in its list, waited some {took:.0f} s behind later calls, and got {answer}")
    return f"the hold got: {answer}"


run(scenario)
