//! Holds and earlier deadlines that were lost together with the upgrade from format 4, which has neither.
//!
//! The node logs the amendment all the same, so that every replica has a row for it. That changes no other row and
//! no vote. Once the upgrade has been repeated, the node makes the amendment for good.
//!
//! **Invariant:** until then it sends no approval that the amendment would have ruled out. Such a request times out.

use std::collections::BTreeSet;

use base::version::Feature;
use ledger::{Amendment, Offset};
use store::{Read, StoreError};

use crate::core::Step;
use crate::state::schema::{
    DEFERRALS, Deferral, INSTRUCTION_RECORDS, InstructionKey, PendingRequest,
};
use crate::{Context, Participant};

impl Step<'_> {
    pub(crate) fn defer(
        &mut self,
        case: &InstructionKey,
        amendment: &Amendment,
        now: Offset,
    ) -> Result<(), StoreError> {
        let deferral = Deferral::with(DEFERRALS.get(&self.db, case)?, amendment);
        DEFERRALS.put(&mut self.db, case, &deferral);
        self.effects.note_restriction(case, deferral.amendment(), now);
        Ok(())
    }

    /// It follows each amendment.
    pub(crate) fn review_deferral(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        if let Some(deferral) = DEFERRALS.get(&self.db, case)?.filter(|it| now < it.until)
            && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)?
            && deferral.amendment().restriction(life.controls(), life.term.end()).is_none()
        {
            DEFERRALS.put(&mut self.db, case, &Deferral { until: now, ..deferral });
        }
        Ok(())
    }
}

impl Participant {
    /// The open instructions that only a deferral restricts. An earlier build would let them settle.
    pub fn deferred_instructions(&self) -> Result<Vec<InstructionKey>, StoreError> {
        let (db, mut found) = (self.state.snapshot(), Vec::new());
        for row in DEFERRALS.with_prefix(&*db, &()) {
            let (case, deferral) = row?;
            if deferral.until == Offset::MAX
                && INSTRUCTION_RECORDS.get(&*db, &case)?.is_some_and(|it| !it.state.is_final())
            {
                found.push(case);
            }
        }
        Ok(found)
    }
}

/// The requests that must get no approval. `None` if there is no deferral, and can be none from now on.
pub fn stopped_requests<'a>(
    db: &dyn Read,
    context: &Context,
    pending: impl Iterator<Item = &'a PendingRequest>,
) -> Result<Option<BTreeSet<Offset>>, StoreError> {
    let mut stopped = BTreeSet::new();
    if DEFERRALS.with_prefix(db, &()).next().transpose()?.is_none() {
        return Ok((!context.protocol().allows(Feature::Controls)).then_some(stopped));
    }
    for (at, trade) in pending.filter_map(|it| Some((it.requested_at, it.trade.as_ref()?))) {
        for party in trade.hosted_parties(context) {
            let deferral = DEFERRALS.get(db, &(party, trade.key.clone()))?;
            stopped.extend(deferral.is_some_and(|it| it.stops(at)).then_some(at));
        }
    }
    Ok(Some(stopped))
}
