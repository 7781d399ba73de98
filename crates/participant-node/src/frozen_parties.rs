//! Finds out, for the alarm, whether a party here has yet to reopen its accounts after a resumed log.

use ledger::Party;
use participant::{CallError, LedgerSnapshot, Participant};
use stream::Ticket;

/// A node may host very many, and this runs between two batches.
const PARTIES_PER_LOOK: usize = 256;

/// A party that has reopened stays so until the next resumption. So the search goes on where it has stopped.
#[derive(Default)]
pub struct FrozenParties {
    /// The ticket, and the size of the directory, for which the search began.
    began_under: Option<(Ticket, usize)>,
    next: Option<Party>,
    is_over: bool,
    has_found: bool,
}

impl FrozenParties {
    pub fn alarm(&mut self, core: &Participant) -> Option<String> {
        let under = Some((core.context().ticket()?, core.context().directory.parties.len()));
        if under != self.began_under {
            *self = Self { began_under: under, has_found: self.has_found, ..Self::default() };
        }
        if !self.is_over
            && let Err(error) = self.search(core)
        {
            tracing::debug!(%error, "cannot tell now which parties have reopened their accounts");
        }
        self.has_found.then(|| {
            "the resumed log has frozen a party's accounts and instruments; make its lost freezes again, \
             and run `harbourline accounts reopen`"
                .to_owned()
        })
    }

    fn search(&mut self, core: &Participant) -> Result<(), CallError> {
        let db = core.state().snapshot();
        let snapshot = LedgerSnapshot::new(&*db, core.context())?;
        let (found, rest) = snapshot.awaiting_parties(self.next.as_ref(), PARTIES_PER_LOOK)?;
        self.has_found |= !found.is_empty();
        self.next = found.into_iter().next().or(rest);
        self.is_over = self.next.is_none();
        self.has_found &= !self.is_over;
        Ok(())
    }
}
