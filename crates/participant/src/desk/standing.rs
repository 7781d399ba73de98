//! One trade id has one outcome, for ever: whether a call is new, a retry, or other terms under an
//! id that is taken.

use ledger::{
    Code, Coordination, Instruction, InstructionState, Offset, Outcome, Party, Problem, TradeKey,
    TradeState, Update,
};
use seal::{SidesDigest, TermsHash};

use super::dossier::Dossier;
use super::{Answer, Desk};
use crate::attempts::Attempts;
use crate::schema::{CLAIMS, INSTRUCTIONS, Instructed, SIDES, Side, TRADES};

/// Where an errand stands before anything is sent.
pub(super) enum Standing {
    Sequenced(TradeState),
    Absent,
    /// It is absent, and the party's own claim on the id says that it must not be sent.
    Barred(Problem),
}

impl Desk<'_> {
    pub(super) fn standing_of_request(&self, key: &TradeKey, terms: TermsHash) -> Answer<Standing> {
        match TRADES.get(self.db, key)? {
            None => Ok(Standing::Absent),
            Some(record) if !record.is_taken() => {
                Ok(self.bar(&key.submitter, key)?.map_or(Standing::Absent, Standing::Barred))
            }
            Some(record) if !record.is_trade() => Err(used_the_other_way(key).into()),
            Some(record) if record.terms != Some(terms) => Err(conflict(key).into()),
            Some(record) => Ok(Standing::Sequenced(self.state(&key.submitter, key, &record)?)),
        }
    }

    pub(super) fn standing_of_instruction(
        &self,
        instruction: &Instruction,
        expires_at: Offset,
    ) -> Answer<Standing> {
        let Instruction { party, key, .. } = instruction;
        let record = TRADES.get(self.db, key)?;
        if record.as_ref().is_some_and(|record| !record.is_trade()) {
            if !Attempts::read(self.db, party, key)?.made.is_empty() {
                return Err(used_the_other_way(key).into());
            }
            self.bar(party, key)?.map_or(Ok(()), Err)?;
        }
        let record = record.filter(|record| record.parties.contains(party));
        let filed = INSTRUCTIONS.get(self.db, &(party.clone(), key.clone()))?;
        // One that lapsed unused makes way for one with a later expiry.
        let filed = filed.filter(|filed| {
            record.is_some()
                || filed.term.end() > self.offset
                || filed.term.end() >= expires_at
                || filed.term.retries()
                || filed.cancelled_at.is_some()
        });
        let differs =
            |it: &Instructed| it.term.retries() || !instruction.has_terms_of(&it.instruction);
        if filed.as_ref().is_some_and(differs) {
            return Err(conflict(key).into());
        }
        Ok(Standing::Sequenced(match (record, filed) {
            (Some(record), _) => match self.state(party, key, &record)? {
                TradeState::Decided(update) if !self.could_be(instruction, &update)? => {
                    let problem = if update.is_pruned { old_conflict(key) } else { conflict(key) };
                    return Err(problem.into());
                }
                state => state,
            },
            (None, Some(filed)) if filed.cancelled_at.is_some() => return Err(cancelled().into()),
            (None, Some(filed)) if filed.term.end() > self.offset => TradeState::Pending,
            (None, Some(_)) => TradeState::Refused,
            (None, None) => return Ok(Standing::Absent),
        }))
    }

    /// Why the party can have no trade under the id itself, if it has a claim on that.
    fn bar(&self, party: &Party, key: &TradeKey) -> Answer<Option<Problem>> {
        let claim = CLAIMS.get(self.db, &(party.clone(), key.clone()))?;
        Ok(claim.map(|it| if it.term.retries() { given_a_time(key) } else { cancelled() }))
    }

    /// Whether nothing that the node still knows of a trade says that the party's side was another.
    pub(super) fn could_be(&self, instruction: &Instruction, update: &Update) -> Answer<bool> {
        let Instruction { party, key, legs, .. } = instruction;
        Ok(match (SIDES.get(self.db, &(party.clone(), key.clone()))?, update.outcome) {
            (Some(side), _) => side == Side::of(legs, SidesDigest::of(instruction)),
            (None, Outcome::Aborted(_)) => true,
            // It committed under mandates. Once its legs are pruned, no instruction matches them.
            (None, Outcome::Committed) => {
                instruction.matches(update.legs.iter().filter(|leg| leg.has_side(party)))
            }
        })
    }

    pub(super) fn standing_of_side_to_settle_by(&self, side: &Instruction) -> Answer<Standing> {
        let dossier = self.dossier(&(side.party.clone(), side.key.clone()))?;
        let is_same = match (&dossier.side, self.state_of_last(&dossier)?) {
            (Some(it), _) => it.term.retries() && side.has_terms_of(&it.instruction),
            (None, Some(TradeState::Decided(update))) => {
                let key = TradeKey { id: update.trade_id.clone(), ..side.key.clone() };
                key.id.is_attempt()
                    && self.could_be(&Instruction { key, ..side.clone() }, &update)?
            }
            (None, _) => true,
        };
        self.standing(&dossier, is_same, dossier.side.is_some())
    }

    pub(super) fn standing_of_coordination_to_settle_by(
        &self,
        it: &Coordination,
    ) -> Answer<Standing> {
        let dossier = self.dossier(&(it.key.submitter.clone(), it.key.clone()))?;
        let is_same = dossier.coordination.as_ref().is_none_or(|filed| filed.sides == it.sides)
            && dossier.side.as_ref().is_none_or(|side| side.term.retries());
        self.standing(&dossier, is_same, dossier.coordination.is_some())
    }

    fn standing(&self, dossier: &Dossier, is_same: bool, is_filed: bool) -> Answer<Standing> {
        if self.has_trade(&dossier.party, &dossier.key)? {
            return Err(used_the_other_way(&dossier.key).into());
        }
        if !is_same {
            return Err(conflict(&dossier.key).into());
        }
        Ok(Standing::Sequenced(match dossier.fate(self.offset) {
            None if !is_filed => return Ok(Standing::Absent),
            None | Some(InstructionState::InFlight) => TradeState::Pending,
            Some(InstructionState::Cancelled) => return Err(cancelled().into()),
            Some(InstructionState::Expired) => TradeState::Refused,
            Some(_) => self.state_of_last(dossier)?.unwrap_or(TradeState::Refused),
        }))
    }
}

fn cancelled() -> Problem {
    Problem::new(Code::Cancelled, "The instruction has been cancelled")
}

fn conflict(key: &TradeKey) -> Problem {
    let what = format!("The id {} of {} is taken by other terms", key.id, key.submitter);
    Problem::new(Code::IdConflict, what)
}

fn used_the_other_way(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let what = format!(
        "The id {id} of {submitter} has been given both with a settle-by time and without, and the \
         other has led to a trade"
    );
    Problem::new(Code::IdConflict, what)
}

fn given_a_time(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let message = format!(
        "The id {id} of {submitter} has been given with a settle-by time, and so cannot be used \
         without. Take a new id only once that instruction is cancelled, expired or failed."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn old_conflict(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let what = format!(
        "The trade {id} of {submitter} was decided before this node's history begins, and nothing \
         that is left of it matches this instruction"
    );
    Problem::new(Code::IdConflict, what)
}
