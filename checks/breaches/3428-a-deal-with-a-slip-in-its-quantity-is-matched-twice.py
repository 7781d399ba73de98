#!/usr/bin/env python3
"""docs/operate/console.md: the review "warns if the deal may have been entered already" (N110, bug 2950).

The seller offers 50 bonds for 5,000, and the buyer enters 500 by a slip. The seller matches the buyer's offer first, which settles. The
buyer's clerk then presses "Review and match" on the seller's first offer, gets no warning, and the deal settles twice.

Cause: `resembles` in crates/console/web/pages/cautions.js counts one's own offer only while it is unmatched. So the warning goes away
just when a second settlement has become certain. CONTROL=1 has the slip in the price. Needs chromedriver."""
import http.client
import json
import os
import re
import signal
import subprocess
import time

from harness import CLUSTERS, FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Browser:
    """Chromium, signed in to a party's console."""

    def __init__(self, c, party):
        self.driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True, start_new_session=True, env=dict(os.environ, TMPDIR=c.root))
        CLUSTERS.insert(0, self)
        self.port = next(int(it.group(1)) for line in self.driver.stdout if (it := re.search(r"successfully on port (\d+)", line)))
        options = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server", "--disable-background-networking", "--disable-component-update", "--window-size=1280,900"]
        self.path = "/session"
        self.path += "/" + self.call("", capabilities={"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}})["sessionId"]
        self.call("/url", url="https://{}/#token={}".format(c.api_at[party][0], c.setting(f"clients/{party}.toml", "token")))
        assert self.shows("Live")

    def call(self, path, **body):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        link.request("POST", self.path + path, json.dumps(body))
        return json.load(link.getresponse())["value"]

    def js(self, script, *args):
        return self.call("/execute/sync", script=script, args=args)

    def text(self):
        return self.js("return document.body.innerText")

    def shows(self, text, seconds=15):
        return until(lambda: text in self.text(), seconds)

    def go(self, address):
        self.js("location.hash = arguments[0]", address)
        time.sleep(1)

    def press(self, label):
        script = "const it = [...document.querySelectorAll('main button, main a')].find((it) => it.innerText.trim() === arguments[0] && !it.disabled); it?.click(); return !!it"
        assert until(lambda: self.js(script, label) is True, 15), (label, self.text())

    def fill(self, **fields):
        script = """const it = document.querySelector(`main [name=${arguments[0]}]`); if (!it) return false; it.value = arguments[1];
            for (const type of ['input', 'change']) it.dispatchEvent(new Event(type, {bubbles: true})); return true"""
        for pair in fields.items():
            assert until(lambda pair=pair: self.js(script, *pair) is True, 15), pair
            time.sleep(0.1)

    def close(self):
        os.killpg(self.driver.pid, signal.SIGKILL)


def offer(c, party, reference, direction, counterparty, quantity, **more):
    terms = {"party": party, "reference": reference, "direction": "DIRECTION_" + direction, "counterparty": counterparty}
    answer = c.call(party, "make-offer", **terms, instrument="XS1", quantity=quantity, **{"settle_by": FAR, **more})
    assert "error" not in answer, answer
    return answer


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100_000)
    c.fund("bank-b", 1000, "XS1", "registrar")
    quantity, cash = (50, 5001) if CONTROL else (500, 5000)
    offer(c, "bank-b", "S-1", "DELIVER", "bank-a", 50, currency="EUR", cash_amount=5000)
    offer(c, "bank-a", "P-1", "RECEIVE", "bank-b", quantity, currency="EUR", cash_amount=cash)
    offer(c, "bank-b", "S-2", "DELIVER", "bank-a", quantity, currency="EUR", cash_amount=cash)
    assert until(lambda: c.balance("bank-a", "XS1") == quantity, 20)
    browser = Browser(c, "bank-a")
    browser.go("#/offers")
    browser.press("Review and match")
    assert browser.shows("Terms that must match")
    browser.fill(reference="P-2")
    browser.press("Review")
    if browser.shows("settle twice", 7):
        return "the review warned"
    browser.press("Make offer")
    assert until(lambda: c.balance("bank-a", "XS1") == quantity + 50, 20)
    raise Broken(f"the review gave no warning, and the buyer has paid {100_000 - c.balance('bank-a')}")


run(scenario)
