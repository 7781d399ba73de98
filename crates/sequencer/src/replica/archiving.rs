//! Tiered storage: when segments go to the archive, leave the replica, and leave the archive.
//!
//! **Invariant.** A replica lets go of a segment only after seeing it in the archive for itself, and
//! what it cannot let go of is bounded, because work is refused beyond the bound. A segment stays on
//! disk until its tags are out of their window, so that a restart finds them all, or until a new base has them.
//!
//! Within [`Retention::spare_bytes`] it also keeps the segments that some member's backup does not
//! cover yet. If the object store is then lost, it uploads them again to the one that replaces it.
//! Beyond that it keeps only the envelopes that are still needed: see [`crate::hinted_handoff`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use base::Bound;
use shell::Alarm;
use stream::{MemberId, ONCE_WINDOW, Promise, Timestamp};

use super::archive_budget::ArchiveBudget;
use super::history::History;
use super::list;
use super::paging::READ_AHEAD;
use super::refill::Refill;
use crate::archive::{Backups, Findings, PrunedThrough, Pruning, Review, Stored, Task, is_covered};
use crate::consensus::StoreAccess;
use crate::entry::{Boundary, Checkpoint};
use crate::replica::flow_control::shares::Shares;
use crate::{Output, Retention, Write};

const RETRY: Duration = Duration::from_millis(250);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// These share the round trips that check the object store's label.
const MAX_STORED_AT_ONCE: Bound = Bound::window(32, 4);
/// How long a replica waits for another to upload a segment. If all three uploaded whenever the
/// store fell behind, it would fall further behind.
const FOLLOWERS_PATIENCE: Duration = Duration::from_secs(3);
/// A busy log fills [`Retention::spare_bytes`] before members' next backups are due. So segments that
/// the disk has to hold anyway may take up this many times as much.
const YOUNG_SPARE_FACTOR: usize = 8;

/// Members say within this time that their disks have a segment, and the leader passes that on. To let go of it sooner would
/// copy every envelope out of it, even if their backups cover them.
const SYNCS_ARE_HEARD_IN: Duration = Duration::from_secs(3);

/// A segment is overdue once it is this many times [`Retention::archive_ms`] old, by default a quarter
/// of an hour, and never before it is [`LEAST_OVERDUE_AGE`] old.
const OVERDUE_FACTOR: u32 = 15;
const LEAST_OVERDUE_AGE: Duration = Duration::from_secs(15);
/// Once a segment has been overdue for as long again, and is at least this old, what is still needed of
/// it is kept apart. A member that is back sooner costs no copying.
const LEAST_AGE_KEPT_APART: Duration = Duration::from_secs(120);

/// The store is taken to hang once a review has been out for so long, or three times as long if the
/// review also prunes. It is taken to be well only if reviews take a tenth of this.
const REVIEW_HANGS_AFTER: Duration = Duration::from_secs(10);

/// A backlog of this size is allowed whatever is known of the disk, and is large enough to judge the object store by.
const ORDINARY_BACKLOG: usize = 1 << 30;
/// The outlines of so many entries take up about a gigabyte of memory.
const MAX_BACKLOG_ENTRIES: u64 = 4 << 20;
/// The pace of the log is taken over this long.
const PACE_OVER: Duration = Duration::from_secs(60);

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

/// What a replica has to do for the archive at present.
#[derive(Clone, Copy)]
pub struct Duties {
    /// Until its log has been held against the object store, it neither uploads nor prunes.
    pub may_archive: bool,
    /// What it has applied beyond this may yet be replaced.
    pub decided_through: Timestamp,
    /// The leader prunes, and looks for each segment as soon as it is closed.
    pub is_leader: bool,
    /// See [`crate::replica::delivery::delegation`].
    pub is_uploader: bool,
    /// Its writes fail. If most disks are full, the log's time stands still and no backup is heard of,
    /// so it waits for neither.
    pub must_free_disk: bool,
}

pub struct Archiving {
    retention: Retention,
    pub budget: ArchiveBudget,
    /// As of the last poll. Only the leader's view of the budget refuses anything.
    is_leader: bool,
    /// Of the object store's label. All that is known of the archive was learned under it.
    serial: Option<u64>,
    archived_through: Timestamp,
    /// The archive has a checkpoint here or later, from which the log could go on.
    pub checkpointed_through: Timestamp,
    /// It is as the last pruning found it, but empty unless the replica `has_caught_up`.
    pub pruned_through: PrunedThrough,
    /// Since it began to lead, it has once seen all of its segments in the archive. Until then it may name
    /// an end of the archive that is earlier than the members' anchors.
    has_caught_up: bool,
    /// Of the segments in memory that are archived.
    archived_weight: usize,
    /// This replica may have the only copy of the log up to here, as the store was replaced then.
    replaced_at: Timestamp,
    /// `None` while a job is out.
    store_at: Option<Duration>,
    review_at: Option<Duration>,
    /// When the latest review began, and whether it prunes.
    review_began: (Duration, bool),
    last_review_took: Duration,
    /// It doubles with each success, and begins again at one after a failure, since uploads that
    /// share a slow line may all run out of time.
    stored_at_once: usize,
    /// Since when the next segment has been looked for in vain.
    missing_since: Option<Duration>,
    /// The latest upload left out segments that were due, as it had to page them in.
    is_cut_short: bool,
    store_problem: Option<String>,
    /// Why the last review did not find the ledger's own store.
    absence: Option<String>,
    /// Of the last pruning, or why it failed.
    findings: Result<Findings, String>,
    /// See [`Review::unreadable`].
    unreadable: Option<String>,
    /// The ends of the segments that have left memory but not the disk.
    on_disk_only: VecDeque<(Checkpoint, Arc<Boundary>)>,
    /// Where the segments in memory began for the latest store, and for the latest review.
    store_began_from: Timestamp,
    review_began_from: Timestamp,
    /// A job that knew them to begin here has succeeded, so under any label that it meets from now on,
    /// this process marks at least this far. The disk claims no more, or a start could refuse the store.
    marked_through: Timestamp,
    /// Not replicated: a leader that knows less only deletes less.
    promises: BTreeMap<MemberId, Promise>,
    /// Backups cover every envelope up to here. The leader works it out, and tells the others.
    pub covered_through: Timestamp,
    /// Where the last closed segment ends, and how far a [skip](Task::Skip) could have gone when it closed. The backups
    /// that allowed that lie within the log up to that end, which later ones may not.
    last_end: (Timestamp, Option<Timestamp>),
    pub refill: Refill,
    /// On the log's disk.
    pub free_bytes: u64,
}

impl Archiving {
    pub fn new(retention: Retention) -> Self {
        Self {
            retention,
            budget: ArchiveBudget::new(retention.archive_bytes),
            is_leader: false,
            serial: None,
            archived_through: Timestamp::ZERO,
            checkpointed_through: Timestamp::ZERO,
            pruned_through: PrunedThrough::default(),
            has_caught_up: false,
            archived_weight: 0,
            replaced_at: Timestamp::ZERO,
            store_at: Some(Duration::ZERO),
            review_at: Some(Duration::ZERO),
            review_began: (Duration::ZERO, false),
            last_review_took: Duration::ZERO,
            stored_at_once: 1,
            missing_since: None,
            is_cut_short: false,
            store_problem: None,
            absence: None,
            findings: Ok(Findings::default()),
            unreadable: None,
            on_disk_only: VecDeque::new(),
            store_began_from: Timestamp::ZERO,
            review_began_from: Timestamp::ZERO,
            marked_through: Timestamp::ZERO,
            promises: BTreeMap::new(),
            covered_through: Timestamp::ZERO,
            last_end: Default::default(),
            refill: Refill::default(),
            free_bytes: 0,
        }
    }

    /// The latest word counts, so that a member can take a promise back. One that is made while the
    /// ledger's store is absent may rest on whatever has taken its place.
    pub fn backed_up(&mut self, member: MemberId, promise: Promise) {
        if self.absence.is_none() {
            self.promises.insert(member, promise);
        }
    }

    /// The backlog beyond which new work is refused. The disk must have room for half as much again.
    fn limit(&self, history: &History) -> usize {
        let weight = self.backlog_weight(history) as u64;
        let entries = history.applied_index.saturating_sub(history.start().id.index).max(1);
        let by_disk = weight.saturating_add(self.free_bytes) / 5 * 3;
        let by_memory = (history.closed_weight() as u64 / entries) * MAX_BACKLOG_ENTRIES;
        (by_disk.min(by_memory) as usize).max(ORDINARY_BACKLOG).min(self.retention.backlog_bytes)
    }

    /// For how long new work can still be taken if nothing is archived, in words.
    fn time_left(&self, history: &History) -> String {
        let since = history.segment_after(history.offset().minus(PACE_OVER)).after().stamp;
        let (span, weight) =
            (history.offset().since(since.position.offset), self.backlog_weight(history));
        let bytes_per_s = history.head.sequenced_bytes.saturating_sub(since.sequenced_bytes)
            / span.as_secs().max(1);
        let room = self.limit(history).saturating_sub(weight) as u64;
        let left = match room / bytes_per_s.max(1) {
            _ if room == 0 => return format!("{} MB wait, so new work is refused", weight >> 20),
            seconds @ ..120 => format!("{seconds} seconds"),
            seconds @ ..7_200 => format!("{} minutes", seconds / 60),
            seconds @ ..172_800 => format!("{} hours", seconds / 3600),
            _ => "two days or more".to_owned(),
        };
        format!("{} MB wait, and at the present pace there is room for {left}", weight >> 20)
    }

    pub fn backlog(&self, history: &History) -> Backlog {
        let limit = self.limit(history);
        match self.backlog_weight(history) {
            weight if weight <= limit => Backlog::Clear,
            weight if weight - limit <= limit / 4 => Backlog::High,
            // Well clear of what a leader can add after it has stopped, in flight or as time.
            weight if weight - limit <= limit / 2 + (32 << 20) => Backlog::Full,
            _ => Backlog::Overflowing,
        }
    }

    /// What a leader must keep out of the log, for the backlog's sake or for the budget's.
    pub fn restraint(&self, history: &History) -> Backlog {
        let by_budget = if self.budget.is_refusing() { Backlog::High } else { Backlog::Clear };
        self.backlog(history).max(by_budget)
    }

    /// What it waits for while its [restraint](Self::restraint) is on, in words.
    pub fn waiting_for(&self, history: &History) -> Option<String> {
        if self.restraint(history) == Backlog::Clear {
            return None;
        }
        match self.budget.alarm().filter(|_| self.budget.is_refusing()) {
            Some(alarm) if self.is_leader => Some(format!("room in the archive ({alarm})")),
            _ => (self.backlog(history) > Backlog::Clear).then(|| {
                let problem = self.problem().unwrap_or("it is too slow");
                format!("the object store to take old segments ({problem})")
            }),
        }
    }

    /// `None` unless the object store is working, and far behind. No member is to blame for its absence.
    pub fn shares<'a>(&self, history: &'a History) -> Option<Shares<'a>> {
        let (local_bytes, backlog_bytes) = (self.retention.local_bytes, self.limit(history));
        let is_slow = self.backlog_weight(history) > backlog_bytes / 4 && self.problem().is_none();
        is_slow.then(|| Shares {
            archived: history.written_through(self.archived_through),
            closed_weight: history.closed_weight() - self.archived_weight,
            local_bytes,
            backlog_bytes,
        })
    }

    fn backlog_weight(&self, history: &History) -> usize {
        (history.closed_weight() - self.archived_weight).saturating_sub(self.retention.local_bytes)
    }

    /// It goes by what every replica tries, which is to review the store and to clear its backlog. A
    /// failed upload says nothing, since a follower that had to upload might fail as well.
    pub fn access(&self, now: Duration, history: &History) -> StoreAccess {
        let (weight, limit) =
            (self.backlog_weight(history), self.retention.backlog_bytes.min(ORDINARY_BACKLOG));
        let (began, prunes) = self.review_began;
        let out_for = self.review_at.map_or(now.saturating_sub(began), |_| Duration::ZERO);
        let hangs = out_for >= REVIEW_HANGS_AFTER * if prunes { 3 } else { 1 };
        let is_quick = out_for.max(self.last_review_took) < REVIEW_HANGS_AFTER / 10;
        if self.backlog(history) == Backlog::Overflowing {
            StoreAccess::Overflowing
        } else if self.absence.is_some() || hangs || weight > limit / 2 {
            StoreAccess::Lost
        } else if self.is_store_present()
            && self.problem().is_none()
            && is_quick
            && weight <= limit / 8
        {
            StoreAccess::Good
        } else {
            StoreAccess::Doubtful
        }
    }

    /// How long ago, in the log's time, the oldest segment was closed that has yet to be archived.
    pub fn longest_wait(&self, history: &History) -> Duration {
        let stored =
            history.closed.partition_point(|it| it.through().offset <= self.archived_through);
        let oldest = history.closed.get(stored);
        oldest.map_or(Duration::ZERO, |segment| history.offset().since(segment.through().offset))
    }

    /// Why segments cannot be archived at present.
    pub fn problem(&self) -> Option<&str> {
        self.absence.as_deref().or(self.store_problem.as_deref())
    }

    /// Whether the log up to `time` has yet to be archived.
    pub fn is_storing(&self, time: Timestamp) -> bool {
        self.archived_through < time
    }

    pub fn is_store_present(&self) -> bool {
        self.serial.is_some() && self.absence.is_none()
    }

    /// It is there, and takes no segment.
    fn is_store_full(&self) -> bool {
        self.store_problem.is_some() && self.is_store_present()
    }

    /// See [`Refill::is_awaited`]. An object that cannot be read has an alarm of its own, and may never be.
    pub fn awaits_refill(&mut self, history: &History, last_index: u64) -> bool {
        !self.has_unreadable_object()
            && self.refill.is_awaited(self.retention.spare_bytes, history, last_index)
    }

    pub fn has_unreadable_object(&self) -> bool {
        self.is_store_present() && self.unreadable.is_some()
    }

    pub fn alarms(&self, history: &History) -> impl Iterator<Item = (Alarm, String)> {
        let failing = match (self.problem(), &self.findings) {
            (Some(problem), _) => Some(format!(
                "old segments are not being archived ({problem}); {}",
                self.time_left(history)
            )),
            _ if self.backlog_weight(history) > ORDINARY_BACKLOG / 2 => {
                Some(format!("the archive is far behind the log; {}", self.time_left(history)))
            }
            (None, Err(problem)) => Some(format!("the archive is not being pruned ({problem})")),
            (None, Ok(findings)) => findings
                .is_overdue
                .then(|| "the archive is being pruned more slowly than it grows".to_owned()),
        };
        let findings = self.findings.as_ref().ok();
        let held = findings.and_then(|it| list(&it.holding)).map(|members| {
            format!("the archive keeps old envelopes until a backup is reported by {members}")
        });
        let gap = findings.and_then(|it| list(&it.exposed)).map(|members| {
            format!("the archive has lost envelopes that no backup is known to cover, of {members}")
        });
        let alarms = [
            (Alarm::ArchiveFailing, failing.or_else(|| self.unreadable.clone())),
            (Alarm::ArchiveFilling, self.budget.alarm().filter(|_| self.is_leader)),
            (Alarm::ArchiveGap, gap),
            (Alarm::PruningHeld, held),
        ];
        alarms.into_iter().filter_map(|(alarm, what)| Some((alarm, what?)))
    }

    /// A snapshot has replaced all that was on the disk.
    pub fn restarted(&mut self, history: &History) {
        self.on_disk_only.clear();
        self.refill = Refill::default();
        self.checkpointed_through = Timestamp::ZERO;
        self.set_archived(history.start().offset(), history);
    }

    pub fn stored(&mut self, now: Duration, stored: Result<Stored, String>, history: &History) {
        if stored.is_ok() {
            self.marked_through = self.marked_through.max(self.store_began_from);
        }
        match stored {
            Ok(Stored { serial, through: Some(through), has_checkpoint }) => {
                self.store_at = Some(now);
                self.missing_since.take_if(|_| !self.is_cut_short);
                self.stored_at_once = MAX_STORED_AT_ONCE.get().min(2 * self.stored_at_once);
                if self.serial == Some(serial) {
                    let before = self.archived_weight;
                    self.set_archived(through, history);
                    self.budget.note_archived(self.archived_weight.saturating_sub(before) as u64);
                    if has_checkpoint {
                        self.checkpointed_through = through;
                    }
                }
            }
            Ok(Stored { through: None, .. }) => {
                self.store_at = Some(now + RETRY);
                self.missing_since.get_or_insert(now);
            }
            Err(_) => (self.store_at, self.stored_at_once) = (Some(now + RETRY), 1),
        }
        self.store_problem = stored.err();
    }

    pub fn reviewed(&mut self, now: Duration, review: Result<Review, String>, history: &History) {
        self.review_at = Some(now + if review.is_ok() { REVIEW_EVERY } else { RETRY });
        self.last_review_took = now.saturating_sub(self.review_began.0);
        self.absence = review.as_ref().err().cloned();
        let Ok(Review { serial, findings, unreadable }) = review else {
            return self.promises.clear();
        };
        self.marked_through = self.marked_through.max(self.review_began_from);
        if findings.as_ref().is_ok_and(|it| it.has_more) {
            self.review_at = Some(now);
        }
        if let (Ok(findings), true) = (&findings, self.has_caught_up) {
            self.pruned_through.clone_from(&findings.pruned_through);
        }
        (self.findings, self.unreadable) = (findings, unreadable);
        let earlier = self.serial.replace(serial);
        if earlier != Some(serial) {
            self.review_at = Some(now);
            self.set_archived(history.start().offset(), history);
            self.replaced_at = history.offset();
            self.checkpointed_through = Timestamp::ZERO;
            self.promises.retain(|_, _| earlier.is_none());
        }
    }

    fn set_archived(&mut self, through: Timestamp, history: &History) {
        // A job may end after the history has gone back to its start, to be applied again.
        let through = through.min(history.open.after().offset());
        let archived = history.closed.iter().take_while(|it| it.through().offset <= through);
        self.archived_weight = archived.map(|segment| segment.weight()).sum();
        self.archived_through = through;
    }

    /// Returns the new start of `history`, if it has moved.
    pub fn advance(
        &mut self,
        now: Duration,
        duties: Duties,
        history: &mut History,
        outputs: &mut Vec<Output>,
    ) -> Option<Checkpoint> {
        self.is_leader = duties.is_leader;
        if !duties.is_leader || self.checkpointed_through == Timestamp::ZERO {
            if std::mem::take(&mut self.has_caught_up) {
                self.pruned_through = PrunedThrough::default();
            }
        } else if self.checkpointed_through >= history.open.after().offset() {
            self.has_caught_up = true;
        }

        if self.last_end.0 != history.open.boundary().at {
            self.last_end = (history.open.boundary().at, self.covered_end(history));
        }

        let mut moved = None;
        // Copying takes milliseconds, so it is done for one segment in a turn.
        let mut has_copied = false;
        while !has_copied && self.may_forget_oldest(duties, history) {
            self.archived_weight -= history.closed[0].weight();
            if self.retention.spare_bytes > 0 && history.spare.needs_any_of(&history.closed[0]) {
                history.spare.keep_from(&history.closed[0]);
                has_copied = true;
            }
            // Released members leave half of the room to the others.
            if history.spare.has_at_least(self.retention.spare_bytes / 2, history.policy.released())
            {
                for member in history.policy.released() {
                    history.spare.release(member, history.closed[0].through().offset);
                }
            }
            history.forget_oldest_segment();
            moved = Some(history.start());
            self.on_disk_only.push_back((history.start(), history.boundary().clone()));
        }

        let is_old = |(end, _): &(Checkpoint, _)| end.offset().plus(ONCE_WINDOW) < history.offset();
        let marked = self.on_disk_only.partition_point(|it| it.0.offset() <= self.marked_through);
        let old = self.on_disk_only.partition_point(is_old).min(marked);
        let has_tags = duties.must_free_disk && old < marked;
        let old = if has_tags { marked } else { old };
        if let Some((end, boundary)) = self.on_disk_only.drain(..old).next_back() {
            outputs.push(Output::Write(Write {
                discard: Some(history.base_at(end, &boundary).into()),
                rewrites_base: has_tags,
                rewrites_spare: std::mem::take(&mut self.refill.has_mended),
                ..Write::default()
            }));
        }

        let may_prune =
            duties.is_leader && duties.may_archive && history.offset() <= duties.decided_through;
        let tasks = [
            duties.may_archive.then(|| self.store(now, duties, history)).flatten(),
            self.review(now, may_prune, history),
            self.budget.measure(now),
            self.refill.next_read(now, self.retention.spare_bytes, history),
        ];
        for task in tasks.into_iter().flatten() {
            outputs.push(Output::Archive(history.archive_job(task)));
        }
        // Excerpts are written with a discard, and a quiet log may have none for hours.
        if self.refill.wants_write() && self.on_disk_only.is_empty() {
            self.on_disk_only.push_back((history.start(), history.boundary().clone()));
        }
        moved
    }

    fn may_forget_oldest(&self, duties: Duties, history: &History) -> bool {
        let Retention { local_bytes, spare_bytes, backlog_bytes, .. } = self.retention;
        let excess = history.closed_weight().saturating_sub(local_bytes);
        // After a restart, what is spare counts as backlog until it is seen in the archive again.
        let room = spare_bytes.min(backlog_bytes / 2);
        history.closed.front().is_some_and(|oldest| {
            let through = oldest.through().offset;
            let is_young = through.plus(ONCE_WINDOW) >= history.offset();
            let has_room =
                excess <= if is_young { room.saturating_mul(YOUNG_SPARE_FACTOR) } else { room };
            let is_done = || {
                through <= self.covered_through
                    && (through.plus(SYNCS_ARE_HEARD_IN) < history.offset()
                        || !history.spare.needs_any_of(oldest))
            };
            excess > 0
                && through <= self.archived_through
                && self.problem().is_none()
                && (!has_room || duties.must_free_disk || is_done())
                && (spare_bytes == 0
                    || !history.spare.needs_any_of(oldest)
                    || history.has_whole(oldest))
        })
    }

    /// A member from which governance has released the archive counts as covered for ever.
    fn promises(&self, history: &History) -> BTreeMap<MemberId, Promise> {
        let mut promises = self.promises.clone();
        promises.extend(history.policy.released().map(|it| (it, Timestamp::MAX.into())));
        promises
    }

    /// The end of the last closed segment or of the one before, if backups cover every envelope up to there.
    /// The archive's reserve has room for one segment that they do not cover.
    fn covered_end(&self, history: &History) -> Option<Timestamp> {
        let promises = self.promises(history).into_iter();
        let backups = Backups::from_iter(promises.map(|(id, it)| (id, it.through)));
        let is_all_covered = |end: &&Arc<Boundary>| {
            end.last_envelopes.iter().all(|(member, last)| is_covered(&backups, *member, *last))
        };
        let ends = [history.open.boundary(), history.closed.back()?.boundary()];
        ends.into_iter().find(is_all_covered).map(|end| end.at)
    }

    /// It is the last resort: the store or the budget is full, segments wait, and new work is being refused.
    /// What an order has given up must first be set aside, which only uploads do.
    fn skip(&self, serial: u64, duties: Duties, history: &History) -> Option<Task> {
        let is_stuck = (self.is_store_full() || (self.budget.is_full() && self.is_store_present()))
            && self.is_storing(self.last_end.0)
            && self.restraint(history) > Backlog::Clear;
        let may_skip = duties.is_leader
            && self.last_end.0 <= duties.decided_through
            && self.archived_through >= history.head.resumed.at;
        let to = self.last_end.1.filter(|_| is_stuck && may_skip)?.min(self.covered_end(history)?);
        let uncovered = history.closed.back().filter(|last| to < last.through().offset);
        if uncovered.is_some_and(|it| !history.has_whole(it)) {
            return None;
        }
        let boundary = uncovered.map_or(history.open.boundary(), |it| it.boundary()).clone();
        let end = history.lasting_base_before(history.closed.len()).into();
        Some(Task::Skip { serial, boundary, uncovered: uncovered.cloned(), end })
    }

    /// A follower waits until it needs the room, and then looks for the uploader's copy.
    fn store(&mut self, now: Duration, duties: Duties, history: &History) -> Option<Task> {
        let Duties { is_leader, is_uploader, .. } = duties;
        let stored =
            history.closed.partition_point(|it| it.through().offset <= self.archived_through);
        let mut later_weight = history.closed_weight() - self.archived_weight;
        let due = history.closed.range(stored..).take(self.stored_at_once).take_while(|segment| {
            let is_excess = later_weight > self.retention.local_bytes;
            later_weight -= segment.weight();
            is_leader || is_uploader || is_excess || segment.through().offset <= self.replaced_at
        });
        let serial = self.serial.filter(|_| self.store_at.is_some_and(|at| now >= at))?;
        if let Some(skip) = self.skip(serial, duties, history) {
            // If it fails, uploads are tried again until the next segment has closed.
            (self.last_end.1, self.store_at) = (None, None);
            self.store_began_from = history.start().offset();
            return Some(skip);
        }
        let mut segments = Vec::from_iter(
            due.take_while(|it| it.through().offset <= duties.decided_through).cloned(),
        );
        if segments.is_empty() {
            self.store_problem = None;
            return None;
        }
        // No order succeeds until the archive has it.
        let mut room = match self.is_storing(history.head.resumed.at) {
            true => u64::MAX,
            false => self.budget.room(now, self.overdue_age()),
        };
        let may_upload = room > 0
            && (is_uploader
                || segments[0].through().offset <= self.replaced_at
                || self.missing_since.is_some_and(|since| now >= since + FOLLOWERS_PATIENCE));
        if may_upload {
            segments.retain(|it| {
                let has_room = room > 0;
                room = room.saturating_sub(it.weight() as u64);
                has_room
            });
        }
        // Whoever finds an abandoned segment writes its own over that one.
        let may_write = may_upload || segments[0].after().offset() < history.head.resumed.at;
        let needs_pages = may_write && segments.iter().any(|it| it.is_cold());
        self.is_cut_short = needs_pages && segments.len() > READ_AHEAD;
        if needs_pages {
            segments.truncate(READ_AHEAD);
            if segments.iter().filter(|it| !history.has_whole(it)).count() > 0 {
                return None;
            }
        }
        (self.store_at, self.store_began_from) = (None, history.start().offset());
        let end = history.lasting_base_before(stored + segments.len()).into();
        Some(Task::Store { serial, segments, end, may_upload })
    }

    fn overdue_age(&self) -> Duration {
        (Duration::from_millis(self.retention.archive_ms) * OVERDUE_FACTOR).max(LEAST_OVERDUE_AGE)
    }

    fn review(&mut self, now: Duration, is_leader: bool, history: &History) -> Option<Task> {
        self.review_at.take_if(|at| now >= *at)?;
        self.review_began = (now, is_leader);
        self.review_began_from = history.start().offset();
        let pruning = is_leader.then(|| {
            let promises = self.promises(history);
            let backups = Backups::from_iter(promises.iter().map(|(id, it)| (*id, it.through)));
            let anchors = Backups::from_iter(promises.iter().map(|(id, it)| (*id, it.anchor)));
            let covered = history.closed.iter().take_while(|segment| {
                segment.recipients().all(|(member, last)| is_covered(&backups, member, last))
            });
            let covered = covered.last().map(|segment| segment.through().offset);
            self.covered_through = self.covered_through.max(covered.unwrap_or_default());
            let archive_time = Duration::from_millis(self.retention.archive_ms);
            // A segment that this replica has yet to compare with its own may be an abandoned one.
            let compared = Timestamp(self.archived_through.0 + 1);
            // The time counts back from the archive's end, where the log goes on if every disk is lost.
            let older_than = history.offset().min(compared).minus(archive_time);
            let overdue_age = self.overdue_age();
            let overdue_before = history.offset().minus(overdue_age);
            let apart_before = match self.budget.is_tight() {
                true => older_than,
                false => history.offset().minus((overdue_age * 2).max(LEAST_AGE_KEPT_APART)),
            };
            let missing = self.findings.as_ref().ok().and_then(|it| it.missing);
            let own = history.closed.iter().find(|it| Some(it.after().offset()) == missing);
            let replacement = own.filter(|it| history.has_whole(it)).cloned();
            Pruning {
                backups,
                anchors,
                older_than,
                overdue_before,
                apart_before,
                archived_through: self.archived_through,
                replacement,
            }
        });
        Some(Task::Review { serial: self.serial, pruning })
    }
}
