#!/usr/bin/env python3
"""docs/operate/console.md: "A hold, cancellation or revocation is repeated after you leave its page too" (bug 2951, U1).

A clerk revokes a mandate while the sequencers are paused for 13 s, and leaves the page. The repeats end by themselves, and the grantee
can still take the party's money. The revocation does stay listed under "Still to be confirmed", just as while it was being repeated.

Cause: `useChange` in crates/console/web/pages/mandates.js gives the request 10 s, and `useSend` in sending.js prepares it only once. So
it gets EXPIRED, which no page is left to show. CONTROL=1 pauses for 4 s. Needs chromedriver."""
import http.client
import json
import os
import re
import signal
import subprocess
import time

from harness import CLUSTERS, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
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


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    browser = Browser(c, "bank-a")
    browser.go("#/mandates")
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    browser.press("Revoke")
    browser.go("#/holdings")
    time.sleep(3 if CONTROL else 12)
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    if until(lambda: not c.call("bank-a", "mandates", grantor="bank-a")["mandates"], 20):
        return "the revocation took effect"
    c.settle("central-bank", "taken", leg("bank-a", "central-bank", 1000))
    raise Broken("20 s after the ledger was back, the grantee took 1000")


run(scenario)
