#!/usr/bin/env python3
"""docs/operate/console.md: "If a send is not confirmed, the tab keeps its id through a reload or a new sign-in, and lists it until it is".

A clerk's token is replaced and revoked while a payment waits for a slow issuer. The payment commits. The tab has struck its id as never sent, so after
the new sign-in nothing says that it may have gone out.

Cause: when a connection closes before the answer, Chromium sends the POST again by itself, and `fetch` shows only the second answer. `confirm` in
crates/console/web/pages/review.js, like `useSend` in sending.js, takes that refusal for the only try's. Any lost answer followed by a refusal does it.
CONTROL=1 leaves the token alone. Needs chromedriver."""
import http.client
import json
import os
import re
import signal
import subprocess
import time

from harness import CLUSTERS, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Browser:
    """Chromium, signed in to a party's console."""

    def __init__(self, c, party, token):
        self.driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True, start_new_session=True, env=dict(os.environ, TMPDIR=c.root))
        CLUSTERS.insert(0, self)
        self.port = next(int(it.group(1)) for line in self.driver.stdout if (it := re.search(r"successfully on port (\d+)", line)))
        options = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server", "--disable-background-networking", "--disable-component-update", "--window-size=1280,900"]
        self.path = "/session"
        self.path += "/" + self.call("", capabilities={"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}})["sessionId"]
        self.call("/url", url=f"https://{c.api_at[party][0]}/#token={token}")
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
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, "decision_timeout_ms = 20000", sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    settings = c.dir + "/nodes/bank-a/node.toml"
    token = c.cli("token", settings, "--act", "bank-a").split()[0]
    browser = Browser(c, "bank-a", token)
    browser.js("[...document.querySelectorAll('a')].find((it) => it.innerText.trim() === 'New trade').click()")
    browser.press("Remove")
    time.sleep(0.5)
    browser.js("document.querySelector('[name=way][value=mandates]').click()")
    time.sleep(0.5)
    browser.fill(direction="Deliver", instrument="EUR", counterparty="bank-b", amount="100", id="pay-17")
    browser.press("Review")
    time.sleep(2)
    c.send_signal(signal.SIGSTOP, "central-bank")
    browser.press("Confirm and send")
    assert until(lambda: c.shows("bank-a", "bank-a", "pay-17") == "PENDING", 5)
    if not CONTROL:
        c.cli("token", settings, "--revoke", token)
    time.sleep(4)
    c.send_signal(signal.SIGCONT, "central-bank")
    assert until(lambda: c.balance("bank-b") == 100, 15)
    if not CONTROL:
        browser.go("#token=" + c.setting("clients/bank-a.toml", "token"))
        assert browser.shows("Live")
    if not browser.shows("Timeline", 3) and "pay-17" not in browser.js("return JSON.stringify(sessionStorage)"):
        raise Broken("the payment has committed, and the tab has neither confirmed it nor kept its id")
    return "the tab has confirmed the payment, or kept its id"


run(scenario)
