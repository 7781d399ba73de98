//! A release that is out has the deadline of its time. If its party gives an earlier one, its record goes to the
//! issuers too, which then reserve nothing on its word after that. If the instruction expires, they are also told as
//! they are of a cancellation, since it may have ended sooner, or before they had room for that record.

use ledger::{InstructionState, Offset, Term};
use store::StoreError;

use crate::core::Step;
use crate::matching::MatchState;
use crate::state::schema::{FORMER_DEADLINES, InstructionKey, InstructionRecord};

impl Step<'_> {
    pub(super) fn note_shortening(
        &mut self,
        case: &InstructionKey,
        from: Offset,
    ) -> Result<(), StoreError> {
        if self.has_agreeing_ends() && FORMER_DEADLINES.get(&self.db, case)? < Some(from) {
            FORMER_DEADLINES.put(&mut self.db, case, &from);
        }
        Ok(())
    }

    /// For an instruction that is ending in this `state`.
    pub(super) fn void_release(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        state: InstructionState,
    ) -> Result<(), StoreError> {
        if life.control.as_ref().is_none_or(|it| it.first_deadline.is_none()) {
            return Ok(());
        }
        let Some(until) = FORMER_DEADLINES.get(&self.db, case)? else { return Ok(()) };
        FORMER_DEADLINES.delete(&mut self.db, case);
        let may_be_out = life.released.is_some() || life.lack.is_none();
        if may_be_out && matches!(state, InstructionState::Expired | InstructionState::OVERLOADED) {
            let own = MatchState::own_part(&self.db, case, life.clone())?;
            // Those that it names hear of its expiry.
            let named = own.named();
            let issuers = own.issuers(self.context);
            let issuers = issuers.filter(|it| named.iter().all(|named| *named != it)).collect();
            self.owe_cancellation(case, Term::SettleBy(until), &issuers);
        }
        Ok(())
    }
}
