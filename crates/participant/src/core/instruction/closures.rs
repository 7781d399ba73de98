//! An id that was cancelled before anything had been given under it. Its record is the party's claim, as that of any
//! cancelled instruction is, so whatever comes later is refused and voted down alike. No client is shown it.

use ledger::{InstructionState, Offset, Term};
use store::StoreError;

use crate::Topic;
use crate::core::Step;
use crate::state::schema::{INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, TRADES};

impl Step<'_> {
    /// A coordination or a trade may have taken the id meanwhile, since those have other tags.
    pub(crate) fn file_closure(
        &mut self,
        case @ (party, key): &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        self.effects.touched.push(Topic::Trade(key.clone()));
        let trade = TRADES.get(&self.db, key)?;
        if INSTRUCTION_RECORDS.get(&self.db, case)?.is_none()
            && !trade
                .is_some_and(|it| it.is_conclusive() && it.has_party(party, &self.context.names))
        {
            let mut life = InstructionRecord::new(Term::SettleBy(now));
            (life.state, life.filed_at) = (InstructionState::Cancelled, now);
            INSTRUCTION_RECORDS.put(&mut self.db, case, &life);
        }
        Ok(())
    }
}
