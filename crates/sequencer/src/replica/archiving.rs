//! When segments go to the archive, leave the replica, and leave the archive.
//!
//! **Invariant.** A replica lets go of a segment only after seeing it in the archive for itself, and
//! what it cannot let go of is bounded, because work is refused beyond the bound. A segment stays on
//! disk until its tags are out of their window, so that a restart finds them all.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stream::{MemberId, ONCE_WINDOW, Timestamp};

use super::history::History;
use crate::archive::Job;
use crate::entry::Checkpoint;
use crate::{Output, Retention, Write};

const RETRY: Duration = Duration::from_millis(250);
const PRUNE_EVERY: Duration = Duration::from_secs(1);

/// How much is waiting for the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    Clear,
    /// Work that has begun may finish, but none may start.
    High,
    /// Only time is sequenced.
    Full,
    /// Only a follower that alone cannot reach the store gets here. It takes no more entries.
    Overflowing,
}

pub struct Archiving {
    retention: Retention,
    archived_through: Timestamp,
    /// `None` while a job is out.
    store_at: Option<Duration>,
    prune_at: Option<Duration>,
    pub problem: Option<String>,
    /// The ends of the segments that have left memory but not the disk.
    on_disk_only: VecDeque<Checkpoint>,
    /// Not replicated: a leader that knows less only deletes less.
    backups: BTreeMap<MemberId, Timestamp>,
}

impl Archiving {
    pub fn new(retention: Retention) -> Self {
        Self {
            retention,
            archived_through: Timestamp::ZERO,
            store_at: Some(Duration::ZERO),
            prune_at: Some(Duration::ZERO),
            problem: None,
            on_disk_only: VecDeque::new(),
            backups: BTreeMap::new(),
        }
    }

    pub fn backed_up(&mut self, member: MemberId, through: Timestamp) {
        let known = self.backups.entry(member).or_default();
        *known = through.max(*known);
    }

    pub fn backlog(&self, history: &History) -> Backlog {
        let Retention { local_bytes, backlog_bytes: limit, .. } = self.retention;
        match history.closed_weight().saturating_sub(local_bytes) {
            weight if weight <= limit => Backlog::Clear,
            weight if weight - limit <= limit / 4 => Backlog::High,
            // Well clear of what a leader can add after it has stopped, in flight or as time.
            weight if weight - limit <= limit / 2 + (32 << 20) => Backlog::Full,
            _ => Backlog::Overflowing,
        }
    }

    /// A snapshot has replaced all that was on the disk.
    pub fn restarted(&mut self) {
        self.on_disk_only.clear();
    }

    pub fn stored(&mut self, now: Duration, through: Result<Timestamp, String>) {
        self.store_at = Some(if through.is_ok() { now } else { now + RETRY });
        self.archived_through = *through.as_ref().unwrap_or(&self.archived_through);
        self.problem = through.err();
    }

    pub fn pruned(&mut self, now: Duration) {
        self.prune_at = Some(now + PRUNE_EVERY);
    }

    /// Returns the new start of `history`, if it has moved.
    pub fn advance(
        &mut self,
        now: Duration,
        is_leader: bool,
        history: &mut History,
        outputs: &mut Vec<Output>,
    ) -> Option<Checkpoint> {
        let has_excess = |history: &History| history.closed_weight() > self.retention.local_bytes;
        let mut moved = None;
        while has_excess(history) && history.closed[0].through().offset <= self.archived_through {
            history.forget_oldest_segment();
            moved = Some(history.start());
            self.on_disk_only.push_back(history.start());
        }

        let is_old = |end: &Checkpoint| end.offset().plus(ONCE_WINDOW) < history.offset();
        let old = self.on_disk_only.partition_point(is_old);
        if let Some(end) = self.on_disk_only.drain(..old).next_back() {
            outputs.push(Output::Write(Write {
                discard: Some(history.base_at(end).into()),
                ..Write::default()
            }));
        }

        // A follower waits until it needs the room, by when it finds the leader's upload in place.
        let stored =
            history.closed.partition_point(|it| it.through().offset <= self.archived_through);
        if let Some(segment) = history.closed.get(stored)
            && (is_leader || has_excess(history))
            && self.store_at.take_if(|at| now >= *at).is_some()
        {
            outputs.push(Output::Archive(Job::Store(segment.clone())));
        }

        let has_archive = self.archived_through > Timestamp::ZERO;
        if is_leader && has_archive && self.prune_at.take_if(|at| now >= *at).is_some() {
            let older_than =
                history.offset().minus(Duration::from_millis(self.retention.archive_ms));
            outputs.push(Output::Archive(Job::Prune { backups: self.backups.clone(), older_than }));
        }
        moved
    }
}
