//! What is kept of an offer's change for later calls.

use ledger::Offset;
use store::StoreError;

use crate::core::Step;
use crate::offer_notice::OfferChange;
use crate::state::change_log::{Changeable, ONLY_TO_CANCEL};
use crate::state::schema::{MadeChange, OfferRecord};

impl Step<'_> {
    /// The `record` is from before the change.
    pub(super) fn record_offer_change(
        &mut self,
        record @ OfferRecord { offer, .. }: &OfferRecord,
        change: OfferChange,
        sets_deadline: bool,
        mut nonce: Option<u64>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let subject = Changeable::offer(&offer.terms.party, &offer.reference);
        let (revision, is_held) = (change.controls.revision, change.controls.is_held);
        let cancels = change.is_cancel_requested && !record.is_cancel_requested;
        let withdraws = record.is_cancel_requested && !change.is_cancel_requested;

        let is_only_to_cancel = nonce.take_if(|it| *it == ONLY_TO_CANCEL).is_some();
        let had_no_own_hold = !offer.controls.is_held
            || subject.held_to_cancel_at(&self.db)? == Some(offer.controls.revision);
        // If a lost change was meant as a hold, its repetition has put that on.
        let lost = subject.lost_changes(&self.db)?.made_at;
        let adds_no_hold = cancels || nonce.is_some_and(|it| lost.contains_key(&it));
        if is_only_to_cancel || is_held && had_no_own_hold && adds_no_hold && nonce.is_some() {
            subject.note_held_to_cancel(&mut self.db, self.context, revision);
        }

        if let Some(nonce) = nonce {
            subject.note_span(&mut self.db, self.context, nonce, (record.made_at, now))?;
        }
        let holds = is_held && !withdraws;
        let made =
            MadeChange { at: now, revision, nonce, holds, sets_deadline, leaves_held: is_held };
        subject.note_amendment(&mut self.db, self.context, &made)
    }
}
