//! Disaster recovery: an operator's order to resume the log.
//!
//! It goes on from the best replica's log, or from the archive if that has more, and names an offset.
//!
//! **Invariant.** Every commit that the chosen log holds is kept, and up to that offset the log is just what
//! clients were told. It holds because the offset is that of the last entry which is proven to have been committed.
//! What follows may have been committed too, or may be a deposed leader's. So it is kept, and clients follow again
//! from the offset. It is cut off only where a witness's epochs show that a successor began.
//!
//! The one exception is a real fork, where old disks had gone on: both branches cannot be kept, and the last offset
//! that both have is what is named. So is the offset of an earlier order that never succeeded. If nothing shows where
//! the branches parted, clients are sent further back than the order names, to an offset that both must have.
//!
//! The archive is the one record of the orders that have been obeyed. So none is taken while it cannot be
//! read, and none succeeds until it is there. It can grow during a halt, by uploads from a disk that is then
//! lost. So every offset that is named, and every order, rests on a look that began after the operator asked.
//!
//! The `models` crate checks this choice exhaustively.

use std::cmp::Ordering;
use std::time::Duration;

use stream::wire::{Reply, Resumption};
use stream::{Approval, EpochHistory, ONCE_WINDOW, Order, Position, Timestamp};

use crate::Now;
use crate::archive::End;
use crate::branches::Branches;
use crate::consensus::rollback::survey::Runs;
use crate::consensus::{Consultation, Loss, Survey};
use crate::entry::{Base, LogId, Resumed, Stamp};
use crate::lineage::{self, Epoch, Placement};
use crate::replica::Replica;
use crate::replica::disaster::rivals::Chosen;
use crate::replica::disaster::salvage::Salvage;
use crate::replica::ordering::leader::MAX_ENTRIES_IN_FLIGHT;

/// The command repeats its request sooner than this, even if it waits in vain for a retired replica in between.
pub(super) const INQUIRY_LAPSES_AFTER: Duration = Duration::from_secs(3);
const SHARE_BRANCHES_EVERY: Duration = Duration::from_millis(500);

/// An operator's request, for which the replica has begun a fresh look at the archive.
pub struct Inquiry {
    /// A replica that has started since may have uploaded more, and then lost its disk.
    runs: Runs,
    repeated_at: Duration,
}

/// What the log would go on from.
struct Choice<'a> {
    /// The last entry of this replica's log to keep, unless the archive takes its place.
    kept: LogId,
    /// If the last of those entries are not proven to have been committed, the offset before them.
    unproven_after: Option<Timestamp>,
    archived: Option<&'a Base>,
    /// All but the time at which it goes on.
    order: Resumed,
}

fn waiting(what: &str) -> Reply {
    Reply::Resumption(Resumption::Waiting(what.to_owned()))
}

impl Replica {
    /// Takes the order one step further. The operator repeats it until it has begun.
    pub(crate) fn resume(
        &mut self,
        now: Now,
        confirmed: Option<Timestamp>,
        approval: &Approval,
    ) -> Reply {
        self.prolong_inquiry(now.monotonic);
        // What it last heard from the others may be out of date, and they would not follow it.
        if self.consensus.retired() == Some(self.consensus.seat().replica) {
            return waiting("an operator to reinstate it");
        }
        if self.consensus.has_work() {
            return waiting("its own disk");
        }
        let last = self.consensus.last_stamp().resumed;
        let has_order = last != Resumed::default() && confirmed == Some(last.named);
        if let Some(at) = self.consensus.chosen_at() {
            return match has_order {
                true => {
                    Reply::Resumption(Resumption::Begun { at, kept_through: last.kept_through })
                }
                false => waiting(&format!("the others to go on from offset {}", last.named)),
            };
        }
        self.audit.note_halt(now.monotonic, self.consensus.halt().is_some());
        let Some(survey) = self.consensus.halt() else {
            let last_index = self.consensus.last_index();
            return match self.consensus.unanswered() {
                Some(peers) => waiting(&peers),
                None if has_order && self.is_yet_to_archive(now, last.at) => {
                    waiting("the archive to record it")
                }
                None if has_order && self.archiving.awaits_refill(&self.history, last_index) => {
                    waiting("its own copy of the envelopes that only the archive has")
                }
                None if self.audit.lacks_witness() => self.halt_unvouched(now, confirmed, approval),
                None if confirmed.is_some() && !has_order => {
                    Reply::Resumption(Resumption::NotResumed)
                }
                None => Reply::Resumption(Resumption::NotHalted),
            };
        };
        if let Some(peer) = self.consensus.outdated_answer(now.monotonic) {
            return waiting(&format!("sequencer-{peer} to answer again"));
        }
        if survey.best() != self.consensus.seat().replica {
            return Reply::Redirect(survey.best());
        }
        let found = match self.readable_archive() {
            Ok(found) => found,
            Err(what) => return waiting(&what),
        };
        let Choice { kept, unproven_after, archived, order } = self.choose(survey, found);
        let Resumed { named: lost_after, kept_through: end, .. } = order;
        if end == Timestamp::ZERO {
            return waiting("a disk or an archive that holds any of the log");
        }
        // What members have sent before the loss must lapse, or a grant could get in ahead of the repetition of an
        // earlier revocation. Nor does the archive keep tags. So their window must pass, and it waits for that.
        // A log that ran ahead of the clocks could be resumed again at an offset that it had used.
        let (floor, time) = (end.plus(ONCE_WINDOW), self.clock.latest(now));
        // Clocks that are behind the end say nothing of its age, but it is at least as old as the halt.
        let may_be_recent = time < end && self.audit.halted_for(now.monotonic) < ONCE_WINDOW;
        if may_be_recent || (end..floor).contains(&time) {
            return waiting("ten seconds to pass since the end of the log");
        }
        let inquiry = Inquiry { runs: survey.runs(), repeated_at: now.monotonic };
        let is_look_fresh = self.inquiry.as_ref().is_some_and(|it| it.runs == inquiry.runs);
        if confirmed != Some(lost_after) {
            if !is_look_fresh {
                return self.look_for(inquiry);
            }
            let from_archive = archived.is_some();
            self.inquiry = None;
            return Reply::Resumption(Resumption::Proposed {
                lost_after,
                kept_through: end,
                from_archive,
            });
        }
        // Those may say who the governors are.
        if let Err(afresh) = self.check_salvage(now.monotonic, lost_after, (kept, archived)) {
            return self.await_salvage(afresh);
        }
        if let Err(refusal) = self.authorise(now, Order::ResumeLog { lost_after }, approval) {
            return *refusal;
        }
        let loss = survey.loss();
        let Some(loss) = loss.filter(|_| survey.is_frozen() && self.consensus.is_settled()) else {
            if loss.is_none() {
                self.consensus.declare_loss(now.monotonic, Loss::ordered(end));
            }
            return waiting("every replica to confirm that it has stopped");
        };
        let policy = &self.history.policy;
        if let Some(what) = self.clock_witnesses.objection(now.monotonic, (end, time), policy) {
            return waiting(&what);
        }
        if !is_look_fresh {
            return self.look_for(inquiry);
        }
        let used = found.positions().map(|it| it.offset);
        let used = used.fold(loss.through.max(survey.end()), Timestamp::max);
        let at = Timestamp(time.max(floor).max(used).0 + 1);
        let succession = self.succession();
        self.consensus.resume(
            kept,
            unproven_after,
            archived.cloned(),
            (Resumed { at, ..order }, approval.clone(), &succession),
            time,
        );
        self.inquiry = None;
        Reply::Resumption(Resumption::Begun { at, kept_through: end })
    }

    /// The operator has been heard from.
    pub(crate) fn prolong_inquiry(&mut self, now: Duration) {
        self.inquiry.take_if(|it| now >= it.repeated_at + INQUIRY_LAPSES_AFTER);
        self.inquiry.iter_mut().for_each(|it| it.repeated_at = now);
    }

    fn await_salvage(&mut self, afresh: Option<Box<Salvage>>) -> Reply {
        self.salvage = afresh.or(self.salvage.take());
        waiting("the members to hand in any later changes of governance")
    }

    fn look_for(&mut self, inquiry: Inquiry) -> Reply {
        self.audit.look_afresh(inquiry.repeated_at);
        self.inquiry = Some(inquiry);
        waiting("the archive")
    }

    /// The error is what it waits for.
    fn readable_archive(&self) -> Result<&End, String> {
        match self.audit.archive_end() {
            Some(Ok(found)) => match &found.damaged {
                Some(end) => Err(format!("{end}, which is damaged, to be put back")),
                None => Ok(found),
            },
            Some(Err(problem)) => Err(format!("the archive ({problem})")),
            None => Err("the archive".to_owned()),
        }
    }

    /// Whether only disks know of the order that resumed the log `at` that offset. Were those lost too, a disk of
    /// the history that it gave up would pass for the best.
    fn is_yet_to_archive(&mut self, now: Now, at: Timestamp) -> bool {
        if self.consensus.fresh_leader().is_none() {
            return self.archiving.is_storing(at);
        }
        // The lead has moved since, and a follower archives nothing, so it looks for itself.
        let Some(found) = self.audit.archive_end() else { return true };
        let is_missing =
            found.iter().flat_map(|end| &end.base).all(|it| it.checkpoint.stamp.resumed.at < at);
        if is_missing {
            self.audit.look_afresh(now.monotonic);
        }
        is_missing
    }

    /// No witness can vouch for the leader's log, so governance may give up whatever followed it. The
    /// order halts the replicas first, and then takes its usual course.
    fn halt_unvouched(
        &mut self,
        now: Now,
        confirmed: Option<Timestamp>,
        approval: &Approval,
    ) -> Reply {
        let witnessed = match self.readable_archive() {
            Ok(found) => self.witnessed(found),
            Err(what) => return waiting(&what),
        };
        let kept_through = self.history.offset();
        let lost_after = self.unproven_after(&witnessed).unwrap_or(kept_through);
        if confirmed != Some(lost_after) {
            return Reply::Resumption(Resumption::Proposed {
                lost_after,
                kept_through,
                from_archive: false,
            });
        }
        let (last, _) = self.consensus.stamped_at(u64::MAX);
        if let Err(afresh) = self.check_salvage(now.monotonic, lost_after, (last, None)) {
            return self.await_salvage(afresh);
        }
        if let Err(refusal) = self.authorise(now, Order::ResumeLog { lost_after }, approval) {
            return *refusal;
        }
        // A reader that had subscribed already is asked only once the halt has sent it away.
        self.salvage = None;
        self.consensus.declare_loss(now.monotonic, Loss::ordered(kept_through));
        waiting("every replica to confirm that it has stopped")
    }

    /// A member reads only what is committed, which a replica that has restarted may not know.
    pub(crate) fn note_read(&mut self, position: Position) {
        let last = self.consensus.last_stamp();
        if !last.authenticates(position) {
            return;
        }
        self.candidacy.witness(position.offset);
        self.consensus.hold_against(position);
        if position.epoch == last.position.epoch {
            self.read_by_members = position.max(self.read_by_members);
        }
    }

    pub(crate) fn note_epochs(&mut self, epochs: EpochHistory) {
        self.branches.hear(epochs, self.history.epochs(), &self.consensus.last_stamp());
    }

    /// A replica with an empty disk has only the archive's key for them.
    pub(crate) fn note_epochs_in(&mut self, found: &End) {
        let head =
            found.base.as_ref().map_or(self.consensus.last_stamp(), |it| it.checkpoint.stamp);
        for note in &found.notes {
            self.branches.hear(note.epochs.clone(), self.history.epochs(), &head);
        }
    }

    /// A member that proves a loss may end at once, and another replica than the one it told may take the order.
    pub(crate) fn share_branches(&mut self, now: Now) {
        if self.consensus.halt().is_none() || now.monotonic < self.share_branches_at {
            return;
        }
        let shown = self.branches.histories();
        for peer in self.consensus.seat().others().filter(|_| !shown.is_empty()) {
            self.share_branches_at = now.monotonic + SHARE_BRANCHES_EVERY;
            self.consensus.consult(now, peer, Consultation::Branches(shown.clone()));
        }
    }

    /// The committed positions that the object store and the members have shown.
    fn witnessed(&self, found: &End) -> Vec<Position> {
        found.positions().chain([self.read_by_members]).collect()
    }

    fn is_shown_committed(&self, id: LogId, entry: Position, witnessed: &[Position]) -> bool {
        self.consensus.is_marked(id)
            || witnessed.iter().any(|it| it.epoch == entry.epoch && it.offset >= entry.offset)
    }

    /// If its log ends in entries that only an election among old disks may have committed, the offset before those.
    pub(crate) fn unproven_after(&self, witnessed: &[Position]) -> Option<Timestamp> {
        let first = self.consensus.first_unproven()?;
        let (_, proven) = self.last_entry_where(|id, stamp| {
            id.index < first || self.is_shown_committed(id, stamp.position, witnessed)
        });
        Some(proven.position.offset)
    }

    fn choose<'a>(&self, survey: &Survey, found: &'a End) -> Choice<'a> {
        let (witnessed, shown) = (self.witnessed(found), &self.branches);
        let proof = survey.loss().and_then(|loss| loss.proof);
        let is_committed =
            |id: LogId, stamp: &Stamp| self.is_shown_committed(id, stamp.position, &witnessed);
        let (_, committed) = self.last_entry_where(is_committed);
        let with_proof = Vec::from_iter(witnessed.iter().copied().chain(proof));
        let (proven, (kept, own_end)) = self.judge_tail(survey, &with_proof, shown);

        let own_epochs = self.epochs_through(kept);
        let archived = found.base.as_ref().filter(|base| {
            let Base { checkpoint, epochs, .. } = base;
            let has =
                |epochs, head, position| lineage::place(epochs, head, position) == Placement::OnLog;
            let ran_last = checkpoint.offset() > proven;
            match checkpoint.stamp.resumed.at.cmp(&own_end.resumed.at) {
                // What an order that succeeded has given up stays given up.
                Ordering::Greater => true,
                // Otherwise, of two branches, the one that ran last is kept.
                Ordering::Less => ran_last,
                Ordering::Equal => {
                    (ran_last || has(epochs, &checkpoint.stamp, committed.position))
                        && !has(&own_epochs, &own_end, checkpoint.stamp.position)
                }
            }
        });
        let (epochs, head) =
            archived.map_or((&own_epochs, &own_end), |it| (&it.epochs, &it.checkpoint.stamp));

        // A proof may have been of other disks than this one, so it is held against the chosen log.
        let own = Some(committed.position).filter(|it| it.offset > committed.resumed.at);
        let proofs = witnessed.iter().copied().chain(own);
        let proofs = proofs.filter(|it| it.offset > head.resumed.at);
        // What the log that is not chosen is made of.
        let others = match archived {
            Some(_) => own.and(own_epochs.get(..committed.epoch_count as usize)),
            None => found.base.as_ref().map(|it| &it.epochs[..]),
        };
        let fork = match archived {
            Some(_) => others.and_then(|others| lineage::fork(epochs, head, others)),
            None => found.fork_from(epochs, head),
        };
        let chosen = Chosen { epochs, head, found, shown, others, fork };
        // An order that the archive has never had has not succeeded. Nobody has been told of it, and other disks may
        // have gone on with what it gave up. A store that is new says nothing of that.
        let recorded =
            found.base.as_ref().map_or(Timestamp::MAX, |it| it.checkpoint.stamp.resumed.at);
        let recorded = recorded.max(head.recorded_order_at);
        let untold = lineage::resumptions(epochs).into_iter().filter(|it| it.at > recorded);
        // A member that could not show where it left the log would halt it again after an order that knew better.
        let left_after = survey.loss().and_then(|loss| loss.after);
        let unaided = Chosen { shown: &Branches::default(), ..chosen };
        let judge =
            if left_after == Some(lineage::founded_at(epochs)) { &unaided } else { &chosen };
        let losses = proofs.filter_map(|it| chosen.giving_up(it));
        let losses = losses.chain(proof.and_then(|it| judge.giving_up(it))).chain(untold);
        let order = losses.fold(chosen.giving_up_after(head.position.offset), Resumed::and);
        // The lost history may have had another leader, although no witness has shown where that began.
        let unproven_after =
            Some(proven).filter(|it| archived.is_none() && *it < own_end.position.offset);
        let order = unproven_after
            .map_or(order, |named| order.and(Resumed { named, shared_through: named, ..order }));
        Choice { kept, unproven_after, archived, order }
    }

    /// Returns the offset up to which its own log is proven to have been committed, and the last entry to keep.
    fn judge_tail(
        &self,
        survey: &Survey,
        witnessed: &[Position],
        shown: &Branches,
    ) -> (Timestamp, (LogId, Stamp)) {
        // An election among old disks copies a deposed leader's entries to all, which proves nothing.
        let unproven = self.consensus.first_unproven();
        let (_, proven) = self.last_entry_where(|id, stamp| {
            let has_majority = self.consensus.has_committed(id)
                || survey.has_majority_for(id, lineage::author(stamp.position));
            self.is_shown_committed(id, stamp.position, witnessed)
                || (has_majority && unproven.is_none_or(|first| id.index < first))
        });
        let (proven, last) = (proven.position.offset, self.consensus.stamped_at(u64::MAX));
        match shown.superseded_after(&self.epochs_through(last.0)).filter(|it| *it >= proven) {
            Some(end) => {
                let kept = self.last_entry_where(|_, stamp| stamp.position.offset <= end);
                (kept.1.position.offset, kept)
            }
            None => (proven, last),
        }
    }

    /// It looks no further back than an entry that must have been committed: one of an earlier epoch,
    /// one that founded or resumed the log, or one with more after it than a leader has in flight.
    fn last_entry_where(&self, is_wanted: impl Fn(LogId, &Stamp) -> bool) -> (LogId, Stamp) {
        let (mut id, mut stamp) = self.consensus.stamped_at(u64::MAX);
        let last_epoch = stamp.epoch_count;
        for _ in 0..MAX_ENTRIES_IN_FLIGHT {
            let is_decreed = stamp.epoch_count <= 1 || stamp.position.offset == stamp.resumed.at;
            if stamp.epoch_count < last_epoch || is_decreed || is_wanted(id, &stamp) {
                break;
            }
            (id, stamp) = self.consensus.stamped_at(id.index - 1);
        }
        (id, stamp)
    }

    /// The last position that is decided, unless its log is in doubt.
    #[cfg(test)]
    pub(crate) fn assured_position(&self) -> Option<Position> {
        self.consensus.doubt.is_assured().then_some(self.position())
    }

    /// What its whole log is made of, and where that ends.
    #[cfg(test)]
    pub(crate) fn branch(&self) -> (Vec<Epoch>, Stamp) {
        let (last, head) = self.consensus.stamped_at(u64::MAX);
        (self.epochs_through(last), head)
    }

    pub(crate) fn epochs_through(&self, last: LogId) -> Vec<Epoch> {
        let (mut epochs, mut previous) = (self.history.epochs().to_vec(), self.history.head);
        let unapplied = self.consensus.entries_after(self.history.applied_index);
        for stamp in unapplied.take_while(|it| it.id <= last).filter_map(|it| it.stamp()) {
            lineage::extend(&mut epochs, &previous, &stamp);
            previous = stamp;
        }
        epochs
    }
}
