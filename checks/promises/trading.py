"""Clients that write: trades by all three ways in, retries, rival terms, and mandates."""

import base64
import threading
import time

import sides
from marks import mark
from world import (
    BROKER, BROKER_CLIENTS, FINAL, HOST, HOSTED, ISSUER, PARTIES, STANDING_LIMIT, TRADERS, WARD, Leg, nodes_of,
    stakeholders,
)  # fmt: skip

LOT_SIZE = 50
FILLING_LEGS = 16  # With one leg to a trade, a flood on a busy machine does not fill the backlog in time.
TURNED_AWAY = ("ID_CONFLICT", "INSTRUCTION_MISMATCH", "FOREIGN_LEG", "INVALID_REQUEST")


def canary(rng):
    """24 random characters with no common prefix, which a store's compression could fold away."""
    return base64.b32encode(rng.randbytes(15)).decode()


def together(*jobs):
    threads = [threading.Thread(target=job, daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class Trading:
    def __init__(self, api):
        self.api, self.record = api, api.record
        self.stopping = threading.Event()
        self.lots = {}  # label: (owner, name), as the issuer's stream last showed it
        self.opened = {}  # the opening issues, and how many contracts each made
        self.sent = []
        self.everything = []  # deals too

    def leg(self, rng, sender, receiver, instrument, amount, kind="transfer", lot=""):
        hosts = [list(HOSTED).index(HOST[party]) for party in (sender, receiver, ISSUER[instrument])]
        return Leg(kind, sender, receiver, instrument, amount, lot, mark(canary(rng), hosts))

    def declare(self, rng, submitter, way, terms, lifetime=6.0, may_commit=True, **more):
        """Fixes the id, the legs and the expiry, and records them before the first send."""
        key = f"{submitter}/{canary(rng)}"
        expires_at = int((time.time() + lifetime) * 1e6)
        fields = {"key": key, "way": way, "terms": terms, "expires_at": expires_at, "may_commit": may_commit}
        trade = self.record.add("trade", **fields, **more)
        self.sent.append(trade)
        self.everything.append(trade)
        return trade

    def send(self, rng, trade, terms=0, wait=True, contracts=0):
        key, legs, expires_at = trade["key"], trade["terms"][terms], trade["expires_at"]
        submitter, trade_id = key.split("/")
        if trade["way"] == "sealed":
            return self.api.submit_sealed(key, terms, legs, expires_at)
        node = rng.choice(nodes_of(submitter))
        common = {"trade_id": trade_id, "expires_at": expires_at, "wait": wait}
        if trade["way"] == "plain":
            legs = self.api.wire_legs(legs, contracts)
            return self.api.ask(key, terms, node, submitter, "Submit", submitter=submitter, legs=legs, **common)
        common["sides"] = sides.coordinated(trade)
        return self.api.ask(key, terms, node, submitter, "Coordinate", coordinator=submitter, **common)

    def insist(self, attempt, enough=FINAL, tries=5):
        for _ in range(self.api.patiently(tries)):
            answer = attempt()
            if answer["status"] in enough or answer["error"] in TURNED_AWAY:
                break
            time.sleep(0.3)
        return answer

    def settle(self, rng, trade, terms=0, contracts=0):
        return self.insist(lambda: self.send(rng, trade, terms, rng.random() < 0.85, contracts))

    def prepare(self, rng, submitter, legs, contracts=0, trade=None):
        """A trade with no fault on. Only the short form goes on under a new id if the machine was too slow for it."""
        for _ in range(self.api.patience):
            trade = trade or self.declare(rng, submitter, "plain", [legs], 30)
            answer = self.insist(lambda trade=trade: self.send(rng, trade, contracts=contracts))
            if answer["status"] != "REFUSED" and (answer["update"] or {}).get("code") != "TIMED_OUT":
                break
            trade = None
        return answer

    def instruct(self, rng, trade, party, legs):
        coordinator, trade_id = trade["key"].split("/")
        own = self.api.wire_legs(leg for leg in legs if party in (leg.sender, leg.receiver))
        fields = {"party": party, "coordinator": coordinator, "trade_id": trade_id, "expires_at": trade["expires_at"]}
        fields |= sides.naming(trade, party)

        def attempt():
            return self.api.ask(trade["key"], None, rng.choice(nodes_of(party)), party, "Instruct", legs=own, **fields)

        self.insist(attempt, FINAL + ("PENDING",), tries=2)

    def set_mandates(self, rng, grantor, **change):
        change = {"change_id": canary(rng), "expires_at": int((time.time() + 10) * 1e6)} | change
        change["as_of"] = self.api.highest
        return self.api.call(rng.choice(nodes_of(grantor)), grantor, "SetMandates", 120, grantor=grantor, **change)

    def mandate(self, grantee, limit, expires_at, rights=()):
        terms = {"rights": rights, "limit": limit, "expires_at": expires_at}
        return self.api.pb.Mandate(grantee=grantee, instruments=list(ISSUER), **terms)

    def grant_standing_mandates(self, rng):
        next_year = int((time.time() + 365 * 86400) * 1e6)
        rights = ["RIGHT_RECEIVE", "RIGHT_SEND", "RIGHT_ISSUE", "RIGHT_REDEEM"]
        for grantor in (party for party in PARTIES if party != WARD):
            grantees = [party for party in PARTIES if party not in (grantor, BROKER)]
            grants = [self.mandate(grantee, STANDING_LIMIT, next_year, rights) for grantee in grantees]
            for _ in range(self.api.patience):
                if not (error := self.set_mandates(rng, grantor, grant=grants)[1]):
                    break
                time.sleep(1)
            assert not error, f"{grantor} cannot grant its mandates: {error}"

    def open_accounts(self, rng):
        self.grant_standing_mandates(rng)
        for instrument, issuer in ISSUER.items():
            for owner in TRADERS:
                # One holding is a single contract, so that trades fight over it.
                contracts = 1 if (owner, instrument) == (TRADERS[0], "CASH") else 40
                legs = [self.leg(rng, issuer, owner, instrument, 40_000, "issue")]
                answer = self.prepare(rng, issuer, legs, contracts)
                self.opened[answer["key"]] = contracts
                assert answer["status"] == "COMMITTED", f"the opening issue failed: {answer}"
        lots = [self.leg(rng, ISSUER["BOND"], TRADERS[n % 4], "BOND", LOT_SIZE, "issue", f"L{n}") for n in range(6)]
        self.prepare(rng, ISSUER["BOND"], lots)

    def commit_everywhere(self, rng):
        """Tries one trade that needs every participant, and no contract that could be locked."""
        legs = [
            self.leg(rng, issuer, owner, name, 1, "issue") for (name, issuer), owner in zip(ISSUER.items(), TRADERS[1:])
        ]
        return self.send(rng, self.declare(rng, TRADERS[0], "sealed", [legs], 3))["status"] == "COMMITTED"

    def commit_without(self, rng, member):
        """Tries one trade that needs every trader's participant but `member`, and the cash issuer."""
        owners = [party for party in TRADERS if HOST[party] != member]
        legs = [self.leg(rng, ISSUER["CASH"], owner, "CASH", 1, "issue") for owner in owners]
        return self.send(rng, self.declare(rng, owners[0], "sealed", [legs], 3))["status"] == "COMMITTED"

    def random_legs(self, rng):
        legs = []
        for _ in range(rng.choice([1, 1, 1, 2, 3])):
            buyer, seller = rng.sample(TRADERS, 2)
            price = rng.choice([rng.randint(1, 900)] * 12 + [rng.randint(10_000, 60_000)])
            legs.append(self.leg(rng, buyer, seller, "CASH", price))
            if rng.random() < 0.7:
                legs.append(self.leg(rng, seller, buyer, rng.choice(["BOND", "FUND"]), rng.randint(1, 900)))
        return legs

    def whole(self, rng, legs, rival=None, lifetime=6.0):
        """Declares a trade for a random submitter: plain if its node may see every leg, or else sealed."""
        submitter = rng.choice(TRADERS + [ISSUER["CASH"], ISSUER["CASH"], legs[0].sender, legs[0].receiver])
        plain = all(HOST[submitter] in {HOST[party] for party in stakeholders(leg)} for leg in legs + (rival or []))
        way = "plain" if plain and rng.random() < 0.9 else "sealed"
        return self.declare(rng, submitter, way, [legs, rival] if rival else [legs], lifetime)

    def ordinary(self, rng):
        self.settle(rng, self.whole(rng, self.random_legs(rng)))

    def about_to_expire(self, rng):
        self.settle(rng, self.whole(rng, self.random_legs(rng), lifetime=rng.uniform(-0.01, 0.06)))

    def sent_thrice(self, rng):
        trade = self.whole(rng, self.random_legs(rng))
        together(*[lambda: self.settle(rng, trade)] * 3)

    def rival_terms(self, rng):
        legs = self.random_legs(rng)
        nearly = [leg._replace(amount=leg.amount + 1, memo=canary(rng)) for leg in legs]
        trade = self.whole(rng, legs, rng.choice([nearly, self.random_legs(rng)]))
        together(lambda: self.settle(rng, trade, 0), lambda: self.settle(rng, trade, 1))

    def old_id_again(self, rng):
        trade = rng.choice(self.sent[-rng.choice([200, 10**9]) :])
        if trade["way"] != "instructed" and trade["terms"][0][0].kind != "issue" and trade["may_commit"]:
            self.send(rng, trade, rng.randrange(len(trade["terms"])))

    def rival_bids(self, rng):
        if not self.lots:
            return
        owner, name = self.lots[rng.choice(sorted(self.lots))]
        bids = [
            self.whole(
                rng, [self.leg(rng, owner, buyer, "BOND", LOT_SIZE, lot=name), self.leg(rng, buyer, owner, "CASH", 70)]
            )
            for buyer in rng.sample([party for party in TRADERS if party != owner], 2)
        ]
        together(*[lambda bid=bid: self.settle(rng, bid) for bid in bids])

    def issue_or_redeem(self, rng):
        (instrument, issuer), owner = rng.choice(list(ISSUER.items())), rng.choice(TRADERS)
        kind, sender, receiver = rng.choice([("issue", issuer, owner), ("redeem", owner, issuer)])
        self.settle(rng, self.whole(rng, [self.leg(rng, sender, receiver, instrument, rng.randint(1, 500), kind)]))

    def instructed(self, rng):
        legs = self.random_legs(rng)
        flaw = rng.choice([None] * 8 + ["differs", "silent"])
        intent = sides.intent(rng, legs, canary(rng))
        trade = self.declare(rng, rng.choice(PARTIES), "instructed", [legs], 1.5 if flaw else 6, not flaw, **intent)
        odd_one = rng.choice([legs[0].sender, legs[0].receiver]) if flaw else None
        for party in sides.sides_of(legs):
            if party != odd_one:
                self.instruct(rng, trade, party, legs)
            elif flaw == "differs":
                other_legs = [legs[0]._replace(amount=legs[0].amount + 1), *legs[1:]]
                self.record.add("differed", key=trade["key"], party=party, legs=other_legs)
                self.instruct(rng, trade, party, other_legs)
        together(*[lambda: self.settle(rng, trade)] * rng.choice([1, 1, 2]))

    def muddled(self, rng):
        """Two groups share no leg. A coordinator that is told that it named only one may put that right."""
        muddle = rng.choice([*sides.MUDDLES, "corrected", "corrected"])
        legs, intent = sides.muddled(self, rng, muddle, canary(rng))
        at_first = {"coordinated": intent.pop("coordinated")}
        trade = self.declare(rng, rng.choice(PARTIES), "instructed", [legs], 3, muddle == "corrected", **intent)
        for party in sides.sides_of(legs):
            self.instruct(rng, trade, party, legs)
        if self.send(rng, trade | at_first)["error"] == "INSTRUCTION_MISMATCH" and muddle == "corrected":
            self.settle(rng, trade)

    def brokered(self, rng):
        sender, receiver = rng.sample(BROKER_CLIENTS, 2)
        legs = [self.leg(rng, sender, receiver, "FUND", rng.randint(1, 120)) for _ in range(rng.randint(1, 2))]
        self.settle(rng, self.declare(rng, BROKER, "sealed", [legs]))

    def flood(self, rng, seconds, until=None, size=1):
        """Sends as fast as the node will take them, and waits for no outcome. Each has `size` legs."""
        end = time.time() + seconds
        while time.time() < end:
            sender, receiver = rng.sample(TRADERS, 2)
            instruments = [rng.choice(["CASH", "FUND"]) for _ in range(size)]
            legs = [self.leg(rng, sender, receiver, instrument, rng.randint(1, 9)) for instrument in instruments]
            answer = self.send(rng, self.declare(rng, sender, "plain", [legs]), wait=False)
            if until and answer["error"] == until:
                return

    def trade_on(self, rng):
        mix = {
            self.ordinary: 30, self.instructed: 20, self.rival_bids: 6, self.sent_thrice: 6, self.rival_terms: 8,
            self.old_id_again: 8, self.about_to_expire: 6, self.issue_or_redeem: 8, self.brokered: 8,
            self.muddled: 5,
        }  # fmt: skip
        while not self.stopping.wait(rng.uniform(0, 0.25)):
            rng.choices(list(mix), mix.values())[0](rng)

    def change_mandates(self, rng, grantor):
        while not self.stopping.wait(rng.uniform(0.1, 0.8)):
            began, limit = time.time(), rng.choice([0, 100, 200, 200, 200])
            expires_at = int((began + rng.choice([0.3, 600, 600])) * 1e6)
            if self.api.cluster.tokens:  # On other machines, the sequencer's clock is not this one.
                began = min(began, self.api.highest / 1e6)
            if limit:
                reply, error = self.set_mandates(rng, grantor, grant=[self.mandate(BROKER, limit, expires_at)])
            else:
                reply, error = self.set_mandates(rng, grantor, revoke=[self.api.pb.Revocation(grantee=BROKER)])
            change = {"grantor": grantor, "limit": limit, "expires_at": expires_at}
            self.record.add("mandate", began=began, offset=reply and reply.offset, error=error, **change)
