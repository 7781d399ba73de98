//! Keeping the order of changes across a loss of the log.
//!
//! **Invariant: a retry of a lost change undoes nothing that followed that change.** Each replica keeps every change
//! among its retractions, and enters the lost ones in the resumed log before its member answers anybody. A retry that
//! has an id is then known by that. One that names a revision names an old one, since an instruction or an offer that
//! was lost too, and is given again, begins at the last that it had, and on hold if it was then.

use ledger::{Offset, Party};
use store::StoreError;

use crate::core::Step;
use crate::state::change_log::{Changeable, is_kept};
use crate::state::schema::MadeChange;

impl Step<'_> {
    pub(crate) fn record_change(
        &mut self,
        party: &Party,
        subject: Changeable,
        change: MadeChange,
    ) -> Result<(), StoreError> {
        if !is_kept(self.context) {
            return Ok(());
        }
        self.effects.note_change(party, subject, change, change.at);
        subject.note_amendment(&mut self.db, self.context, &change)
    }

    /// It is kept as any repetition is, which also shows a twin that the sender is at work.
    pub(crate) fn on_lost_change(
        &mut self,
        party: &Party,
        subject: Changeable,
        change: MadeChange,
        now: Offset,
    ) -> Result<(), StoreError> {
        self.effects.note_change(party, subject, change, now);
        subject.note_loss(&mut self.db, &change)
    }
}
