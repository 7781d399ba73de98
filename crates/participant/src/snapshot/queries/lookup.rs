//! Finding a party's trades by an id alone, without their submitters.

use ledger::{Code, InstructionStatus, Party, TradeId, TradeKey, TradeState, TradeStatus};

use crate::snapshot::{Answer, CallError, LedgerSnapshot};
use crate::state::schema::all_parties;

impl LedgerSnapshot<'_> {
    /// Each submitter under which the party has a trade or an instruction with this id.
    ///
    /// It takes a few point reads for each party of the registry. An index by id would instead cost
    /// every trade a write, for a question that only people ask.
    pub fn trades_by_id(
        &self,
        party: &Party,
        id: &TradeId,
    ) -> Answer<Vec<(Party, TradeStatus, Option<InstructionStatus>)>> {
        let mut found = Vec::new();
        for (submitter, _) in all_parties(self.db)? {
            let key = TradeKey { submitter, id: id.clone() };
            let trade = self.status(party, &key, None)?;
            let instruction = match self.instruction(party, &key, &|_| false) {
                Err(CallError::Problem(it)) if it.code == Code::UnknownInstruction => None,
                answer => Some(answer?),
            };
            if trade.state != TradeState::Unknown || instruction.is_some() {
                found.push((key.submitter, trade, instruction));
            }
        }
        Ok(found)
    }
}
