#!/usr/bin/env python3
"""docs/operate/quotas.md: "Holds, new deadlines, cancellations and revocations are counted apart ... so the token's other work cannot
keep them out" (N36, bug 2456).

A batch job keeps a party's token at its quota, and a clerk with a like token presses Revoke in the console. Ten seconds later the
mandate still stands, and the grantee takes the party's money. A try may slip through by chance, so one pass is weak evidence.

Cause: `useChange` in crates/console/web/pages/mandates.js first calls `offset`, which the quota refuses. The libraries then leave the
expiry to the node, and the console does not. CONTROL=1 runs no batch job."""
import http.client
import json
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import CLUSTERS, FAR, Broken, Cluster, leg, outcome, run, until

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


def with_a_desks_token():
    """The profile of bank-a gets a token that has a quota."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    settings, profile = Path(c.dir, "nodes/bank-a/node.toml"), Path(c.dir, "clients/bank-a.toml")
    settings.write_text(re.sub(r"(?m)^bytes_per_s = .*", "bytes_per_s = 200_000", settings.read_text()))
    token = re.search(r"eyJ\S+", c.cli("token", settings, "--act", "bank-a")).group()
    profile.write_text(profile.read_text().replace(c.setting("clients/bank-a.toml", "token"), token))
    c.up()
    c.fund("bank-a", 100)
    return c


def use_up_the_quota(c):
    """A batch job goes on handing in instructions, and heeds each time to retry."""
    is_paced, legs = threading.Event(), [leg("bank-b", "bank-a", 1, memo="x" * 2000)] * 32

    def hand_in():
        link = c.connect("bank-a")
        try:
            while True:
                c.send(link, "bank-a", "instruct", {"party": "bank-a", "coordinator": "bank-b", "trade_id": os.urandom(8).hex(), "legs": legs, "settle_by": FAR})
                if error := json.load(link.getresponse()).get("error"):
                    if error["code"] == "QUOTA_EXCEEDED":
                        is_paced.set()
                    time.sleep(error["retry_after_ms"] / 1000)
        except OSError:
            return

    for _ in range(8):
        threading.Thread(target=hand_in, daemon=True).start()
    assert is_paced.wait(60)
    time.sleep(2)


def scenario():
    c = with_a_desks_token()
    browser = Browser(c, "bank-a")
    browser.go("#/mandates")
    if not CONTROL:
        use_up_the_quota(c)
    browser.press("Revoke")
    time.sleep(10)
    taken = outcome(c.submit("central-bank", "taken", leg("bank-a", "central-bank", 100)))
    if taken == "COMMITTED":
        raise Broken("10 s after the clerk pressed Revoke, the grantee took 100")
    assert taken == "ABORTED NO_MANDATE", taken
    return "the revocation took effect"


run(scenario)
