"""One small forgery of the record for each promise. A rule that misses its forgery has no teeth."""

from rules_governance import spans, touched
from rules_harsh import confirmed_before, in_the_air
from rules_overload import taken
from rules_quotas import refusals
from world import BROKER, NEVER, NODES, Leg

ANNA, GINA, CASH = "party-anna", "party-gina", "party-cash"


class Forger:
    """Changes the record in place, and can put it back."""

    def __init__(self, books):
        self.books, self.originals = books, []

    def set(self, entry, **changes):
        self.originals.append((entry, dict(entry)))
        entry.update(changes)

    def restore(self):
        while self.originals:
            entry, original = self.originals.pop()
            entry.clear()
            entry.update(original)

    def first(self, event, test=lambda entry: True):
        return next(entry for entry in self.books.events[event] if test(entry))

    def payment(self, number=0):
        """A commit in which Anna paid, as she sees it."""
        return [u for u in self.books.history[ANNA] if any(run.owner == ANNA for run in u["consumed"])][number]

    def other_terms_commit(self):
        answer = self.first(
            "answer",
            lambda a: (
                a["status"] == "COMMITTED" and a["terms"] is not None and len(self.books.trades[a["key"]]["terms"]) > 1
            ),
        )
        self.set(answer, terms=1 - answer["terms"])

    def needless_abort(self):
        update = self.books.shown[next(iter(self.books.commits))][CASH]
        self.set(update, status="ABORTED", code="INSUFFICIENT_FUNDS")

    def needless_timeout(self, since):
        """Trades that committed at once, just after this entry, now timed out."""
        calm = since["at"] * 1e6
        for key in [key for key, (update, _) in self.books.commits.items() if update["requested_at"] > calm][:20]:
            for update in self.books.shown[key].values():
                deadline = update["requested_at"] + self.books.timeout_at(update["requested_at"])
                self.set(update, status="ABORTED", code="TIMED_OUT", offset=deadline)

    def needless_mismatch(self):
        key = next(key for key in self.books.commits if self.books.trades[key]["way"] == "instructed")
        self.abort(key, "INSTRUCTION_MISMATCH")

    def narrowed(self, **terms):
        """Every narrow mandate was given on these terms."""
        for change in self.books.events["consent"]:
            if change["terms"]:
                self.set(change, terms=change["terms"] | terms)

    def revocation_missed(self):
        """Needs a revocation that was sent to a replica which lagged."""
        since = (
            self.first("consent", lambda change: change["pinned"] and change["terms"])["at"]
            if not self.books.attached
            else 0
        )
        for listing in self.books.events["consents"]:
            if listing["at"] > since and not listing["rows"]:
                self.set(listing, rows={"FUND": [[], 1, 0, 0, 0]})

    def side_left_out(self):
        """It takes two sides, since a trade whose only side is left out is no commit."""
        key = next(key for key in self.books.commits if len(self.books.trades[key].get("named") or ()) > 1)
        self.set(self.books.shown[key][next(iter(self.books.trades[key]["named"]))], status="ABORTED")

    def muddle_commits(self):
        muddled = self.first("trade", lambda trade: trade.get("muddle") not in (None, "corrected"))
        self.set(self.books.trades[self.payment()["key"]], muddle=muddled["muddle"])

    def unmet(self, number, after=0):
        self.set(self.first("expected", lambda e: e["promise"] == number and (e["took"] or -1) >= after), took=None)

    def refused_after_the_quota_is_back(self):
        lowered = self.first("fault", lambda fault: fault["what"] == "quota lowered")
        back = self.first("quota_put_back", lambda back: back["at"] > lowered["at"])
        error = next(error for error in refusals(self.books) if lowered["at"] < error["at"] < back["at"])
        self.set(error, began=back["at"] + 1e-6, at=back["at"] + 2e-6)

    def rationed(self, caller, error):
        return [call for call in self.books.events["rationed"] if (call["caller"], call["error"]) == (caller, error)]

    def never_refused(self, caller):
        for call in self.rationed(caller, "QUOTA_EXCEEDED"):
            self.set(call, error=None)

    def hoard(self, phase, method, error):
        """Needs a part that was held back, or the node was not restoring when it was read."""
        self.first("part_held_back")
        return self.first("hoard", lambda r: (r["phase"], r["method"], r["error"]) == (phase, method, error))

    def no_mandate_ever(self):
        for change in self.books.events["mandate"]:
            self.set(change, limit=0)

    def stray_memo(self):
        memo = next(leg.memo for leg in self.first("trade")["terms"][0])
        self.set(self.first("search", lambda s: s["node"] == "registry"), found=[memo])

    def commit_in_a_halt(self):
        trade = self.books.trades[self.payment(-1)["key"]]
        self.set(self.first("halt", lambda h: not h["member"]), began=trade["at"] - 1, at=trade["at"] + 10**6)

    def all_is_well(self):
        halt = self.first("halt", lambda h: h["must_say"] and not h["member"])
        self.set(halt, health={"sequencer-0": {"ready": True, "http": 200, "waiting_for": None}})

    def abort(self, key, code):
        for update in self.books.shown[key].values():
            self.set(update, status="ABORTED", code=code)

    def outcomes(self, keys):
        return [next(iter(self.books.shown[key].values())) for key in keys if self.books.shown.get(key)]

    def contended_though_covered(self):
        """Needs a payment that was sequenced while ten others were undecided, or the run has not tested this."""
        for entry in self.books.events["spent"]:
            updates = self.outcomes(entry["keys"])
            for last in updates:
                if sum(u["requested_at"] < last["requested_at"] < u["offset"] for u in updates) >= 10:
                    return self.abort(last["key"], "CONTENDED")

    def nobody_wins(self):
        """Needs a winner that was sequenced while the bid that could not pay was undecided."""
        for entry in self.books.events["auction"]:
            for poor in self.outcomes([entry["poor"]]):
                for bid in self.outcomes(entry["good"]):
                    if bid["status"] == "COMMITTED" and poor["requested_at"] < bid["requested_at"] < poor["offset"]:
                        self.abort(bid["key"], "UNKNOWN_LOT")

    def newer_contract(self):
        update = next(u for u in self.books.history[CASH] if u["consumed"] and u["consumed"][0].instrument == "CASH")
        self.set(update, consumed=[run._replace(serial=run.serial + 1) for run in update["consumed"]])

    def lost_update(self):
        stream = "closing" if self.books.extended else "live"
        batch = self.first("batch", lambda b: b["stream"].startswith(stream) and b["updates"])
        self.set(batch, updates=batch["updates"][1:])

    def impatient_overload(self):
        errors = self.books.events["error"] + self.books.events["problem"]
        self.set(next(error for error in errors if error["code"] == "OVERLOADED"), retry_after_ms=0)

    def sent_though_turned_away(self):
        key = next(iter(self.books.commits))
        for answer in self.books.events["answer"]:
            if answer["key"] == key:
                self.set(answer, error="NOT_READY")

    def across_a_suspension(self, kind):
        """Needs a commit that was requested before a suspension which touches it, and decided after."""
        return next(
            (key, span)
            for span in spans(self.books, True)
            for key, (update, legs) in self.books.commits.items()
            if update["requested_at"] < span.first < update["offset"]
            and span.name.startswith(kind)
            and span.name in touched(self.books, key, legs)
        )

    def commit_though_suspended(self, kind):
        key, span = self.across_a_suspension(kind)
        self.set(self.books.commits[key][0], requested_at=span.first + 1)

    def split_by_a_restoration(self):
        """Needs a trade that was requested during a suspension, and decided after it."""
        ends = [span.last for span in spans(self.books, True)]
        updates = (list(shown.values()) for shown in self.books.shown.values() if len(shown) > 1)
        aborted = (first for first, *_ in updates if first["code"] == "SUSPENDED")
        update = next(u for u in aborted if any(u["requested_at"] < end < u["offset"] for end in ends))
        self.set(update, status="COMMITTED", code="")

    def abort_told_otherwise(self, **changes):
        self.set(self.first("answer", lambda a: a["status"] == "ABORTED" and a["update"])["update"], **changes)

    def timeout_beside_a_cut(self):
        """One member is now cut off for the whole run, and trades that do not need it time out after the last fault."""
        self.needless_timeout(self.books.events["recovered"][-1])
        cut = {"what": "cut both", "nodes": ["registry"], "others": NODES}
        self.set(self.books.events["fault"][-1], **cut, at=2**40)

    def overloaded_for_nothing(self):
        """The last calls were refused, though no fault was on and every outcome came at once."""
        for entry in self.books.events["batch"]:
            self.set(entry, at=0)
        for answer in [answer for answer in self.books.events["answer"] if answer["method"] == "Submit"][-20:]:
            self.set(answer, error="OVERLOADED")
        self.set(self.books.events, fault=[])

    def pending_answer(self):
        """One whose node was not started again in the next seconds, for a trade that had time enough."""

        def lasted(answer):
            starts = (start["at"] for start in self.books.events["started"] if start["node"] == answer["node"])
            in_time = self.books.trades[answer["key"]]["expires_at"] > (answer["at"] + 5) * 1e6
            quick = self.books.first_seen.get(answer["key"], NEVER) < answer["at"] + 0.5
            return in_time and quick and not any(answer["began"] < at < answer["at"] + 10 for at in starts)

        return (answer for answer in taken(self.books) if lasted(answer))

    def never_happened(self, keys):
        for party in self.books.history:
            for batch in self.books.furthest(party):
                self.set(batch, updates=[update for update in batch["updates"] if update["key"] not in keys])

    def lost_with_the_power(self):
        """Needs a cut that took something back."""
        cut = self.first("power_cut", lambda cut: cut["undone"] and confirmed_before(self.books, cut))
        told = {answer["key"] for answer in self.books.events["answer"] if answer["status"] == "COMMITTED"}
        self.never_happened(told.intersection(confirmed_before(self.books, cut)))

    def split_by_an_election(self):
        """Needs a second fault that came while no replica led."""
        keys = (key for s in self.books.events["election"] if s["leaderless"] for key in in_the_air(self.books, s))
        shown = next(self.books.shown[key] for key in keys if len(self.books.shown.get(key, ())) > 1)
        self.set(next(iter(shown.values())), offset=0)

    def refused_over_quota(self, method):
        self.set(
            self.first("over_quota", lambda c: c["method"] == method and c["error"] != "OVERLOADED"), error="OVERLOADED"
        )

    def probe(self, group, got):
        return self.first("probe", lambda p: (p["group"], p["got"]) == (group, got))


def _committed(answer):
    return answer["status"] == "COMMITTED"


FORGERIES = {
    "C1": lambda f: f.set(f.payment(), status="ABORTED"),
    "C2": lambda f: f.set(f.first("answer", _committed), status="REFUSED", update=None),
    "C2 offset": lambda f: f.abort_told_otherwise(offset=1),
    "C2 code": lambda f: f.abort_told_otherwise(code="ANOTHER"),
    "C3": Forger.other_terms_commit,
    "C4": lambda f: f.set(f.payment(1), consumed=f.payment(0)["consumed"]),
    "C5": lambda f: f.set(f.payment(), created=[run._replace(amount=run.amount + 1) for run in f.payment()["created"]]),
    "C6": lambda f: f.set(
        f.payment(), requested_at=f.payment()["offset"] - f.books.timeout_at(f.payment()["offset"]) - 1
    ),
    "C7": lambda f: f.set(f.books.trades[f.payment()["key"]], expires_at=f.payment()["requested_at"] - 1),
    "C8": lambda f: f.set(f.first("answer", lambda a: a["at_least"] == f.books.end), status="PENDING"),
    "C9": Forger.needless_abort,
    "C10": lambda f: f.needless_timeout(f.books.events["recovered"][-1]),
    "C10 limping": lambda f: f.needless_timeout(f.first("fault", lambda fault: fault["what"] == "slow link")),
    "C10 cut": Forger.timeout_beside_a_cut,
    "C13": Forger.lost_with_the_power,
    "C14": Forger.split_by_an_election,
    "N1": lambda f: f.set(t := f.books.trades[f.payment()["key"]], at=t["at"] + 60),
    "E9": lambda f: f.never_happened({answer["key"] for answer in list(f.pending_answer())[::10]}),
    "F16": Forger.overloaded_for_nothing,
    "Q3": lambda f: f.refused_over_quota("CancelInstruction"),
    "Q4": lambda f: f.refused_over_quota("SetMandates"),
    "G13": lambda f: f.set(f.first("second_majority", lambda a: a["got"] != "COMMITTED"), got="COMMITTED"),
    "S11": lambda f: f.unmet("S11"),
    "L5": lambda f: f.unmet("L5"),
    "L8": lambda f: f.set(f.first("given_up", lambda loss: loss["commits"] and not loss["whole"]), whole=True),
    "L9": lambda f: f.set(f.first("given_up", lambda loss: loss["resumed"]), through=0),
    "C11": Forger.needless_mismatch,
    "H1": Forger.contended_though_covered,
    "H2": Forger.nobody_wins,
    "H3": lambda f: f.abort(f.payment()["key"], "CONTENDED"),
    "H4": Forger.newer_contract,
    "H5": lambda f: f.set(f.payment(), consumed=f.payment()["consumed"] * 2),
    "R1": lambda f: f.set(b := f.first("batch", lambda b: b["updates"]), after=b["updates"][0]["offset"]),
    "R2": Forger.lost_update,
    "R3": lambda f: f.set(r := f.first("read", lambda r: r["rows"]), rows=r["rows"][1:]),
    "R4": lambda f: f.set(f.first("answer", _committed), status="PENDING", update=None),
    "R5": lambda f: f.set(f.first("read", lambda r: r.get("at_least") == f.books.end), offsets=[f.books.end - 1]),
    "O1": lambda f: f.set(p := f.first("pruned"), earliest=int((p["at"] - 11) * 1e6)),
    # The replica with the longer history now keeps no more than its twin.
    "O1 twin": lambda f: f.set(
        f.first("pruned", lambda p: p["node"] == "central-1" and p["earliest"] > (p["at"] - 30) * 1e6), node="central"
    ),
    "O2": lambda f: f.set(
        b := f.first("batch", lambda b: b["stream"] == "late" and b["updates"]), updates=b["updates"][1:]
    ),
    "O3": lambda f: f.set(f.probe("old", "ID_CONFLICT"), got="COMMITTED"),
    "X1": lambda f: f.set(f.first("answer", lambda a: a["streamed"] and a["update"]), key="another/call"),
    "X2": lambda f: f.set(f.probe("exchange", "PERMISSION_DENIED"), got="COMMITTED"),
    "X3": lambda f: [f.set(end, error="stream:OK") for end in f.books.events["unhurried_end"][::2]],
    "A1": Forger.no_mandate_ever,
    "A2": lambda f: f.set(f.books.trades[f.payment()["key"]], may_commit=False),
    "A3": lambda f: f.set(f.probe("token", "PERMISSION_DENIED"), got="OK"),
    "A4": lambda f: f.set(p := f.first("late_mandate", lambda p: p["later"] == p["settled"]), later=not p["settled"]),
    "A7": lambda f: f.narrowed(rights=["SEND"]),
    "A7 denied": lambda f: f.narrowed(rights=["RECEIVE", "SEND", "ISSUE", "REDEEM"], limit=10**9, total_limit=0),
    "A8": lambda f: f.narrowed(total_limit=1),
    "A8 used": lambda f: f.set(f.first("consents", lambda c: any(any(row[3:]) for row in c["rows"].values())), rows={}),
    "A9": Forger.revocation_missed,
    "C12": Forger.side_left_out,
    "C12 muddled": Forger.muddle_commits,
    "E3": lambda f: f.set(f.probe("time", "INVALID_TIME"), got="OK"),
    "S1": lambda f: f.unmet("S1", after=14),  # Needs a restore that did outlast the retention.
    "S2": lambda f: f.unmet("S2"),
    "S3": lambda f: f.unmet("S3"),
    "S4": lambda f: f.unmet("S4"),
    "S5": lambda f: f.unmet("S5"),
    "S5 unprovoked": lambda f: f.set(f.first("vouched"), began=2**40),
    "Q1": lambda f: f.unmet("Q1"),
    "Q1 unprovoked": lambda f: f.set(f.first("fault", lambda fault: fault["what"] == "quota lowered"), nodes=[]),
    "Q1 put back": Forger.refused_after_the_quota_is_back,
    "Q2": lambda f: f.set(f.rationed("is modest", None)[-1], error="QUOTA_EXCEEDED"),
    "Q2 calls": lambda f: f.never_refused("reads"),
    "Q2 bytes": lambda f: f.never_refused("sends long memos"),
    "Q2 exchange": lambda f: f.never_refused("exchanges"),
    "S6": lambda f: f.set(read := f.hoard("parts held back", "FollowUpdates", None), rows=read["rows"][1:]),
    # Needs a read that did lack a part while the store was away.
    "S6 away": lambda f: f.set(f.hoard("store away", "FollowUpdates", "NOT_READY"), error=None),
    "S7": lambda f: f.unmet("S7"),
    "F8": lambda f: f.unmet("F8"),
    "F9": lambda f: f.unmet("F9"),
    "F10": lambda f: f.unmet("F10"),
    "M3": lambda f: f.unmet("M3"),
    "I17": lambda f: f.unmet("I17"),
    "I18": lambda f: f.unmet("I18"),
    "I44": lambda f: f.unmet("I44"),
    "E4": lambda f: f.set(f.first("scripted", lambda step: step["got"] == "ID_CONFLICT"), got="OK"),
    "G4": lambda f: f.set(f.first("scripted", lambda step: step["got"] == "FOREIGN_LEG"), got="UNKNOWN_INSTRUMENT"),
    "G5 party": lambda f: f.commit_though_suspended("party"),
    "G5 instrument": lambda f: f.commit_though_suspended("instrument"),
    "G5 member": lambda f: f.commit_though_suspended("member"),
    "G5 in flight": lambda f: f.abort(f.across_a_suspension("")[0], "SUSPENDED"),
    "G5 split": Forger.split_by_a_restoration,
    "G5 listed": lambda f: f.set(f.first("suspended", lambda read: read["listed"]), listed=["party nobody"]),
    "G6": lambda f: f.set(s := f.first("scripted", lambda s: s["name"] == "one signature"), got=["OK", s["got"][1]]),
    "L1": lambda f: f.unmet("L1"),
    # Needs commits that were lost, or the run has not tested the way on.
    "L2": lambda f: f.set(loss := f.first("given_up", lambda loss: loss["commits"]), kept=loss["after"] + 1),
    "L3": lambda f: f.set(f.first("abandoned", lambda call: call["got"] == "OFFSET_ABANDONED"), got="OK"),
    # Needs a commit that was lost, and that the archive never had.
    "L4": lambda f: f.set(f.first("old_disks", lambda a: a["tested"] and a["got"] != "COMMITTED"), got="COMMITTED"),
    "P1": lambda f: f.set(
        u := f.payment(), legs=sorted([*u["legs"], Leg("transfer", GINA, BROKER, "CASH", 1, "", "")])
    ),
    "P2": Forger.stray_memo,
    "P3": lambda f: f.set(f.first("search", lambda s: s["node"] == "mediator-0"), names=[ANNA]),
    "P4": lambda f: f.set(f.first("error"), message=f.first("trade")["terms"][0][0].memo),
    "E1": lambda f: f.set(e := f.first("error"), retryable=not e["retryable"]),
    "E2": lambda f: f.set(f.first("probe", lambda p: p["got"] == "TOO_LARGE"), got="OK"),
    "E2 again": Forger.sent_though_turned_away,
    "F1": lambda f: f.set(f.first("went_on", lambda e: e["took"] is not None), took=None),
    "F2": Forger.commit_in_a_halt,
    "F3": Forger.all_is_well,
    "F4": lambda f: f.set(f.first("recovered", lambda e: e["took"] is not None), took=None),
    "F5": lambda f: f.set(f.first("silence", lambda e: e["key"]), key=f.payment()["key"]),
    "F6": Forger.impatient_overload,
    "F7": lambda f: f.set(f.first("silent_coordination", lambda e: e["key"]), key=f.payment()["key"]),
}
