"""What a wide run adds: deals, receipts, governance, monitoring, foreign tokens, and JSON over HTTP."""

import tokens
from all_parties import AllParties
from back_office import BackOffice
from controls import Controls
from custody import Custody
from deadlines import Deadlines
from deals import Deals
from exactness import Exactness
from gateways import Gateways
from governing import Governing
from market import PAIRS, Market
from offers import Offers
from receipts import Receipts
from refusals import Refusals
from rings import Rings
from watching import Watching
from world import HOSTED, PARTICIPANTS

DEALING_CLIENTS = 6


class Wide:
    def __init__(self, check):
        self.check, self.api, self.cluster = check, check.api, check.cluster
        self.api.wide = True
        self.api.record.add("wide", names=self.cluster.names)
        self.controls = Controls(check.trading)
        self.deals = Deals(self.api, check.trading)
        self.receipts = Receipts(self.api, check.trading, check.reading)
        self.governing = Governing(self.api, check.trading)
        self.watching = Watching(self.api, check.trading)
        self.offers = Offers(self.api, check.trading)
        self.rings = Rings(self.api, check.trading)
        self.market = Market(self.api, check.trading)
        self.custody = Custody(self.api, check.trading)
        self.all_parties = AllParties(self.api)
        self.provider = None

    def configure(self):
        """Before the nodes start, and only if they are this check's own."""
        for node in PARTICIPANTS:
            self.cluster.set(node, "reconcile_interval_ms", 3000)
        self.provider = tokens.Provider(self.api, self.check.trading)

    def start_clients(self):
        jobs = [self.deals.deal_on] * self.check.clients(DEALING_CLIENTS)
        jobs += [self.deals.watch_on, self.receipts.export_on]
        jobs += [self.governing.govern_on, self.governing.read_on, self.watching.scrape_on, self.watching.list_on]
        jobs += [self.provider.intrude_on] if self.provider else []
        jobs += [self.deals.lapse_on, *([self.provider.outstay_on] if self.provider else [])]
        jobs += [self.deals.get_trade_on, lambda rng: self.deals.lapse_on(rng, ["expires_at"]), self.deals.postpone_on]
        if self.provider:
            jobs += self.controls.jobs()
            deadlines = Deadlines(self.deals)
            jobs += [] if self.check.extended else self.offers.open(self.check.clients(DEALING_CLIENTS))
            jobs += [] if self.check.extended else self.rings.open()
            jobs += [] if self.check.extended else self.market.open(self.check.clients(len(PAIRS)))
            jobs += [*self.custody.jobs(), self.watching.time_on]
            jobs += [deadlines.change_on, Exactness(self.check.trading).ask_on]
            jobs += [] if self.check.short else [deadlines.outlast_on, *Refusals(self.check.trading).jobs()]
            if not (self.check.extended or self.check.short):
                office, everybody = BackOffice(self.check.trading), self.all_parties
                jobs += [office.import_on, office.state_on, Gateways(self.check.trading).trade_on]
                everybody.followers = [self.check.client(f"all of {it}", everybody.follow, it) for it in HOSTED]
        return [self.check.client(f"wide {number}", job) for number, job in enumerate(jobs)]

    def close(self):
        rng = self.check.rng("wide closing")
        self.controls.close()
        self.governing.close()
        self.deals.close(rng)
        self.receipts.close(rng)
        self.offers.close()
        self.rings.close()
        self.market.close()
        self.custody.close()
        self.all_parties.close(rng)
