#!/usr/bin/env python3
"""The object store is away for two minutes, with the default retention, while the log grows by 17 MB a second, as it does at the peak.
Long memos stand in for the number of trades. Payments must go on throughout. It needs 2 GB of disk for each sequencer. With CONTROL=1 the store stays."""
import http.client
import random
import threading
import time

from harness import Cluster, leg, run
from sites import CONTROL, COUNT, Payments

BANKS = ["bank-a", "bank-b", "bank-c", "bank-d", "bank-e"]
BYTES_PER_S = 17e6
QUOTA = "[quota]\nbytes_per_s = 8_388_608\nburst_bytes = 68_719_476_736"


def scenario() -> str:
    c = Cluster({"central-bank": 1, **dict.fromkeys(BANKS, 1)}, QUOTA, object_server=True, sequencers=COUNT)
    payments = Payments(c)
    for bank in BANKS[1:]:
        c.fund(bank, 10**9)
    if not CONTROL:
        c.kill("objects-0")
    began = time.time()

    def logged() -> int:
        return c.health("sequencer-0").get("sequenced_bytes", 0)

    def bulk(bank: str) -> None:
        while True:
            try:
                if logged() < BYTES_PER_S * (time.time() - began):
                    c.submit(bank, f"b{random.getrandbits(64):x}", *[leg(bank, bank, 1, memo="x" * 4000)] * 32)
                else:
                    time.sleep(0.02)
            except (OSError, ValueError, http.client.HTTPException):
                time.sleep(0.1)

    for bank in BANKS[1:]:
        threading.Thread(target=bulk, args=(bank,), daemon=True).start()
    while time.time() < began + 120:
        payments.must_flow_within(10, f"{time.time() - began:.0f} s of the outage and {logged() / 1e6:.0f} MB of log")
    assert logged() > 100 * BYTES_PER_S, f"this machine made only {logged() / 1e6:.0f} MB of log"
    return f"payments went on for two minutes, and {logged() / 1e6:.0f} MB of log"


run(scenario)
