//! The batches that a participant's core has decided, and of which its calls and streams have yet to hear.
//!
//! Calls and reads go on meanwhile, as on a busy node, and so meet rows that are behind the core.

use std::collections::BTreeSet;

use ledger::Offset;
use participant::{LedgerSnapshot, Participant, Topic, Unbooked};
use store::StoreError;
use stream::Batch;

use crate::environment::{Checked, require};

pub struct Unannounced {
    /// Where the last announced batch ended, and then each later one, with the accounts that had been opened by then.
    ends: Vec<(Offset, usize)>,
    unbooked: Vec<Unbooked>,
    touched: BTreeSet<Topic>,
    has_envelopes: bool,
}

impl Unannounced {
    pub fn new(core: &Participant) -> Self {
        let (unbooked, touched) = Default::default();
        Self { ends: vec![end_of(core)], unbooked, touched, has_envelopes: false }
    }

    /// For the batch that the core has just applied.
    pub fn push(
        &mut self,
        core: &Participant,
        batch: &Batch,
        touched: Vec<Topic>,
        unbooked: Option<Unbooked>,
    ) -> Checked {
        self.ends.push(end_of(core));
        self.unbooked.extend(unbooked);
        self.touched.extend(touched);
        self.has_envelopes |= !batch.deliveries.is_empty();
        self.check_shown(core)
    }

    /// Books them all, and returns what they have touched.
    pub fn finish(
        &mut self,
        core: &Participant,
        is_whole: bool,
    ) -> Checked<Result<Vec<Topic>, StoreError>> {
        let Self { ends, unbooked, mut touched, has_envelopes } =
            std::mem::replace(self, Self::new(core));
        for batch in unbooked {
            match batch.finish() {
                Ok(booked) => touched.extend(booked),
                Err(error) => return Ok(Err(error)),
            }
        }
        let touched = Vec::from_iter(touched);
        if is_whole && (has_envelopes || !touched.is_empty()) {
            super::merged_streams::check(core, ends[0].0, &touched)?;
        }
        self.check_shown(core).map(|()| Ok(touched))
    }

    /// Bugs 7403 and 8200. A read waits for the offset that is shown, and a call goes by the count.
    fn check_shown(&self, core: &Participant) -> Checked {
        let (shown, (rows, context)) = (core.state().shown(), core.state().view());
        // A store that cannot be read just now is the business of other checks.
        let Ok(readable) = LedgerSnapshot::new(&*rows, &context).map(|it| it.offset()) else {
            return Ok(());
        };
        require!(
            shown.through == readable && self.ends.contains(&(readable, shown.accounts_opened)),
            "{} claims {shown:?}, but its rows reach {readable}, among the batches {:?}",
            context.me(),
            self.ends
        );
        Ok(())
    }
}

fn end_of(core: &Participant) -> (Offset, usize) {
    (core.position().offset, core.context().accounts_opened)
}
