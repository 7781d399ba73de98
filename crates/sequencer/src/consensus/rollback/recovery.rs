//! Answering the restart rule's questions, halting for lost entries, and the unclean leader election
//! that an operator may order then.
//!
//! **Invariant.** A log is resumed only from the [best](Survey::best) of all the replicas' logs, or from an
//! archive that extends it, and only while no other log can change. It holds because the order first
//! spreads as a [`Loss`], which suspends each replica until it sees a resumed log. That log ends in an
//! entry of a new term, so it is everybody's floor, and no other replica can be elected.
//!
//! The order needs no repeating once it is on the chosen disk. That replica knows that it is chosen from
//! its log alone, and a suspect one that hears of it is suspect no more, since all that it had lost has
//! been given up. Should the chosen disk be lost before it is copied, the [`Loss`] stands again.
//! Should other disks have gone on without it, it is void.

use std::time::Duration;

use base::NodeError;
use raft::INVALID_ID;
use raft::eraftpb::Snapshot;
use stream::Timestamp;

use crate::consensus::entries::{Entries, to_raft};
use crate::consensus::message::{Body, Call, PeerMessage};
use crate::consensus::rollback::cold_start::LEAST_TERMS_SKIPPED;
use crate::consensus::rollback::marks::Marks;
use crate::consensus::rollback::restart::{Answered, Claim};
use crate::consensus::rollback::survey::{Loss, Report, Runs, Survey, Unproven};
use crate::consensus::{Consensus, raft_id, raft_node};
use crate::entry::{Base, Checkpoint, Draft, Entry, LogId, LostChanges, Origin, Resumed, Stamp};
use crate::lineage::{self, Placement};
use crate::{Now, Output, Write};

/// In a peer's silence. One that has halted asks three times as often.
const ANSWER_LASTS: Duration = Duration::from_millis(300);

impl Consensus {
    fn report(&self, now: Now) -> Report {
        let stop = self.restart.stop();
        // The entry that resumes the log may take the place of one that is synced, and is not yet itself.
        let unsynced = self.chosen().filter(|entry| self.synced < *entry);
        let through = unsynced.map_or(u64::MAX, |entry| entry.index - 1).min(self.synced.index);
        let (stamped, stamp) = self.node.store().stamped_at(through);
        Report {
            runs: self.restart.runs(),
            term: self.node.raft.term,
            synced_term: self.synced_term,
            ballot: self.ballot,
            synced: self.synced,
            stamped,
            end: stamp.position,
            resumed: stamp.resumed,
            missed: Resumed::default(),
            is_suspect: self.is_suspect || (stop.is_some() && self.is_behind_its_mark()),
            is_confirmed: self.doubt.is_confirmed(),
            vouches_as: self.vouches_as(),
            time: None,
            has_stalled: self.contact.has_stalled,
            company: self.company(),
            corroboration: Default::default(),
            usual_leads: Default::default(),
            clock_origin: now.wall.minus(now.monotonic),
            marks: self.marks,
            stop,
            loss: self.loss,
            lease: self.lease.latest(now.monotonic),
            is_settled: self.is_settled(),
            is_absent: false,
            is_chosen: self.chosen().is_some_and(|entry| self.synced >= entry),
        }
    }

    pub fn runs(&self) -> Runs {
        self.restart.runs()
    }

    pub fn is_settled(&self) -> bool {
        self.unsynced.is_empty()
            && !self.node.has_ready()
            && self.must_rewind_to().is_none()
            && !self.has_half_an_order()
    }

    /// Whether Raft has stopped with the archive's checkpoint, and without the entry that resumes the log from there.
    fn has_half_an_order(&self) -> bool {
        let Entries { base: id, base_stamp: stamp, entries, .. } = self.node.store();
        self.restart.waiting_for().is_some()
            && entries.is_empty()
            && Checkpoint { id: *id, stamp: *stamp }.is_renumbered()
    }

    /// That checkpoint's id would outrank every log, and Raft would never replace it, though the order may be
    /// void. The archive has all of it, so the replica goes on with an empty log, and returns the base of that.
    /// Its disk stays as it is until there is something to write, since it may only have failed to read the entry.
    pub(crate) fn forget_half_an_order(&mut self) -> Option<Base> {
        if !self.has_half_an_order() || !self.unsynced.is_empty() {
            return None;
        }
        self.node.mut_store().restart_at(Checkpoint::default());
        (self.synced, self.must_empty_disk) = (LogId::default(), true);
        self.rewind(0);
        Some(Base::default())
    }

    /// Old disks may have elected a leader, and committed its entry where the true log has another.
    /// Raft would take the two for the same, so a replica that is held by a loss forgets, as a restart
    /// would, that any such entry at the end of its log is committed. So it does of [unproven](Unproven) entries,
    /// which an order may cut off.
    fn must_rewind_to(&self) -> Option<u64> {
        self.restart.waiting_for().and(self.loss).filter(|loss| self.stands(*loss))?;
        let committed = self.node.raft.raft_log.committed;
        let index = match self.first_unproven().is_some_and(|first| first <= committed) {
            true => self.history_start(),
            false => self.node.store().stamped_at(committed).0.index,
        };
        (index < committed).then_some(index)
    }

    /// The index of the first of the [`Unproven`] entries, if its log still ends in those.
    pub fn first_unproven(&self) -> Option<u64> {
        let Unproven { last, count } = self.marks.unproven?;
        (last == self.stamped_at(u64::MAX).0).then(|| last.index + 1 - count)
    }

    pub(crate) fn rewind_if_held(&mut self) {
        if let Some(index) = self.must_rewind_to().filter(|_| self.unsynced.is_empty()) {
            self.rewind(index);
        }
    }

    /// Raft must have nothing ready, and the disk nothing to write.
    pub(crate) fn rewind(&mut self, commit_at_start: u64) {
        self.decided = self.decided.min(self.stamped_at(commit_at_start).0);
        let (term_at_start, entries) = (self.term(), std::mem::take(self.node.mut_store()));
        self.node = raft_node(self.seat, Entries { term_at_start, commit_at_start, ..entries });
        self.rewound_to = Some(commit_at_start);
    }

    /// An election among old disks also commits a deposed leader's last entries, and its own may have the
    /// id of another in the true log. So a replica that is to follow a resumed log first forgets what
    /// it held to be committed, and drops the elections at the end of its log. Returns false if that
    /// must wait for its disk.
    fn prepare_for_resumed_log(&mut self) -> bool {
        let is_due =
            self.abandoned_after.is_none() && self.last_stamp().resumed.at < self.resumed_at();
        !is_due || self.forget_last_elections()
    }

    pub(crate) fn can_rewind(&self) -> bool {
        self.unsynced.is_empty() && !self.node.has_ready()
    }

    fn forget_last_elections(&mut self) -> bool {
        let (base, start) = (self.node.store().base.index, self.history_start());
        let stamped = self.stamped_at(u64::MAX).0;
        let is_needed =
            self.node.raft.raft_log.committed > start || stamped.index < self.last_index();
        if !is_needed || !self.can_rewind() {
            return !is_needed;
        }
        self.node.mut_store().entries.truncate((stamped.index - base) as usize);
        self.synced = stamped;
        self.rewind(start);
        true
    }

    pub(crate) fn ask(&mut self, now: Now, peer: u8, nonce: u64) {
        self.send(now, peer, self.question(nonce));
    }

    fn question(&self, nonce: u64) -> Body {
        let (is_halted, loss) = (self.halt().is_some(), self.loss.filter(|it| self.stands(*it)));
        let (claim, resumed_at) = (self.restart.own_claim(), self.last_stamp().resumed.at);
        let (is_halt_confirmed, cold_start) =
            (self.confirmed_halt().is_some(), self.call_to_cold_start());
        Body::Question { nonce, claim, is_halted, is_halt_confirmed, loss, resumed_at, cold_start }
    }

    /// Returns whether `message` may be read. If not, its sender is told what it lacks.
    pub(crate) fn admit_run(&mut self, now: Now, from: u8, message: &PeerMessage) -> bool {
        if self.restart.seat_unasked(from, message.run, message.shown, *message.vector) {
            self.forget_word_of(from);
        }
        let hears = self.restart.hears(from, message.run);
        match message.body {
            Body::Question { claim, .. }
                if claim == Claim::Always || (claim == Claim::IfVacant && hears != Some(false)) =>
            {
                if self.restart.claim(from, message.run, message.shown) {
                    return true;
                }
                self.send(now, from, Body::Greeting);
            }
            _ if hears != Some(false) => return true,
            // A machine that was put back to an earlier run must hear this one, to be told that it is not heard.
            Body::Greeting => {
                if let Some(nonce) = self.restart.unanswered_claim(from) {
                    self.reply(now, from, message, self.question(nonce));
                }
            }
            Body::Unheard if self.restart.waiting_for().is_some_and(|it| it.contains(&from)) => {
                self.restart.claim_again();
            }
            Body::Unheard => {}
            _ => self.reply(now, from, message, Body::Unheard),
        }
        false
    }

    /// To a run that is not heard, under the pass that it has issued.
    fn reply(&mut self, now: Now, to: u8, message: &PeerMessage, body: Body) {
        let mut output = self.addressed(now, to, body);
        if let Output::Peer { message: reply, .. } = &mut output {
            reply.shown = message.issued;
        }
        self.outputs.push(output);
    }

    pub(crate) fn on_question(&mut self, now: Now, from: u8, nonce: u64, resumed_at: Timestamp) {
        if self.restart.asked(from, nonce) {
            self.forget_progress(from);
        }
        // It must not begin to commit between its answer and the election of a log that it knows nothing of.
        if resumed_at > self.resumed_at().max(self.report(now).end.offset)
            && self.restart.waiting_for().is_none()
        {
            self.restart.suspend();
            self.step_down();
        }
        let missed = self.first_resumption_after(resumed_at).unwrap_or_default();
        let report = Report { missed, ..self.report(now) }.into();
        self.send(now, from, Body::Answer { nonce, report });
    }

    fn first_resumption_after(&self, time: Timestamp) -> Option<Resumed> {
        Some(self.last_stamp().resumed).filter(|last| last.at > time)?;
        let unapplied = self.entries_after(0).filter_map(|entry| Some(entry.stamp()?.resumed));
        let mut is_shared = time == Timestamp::ZERO;
        let all = self.resumptions.iter().copied().chain(unapplied);
        let missed = all.inspect(|it| is_shared |= it.at == time).find(|it| it.at > time)?;
        if is_shared {
            return Some(missed);
        }
        // This log never had the asker's own resumption, so nothing that the asker has is known to be kept.
        let lost_after = missed.lost_after.min(Timestamp(time.0 - 1));
        Some(Resumed { lost_after, kept_through: Timestamp::ZERO, ..missed })
    }

    pub(crate) fn on_answer(&mut self, now: Now, from: u8, nonce: u64, report: Report) {
        self.marks.merge(report.marks);
        self.inherit_lease(now.monotonic, report.lease);
        match self.restart.answer(now.monotonic, from, nonce, report, self.report(now)) {
            Some(Answered::GoOn { adopt }) => {
                if let Some(term) = adopt {
                    self.check_not_abandoned();
                    if !(self.prepare_for_resumed_log() && self.forget_undecided()) {
                        return self.restart.suspend();
                    }
                    self.rejoin(now.monotonic, term);
                }
                if let Some(loss) = self.loss_of_a_marked_commit() {
                    return self.declare_loss(now.monotonic, loss);
                }
                self.check_floor(now.monotonic);
                self.seat.others().for_each(|peer| self.send(now, peer, Body::Greeting));
            }
            Some(Answered::Stop) => {
                self.step_down();
                if let Some(loss) = self.loss_of_a_marked_commit() {
                    self.declare_loss(now.monotonic, loss);
                }
            }
            Some(Answered::Halt) => {
                self.step_down();
                let (stray, own) = (self.halt().and_then(Survey::stray), self.last_stamp().resumed);
                self.is_stray = stray == Some(own);
                if let Some(loss) = self.halt().and_then(Survey::loss) {
                    self.note_loss(now.monotonic, loss);
                }
            }
            None => {}
        }
    }

    fn loss_of_a_marked_commit(&self) -> Option<Loss> {
        self.restart.survey()?.loss_of(self.committed_before_start)
    }

    fn rejoin(&mut self, now: Duration, term: u64) {
        self.adopt(term);
        self.follow_ballot();
        // The floor goes by ids, which a leader that has been put back would use again.
        self.contact.lapse = Some(self.restart.fresh());
        self.mark_at_rejoining = self.marks.of(self.seat.replica);
        match self.restart.survey().filter(|survey| survey.has_chosen()) {
            _ if self.abandoned_after.is_some() => {}
            Some(survey) => {
                self.marks.void_before(survey.floor().term);
                self.loss = self.loss.max(survey.latest_loss());
                self.end_suspicion(now);
            }
            None => self.suspect_if_old(now),
        }
        if let Some(survey) = self.restart.survey().filter(|it| it.is_doubtful()) {
            self.marks.unproven = self.marks.unproven.max(survey.unproven());
            let term = self.ballot.map_or(survey.floor().term, |it| it.term);
            if std::mem::take(&mut self.doubt).is_confirmed() {
                self.stand_first();
            }
            self.doubt.raise(term);
        }
    }

    /// A replica that had no part in resuming the log, because it was retired or its disk was missing,
    /// may hold what was given up. Raft would let it serve that, or else overwrite the only copy.
    /// It goes by the first resumption that it has missed, since a later one keeps later offsets.
    fn check_not_abandoned(&mut self) {
        let resumed = self.restart.survey().map(Survey::missed).unwrap_or_default();
        let last = self.last_stamp();
        let committed = self.node.store().stamp_at(self.node.raft.raft_log.committed);
        // One that took part may have entries that were never committed, and so may one being refilled.
        let may_have_taken_part =
            self.is_suspect || self.loss.is_some_and(|loss| loss.through >= last.resumed.at);
        let is_abandoned = last.resumed.at < resumed.at
            && (committed.position.offset > resumed.kept_through
                || (last.position.offset > resumed.lost_after && !may_have_taken_part));
        self.abandoned_after = is_abandoned.then_some(resumed.lost_after);
    }

    /// Whether a leader's `call` shows that its log lacks an entry of this disk's that it would otherwise have, and
    /// which no order has given up. Old disks have then gone on unnoticed, and this one may be the only evidence.
    pub(crate) fn is_last_witness_against(&self, call: &Call) -> bool {
        if self.doubt.is_confirmed() || self.last_stamp().resumed.at < self.resumed_at() {
            return false;
        }
        let marks = [self.marks_at_start.of(self.seat.replica), self.known_from_log(u64::MAX)];
        marks.into_iter().any(|mark| !self.marks.is_void(mark) && self.rules_out(call, mark))
    }

    fn rules_out(&self, call: &Call, mark: LogId) -> bool {
        // Terms never fall within a log.
        let excludes_it = |id: LogId| id.index <= mark.index && id.term > mark.term;
        match call {
            Call::Append { after, entries, .. } => {
                excludes_it(*after) || entries.iter().any(|entry| excludes_it(entry.id))
            }
            Call::Snapshot(base) => {
                let head = &base.checkpoint.stamp;
                let placement =
                    lineage::place(&base.epochs, head, self.stamped_at(mark.index).1.position);
                matches!(placement, Placement::Missing { after } if after < head.position.offset)
            }
            _ => false,
        }
    }

    /// The submissions at the end of its log that this write will destroy.
    /// They look like a deposed leader's, but may be the last copy of commits that the others have forgotten.
    pub(crate) fn overwritten_by(&self, snapshot: Option<&Base>, entries: &[Entry]) -> Vec<Entry> {
        let log = self.node.store();
        if snapshot.is_none() && entries.first().is_none_or(|it| it.id.index > log.last().index) {
            return Vec::new();
        }
        let is_lost = |entry: &&Entry| match snapshot {
            Some(Base { epochs, checkpoint, .. }) => entry.stamp().is_some_and(|it| {
                lineage::place(epochs, &checkpoint.stamp, it.position) != Placement::OnLog
            }),
            None => entries.first().is_some_and(|first| first.id.index <= entry.id.index),
        };
        let known = self.known_from_log(u64::MAX).index - log.base.index;
        let tail = log.entries.range(known as usize..).filter(is_lost);
        tail.filter(|entry| entry.holds_submissions()).cloned().collect()
    }

    /// Whether what replaces the `overwritten` entries may be the work of old disks, which no order has accepted.
    /// A cold start skips terms, and an ordinary election does not.
    pub(crate) fn may_be_last_copy(
        &self,
        overwritten: &[Entry],
        snapshot: Option<&Base>,
        entries: &[Entry],
    ) -> bool {
        let Some(last) = overwritten.last() else { return false };
        let checkpoint = snapshot.map(|it| (it.checkpoint.id, Some(it.checkpoint.stamp)));
        let next = checkpoint.or_else(|| entries.first().map(|it| (it.id, it.stamp())));
        next.is_some_and(|(id, stamp)| {
            let resumed_at = self.resumed_at().max(stamp.unwrap_or_default().resumed.at);
            id.term >= last.id.term + LEAST_TERMS_SKIPPED
                && resumed_at == self.last_stamp().resumed.at
        })
    }

    /// The disk has lost its marks if it was taken for an old one. It gets them back before the replica
    /// ends, or the next start would refill it.
    pub(crate) fn become_last_witness(&mut self, now: Duration) {
        self.is_last_witness = true;
        let marks = self.marks_at_start;
        let intact_through = self.was_intact.then_some((marks.of(self.seat.replica).index, marks));
        self.submit(now, Write { intact_through, ..Write::default() });
    }

    /// An error is the end of this replica.
    pub fn check_may_run(&self) -> Result<(), NodeError> {
        if self.is_replaced {
            let message = "another process has started as this replica, and the others now hear \
                           only that one; if the replica was moved, take this machine out of use";
            return Err(NodeError::permanent("SEQUENCER_REPLACED", message));
        }
        if let Some(LogId { index, .. }) = self.forked_at {
            let message = format!(
                "entry {index} of this replica's log is not the leader's, so the two were founded \
                 apart, or this machine has run on from a snapshot; check the data directory, and \
                 empty it to have it filled from the others"
            );
            return Err(NodeError::permanent("LOG_FORKED", message));
        }
        if self.is_last_witness && self.unsynced.is_empty() {
            let message = "this replica's disk holds entries that the others lack, as they have started \
                           without it; if they went on from old copies, commits are lost; keep its data \
                           directory as evidence, tell the members, and start it on an empty one";
            return Err(NodeError::permanent("LOG_ABANDONED", message));
        }
        if self.is_stray {
            let message = "this replica's disk holds an order to resume the log that never took \
                           effect, as other disks have gone on without it; keep its data directory \
                           as evidence, and start it on an empty one";
            return Err(NodeError::permanent("LOG_ABANDONED", message));
        }
        let Some(lost_after) = self.abandoned_after else { return Ok(()) };
        let message = format!(
            "this replica's disk holds entries after {lost_after}, which an operator has given up; \
             keep its data directory as evidence, and start it on an empty one"
        );
        Err(NodeError::permanent("LOG_ABANDONED", message))
    }

    pub(super) fn adopt(&mut self, heard: u64) {
        let raft = &mut self.node.raft;
        raft.become_follower(heard.max(raft.term), INVALID_ID);
        raft.vote = raft.id;
        self.pace.adopt(raft.term);
    }

    pub(crate) fn step_down(&mut self) {
        let raft = &mut self.node.raft;
        raft.become_follower(raft.term, INVALID_ID);
    }

    /// That peer may have started, and lost what it had acknowledged.
    pub(crate) fn forget_progress(&mut self, peer: u8) {
        self.shortcut.forget(peer);
        self.lease.forget(peer);
        let next_index = self.last_index() + 1;
        self.node.raft.msgs.retain(|message| message.to != raft_id(peer));
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next_index);
        }
    }

    /// A suspect disk is repaired once it has reached the floor.
    pub(crate) fn check_floor(&mut self, now: Duration) {
        if self.restart.synced(self.synced) && self.is_suspect {
            self.end_suspicion(now);
        }
    }

    fn end_suspicion(&mut self, now: Duration) {
        // It may have been the term's file that was damaged.
        let (term, intact_through, loss) =
            (Some(self.node.raft.term), Some(self.mark()), self.loss);
        self.is_suspect = false;
        self.repaired_by =
            Some(self.submit(now, Write { term, intact_through, loss, ..Write::default() }));
    }

    /// An index that is synced and committed, and so will never be cut off, with the marks
    /// to keep beside it.
    pub(crate) fn mark(&self) -> (u64, Marks) {
        (self.node.raft.raft_log.committed.min(self.synced.index), self.marks)
    }

    /// Asks all the others how far their logs reach, unless it is asking already, and takes a new floor.
    pub fn survey_all(&mut self) {
        self.restart.look_into_it();
    }

    /// How many rounds have been complete, and where the longest log of the last one ended.
    pub fn last_survey(&self) -> (u64, Timestamp) {
        (self.restart.survey_count, self.restart.survey().map(Survey::end).unwrap_or_default())
    }

    /// A peer that has started or fallen silent since it answered the last round, and so may have another disk.
    pub fn outdated_answer(&self, now: Duration) -> Option<u8> {
        let survey = self.restart.survey()?;
        self.seat.others().find(|peer| {
            survey.0[usize::from(*peer)].runs[usize::from(*peer)].is_some_and(|run| {
                self.restart.hears(*peer, run) == Some(false)
                    || !self.contact.has_heard_within(now, *peer, ANSWER_LASTS)
            })
        })
    }

    /// The round for which this replica has halted, if it has.
    pub fn halt(&self) -> Option<&Survey> {
        self.restart.halt()
    }

    /// The same, once it is sure enough to raise an alarm.
    pub fn confirmed_halt(&self) -> Option<&Survey> {
        self.halt().and(self.restart.confirmed_halt())
    }

    /// The state of the log after its last entry, committed or not.
    pub fn last_stamp(&self) -> Stamp {
        self.node.store().stamp_at(u64::MAX)
    }

    /// The last time that the log is known to have been resumed, here or at another replica.
    fn resumed_at(&self) -> Timestamp {
        let heard = self.restart.survey().map(Survey::resumed_at).unwrap_or_default();
        heard.max(self.last_stamp().resumed.at)
    }

    fn stands(&self, loss: Loss) -> bool {
        loss.through >= self.resumed_at()
    }

    /// The disk has them before any entry that Raft has yet to hand over.
    pub fn keep(&mut self, now: Duration, lost_changes: LostChanges) {
        self.submit(now, Write { lost_changes: Some(lost_changes), ..Write::default() });
    }

    /// Halts every replica until an operator resumes the log.
    pub fn declare_loss(&mut self, now: Duration, loss: Loss) {
        self.note_loss(now, Loss { through: loss.through.max(self.resumed_at()), ..loss });
    }

    /// Whether Raft says so of this entry of its own log, though perhaps only among old disks.
    pub fn has_committed(&self, entry: LogId) -> bool {
        entry.index <= self.node.raft.raft_log.committed
    }

    /// Whether any mark shows that this entry of its own log was committed while the log was in no doubt.
    pub fn is_marked(&self, entry: LogId) -> bool {
        self.marks.all().any(|mark| mark.term == entry.term && mark >= entry)
    }

    /// The last entry up to `index` that has a stamp.
    pub fn stamped_at(&self, index: u64) -> (LogId, Stamp) {
        self.node.store().stamped_at(index)
    }

    pub(crate) fn note_loss(&mut self, now: Duration, loss: Loss) {
        if !self.stands(loss) {
            return;
        }
        let is_news = Some(loss) > self.loss;
        if is_news {
            self.loss = Some(loss);
            self.submit(now, Write { loss: self.loss, ..Write::default() });
        }
        if is_news || self.restart.waiting_for().is_none() {
            self.restart.suspend();
            self.step_down();
        }
    }

    /// The entry with which an operator has resumed the log here, until this replica campaigns. Any
    /// other gets that entry from a leader, and so in a later term.
    fn chosen(&self) -> Option<LogId> {
        let last =
            self.node.store().entries.back().filter(|it| it.id.term == self.node.raft.term)?;
        last.stamp().is_some_and(|it| it.position.offset == it.resumed.at).then_some(last.id)
    }

    /// When the log goes on, if this replica has been chosen and has yet to campaign.
    pub fn chosen_at(&self) -> Option<Timestamp> {
        let is_free = self.loss.is_none_or(|it| !self.stands(it));
        self.chosen().filter(|_| is_free).map(|_| self.last_stamp().resumed.at)
    }

    /// Puts an entry that gives up whatever was lost after `kept` in this replica's log, or else after `archived`.
    /// The replica must be the best of a [frozen](Survey::is_frozen) survey.
    pub fn resume(
        &mut self,
        kept: LogId,
        unproven_after: Option<Timestamp>,
        archived: Option<Base>,
        (resumed, approval, succession): (Resumed, stream::Approval, &[stream::Amendment]),
        time: Timestamp,
    ) {
        let survey = self.halt().expect("only a halted replica is resumed");
        assert!(survey.is_frozen() && survey.best() == self.seat.replica);
        // Lost disks may turn up again, with terms that no survivor has heard of. The `time` in
        // milliseconds is above them all, unless most clocks have been wrong. Marks may outlast such a disk.
        let marked = self.marks.all().max().unwrap_or_default().max(self.committed_before_start);
        let term = (survey.term().max(self.term()).max(marked.term) + 1).max(time.0 / 1000);
        let last_index = survey.last_index();
        self.node.raft.become_follower(term, INVALID_ID);
        let (mut after, mut previous) = self.stamped_at(kept.index);
        if let Some(mut base) = archived {
            // Under an id that no replica has, so that each is sent it whole. Indices must not go
            // back, or Raft would take an older copy of a lost disk for one that is ahead.
            let unused = LogId { term, index: last_index.max(base.checkpoint.id.index) + 1 };
            base.checkpoint = base.checkpoint.renumbered(unused);
            (after, previous) = (unused, base.checkpoint.stamp);
            let mut snapshot = Snapshot::default();
            let metadata = snapshot.mut_metadata();
            LogId { term: metadata.term, index: metadata.index } = unused;
            metadata.set_conf_state(self.node.store().voters.clone());
            assert!(self.node.raft.restore(snapshot), "it is beyond every log");
            self.snapshot = Some(base);
        }
        let epoch = self.fresh_epoch();
        let previous = previous.in_new_run(epoch, resumed.at, false);
        let previous = Stamp { resumed, ..previous.with_unproven_after(unproven_after) };
        let mut draft = Draft::new(previous, resumed.at);
        let order = stream::SignedResumption { lost_after: resumed.named, approval };
        // The epoch's id is random, and names this resumption alone.
        draft.push(
            Origin::of_own_change(resumed.at),
            &stream::Ticket(epoch).record_with(&order, succession),
        );
        // It closes a segment, so that the archive soon knows what has been given up.
        let data = draft.finish(true).1.into();
        let entry = Entry { id: LogId { term, index: after.index + 1 }, data };
        let log = &mut self.node.raft.raft_log;
        let appended = log.maybe_append(after.index, after.term, 0, &[to_raft(&entry)]);
        appended.expect("it follows an entry of this log");
        // What has been answered so far speaks of the time before.
        self.restart.suspend();
    }
}
