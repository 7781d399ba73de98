#!/usr/bin/env python3
"""docs/integrate/dates.md: a deadline at a day's close does not follow an extension, "So amend it to use an extension" (K3, I42, I45).

A clerk watches an offer whose last day is today. Governance extends the day, the counterparty amends its offer, and the clerk enters
today as the new last day. The console takes that without an error, but sends the old close. The offer expires there, and the bonds that
come within the extension do not settle it. No fault.

Cause: `OfferPage` in crates/console/web/pages/offer.js keeps the calendar with which it was opened, and `Amendment` turns the date into
an offset by that. `NewOffer` keeps its calendar too. CONTROL=1 opens the page after the extension."""
import http.client
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import CLUSTERS, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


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


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    browser, now = Browser(c, "bank-a"), int(time.time())
    set_calendar(c, (day(), now - 100, now + 20))
    terms = ["--reference", "R", "--settle-from", day(), "--settle-by", day()]
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", *terms, "--as", "bank-b")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", *terms, "--as", "bank-a")

    def offer():
        return c.call("bank-a", "offer", party="bank-a", reference="R")

    if not CONTROL:
        browser.go("#/offers/R")
        assert browser.shows("New last day")
    set_calendar(c, (day(), now - 100, now + 3600))
    c.cli("offers", "amend", "R", "--settle-by", day(), "--as", "bank-b")
    time.sleep(6)
    browser.go("#/offers/R")
    browser.fill(last_day=day())
    browser.press("Amend")
    browser.press("Yes")
    assert until(lambda: offer()["revision"] == 1, 5) and "Not amended" not in browser.text(), browser.text()
    sleep_until(now + 22)
    c.fund("bank-b", 100, "XS1", "registrar")
    if not until(lambda: offer()["state"] == "STATE_SETTLED", 8):
        raise Broken(f"its last day has nearly an hour to go, and the offer is {offer()['state']}")
    return "the offer settled within the extension"


run(scenario)
