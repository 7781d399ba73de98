"""Bulk calls, probes and meters for the scripts from 10600 on."""

import itertools
import json
import os
import re
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import FAR, leg, outcome

CONTROL = os.environ.get("CONTROL") == "1"


def post(c, party, calls, replica=0, link=None):
    """One request to /v1/exchange, under the member's token for all parties. Returns the answers in order."""
    own = link or c.connect(party, replica)
    own.sock.settimeout(180)
    token = c.setting(f"clients/participants/{party}.toml", "token")
    own.request("POST", "/v1/exchange", "\n".join(map(json.dumps, calls)), {"authorization": "Bearer " + token})
    lines = [json.loads(it) for it in own.getresponse().read().splitlines()]
    link or own.close()
    answers = {int(it["number"]): it for it in lines if "number" in it}
    lost = {"problem": {"code": "UNAVAILABLE", "retryable": True, "retry_after_ms": 200}}
    return [answers.get(it + 1, lost) for it in range(len(calls))]


def insist(c, party, calls, replica=0):
    """Repeats each call for as long as the node says that it may be retried. Returns the last answers in order."""
    last, due = [None] * len(calls), list(range(len(calls)))
    while due:
        for place, answer in zip(due, post(c, party, [calls[it] for it in due], replica)):
            last[place] = answer
        due = [it for it in due if (last[it].get("problem") or {}).get("retryable")]
        time.sleep(min([int(last[it]["problem"]["retry_after_ms"]) for it in due], default=0) / 1000)
    return last


def book(c, party, calls, at_once=2000):
    """Makes all of the calls, of which none may fail."""
    for first in range(0, len(calls), at_once):
        failed = [it for it in insist(c, party, calls[first:first + at_once]) if it.get("problem")]
        assert not failed, (len(failed), failed[0])


def book_all(c, calls_by_party):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: book(c, *it), calls_by_party.items()))


def offer(party, way, other, reference, quantity=1, cash=1, **more):
    terms = {"party": party, "direction": "DIRECTION_" + way, "counterparty": other, "instrument": "XS1", "quantity": quantity}
    return {"make_offer": terms | ({"currency": "EUR", "cash_amount": cash} if cash else {}) | {"reference": reference, "settle_by": FAR} | more}


def end_of(answer):
    """How a call of an exchange, or a read of an offer or instruction, has ended."""
    inner = answer.get("offer") or answer.get("status") or answer
    inner = answer if isinstance(inner, str) else inner
    problem = answer.get("error") or inner.get("problem")
    return problem["code"] if problem else (inner.get("state") or inner["status"]).split("_", 1)[1]


def pages(c, party, path, field, **body):
    token = ""
    while True:
        page = c.call(party, path, party=party, page_size=1000, page_token=token, **body)
        yield from page[field]
        if not (token := page["next_page_token"]):
            return


def pin(c, cores, *nodes):
    for node in nodes:
        for thread in os.listdir(f"/proc/{c.processes[node].pid}/task"):
            try:
                os.sched_setaffinity(int(thread), cores)
            except ProcessLookupError:
                pass


def cpu_seconds(c, node):
    fields = Path(f"/proc/{c.processes[node].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def memory_mib(c, node, field="RssAnon"):
    return int(re.search(field + r":\s+(\d+)", Path(f"/proc/{c.processes[node].pid}/status").read_text()).group(1)) // 1024


def open_register(c, register):
    """Opens these accounts, and issues each so many units of XS1."""
    file = Path(c.root, "register.csv")
    file.write_text("owner,instrument,units\n" + "".join(f"{name},XS1,{units}\n" for name, units in register.items()))
    for holder in sorted({it.split("/")[0] for it in register}):
        c.cli("import", str(file), "--consent", "--as", holder)
    c.cli("import", str(file), "--as", "registrar")


class Payments:
    """While it is entered, `payer` pays `payee` one cent ten times a second, under a mandate, and retries nothing."""

    def __init__(self, c, payer, payee, instrument="EUR"):
        self.c, self.leg, self.ends, self.commits = c, leg(payer, payee, 1, instrument), Counter(), []

    def pay(self):
        payer = self.leg["sender"]
        try:
            link = self.c.connect(payer)
            self.c.send(link, payer, "submit", {"submitter": payer, "trade_id": uuid.uuid4().hex, "legs": [self.leg], "wait": True})
            end = outcome(json.load(link.getresponse()))
            link.close()
        except OSError as what:
            end = type(what).__name__
        self.ends[end] += 1
        if end == "COMMITTED":
            self.commits.append(time.time())

    def __enter__(self):
        def keep_paying():
            while not self.is_over.wait(0.1):
                self.threads.append(threading.Thread(target=self.pay, daemon=True))
                self.threads[-1].start()

        self.is_over, self.threads, self.began = threading.Event(), [], time.time()
        self.payer = threading.Thread(target=keep_paying, daemon=True)
        self.payer.start()
        return self

    def __exit__(self, *_):
        self.is_over.set(), self.payer.join()
        ended = time.time()
        for thread in self.threads:
            thread.join()
        times = [self.began, *sorted(self.commits), ended]
        self.gap = max(b - a for a, b in itertools.pairwise(times))
        self.failed = sum(self.ends.values()) - self.ends["COMMITTED"]

    def __str__(self):
        return f"no payment committed for {self.gap:.1f} s, and they ended as {dict(self.ends)}"
