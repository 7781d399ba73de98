"""The short form, which `scripts/test` runs: fewer clients and episodes, and no rule that depends on speed.

It does not stop after a time, but once it has met a case for every rule. So a slow machine only makes it longer.
"""

import time
from collections import Counter

import controls
import faults
import limping
import market
import offers
import rings
import scripted
import storage
from sides import MUDDLES
from world import BROKER, ISSUER, PARTICIPANTS

PATIENCE = 15  # Every limit of the check's own is this many times as long, so that only a hang can reach it.
CASES_S = 900

EPISODES = [
    faults.leader_killed_with_a_mediator_and_a_cash_replica,
    faults.leader_frozen_with_a_mediator_and_a_cash_replica,
    faults.leader_cut_from_its_peers_but_not_from_members,
    faults.leader_gets_an_old_disk,
    faults.participant_is_cut_off_and_the_leader_dies,
    faults.both_cash_replicas_lose_their_disks,
    faults.participants_get_old_and_damaged_disks,
    faults.both_followers_frozen,
    faults.only_copy_of_new_commits_is_down_while_its_peer_comes_back_empty,
    faults.both_mediators_die_again_and_again_with_votes_in_the_air,
    faults.everything_killed_and_disks_lost,
    faults.all_is_revoked_at_a_replica_that_lags,
    storage.share_is_not_mounted,
    storage.backups_are_of_another_version,
    limping.a_mediator_and_a_cash_replica_are_stopped_politely,
    scripted.instructions_wait_and_no_funds_come,
    scripted.the_edges_of_the_api_are_tried,
]


def _commits(entry):
    return [update for update in entry["updates"] if update["status"] == "COMMITTED"]


class Cases:
    """Reads the record as it is written, for the cases that forgeries need and that a run might not meet by itself."""

    WANTED = {
        *(f"an instruction was {plot}" for plot in controls.PLOTS),
        "other terms committed", "an instructed trade committed", "a mandate was listed",
        "a later attempt committed", "a counterparty saw an attempt postponed", "an issuer asked between attempts",
        "a cancellation was too late", "an open instruction was asked for",
        "an instruction was shown settled", "one that had expired was given again", "an allegement had legs",
        "one that was left alone settled", "a changed receipt was verified", "the registry had grown",
        "an instruction was unknown", "a trade was in flight", "an error came over HTTP", "a page of updates was full",
        "a token ended a stream", "a token ended a wait", "a token was denied", "a provider's token was refused",
        "a narrow mandate denied a trade", "a total limit was used", "the sides were muddled", "named sides committed",
        "an id that had settled was asked for", "a cancellation followed its instruction",
        "an id that was also submitted had a receipt", "an id was given again with the other kind of time",
        "another time was refused", "a number that no float holds committed", "a fraction was refused",
        "a repeated key was refused", "a stranger asked for a register", "a reconciliation was listed",
        *(f"{node} compared its books" for node in PARTICIPANTS),
        *(f"offers were {plot}" for plot in offers.PLOTS),
        *(f"a ring was {plot}" for plot in rings.PLOTS),
        *(f"a ring of offers had the twist {twist}" for twist in market.TWISTS),
        "a netted offer had a receipt", "an old revision was given",
    }  # fmt: skip

    def __init__(self, record):
        self.met, self.trades, self.settled, self.postponed, self.confirmed = Counter(), {}, set(), set(), {}
        self.claims = {}  # the last status of each (id, party) that showed an instruction of its own
        self.granted = False  # whether the narrow trades of this round have all the mandates that they need
        record.listeners.append(lambda entry: self.met.update(self._in(entry)))

    def _in(self, entry):
        match entry:
            case {"event": "trade"}:
                self.trades[entry["key"]] = entry
                if entry.get("muddle") in MUDDLES:
                    yield "the sides were muddled"
            case {"event": "answer", "update": {"code": "NO_MANDATE"}} if self.trades[entry["key"]].get("narrow"):
                if self.granted:
                    yield "a narrow mandate denied a trade"
            case {"event": "offer_plot"}:
                yield f"offers were {entry['plot']}"
            case {"event": "consent"}:
                self.granted = entry["terms"] and entry["grantee"] != BROKER
            case {"event": "consents"} if any(any(row[3:]) for row in entry["rows"].values()):
                yield "a total limit was used"
            case {"event": "deal_status", "status": "COMMITTED"}:
                yield "an id that had settled was asked for"
            case {"event": "deal_status", "status": "PENDING"} if entry["key"] in self.postponed:
                yield "an open instruction was asked for"
            case {"event": "deal_status", "status": "UNKNOWN"} if entry["key"] in self.postponed:
                yield "an issuer asked between attempts"
            case {"event": "answer", "status": "COMMITTED", "terms": 0 | 1}:
                if len(self.trades[entry["key"]]["terms"]) > 1:
                    yield "other terms committed"
            case {"event": "listed", "grant": [*_]}:
                yield "a mandate was listed"
            case {"event": "batch"}:
                for key in (update["key"] for update in _commits(entry)):
                    self.settled.add(key)
                    if key in self.postponed:
                        yield "a later attempt committed"
                    if self.trades[key]["way"] == "instructed":
                        yield "an instructed trade committed"
                    if self.trades[key].get("named"):
                        yield "named sides committed"
                    if self.trades[key].get("plot") == "left alone":
                        yield "one that was left alone settled"
            case {"event": "instruction"} if entry["state"] != "ALLEGED":
                self.claims[entry["key"], entry["party"]] = entry
                if entry["state"] == "SETTLED" and entry["legs"]:
                    yield "an instruction was shown settled"
                paid = any(sender == ISSUER["BOND"] != entry["party"] for _, sender, *_ in entry["legs"])
                if paid and any(attempt["code"] == "POSTPONED" for attempt in entry["attempts"][:1]):
                    self.postponed.add(entry["key"])
                    yield "a counterparty saw an attempt postponed"
            case {"event": "deal_call", "method": "Instruct", "status": "REFUSED"}:
                claim = self.claims.get((entry["key"], entry["party"]))
                if claim and claim["state"] == "EXPIRED" and claim["offset"] <= entry["offset"]:
                    yield "one that had expired was given again"
            case {"event": "spelt", "status": "COMMITTED", "flaw": None} if entry["meant"] > 2**53:
                yield "a number that no float holds committed"
            case {"event": "spelt", "error": "INVALID_REQUEST", "flaw": str()}:
                yield f"{entry['flaw']} was refused"
            case {"event": "register", "got": "NOT_ISSUER"}:
                yield "a stranger asked for a register"
            case {"event": "reconciled", "accounts": [_, *_]}:
                yield "a reconciliation was listed"
            case {"event": "deal_call", "error": "ID_CONFLICT"}:
                if self.trades[entry["key"]]["plot"] == "another time" and not entry["again"]:
                    yield "another time was refused"
                claim, (form,) = self.claims.get((entry["key"], entry["party"])), entry["when"]
                if claim and not claim[form] and claim["node"] == entry["node"] and claim["at"] < entry["began"]:
                    yield "an id was given again with the other kind of time"
            case {"event": "cancel", "error": "TOO_LATE"} if entry["key"] in self.settled:
                yield "a cancellation was too late"
            case {"event": "deal_call", "method": "Instruct", "status": "PENDING"}:
                self.confirmed[entry["key"], entry["party"]] = entry
            case {"event": "cancel"} if call := self.confirmed.get((entry["key"], entry["party"])):
                if call["at"] < entry["began"]:
                    yield "a cancellation followed its instruction"
            case {"event": "controlled"} if entry[controls.PLOTS[entry["plot"]]]:
                yield f"an instruction was {entry['plot']}"
            case {"event": "ring_end"}:
                yield f"a ring was {entry['plot']}"
            case {"event": "market_ring"}:
                yield f"a ring of offers had the twist {entry['twist']}"
            case {"event": "market_receipt"} if entry["trades"] > 1:
                yield "a netted offer had a receipt"
            case {"event": "market_probe", "promise": "I46"}:
                yield "an old revision was given"
            case {"event": "deal_receipt"}:
                yield "an id that was also submitted had a receipt"
            case {"event": "allegement", "legs": [_, *_]}:
                yield "an allegement had legs"
            case {"event": "verified", "change": str()}:
                yield "a changed receipt was verified"
            case {"event": "registry", "added": [_, *_]}:
                yield "the registry had grown"
            case {"event": "unknown_instruction"}:
                yield "an instruction was unknown"
            case {"event": "in_flight"}:
                yield "a trade was in flight"
            case {"event": "problem", "http": int()}:
                yield "an error came over HTTP"
            case {"event": "newest"} if len(entry["updates"]) > 9:
                yield "a page of updates was full"
            case {"event": "compared", "rows": [_, *_]}:
                yield f"{entry['node']} compared its books"
            case {"event": "probe", "group": "outstay", "got": "UNAUTHENTICATED"}:
                yield f"a token ended a {entry['name']}"
            case {"event": "probe", "group": "token", "got": "PERMISSION_DENIED"}:
                yield "a token was denied"
            case {"event": "probe", "group": "provider", "got": "UNAUTHENTICATED"}:
                yield "a provider's token was refused"

    def missing(self):
        return sorted(case for case in self.WANTED if not self.met[case])

    def await_all(self):
        """If one never comes, the judge says which promise that left untested."""
        deadline, said = time.time() + CASES_S, None
        while (missing := self.missing()) and time.time() < deadline:
            if missing != said:
                print("The load goes on until:", "; ".join(said := missing), flush=True)
            time.sleep(1)
