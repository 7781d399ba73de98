//! Amending an instruction. The notice names the revision that it was made for, so it applies once.

use ledger::{
    Amendment, Code, InstructionState, InstructionStatus, Offset, Party, Problem, Term, TradeKey,
};

use crate::Notice;
use crate::matching::MatchState;
use crate::snapshot::queries::instructions::unknown;
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal};
use crate::state::schema::Timing;

pub enum Amending {
    /// The instruction is as the amendment asks, and no attempt that it would have stopped is in flight.
    Done(Box<InstructionStatus>),
    /// It is for the instruction at this revision, and may be sent any number of times. It is urgent
    /// only if it takes consent back.
    Send(Withdrawal, u32),
    /// An attempt is in flight. A hold counts if that aborts, and an instruction that was cancelled or
    /// has passed its deadline ends with it.
    AwaitsOutcome,
}

impl LedgerSnapshot<'_> {
    /// Call this at first, and whenever the trade has been touched, until it is done or fails.
    pub(crate) fn amend(
        &self,
        party: &Party,
        key: &TradeKey,
        amendment: &Amendment,
        barrier: Option<u64>,
    ) -> Answer<Amending> {
        self.check_hosts(party)?;
        self.check_allows_controls()?;
        let match_state = MatchState::read(self.db, &(party.clone(), key.clone()))?;
        let match_state = match_state.ok_or_else(|| unknown(party, key))?;
        match_state.check_has_no_offer()?;
        let (life, controls) = (&match_state.life, match_state.life.controls());
        let Term::SettleBy(settle_by) = life.term else {
            let rule = "Only an instruction with a settle-by time can be amended";
            return Err(Problem::new(Code::InvalidRequest, rule).into());
        };
        let (fate, is_met) = (life.fate(self.offset), amendment.is_met_by(controls, settle_by));
        let holds = amendment.hold == Some(true);
        match fate {
            Some(InstructionState::Settled) if holds => {
                return Err(too_late(InstructionState::Settled).into());
            }
            Some(state) if state.is_final() && !is_met => return Err(too_late(state).into()),
            // The revision may be this amendment's own, since a deadline that has passed on its way
            // to the log is stored as the time at which it was sequenced.
            _ if !is_met && settle_by <= self.offset => return Ok(Amending::AwaitsOutcome),
            _ => check_revision(controls.revision, amendment, is_met)?,
        }
        Ok(match fate {
            Some(InstructionState::InFlight) if is_met && holds => Amending::AwaitsOutcome,
            _ if is_met => Amending::Done(self.instruction(party, key, &|_| false)?.into()),
            _ if life.is_cancelling => Amending::AwaitsOutcome,
            _ => {
                Amending::Send(self.amendment(&match_state, amendment, barrier)?, controls.revision)
            }
        })
    }

    /// Refuses a new deadline that would end the instruction without a chance to settle.
    pub(crate) fn check_new_deadline(
        &self,
        party: &Party,
        key: &TradeKey,
        settle_by: Offset,
    ) -> Answer<()> {
        if settle_by <= self.offset {
            let what = "The new `settle_by` has passed. To end the instruction now, cancel it";
            return Err(Problem::new(Code::InvalidRequest, what).into());
        }
        Ok(self.instruction(party, key, &|_| false)?.controls.check_settle_by(settle_by)?)
    }

    pub(crate) fn check_allows_controls(&self) -> Result<(), Problem> {
        if self.context.protocol().allows(base::version::Feature::Controls) {
            return Ok(());
        }
        let what =
            "Dates, holds, priorities, netting and amendments work only after `govern upgrade`";
        Err(Problem::new(Code::InvalidRequest, what))
    }

    /// An extension takes its allegement along, or the others might end at the old deadline after all.
    fn amendment(
        &self,
        match_state: &MatchState,
        amendment: &Amendment,
        barrier: Option<u64>,
    ) -> Answer<Withdrawal> {
        let MatchState { case: (party, key), life, side, .. } = match_state;
        let (controls, end) = (life.controls(), life.term.end());
        let amendment = Amendment { if_revision: Some(controls.revision), ..*amendment };
        let own = Notice::Amendment { party: party.clone(), key: key.clone(), amendment, barrier };
        let mut notices = vec![(self.context.me(), own.clone())];
        if let Some((side, later)) = side.as_ref().zip(amendment.settle_by.filter(|it| end < *it)) {
            let is_held = amendment.apply(controls).is_held;
            let timing = Timing { settle_from: controls.settle_from, is_held, as_of: Offset::MAX };
            let term = Term::SettleBy(later);
            notices.extend(self.allegement_notices(side, match_state, term, Some(timing))?);
        }
        let whole = self.notices(notices, &("amendment", party, key, controls.revision), end)?;
        match amendment.restriction(controls, end) {
            Some(_) => self.withdrawal(whole, own),
            None => Ok(Withdrawal { whole, alone: None }),
        }
    }
}

/// The next revision passes if it is as the amendment asks, since the call may be a retry.
pub(crate) fn check_revision(
    revision: u32,
    amendment: &Amendment,
    is_met: bool,
) -> Result<(), Problem> {
    match amendment.if_revision {
        Some(named) if named != revision && !(is_met && revision.checked_sub(1) == Some(named)) => {
            let message = format!(
                "The revision is {revision} and not {named}, so nothing was amended. Read the \
                 status again before you decide."
            );
            Err(Problem { message, ..Code::IdConflict.into() })
        }
        _ => Ok(()),
    }
}

fn too_late(state: InstructionState) -> Problem {
    Problem::new(Code::TooLate, format!("The instruction is {}", state.as_str()))
}
