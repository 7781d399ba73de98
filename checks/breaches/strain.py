"""Overloads one participant: its node gets a fraction of its time, and another member sends it more payments than it can take."""
import http.client
import itertools
import json
import signal
import threading
import time

from harness import leg, until


def exchange(c, party, calls):
    link = c.connect(party)
    link.request("POST", "/v1/exchange", "".join(json.dumps(call) + "\n" for call in calls), c.headers(party))
    answers = sorted((json.loads(line) for line in link.getresponse()), key=lambda it: int(it.get("number", 0)))
    link.close()
    return answers


class Overload:
    """`member` pays `receiver`, whose node is slow. It returns once payments have been answered with OVERLOADED for 2 s."""

    def __init__(self, c, member, receiver):
        c.fund(member, 10**9), c.grant(receiver, member, "EUR")
        self.c, self.refusals, self.over, self.numbers = c, 0, threading.Event(), itertools.count()
        self.threads = [threading.Thread(target=self.pay, args=(member, receiver), daemon=True) for _ in range(16)]
        self.threads.append(threading.Thread(target=self.limp, args=(receiver,), daemon=True))
        for thread in self.threads:
            thread.start()
        assert until(lambda: self.refusals, 15), receiver + " was not overloaded"
        time.sleep(2)

    def pay(self, member, receiver):
        while not self.over.is_set():
            calls = [{"submit": {"submitter": member, "trade_id": f"flood{next(self.numbers)}", "legs": [leg(member, receiver, 1)] * 8}} for _ in range(300)]
            try:
                answers = exchange(self.c, member, calls)
                self.refusals += sum(it.get("problem", {}).get("code") == "OVERLOADED" for it in answers)
                time.sleep(0.1)
            except (OSError, http.client.HTTPException):
                pass

    def limp(self, member):
        process = self.c.processes[member]
        while not self.over.is_set():
            process.send_signal(signal.SIGSTOP), time.sleep(0.1), process.send_signal(signal.SIGCONT), time.sleep(0.002)

    def end(self):
        self.over.set()
        for thread in self.threads:
            thread.join()


def ending(status):
    """An instruction's or an offer's state, or the code with which it or its call has failed."""
    return (status.get("error") or status.get("problem") or {}).get("code") or status.get("state", status.get("status")).split("_", 1)[1]
