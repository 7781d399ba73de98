#!/usr/bin/env python3
"""docs/integrate/clients.md: a client "can be shared between threads. Make one client for each party, and keep it."

A back office has one Java client, 60 ms from a healthy and idle node. At the opening it makes 400 offers in 10 s, each on its own thread and with
`wait`, and the counterparty has not offered yet. No other call on that client, here a hold, may stall for it.
Then its connection dies without a word, and a call must still get through.

Needs Java and Maven. CONTROL=1 makes the same offers without `wait`."""

import re
import subprocess

from harness import Broken, Cluster, run, until
from services import CONTROL, Line, java, profile_via, spawn

PROGRAM = """import harbourline.*; import harbourline.v1.LedgerOuterClass.*; import java.time.Duration;
public class Main { public static void main(String[] words) throws Exception {
  var client = Client.fromProfile(java.nio.file.Path.of(words[0]));
  var offer = MakeOfferRequest.newBuilder().setDirection(Direction.DIRECTION_DELIVER).setCounterparty("bank-b").setInstrument("XS1").setQuantity(1)
      .setSettleBy(client.timeAfter(Duration.ofHours(1))).build();
  for (int n = 0; n < 40; n++) client.makeOffer(offer.toBuilder().setReference("own-" + n).build());
  new Thread(() -> { for (int n = 0; n < 400; n++) {
    var one = offer.toBuilder().setReference("r-" + n).setWait(Boolean.parseBoolean(words[1])).build();
    new Thread(() -> client.makeOffer(one)).start();
    try { Thread.sleep(25); } catch (InterruptedException error) { return; }
  } }).start();
  long longest = 0, end = System.nanoTime() + 25_000_000_000L;
  for (int n = 0; n < 40 && System.nanoTime() < end; n++) {
    long began = System.nanoTime();
    client.amendOffer(AmendOfferRequest.newBuilder().setReference("own-" + n).setHold(Hold.HOLD_ON).build());
    longest = Math.max(longest, System.nanoTime() - began);
    Thread.sleep(500);
  }
  System.out.println("longest " + longest / 1_000_000);
  System.in.read();
  System.out.println("offset " + client.withPatience(Duration.ofSeconds(60)).getOffset().getOffset());
  System.exit(0);
}}"""


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    line = Line(c, c.api_at["bank-a"][0], 0.06)
    log = spawn(c, "java", java(c, PROGRAM, profile_via(c, "bank-a", line.address), str(not CONTROL)), stdin=subprocess.PIPE)
    assert until(lambda: re.search(r"longest \d+\n", log()), 200), log()[-600:]
    longest = int(re.findall(r"longest (\d+)", log())[0]) / 1000
    seen = f"the slowest hold took {longest:.1f} s, and the client dialled {line.dials} times"
    if longest > 4 and line.dials > 20:
        raise Broken("although the node was well, " + seen)
    line.dead = line.dials
    c.processes["java"].communicate(b"\n", timeout=90)
    if not re.search(r"(?m)^offset ", log()):
        raise Broken("the client kept to a dead connection: " + log()[-300:])
    return seen


run(scenario)
