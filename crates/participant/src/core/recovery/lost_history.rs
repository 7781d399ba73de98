//! Accounting for an abandoned history: a member makes sure that nothing which it took back there counts again.
//!
//! Each replica keeps every retraction that it has reported to a client, on its disk and in the object store.
//! It repeats those (`retractions.rs`), and then gives its *account* in the log.
//! One that has lost both records, or that waits in vain for a twin's account, revokes every mandate
//! of its parties and cancels every open instruction, since any of them may have been taken back.
//!
//! **Invariant:** no replica votes until the history is *closed*, which is once the log has the accounts of all
//! the replicas, or word that everything has been withdrawn. If anything has been, none approves an earlier request.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::Offset;
use store::{Read, StoreError};
use stream::{Abandoned, Submission};

use crate::core::Step;
use crate::state::schema::LOST_HISTORIES;
use crate::{CallError, Context, LedgerSnapshot, Participant};

/// How long a replica that has read to the head waits for its twins' accounts, or for their next sign of work.
pub const TWINS_PATIENCE: Duration = Duration::from_secs(20);
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(250);
const MAX_HISTORIES_AT_ONCE: usize = 64;

impl Step<'_> {
    /// Without a `replica`, everything has been withdrawn.
    pub(crate) fn on_account(
        &mut self,
        ends: &[Offset],
        replica: Option<u8>,
        has_withdrawn: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let replica_count = self.context.replica_count();
        for end in ends.iter().take(MAX_HISTORIES_AT_ONCE).filter(|end| **end < now) {
            let mut accounts = LOST_HISTORIES.get(&self.db, end)?.unwrap_or_default();
            if accounts.is_closed {
                continue;
            }
            accounts.replicas.extend(replica);
            accounts.is_closed = replica.is_none() || accounts.replicas.len() >= replica_count;
            if has_withdrawn {
                accounts.fence = now;
            }
            LOST_HISTORIES.put(&mut self.db, end, &accounts);
        }
        Ok(())
    }
}

impl Participant {
    /// The node has read its twins' holds so many more times, a second or more apart. From the first call on, it
    /// gives up on a twin only after a look for each second of [`TWINS_PATIENCE`]: the log's time also passes
    /// while the node or the object store is paused.
    pub fn on_looks_at_twins(&mut self, count: u64) {
        self.repetitions.note_looks(count);
    }
}

/// One replica's part in closing the histories that the sequencer has listed.
pub struct Accounting {
    replica: u8,
    open: Vec<Abandoned>,
    /// Those of them for which the log lacks this replica's account.
    owed: Vec<Abandoned>,
    patience_ends_at: Option<Offset>,
    /// Those that have shown since the last review that they are on their way.
    pub busy_twins: BTreeSet<u8>,
    /// How often the node has looked for those since its patience began, if it does look.
    pub looks: Option<u64>,
    is_withdrawing_all: bool,
    send_at: Offset,
}

impl Accounting {
    pub fn new(replica: u8, open: Vec<Abandoned>) -> Self {
        let (owed, patience_ends_at, busy_twins, send_at) = Default::default();
        Self {
            replica,
            open,
            owed,
            patience_ends_at,
            busy_twins,
            looks: None,
            is_withdrawing_all: false,
            send_at,
        }
    }

    /// Forgets the histories that have been closed, and returns the latest of their fences.
    pub fn review(&mut self, db: &dyn Read) -> Result<Offset, StoreError> {
        let mut fence = Offset::ZERO;
        self.owed.clear();
        let busy_twins = std::mem::take(&mut self.busy_twins);
        for range in std::mem::take(&mut self.open) {
            let accounts = LOST_HISTORIES.get(db, &range.before)?.unwrap_or_default();
            if accounts.is_closed {
                fence = fence.max(accounts.fence);
                continue;
            }
            // One that has given its account is only waiting too.
            if !busy_twins.is_subset(&accounts.replicas) {
                self.patience_ends_at = None;
            }
            self.open.push(range);
            self.owed.extend((!accounts.replicas.contains(&self.replica)).then_some(range));
        }
        Ok(fence)
    }

    pub fn is_over(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether a retraction of that offset has yet to be made again. One between two ranges may be lost too,
    /// since a slow clock lets both branches of a fork use the same offsets.
    pub fn needs(&self, at: Offset) -> bool {
        let is_among_them =
            self.open.iter().any(|it| it.after < at) && self.open.iter().any(|it| at < it.before);
        is_among_them || (self.is_withdrawing_all && !self.is_over())
    }

    /// The log has a new retraction. No replica answers clients yet, so a twin is at work on its account.
    pub fn note_repetition(&mut self) {
        self.patience_ends_at = None;
    }

    /// True once, when it turns out that everything must be withdrawn. Its records are whole after `whole_after`.
    pub fn gives_up(&mut self, whole_after: Offset, now: Offset) -> bool {
        let has_gap = self.owed.iter().any(|range| range.after < whole_after);
        if self.patience_ends_at.is_none() {
            self.looks = self.looks.and(Some(0));
        }
        let is_twin_late = self.owed.is_empty()
            && *self.patience_ends_at.get_or_insert(now.plus(TWINS_PATIENCE)) <= now
            && self.looks.is_none_or(|it| it >= TWINS_PATIENCE.as_secs());
        (has_gap || is_twin_late) && !std::mem::replace(&mut self.is_withdrawing_all, true)
    }

    /// For a replica that has nothing left to repeat or to withdraw.
    pub fn account(
        &mut self,
        db: &dyn Read,
        context: &Context,
        has_withdrawn: bool,
        now: Offset,
    ) -> Result<Option<Submission>, StoreError> {
        let (ranges, replica) = match self.is_withdrawing_all {
            true => (&self.open, None),
            false => (&self.owed, Some(self.replica)),
        };
        if ranges.is_empty() || now < self.send_at {
            return Ok(None);
        }
        self.send_at = now.plus(SEND_AGAIN_AFTER);
        // A twin may have withdrawn it all before this replica looked.
        let has_withdrawn = has_withdrawn || self.is_withdrawing_all;
        let ends = ranges.iter().take(MAX_HISTORIES_AT_ONCE).map(|it| it.before).collect();
        match LedgerSnapshot::new(db, context)
            .and_then(|snapshot| snapshot.account(ends, replica, has_withdrawn))
        {
            Ok(account) => Ok(Some(account)),
            Err(CallError::Store(error)) => Err(error),
            Err(CallError::Problem(_)) => Ok(None),
        }
    }
}
