//! Amending an instruction. The notice names the revision that it was made for, so it applies once.

use ledger::{Amendment, Code, Offset, Party, Problem, Term, TradeKey};

use crate::Notice;
use crate::matching::MatchState;
use crate::snapshot::queries::instructions::unknown;
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal};
use crate::state::schema::Timing;
use crate::state::second_role;

impl LedgerSnapshot<'_> {
    /// With when its party gave a second role, if that has [taken the last revision](second_role) and changed nothing.
    pub(crate) fn amendable(
        &self,
        party: &Party,
        key: &TradeKey,
    ) -> Answer<(MatchState, Option<Offset>)> {
        self.check_hosts(party)?;
        let match_state = MatchState::read(self.db, &(party.clone(), key.clone()))?;
        let mut match_state =
            match_state.filter(|it| !it.life.is_closure()).ok_or_else(|| unknown(party, key))?;
        match_state.check_is_the_partys_own()?;
        if !match_state.life.term.retries() {
            let rule = "Only an instruction with a settle-by time can be amended";
            return Err(Problem::new(Code::InvalidRequest, rule).into());
        }
        let MatchState { case, life, .. } = &mut match_state;
        let role_at = second_role::count_revision(self.db, case, life)?;
        Ok((match_state, role_at))
    }

    /// Whether the instruction is over, or will be with the attempt that is in flight.
    pub(crate) fn is_ending(&self, MatchState { life, .. }: &MatchState) -> bool {
        life.is_cancelling
            || life.term.end() <= self.offset
            || life.fate(self.offset).is_some_and(|it| it.is_final())
    }

    /// Refuses a new deadline that would end the instruction without a chance to settle.
    pub(crate) fn check_new_deadline(
        &self,
        party: &Party,
        key: &TradeKey,
        settle_by: Offset,
        amendment: &Amendment,
    ) -> Answer<()> {
        if settle_by <= self.offset {
            let what = "The new `settle_by` has passed. To end the instruction now, cancel it";
            return Err(Problem::new(Code::InvalidRequest, what).into());
        }
        Ok(self
            .check_new_deadline_of(self.instruction(party, key, &|_| false)?.controls, amendment)?)
    }

    /// It is urgent only if it takes consent back, or is for no call but for a lost history.
    pub(crate) fn amendment(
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
        // A new deadline takes its record along. If the node failed before it sent that, the others would go by the old one.
        let new_end = amendment.settle_by.filter(|it| *it != end);
        if let Some((side, new)) = side.as_ref().zip(new_end) {
            let timing = Timing::of(amendment.apply(controls), Offset::MAX);
            let term = Term::SettleBy(new);
            notices.extend(self.open_record(side, match_state, term, timing)?);
        }
        let shape = new_end.map(|_| self.cancellation_shape(match_state)).transpose()?;
        let subject = ("amendment", party, key, controls.revision);
        let whole = self.shaped_notices(notices, &shape.unwrap_or_default(), &subject, end)?;
        let restricts =
            amendment.hold == Some(true) || amendment.restriction(controls, end).is_some();
        match restricts || barrier.is_none() {
            true => self.withdrawal(whole, own),
            false => Ok(Withdrawal { whole, alone: None }),
        }
    }
}
