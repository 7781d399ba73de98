//! How the nodes of a trade learn that all of its parties allow netting.
//!
//! A side that has opted in says so to the coordinator, with each allegement. Once all have, and the coordinator
//! has too, that tells the sides.
//!
//! **Invariant:** from format 6 on, no node names a trade to the netting agent before that word.

use ledger::{Offset, Party, TradeKey};
use store::StoreError;

use crate::core::Step;
use crate::state::schema::{
    ALLEGERS, INSTRUCTION_RECORDS, InstructionKey, NETTING_CONSENTS, NettingConsent,
};

impl Step<'_> {
    /// The side's own node notes that it has said so. The coordinator's keeps that as long as the allegement.
    pub(crate) fn on_opt_in(
        &mut self,
        from: &Party,
        key: &TradeKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        for party in [from, &key.submitter] {
            let case = (party.clone(), key.clone());
            let is_kept = match party == from {
                true => self.is_open_to_netting(&case)?,
                false => ALLEGERS.get(&self.db, &case)?.is_some_and(|it| it.contains(from)),
            };
            if is_kept {
                self.change_consent(&case, |it| _ = it.opted_in.insert(from.clone()))?;
                self.reconsider(&case, now)?;
            }
        }
        Ok(())
    }

    pub(super) fn on_all_opted_in(&mut self, case: &InstructionKey) -> Result<(), StoreError> {
        match self.is_open_to_netting(case)? {
            true => self.change_consent(case, |it| it.is_unanimous = true),
            false => Ok(()),
        }
    }

    fn is_open_to_netting(&self, case: &InstructionKey) -> Result<bool, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        Ok(life.is_some_and(|it| it.allows_netting() && !it.state.is_final()))
    }

    pub(super) fn change_consent(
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
