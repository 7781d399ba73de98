"""Runs a cluster under load and faults, and writes the record. `judge.py` reads it afterwards."""

import os
import random
import re
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

import bystanders
import exchange
import gateways
import harsh
import large
import limping
import lost
import market
import offers
import probes
import quorums
import quotas
import rings
import scripted
import short
import storage
import suspending
import throttling
import upgrading
from api import Api, Record
from canaries import Canaries
from cluster import Cluster
from consent import Consent
from faults import EPISODES, LATE_EPISODES, Faults, participant_cut_off, storm
from history import History
from reading import Reading
from trading import Trading, together
from wide import Wide
from world import BROKER_CLIENTS, ISSUER, NODES, PARTICIPANTS, PARTIES, SEQUENCERS, nodes_of

TRADING_CLIENTS, READING_CLIENTS, LEAST_STORMS = 20, 4, 3
FORMS = ("extended", "short", "lost", "large", "governance", "harsh")
ONLY = os.environ.get("PROMISES_EPISODES", "")
SHARE, SHARES = int(os.environ.get("PROMISES_SHARE", "0")), int(os.environ.get("PROMISES_SHARES", "1"))


def chosen(episodes):
    return [episode for episode in episodes if re.search(ONLY, episode.__name__.replace("_", " "))]


class Check:
    def __init__(self, cluster, folder, seed, modes):
        self.cluster, self.record, self.seed = cluster, cluster.record, seed
        self.api = Api(cluster, folder)
        self.extended, self.short, self.lost, self.large, self.governance, self.harsh = (m in modes for m in FORMS)
        self.record.add("sequencers", count=len(SEQUENCERS))
        self.upgrade = "upgrade" in modes
        for mode in {*FORMS, "upgrade"} & set(modes):
            self.record.add(mode)
        if self.short:
            self.api.patience, self.cases = short.PATIENCE, short.Cases(self.record)
        if self.extended:
            cluster.shorten_history()
            self.api.exchange = exchange.Exchange(self.api, self.rng("exchange"))
        self.trading = Trading(self.api)
        self.reading = Reading(self.api, self.trading)
        self.history = History(self.api, self.trading, self.reading)
        self.canaries = Canaries(cluster, self.trading.everything)
        self.wide = Wide(self) if {"wide", "short", "governance", "harsh", "upgrade"} & set(modes) else None
        self.consent = Consent(self.api, self.trading)
        self.faults = Faults(cluster, self.trading, self.consent, self.canaries, self.rng("faults"), self.rng("probes"))

    def rng(self, name):
        return random.Random(f"{self.seed} {name}" + " again" * SHARE)

    def client(self, name, job, *arguments):
        thread = threading.Thread(target=job, args=(self.rng(name), *arguments), daemon=True)
        thread.start()
        return thread

    def open(self):
        if self.wide:
            self.wide.configure()
        self.faults.start(*NODES)
        self.api.calm = True
        deadline = time.time() + 60 * self.api.patience
        while unready := self.cluster.unready():
            assert time.time() < deadline, f"the cluster did not start: {unready}"
            time.sleep(0.1)
        rng = self.rng("opening")
        self.trading.open_accounts(rng)
        probes.limits(self.api, self.trading, rng)
        probes.wrong_units(self.api, self.trading)
        self.consent.open(self.rng("consent opening"))
        probes.stolen_page_token(self.api)
        probes.repeated_mandate(self.api, self.trading, rng)
        if self.wide:
            bystanders.register(self.faults)
            self.wide.controls.open(self.faults)
            bystanders.register(self.faults, offers.HOST, offers.ISSUER)
            if not (self.extended or self.short):
                bystanders.register(self.faults, gateways.HOST, gateways.ISSUER, "cash")
            bystanders.register(self.faults, rings.HOST, rings.ISSUER)
            bystanders.register(self.faults, market.HOST, market.SHARES)
            bystanders.register(self.faults, {}, market.CURRENCIES, "cash")
            if self.cluster.has_new_format:
                rings.name_the_agent(self.faults)
            if not (self.extended or self.short or self.upgrade):
                self.wide.custody.prepare(self.faults)
        if self.lost:
            lost.open_a_vault(self.faults)
        if self.extended:
            self.history.open(rng)
        self.api.calm = False

    def clients(self, count):
        """How many of one kind to start."""
        return max(2, count // 4) if self.short else count

    def intrude(self, rng):
        while not self.trading.stopping.wait(0.1):
            probes.wrong_token(self.api, self.trading, rng)

    def start_clients(self):
        followers = [self.client(party, self.reading.follow, party, "live") for party in PARTIES]
        readers = [] if self.extended else followers
        readers += [self.client(f"reader {n}", self.reading.read_on) for n in range(self.clients(READING_CLIENTS))]
        writers = [self.client(f"trader {n}", self.trading.trade_on) for n in range(self.clients(TRADING_CLIENTS))]
        if not self.cluster.tokens:
            writers += [self.client("intruder", self.intrude)]
        if self.lost:
            return writers, readers
        readers += [self.client(f"watcher {p}", self.reading.watch_mandate, p) for p in BROKER_CLIENTS]
        writers += [self.client(f"mandates {p}", self.trading.change_mandates, p) for p in BROKER_CLIENTS]
        writers += [self.client("consent", self.consent.consent_on)]
        if self.wide:
            writers += self.wide.start_clients()
        if self.extended:
            jobs = [self.history.read_on, self.history.follow_on, self.history.retry_on]
            writers += [self.client(f"history {job.__name__}", job) for job in jobs]
            writers += [self.client("exchange probes", exchange.probe_on, self.api, self.trading)]
            writers += [self.client("exchange waits", exchange.wait_on, self.api, self.trading)]
        return writers, readers

    def stop_clients(self, writers, readers):
        for stopping, threads in [(self.trading.stopping, writers), (self.reading.stopping, readers)]:
            stopping.set()
            for thread in threads:
                thread.join(130 * self.api.patience)
        self.api.calm = True
        if self.wide:
            self.wide.close()
        if self.extended:
            self.history.close(self.rng("history"))

    def load_and_faults(self, seconds):
        for episode in chosen(lost.QUIET_EPISODES) if self.lost else ():
            self.faults.run(episode)
        clients = self.start_clients()
        began = time.time()
        for number, episode in enumerate(self.schedule(began + seconds)):
            if number % 8 == 0:
                time.sleep(2)
                for node in SEQUENCERS + PARTICIPANTS:
                    self.cluster.keep_disk(node)
            took = self.faults.run(episode)
            outcome = "DID NOT RECOVER" if took is None else f"whole again after {took:.1f} s"
            print(f"{time.time() - began:4.0f} s  {self.faults.name}: {outcome}", flush=True)
            if took is None:
                self.api.patience = 1  # The run has failed, and need not wait long for what will not come.
                self.api.stranded = set(self.cluster.unready())
                break
        time.sleep(4)  # Lets the restarted nodes' memory fill with trades again, for the search.
        if self.short and took is not None:
            self.cases.await_all()
        self.stop_clients(*clients)

    def schedule(self, end):
        early = EPISODES + storage.EPISODES + quotas.EPISODES + limping.EPISODES + scripted.EPISODES
        early += quorums.EPISODES + throttling.EPISODES + (bystanders.EPISODES if self.wide else [])
        late = LATE_EPISODES + storage.LATE_EPISODES + limping.LATE_EPISODES
        if self.short:
            early, late = short.EPISODES, [storage.object_store_comes_back_empty]
        elif self.upgrade:
            yield from upgrading.EPISODES
            early = short.EPISODES + quorums.EPISODES + throttling.EPISODES + bystanders.EPISODES
            early += [limping.leader_has_a_slow_link, participant_cut_off]
            late = [storage.object_store_comes_back_empty]
        elif self.lost:
            early, late = [], lost.EPISODES
        elif self.large:
            early, late = [], large.EPISODES
        elif self.governance:
            early, late = [], suspending.EPISODES
        elif self.harsh:
            early, late = harsh.EPISODES, []
        ordered = random.Random(f"{self.seed} order").sample(early, len(early))
        yield from chosen((ordered + late)[SHARE::SHARES])
        storms = 0
        while storms < (0 if ONLY or self.lost else 1 if self.short else LEAST_STORMS) or time.time() < end:
            storms += 1
            yield storm
        yield from chosen(harsh.LAST_EPISODES[SHARE::SHARES]) if self.harsh else ()

    def close_books(self):
        """Once every trade has expired, reads everything again from every replica."""
        end = max(trade["expires_at"] for trade in self.trading.sent) + 2_500_000
        if self.wide:
            end = max(end, int(time.time() * 1e6) + 8_000_000) + 1_000_000  # Deals too, under a longer timeout.
        time.sleep(max(0, end / 1e6 - time.time()))
        self.record.add("closing", offset=end)
        rng = self.rng("closing")

        def audit(party, node):
            self.reading.follow(rng, party, f"closing {node}", node, until=end)
            for what in ("balances", "contracts"):
                for as_issuer in (False, True):
                    self.reading.holdings(rng, node, party, what, as_issuer, at_least=end)

        def outcomes(trades):
            for trade in trades:
                submitter = trade["key"].split("/")[0]
                if self.reading.status(rng.choice(nodes_of(submitter)), submitter, trade, end)["error"]:
                    return

        together(*[lambda p=party, n=node: audit(p, n) for party in PARTIES for node in nodes_of(party)])
        together(*[lambda n=n: outcomes(self.trading.sent[n::4]) for n in range(4)])
        if self.wide:
            self.wide.deals.read_timelines(rng)
        deadline = time.time() + 60
        while self.extended and min(self.reading.reached.values()) < end and time.time() < deadline:
            time.sleep(0.1)
        self.reading.hanging_up.set()


def open_record(folder):
    record = Record(folder / "record.jsonl")

    def client_died(failure):
        traceback.print_exception(failure.exc_value)
        record.add("client_died", reason=repr(failure.exc_value))

    threading.excepthook = client_died
    return record


def main(folder, binary, seed, seconds, *modes):
    assert "harsh" not in modes or os.geteuid() == 0, "a harsh run needs root, to mount small disks"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So that small disks are unmounted.
    folder = Path(folder)
    record = open_record(folder)
    kind = upgrading.OldCluster if "upgrade" in modes else Cluster
    cluster = kind(str(Path(binary).resolve()), folder, record)
    try:
        check = Check(cluster, folder, seed, modes)
        check.open()
        check.load_and_faults(float(seconds))
        late = [lambda n=n, name=name: probes.late_mandate(check.api, name, n) for n, name in enumerate(ISSUER, 1)]
        together(check.canaries.search_everywhere, check.close_books, *([] if check.short else late))
        cluster.note_exits()
    finally:
        cluster.close()
        record.flush()


if __name__ == "__main__":
    main(*sys.argv[1:])
