#!/usr/bin/env python3
"""The console shows what the API says, and dates as they were given (K3, bug 2957).

Days open at 19:00 UTC on the evening before. One side gives a date, and the other the day after. Under "Near misses", the first is shown
its own date as the other side's, with a time.

Cause: `NearMisses` in crates/console/web/pages/offer.js still prints the offset in UTC, without `dateAt`.
CONTROL=1 opens the days in the morning. Needs chromedriver."""
import http.client
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import CLUSTERS, FAR, Broken, Cluster, run, until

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


def offer(c, party, reference, direction, counterparty, quantity, **more):
    terms = {"party": party, "reference": reference, "direction": "DIRECTION_" + direction, "counterparty": counterparty}
    answer = c.call(party, "make-offer", **terms, instrument="XS1", quantity=quantity, **{"settle_by": FAR, **more})
    assert "error" not in answer, answer
    return answer


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    opens = [(int(time.time()) // 86400 + n) * 86400 + (5 if CONTROL else -5) * 3600 for n in range(6)]
    set_calendar(c, *[(day(n), at, at + 12 * 3600) for n, at in enumerate(opens)])
    offer(c, "bank-a", "P-1", "RECEIVE", "bank-b", 7, settle_from=opens[2] * 10**6, settle_by=opens[5] * 10**6)
    offer(c, "bank-b", "S-1", "DELIVER", "bank-a", 7, settle_from=opens[3] * 10**6, settle_by=opens[5] * 10**6)
    browser = Browser(c, "bank-a")
    browser.go("#/offers/P-1")
    assert browser.shows("Near misses")
    shown = re.search(r"\d{4}-\d\d-\d\d.*", browser.text().split("Near misses")[1]).group()
    if day(3) not in shown:
        raise Broken(f"ours is for {day(2)} and theirs for {day(3)}, which is shown as {shown}")
    return "their date is shown"


run(scenario)
