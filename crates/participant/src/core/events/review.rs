//! How an issuer's node finds and ends the payments that have become [void](events::is_void).
//!
//! **Invariant: every void payment ends,** and what is still owed of its line is filed afresh. Whatever can make one
//! void has the node read its open payments in pages, again and again until it finds none. It also does so whenever it
//! starts, so nothing here is stored. The core judges each of them anew.

use std::time::Duration;

use ledger::{LegKind, Offset, PaymentId, TradeKey};
use store::StoreError;
use stream::Submission;

use crate::core::Step;
use crate::state::schema::{INSTRUCTION_RECORDS, InstructionKey, LocalTrade, REDEMPTIONS};
use crate::{CallError, LedgerSnapshot, events};

/// Between two rounds. A void payment that has an attempt in flight is found in each.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Review {
    /// Nothing was void, or has become so, since the last round began.
    is_clean: bool,
    /// Where the round that is under way goes on.
    next: Option<InstructionKey>,
    rests_until: Offset,
}

impl Review {
    pub fn ask_for(&mut self) {
        self.is_clean = false;
    }

    /// When its next page may be read.
    pub fn due_at(&self) -> Offset {
        if self.is_clean && self.next.is_none() { Offset::MAX } else { self.rests_until }
    }

    pub fn read_page(
        &mut self,
        snapshot: &LedgerSnapshot,
    ) -> Result<Option<Submission>, StoreError> {
        if snapshot.offset() < self.due_at() {
            return Ok(None);
        }
        let (notice, next) = match snapshot.void_payments(self.next.as_ref()) {
            Ok(found) => found,
            Err(CallError::Problem(_)) => return Ok(None),
            Err(CallError::Store(error)) => return Err(error),
        };
        self.is_clean = (self.is_clean || self.next.is_none()) && notice.is_none();
        if next.is_none() {
            self.rests_until = snapshot.offset().plus(REST);
        }
        self.next = next;
        Ok(notice)
    }
}

impl Step<'_> {
    /// These have committed, and may have redeemed apart what a payment is to take.
    pub(crate) fn note_redemptions(
        &mut self,
        trades: &[LocalTrade],
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.first_maturity <= now {
            let others = trades.iter().filter(|it| !PaymentId::is(&it.key.id));
            for leg in others.flat_map(LocalTrade::legs).filter(|it| it.kind == LegKind::Redeem) {
                if REDEMPTIONS.get(&self.db, &leg.instrument)?.is_some() {
                    self.instructions.registers.review_payments();
                }
            }
        }
        Ok(())
    }

    /// It ends as if its time were up, which its holder's node is told.
    pub(super) fn end_void_payment(
        &mut self,
        key: &TradeKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (key.submitter.clone(), key.clone());
        if let Some(payment) = events::payment(&self.db, &case)?
            && events::is_void(&self.db, &case, payment)?
            && INSTRUCTION_RECORDS.get(&self.db, &case)?.is_some_and(|it| it.is_waiting(now))
        {
            self.on_time_up(&case, now)?;
        }
        Ok(())
    }
}
