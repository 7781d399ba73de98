#!/usr/bin/env python3
"""CHANGELOG.md: "the libraries send none [no unknown gRPC field] to an earlier release that would pass over it". docs/integrate/api.md excepts only a
`change_id` or `as_of` that a library adds by itself.

A node still runs format 5. A Java program gives `close_if_refused`, and is told REFUSED, which then means that no later send can commit. One does.

Cause: `LAST_OF_FORMAT_5` in clients/java/src/main/java/harbourline/Need.java lacks the four requests with that field. CONTROL=1 runs the new nodes.
Needs Java, Maven, and a build of format 5 in $FORMAT_5_HARBOURLINE."""
import os
import shutil
import subprocess
from pathlib import Path

import harness
from harness import FAR, Broken, Cluster, leg, outcome, run

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = """import harbourline.v1.LedgerOuterClass.*;
public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    var request = CoordinateRequest.newBuilder().setTradeId("t1").addSides("bank-a").addSides("bank-b").setCloseIfRefused(true);
    System.out.println(client.coordinate(request.setExpiresAt(client.timeAfter(java.time.Duration.ofSeconds(2))).build()).getStatus());
  } catch (harbourline.ProblemException problem) { System.out.println(problem.code()); }
}}"""


def scenario():
    if not CONTROL:
        harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    Path(c.root, "Main.java").write_text(PROGRAM)
    c.up()
    c.fund("bank-a", 100)
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/central-bank.toml"]
    first = subprocess.run(words, cwd=c.root, check=True, capture_output=True, text=True).stdout.strip()
    assert first in ("STATUS_REFUSED", "INVALID_REQUEST"), first
    trade = {"coordinator": "central-bank", "trade_id": "t1", "expires_at": FAR}
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], **trade)
    second = outcome(c.call("central-bank", "coordinate", sides=["bank-a", "bank-b"], wait=True, **trade))
    if (first, second) == ("STATUS_REFUSED", "COMMITTED"):
        raise Broken("an id that was refused with `close_if_refused` has committed")
    return f"the calls got {first} and {second}"


run(scenario)
