#!/usr/bin/env python3
"""docs/integrate/clients.md: streams "resume after any outage with no update lost or repeated". SECURITY.md advises a proxy in front of the API.

Proxies that learn their routes, such as Traefik, answer 404 while the service behind them is gone. Here nginx does so while the node restarts.
A Java stream that has been reading through that very endpoint ends with INVALID_PROFILE. The command line rides the same out.

Needs nginx, Java and Maven. With CONTROL=1 the proxy answers 503."""

import os
import re
import time

from harness import Broken, Cluster, run, until
from services import CONTROL, issue, java, nginx, profile_via, spawn, write

PROGRAM = """import harbourline.*; import harbourline.v1.LedgerOuterClass.*;
public class Main { public static void main(String[] words) {
  Client.fromProfile(java.nio.file.Path.of(words[0])).followUpdates(FollowUpdatesRequest.getDefaultInstance())
      .forEach(batch -> batch.getUpdatesList().forEach(it -> System.out.println("update " + it.getTradeId())));
}}"""


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    proxy = nginx(c, "central-bank", f"if (-f {c.root}/no-route) {{ return {503 if CONTROL else 404}; }}")
    log = spawn(c, "java", java(c, PROGRAM, profile_via(c, "central-bank", proxy)))
    issue(c, "before")
    assert until(lambda: "update before" in log(), 60), log()
    write(c.root + "/no-route", "")
    c.kill("central-bank")
    time.sleep(3)
    c.up("central-bank")
    os.remove(c.root + "/no-route")
    issue(c, "after")
    if not until(lambda: "update after" in log(), 20):
        raise Broken("the node and its route are back, and the stream has ended: " + re.search("ProblemException: (.*)", log()).group(1))
    return "the stream went on"


run(scenario)
