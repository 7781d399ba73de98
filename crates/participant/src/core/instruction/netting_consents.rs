//! How the nodes of a trade learn that all of its parties allow netting.
//!
//! A side that has opted in says so to the coordinator, in its record. Once all have, and the coordinator
//! has too, that tells the sides.
//!
//! **Invariant:** from format 6 on, no node names a trade to the netting agent before that word.

use store::StoreError;

use crate::core::Step;
use crate::state::schema::{INSTRUCTION_RECORDS, InstructionKey, NETTING_CONSENTS, NettingConsent};

impl Step<'_> {
    pub(super) fn on_all_opted_in(&mut self, case: &InstructionKey) -> Result<(), StoreError> {
        match self.is_open_to_netting(case)? {
            true => self.change_consent(case, |it| it.is_unanimous = true),
            false => Ok(()),
        }
    }

    pub(crate) fn is_open_to_netting(&self, case: &InstructionKey) -> Result<bool, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        Ok(life.is_some_and(|it| it.allows_netting() && !it.state.is_final()))
    }

    pub(crate) fn change_consent(
        &mut self,
        case: &InstructionKey,
        change: impl FnOnce(&mut NettingConsent),
    ) -> Result<(), StoreError> {
        let before = NETTING_CONSENTS.get(&self.db, case)?.unwrap_or_default();
        let mut after = before.clone();
        change(&mut after);
        match after == NettingConsent::default() {
            _ if after == before => {}
            true => NETTING_CONSENTS.delete(&mut self.db, case),
            false => NETTING_CONSENTS.put(&mut self.db, case, &after),
        }
        Ok(())
    }
}
