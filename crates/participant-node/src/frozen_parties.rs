//! Finds out, for the alarm, whether a party here has yet to reopen its accounts after a resumed log.

use std::thread::{self, JoinHandle};

use ledger::Party;
use participant::{CallError, LedgerSnapshot, Participant};
use stream::Ticket;

/// A node may host very many, and this runs between two batches. The rest are left to another thread.
const PARTIES_PER_LOOK: usize = 256;

/// A party that has reopened stays so until the next resumption. So the search goes on where it has stopped.
#[derive(Default)]
pub struct FrozenParties {
    /// The ticket, and the size of the directory, for which the search began.
    began_under: Option<(Ticket, usize)>,
    next: Option<Party>,
    is_over: bool,
    has_found: bool,
    /// It looks for the first among the rest, in a snapshot.
    rest: Option<JoinHandle<Result<Option<Party>, CallError>>>,
}

impl FrozenParties {
    pub fn alarm(&mut self, core: &Participant) -> Option<String> {
        let under = Some((core.context().ticket()?, core.context().directory.parties.len()));
        if let Err(error) = self.search(core, under) {
            tracing::debug!(%error, "cannot tell now which parties have reopened their accounts");
        }
        self.has_found.then(|| {
            "the resumed log has frozen a party's accounts and instruments; make its lost freezes again, \
             and run `harbourline accounts reopen`"
                .to_owned()
        })
    }

    fn search(
        &mut self,
        core: &Participant,
        under: Option<(Ticket, usize)>,
    ) -> Result<(), CallError> {
        // Also if the directory has grown meanwhile, as it may do for ever.
        if let Some(Ok(first)) = self.rest.take_if(|it| it.is_finished()).map(JoinHandle::join) {
            self.note(first?);
        }
        if self.rest.is_some() {
            return Ok(());
        }
        if under != self.began_under {
            (self.began_under, self.next, self.is_over) = (under, None, false);
        }
        if self.is_over {
            return Ok(());
        }
        let db = core.state().snapshot();
        let page = LedgerSnapshot::new(&*db, core.context())?
            .awaiting_parties(self.next.as_ref(), PARTIES_PER_LOOK)?;
        match page {
            (found, Some(rest)) if found.is_empty() => {
                let (context, next) = (core.context().clone(), Some(rest));
                self.next.clone_from(&next);
                let look = move || first_awaiting(&LedgerSnapshot::new(&*db, &context)?, next);
                // If there is no thread to be had, the next look goes on from here.
                self.rest = thread::Builder::new().name("frozen-parties".into()).spawn(look).ok();
            }
            (found, _) => self.note(found.into_iter().next()),
        }
        Ok(())
    }

    fn note(&mut self, first: Option<Party>) {
        (self.has_found, self.is_over) = (first.is_some(), first.is_none());
        self.next = first;
    }
}

fn first_awaiting(
    snapshot: &LedgerSnapshot,
    mut next: Option<Party>,
) -> Result<Option<Party>, CallError> {
    loop {
        let (found, rest) = snapshot.awaiting_parties(next.as_ref(), PARTIES_PER_LOOK)?;
        if !found.is_empty() || rest.is_none() {
            return Ok(found.into_iter().next());
        }
        next = rest;
    }
}
