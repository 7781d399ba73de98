//! The limit on the contracts that an instruction issues.

use ledger::{Instruction, Leg};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::INSTRUCTION_RECORDS;

impl LedgerSnapshot<'_> {
    /// An instruction from before format 7 may have more, and its repeat must not be told that it was refused.
    pub(super) fn check_issues(&self, instruction: &Instruction) -> Answer<()> {
        let Err(problem) = instruction.legs.iter().try_for_each(Leg::check_instructed) else {
            return Ok(());
        };
        let case = (instruction.party.clone(), instruction.key.clone());
        match INSTRUCTION_RECORDS.get(self.db, &case)?.is_some_and(|it| it.side.is_some()) {
            true => Ok(()),
            false => Err(problem.into()),
        }
    }
}
