#!/usr/bin/env python3
"""Client.java, of `exchange`: "Amendments of one instruction or offer, and requests to cancel that offer, go in their order". CHANGELOG.md says so too.

One exchange asks to cancel each of some matched offers, and then withdraws that request. The token's quota turns a few of the requests away once.
Every call is answered as done, but those requests stand, so the counterparty can cancel the trades alone. A hold and its release end as a hold.

Cause: `take` in clients/java/src/main/java/harbourline/Exchange.java lets the successor go after any answer, even one that will be retried. That
is meant to let a hold pass, but a release passes too. A hold or a request to cancel names no revision, so its retry then succeeds.
CONTROL=1 keeps the default quota. Needs Java and Maven."""
import os
import shutil
import subprocess
from pathlib import Path

from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))
REFERENCES = [f"S-{number}" for number in range(30)]
PROGRAM = """import harbourline.v1.LedgerOuterClass.*; import java.util.*;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var calls = new ArrayList<ExchangeRequest>();
    for (var it : List.of(words).subList(1, words.length)) {
      calls.add(ExchangeRequest.newBuilder().setCancelOffer(CancelOfferRequest.newBuilder().setReference(it)).build());
      calls.add(ExchangeRequest.newBuilder().setAmendOffer(AmendOfferRequest.newBuilder().setReference(it).setHold(Hold.HOLD_OFF).setIfRevision(1)).build());
    }
    for (var answer : client.exchange(calls)) System.out.println(answer.hasProblem() ? answer.getProblem().getCode() : "done");
  }
}}"""


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    Path(c.root, "Main.java").write_text(PROGRAM)
    settings, profile = Path(c.dir, "nodes/bank-b/node.toml"), Path(c.dir, "clients/desk.toml")
    if not CONTROL:
        settings.write_text(settings.read_text().replace("calls_per_s = 5000", "calls_per_s = 20").replace("burst_seconds = 60", "burst_seconds = 1"))
    token = c.cli("token", settings, "--act", "bank-b").split()[0]
    profile.write_text(Path(c.dir, "clients/bank-b.toml").read_text().replace(c.setting("clients/bank-b.toml", "token"), token))
    c.up()

    def offer(reference):
        return c.call("bank-b", "offer", party="bank-b", reference=reference)

    for quantity, reference in enumerate(REFERENCES, 1):
        for party, direction, other in ("bank-b", "DELIVER", "bank-a"), ("bank-a", "RECEIVE", "bank-b"):
            terms = {"direction": "DIRECTION_" + direction, "counterparty": other, "instrument": "XS1", "quantity": quantity, "settle_by": FAR}
            assert "error" not in c.call(party, "make-offer", party=party, reference=reference, **terms)
    assert until(lambda: all(offer(it)["state"] == "STATE_PENDING" for it in REFERENCES), 30)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", profile, *REFERENCES]
    answers = subprocess.run(words, cwd=c.root, check=True, capture_output=True, text=True).stdout.split()
    withdrawn = [it for it, answer in zip(REFERENCES, answers[1::2], strict=True) if answer == "done"]
    assert withdrawn, answers
    if standing := [it for it in withdrawn if offer(it)["cancel_requested"]]:
        c.call("bank-a", "cancel-offer", party="bank-a", reference=standing[0])
        until(lambda: offer(standing[0])["state"] == "STATE_CANCELLED", 5)
        raise Broken(f"{len(standing)} of {len(withdrawn)} withdrawn requests stand, and after the counterparty's own, one offer is {offer(standing[0])['state']}")
    return "no withdrawn request stands"


run(scenario)
