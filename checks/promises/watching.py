"""What operators and the console are shown: health, metrics, reconciliation, and lists of trades."""

import contextlib
import re
import time
from pathlib import Path

from cluster import fetch
from world import PARTIES, nodes_of

PRIVATE = re.compile(r"party-[a-z]+|\b(?:CASH|BOND|FUND)\b|[A-Z2-7]{24}")
BOOKS_DIFFER = re.compile(r'"BOOKS_DIFFER":|code="BOOKS_DIFFER"} 1')
STOPS = re.compile(r'(?m)^harbourline_admission_stops_total\{code="OVERLOADED"} (\S+)')


class Watching:
    def __init__(self, api, trading):
        self.api, self.record, self.trading = api, api.record, trading

    def scrape_on(self, rng):
        addresses = self.api.cluster.health_address
        while not self.trading.stopping.wait(0.1):
            node, path = rng.choice(sorted(addresses)), rng.choice(["/healthz", "/metrics"])
            if page := fetch(addresses[node], path):
                self.note_page(node, path, page[1])

    def time_on(self, rng):
        """Notes each node that waits for a processor for a quarter of the time, while no client sees the log move.

        That counts from where the log stands, since no deadline after that has been told yet.
        """
        last = {}
        while not self.trading.stopping.wait(0.25):
            for node, process in list(self.api.cluster.processes.items()):
                with contextlib.suppress(OSError):
                    waited = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
                    now, offset = time.time(), self.api.highest
                    then, before, seen = last.get(process.pid, (0, 0, None))
                    if seen == offset and waited - before >= (now - then) / 4:
                        self.record.add("starved", node=node, began=offset / 1e6)
                    last[process.pid] = now, waited, offset

    def note_page(self, node, path, text):
        differ = bool(BOOKS_DIFFER.search(text))
        stops = sum(map(float, STOPS.findall(text))) if path == "/metrics" else None
        self.record.add(
            "page", node=node, path=path, private=PRIVATE.findall(text)[:5], books_differ=differ, stops=stops
        )

    def list_on(self, rng):
        """The last two calls are the console's, and are left out if `proto/` does not have them."""
        jobs = {"GetReconciliation": self._compared, "ListTradesInFlight": self._in_flight, "ListUpdates": self._pages}
        jobs = [job for method, job in jobs.items() if method in self.api.methods]
        while not self.trading.stopping.wait(0.15):
            party = rng.choice(PARTIES)
            rng.choice(jobs)(rng.choice(nodes_of(party)), party)

    def _compared(self, node, party):
        if reply := self.api.call(node, party, "GetReconciliation", party=party)[0]:
            rows = [(c.owner, c.instrument, c.offset, c.agrees) for c in reply.comparisons]
            self.record.add("compared", node=node, party=party, rows=rows)

    def _in_flight(self, node, party):
        reply = self.api.call(node, party, "ListTradesInFlight", party=party)[0]
        for trade in reply.trades if reply else ():
            self.api.note_in_flight(f"{trade.submitter}/{trade.trade_id}", party, trade.in_flight, trade.legs)

    def _pages(self, node, party):
        token, offset, updates = b"", None, []
        for _ in range(3):
            page = self.api.call(node, party, "ListUpdates", party=party, page_size=7, page_token=token)[0]
            if not page:
                break
            offset, token = offset or page.offset, page.next_page_token
            updates += map(self.api.update, page.updates)
            if not token:
                break
        if offset:
            self.record.add("newest", node=node, party=party, offset=offset, updates=updates)
