#!/usr/bin/env python3
"""No client prints a memo by accident.

Trigger: a Java program logs a message that has a leg.
Cause: the messages are protobuf's own classes, whose `toString` is final and prints every field.
CONTROL=1 gives the leg no memo.
"""
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import Broken, run

PROGRAM = """class Main { public static void main(String[] words) {
  System.out.println(harbourline.v1.LedgerOuterClass.Leg.newBuilder().setInstrument("EUR").setMemo(words[0]).build());
}}"""


def scenario() -> str:
    with tempfile.TemporaryDirectory() as root:
        shutil.copytree("clients/java", root + "/clients/java", ignore=shutil.ignore_patterns("target"))
        shutil.copytree("proto", root + "/proto")
        build = ["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"]
        subprocess.run(build, cwd=root, check=True, capture_output=True)
        Path(root, "Main.java").write_text(PROGRAM)
        memo = "" if os.environ.get("CONTROL") else "canary"
        words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", memo]
        said = subprocess.run(words, cwd=root, check=True, capture_output=True, text=True).stdout
    assert "EUR" in said, said
    if "canary" in said:
        raise Broken(f"a leg is printed as {said!r}")
    return "a printed leg shows no memo"


run(scenario)
