//! All that the node knows of one party's part in one instructed trade, and the state that follows.
//!
//! No state is stored. It is read off rows that only the log changes, so replicas agree on it, and
//! what a client is shown is what the node acts on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{
    Code, Coordination, Instruction, InstructionState, Instrument, Obstacle, Offset, Outcome,
    Party, Term, TradeKey, TradeState,
};
use seal::Contribution;

use super::{Answer, Desk};
use crate::attempts::{Attempts, attempt};
use crate::schema::{
    ALLEGEMENTS, Alleged, CLAIMS, CONTRIBUTIONS, COORDINATIONS, Case, Claim, Coordinated, HOLDINGS,
    INSTRUCTIONS, Instructed, LOTS, SIDES, TRADES,
};

/// The pause after the first abort, which doubles with each further one, and the longest.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(30));

pub(super) struct Dossier {
    pub party: Party,
    pub key: TradeKey,
    pub side: Option<Instructed>,
    pub coordination: Option<Coordinated>,
    /// It outlasts those two, which are pruned.
    pub claim: Option<Claim>,
    /// From those that the party has named: counterparties, sides and coordinator.
    pub heard: BTreeMap<Party, Alleged>,
    pub attempts: Attempts,
    /// Other terms have committed under the instruction's id, or a trade has the id that its attempts
    /// would need.
    is_usurped: bool,
}

impl Dossier {
    /// The earlier, if the party is both a side and the coordinator.
    pub fn term(&self) -> Option<Term> {
        let coordinates = self.coordination.as_ref().map(|it| Term::SettleBy(it.settle_by));
        self.side.iter().map(|it| it.term).chain(coordinates).min_by_key(|term| term.end())
    }

    pub fn cancelled_at(&self) -> Option<Offset> {
        self.claim?.cancelled_at
    }

    /// The state, if its trades, a cancellation or the time say what it is.
    pub fn fate(&self, now: Offset) -> Option<InstructionState> {
        if self.is_usurped {
            return Some(InstructionState::Failed(Code::IdConflict));
        }
        let last = self.attempts.made.last();
        let abort = match last.map(|it| (it.outcome, it.requested_at)) {
            // Only a request that came before the cancellation can still commit.
            Some((None, at)) if self.cancelled_at().is_none_or(|cancelled| at < cancelled) => {
                return Some(InstructionState::InFlight);
            }
            Some((Some((Outcome::Committed, _)), _)) => return Some(InstructionState::Settled),
            Some((Some((Outcome::Aborted(code), at)), _)) => Some((code, at)),
            Some((None, _)) | None => None,
        };
        let failure = abort.filter(|(code, _)| {
            self.attempts.next.is_none()
                || matches!(code, Code::InstructionMismatch | Code::LotLabelTaken)
        });
        let end = self.claim.map(|it| it.term).or(self.term()).map(|term| term.end());
        // A cancellation does not change a state that was final already.
        let is_in_time = |at| {
            end.is_some_and(|end| at <= end) && failure.is_none_or(|(_, failed_at)| at <= failed_at)
        };
        if self.cancelled_at().is_some_and(is_in_time) {
            Some(InstructionState::Cancelled)
        } else if let Some((code, _)) = failure {
            Some(InstructionState::Failed(code))
        } else {
            end.is_some_and(|end| end <= now).then_some(InstructionState::Expired)
        }
    }

    /// Whether it has settled, or still can without another call.
    pub fn may_settle(&self, now: Offset) -> bool {
        self.fate(now).map_or(self.term().is_some(), |fate| {
            matches!(fate, InstructionState::InFlight | InstructionState::Settled)
        })
    }

    /// Where the counterparties' instructions do not agree with the party's own.
    pub fn disagreements(&self) -> Vec<Obstacle> {
        let Some(Instructed { instruction, term, .. }) = &self.side else { return Vec::new() };
        let counterparties = instruction.counterparties();
        let mut found = Vec::from_iter(counterparties.iter().filter_map(|other| {
            let ours = instruction.legs_with(other);
            self.disagreement(other, |it| {
                it.term.retries() == term.retries()
                    && it.names_sides == instruction.sides.is_some()
                    && it.legs == ours
            })
        }));
        let coordinator = &self.key.submitter;
        if !counterparties.contains(coordinator) && self.has_cancelled(coordinator) {
            found.push(Obstacle::CancelledBy(coordinator.clone()));
        }
        found
    }

    /// Where the sides' instructions do not agree with the party's coordination.
    pub fn absences(&self) -> impl Iterator<Item = Obstacle> {
        let sides = self.coordination.iter().flat_map(|it| &it.sides);
        let others = sides.filter(|side| self.side.is_none() || **side != self.party);
        others.filter_map(|side| self.disagreement(side, |it| it.term.retries()))
    }

    pub fn has_cancelled(&self, other: &Party) -> bool {
        self.heard.get(other).is_some_and(|it| it.is_withdrawn)
    }

    fn disagreement(&self, other: &Party, agrees: impl Fn(&Alleged) -> bool) -> Option<Obstacle> {
        match self.heard.get(other) {
            None => Some(Obstacle::NotInstructed(other.clone())),
            Some(it) if it.is_withdrawn => Some(Obstacle::CancelledBy(other.clone())),
            Some(it) => (!agrees(it)).then(|| Obstacle::InstructedOtherwise(other.clone())),
        }
    }

    /// The key of the trade that may come next.
    pub fn next_trade(&self) -> Option<TradeKey> {
        self.attempts.next.map(|number| self.key.attempt(number))
    }

    /// No attempt is released before this.
    pub fn rested_at(&self) -> Offset {
        let doublings = self.attempts.made.len().saturating_sub(1).min(16);
        let pause = BACKOFF.1.min(BACKOFF.0 * (1 << doublings));
        let last = self.attempts.made.last().and_then(|it| it.outcome);
        last.map_or(Offset::ZERO, |(_, aborted_at)| aborted_at.plus(pause))
    }
}

impl Desk<'_> {
    /// It takes point reads only.
    pub(super) fn dossier(&self, case @ (party, key): &Case) -> Answer<Dossier> {
        let (mut claim, coordination) =
            (CLAIMS.get(self.db, case)?, COORDINATIONS.get(self.db, case)?);
        let mut side = INSTRUCTIONS.get(self.db, case)?;
        side.take_if(|side| claim.is_some_and(|claim| claim.term.retries() != side.term.retries()));
        let counterparties = side.iter().flat_map(|it| it.instruction.counterparties());
        let others = counterparties.chain(coordination.iter().flat_map(|it| &it.sides));
        let mut heard = BTreeMap::new();
        for other in BTreeSet::from_iter(others.chain([&key.submitter])) {
            let alleged = ALLEGEMENTS.get(self.db, &(case.clone(), other.clone()))?;
            heard.extend(alleged.map(|it| (other.clone(), it)));
        }
        let is_once = match claim.map(|it| it.term).or(side.as_ref().map(|it| it.term)) {
            Some(term) => !term.retries(),
            None => SIDES.get(self.db, case)?.is_some(),
        };
        let mut record = TRADES.get(self.db, key)?.filter(|it| it.parties.contains(party));
        let mut is_usurped = false;
        let attempts = if is_once {
            let cancelled_at = claim.and_then(|it| it.cancelled_at);
            record.take_if(|it| cancelled_at.is_some_and(|at| at < it.requested_at));
            if let Some(it) = &record
                && let TradeState::Decided(update) = self.state(party, key, it)?
            {
                let is_by_mandate =
                    update.outcome == Outcome::Committed && SIDES.get(self.db, case)?.is_none();
                if is_by_mandate && (update.is_pruned || side.is_none()) {
                    // Nothing is left to tell whether those were the party's legs. Say neither.
                    (side, claim, record) = (None, None, None);
                } else if let Some(side) = &side {
                    is_usurped = !self.could_be(&side.instruction, &update)?;
                }
            }
            Attempts { made: Vec::from_iter(record.map(|it| attempt(key, &it))), next: None }
        } else {
            is_usurped =
                claim.zip(record).is_some_and(|(claim, it)| claim.is_open(it.requested_at));
            Attempts::read(self.db, party, key)?
        };
        let (party, key) = case.clone();
        Ok(Dossier { party, key, side, coordination, claim, heard, attempts, is_usurped })
    }

    /// Under that very id, and not as an attempt.
    pub(super) fn has_trade(&self, party: &Party, key: &TradeKey) -> Answer<bool> {
        Ok(TRADES.get(self.db, key)?.is_some_and(|it| it.parties.contains(party)))
    }

    /// The instruments of which the party's committed holdings do not cover what it is to send.
    pub(super) fn shortfalls(&self, side: &Instruction) -> Answer<BTreeSet<Instrument>> {
        let (mut short, mut due) = (BTreeSet::new(), BTreeMap::<_, u128>::new());
        let mut named = BTreeSet::new();
        for leg in side.legs.iter().filter(|leg| leg.sender == side.party && !leg.is_issue()) {
            let account = (side.party.clone(), leg.instrument.clone());
            let Some(name) = &leg.lot else {
                *due.entry(account).or_default() += u128::from(leg.amount);
                continue;
            };
            let lot = LOTS.get(self.db, &(account, name.clone()))?;
            if lot.is_none_or(|it| it.amount != leg.amount)
                || !named.insert((&leg.instrument, name))
            {
                short.insert(leg.instrument.clone());
            }
        }
        for (account, amount) in due {
            if HOLDINGS.get(self.db, &account)?.unwrap_or_default().pooled.amount < amount {
                short.insert(account.1);
            }
        }
        Ok(short)
    }

    /// Until when the party has released the next attempt, if it has.
    pub(super) fn released_until(&self, dossier: &Dossier) -> Answer<Option<Offset>> {
        let Some(trade) = dossier.next_trade() else { return Ok(None) };
        let release = INSTRUCTIONS.get(self.db, &(dossier.party.clone(), trade))?;
        Ok(release.map(|it| it.term.end()).filter(|end| self.offset < *end))
    }

    /// What keeps a coordinator from making the next attempt.
    pub(super) fn unready_sides(&self, attempt: &Coordination) -> Answer<Vec<Obstacle>> {
        let (mut unready, mut ready) = (Vec::new(), Vec::<Contribution>::new());
        for side in &attempt.sides {
            let contribution = CONTRIBUTIONS.get(self.db, &(attempt.key.clone(), side.clone()))?;
            match contribution.filter(|it| self.offset < it.expires_at) {
                Some(contribution) => ready.push(contribution),
                None => unready.push(Obstacle::Side(side.clone())),
            }
        }
        if unready.is_empty() && seal::check_contributions(&ready).is_err() {
            // The coordinator has left a side out or named one too many, or the sides are not tied together.
            unready.push(Obstacle::InstructedOtherwise(attempt.key.submitter.clone()));
        }
        Ok(unready)
    }
}
