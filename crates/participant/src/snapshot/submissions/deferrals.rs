//! The messages that keep a hold or an earlier deadline while format 4 is in force again, and make it once that is over.

use base::Bound;
use ledger::{Amendment, Offset};
use stream::Submission;

use crate::Notice;
use crate::matching::MatchState;
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal};
use crate::state::schema::{DEFERRALS, Deferral, InstructionKey};

const MAX_AT_ONCE: Bound = Bound::window(256, 1);

impl LedgerSnapshot<'_> {
    /// The notice that defers the amendment. `None` once the log has that.
    pub(crate) fn deferral(
        &self,
        case: &InstructionKey,
        amendment: Amendment,
    ) -> Answer<Option<Withdrawal>> {
        let earlier = DEFERRALS.get(self.db, case)?;
        if earlier == Some(Deferral::with(earlier, &amendment)) {
            return Ok(None);
        }
        let (party, key) = case.clone();
        let notice = Notice::Amendment { party, key, amendment, barrier: None };
        let whole =
            self.note_to_self(notice, &("deferral", case, amendment), Offset::MAX)?.urgent();
        Ok(Some(Withdrawal { whole, alone: None }))
    }

    /// The deferred amendments that the log can now take.
    pub(crate) fn due_deferrals(&self) -> Answer<Vec<Submission>> {
        let mut due = Vec::new();
        for row in DEFERRALS.with_prefix(self.db, &()) {
            if due.len() == MAX_AT_ONCE.get() || self.check_allows_controls().is_err() {
                break;
            }
            let (case, deferral) = row?;
            if self.offset < deferral.until
                && let Some(open) =
                    MatchState::read(self.db, &case)?.filter(|it| !self.is_ending(it))
            {
                let settle_by = Some(deferral.settle_by.min(open.life.term.end()));
                let owed = Amendment { settle_by, ..deferral.amendment() };
                due.push(self.amendment(&open, &owed, None)?.whole);
            }
        }
        Ok(due)
    }

    pub(crate) fn has_deferred_hold(&self, case: &InstructionKey) -> Answer<bool> {
        Ok(DEFERRALS.get(self.db, case)?.is_some_and(|it| it.is_held && it.stops(self.offset)))
    }

    /// Whether an attempt could only time out, and would lock the others' funds meanwhile.
    pub(crate) fn awaits_upgrade(&self, case: &InstructionKey) -> Answer<bool> {
        Ok(self.check_allows_controls().is_err()
            && DEFERRALS.get(self.db, case)?.is_some_and(|it| it.stops(self.offset)))
    }
}
