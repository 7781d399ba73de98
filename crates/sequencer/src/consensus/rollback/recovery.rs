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
use raft::eraftpb::MessageType::MsgRequestVote;
use raft::eraftpb::{Message, Snapshot};
use stream::Timestamp;

use crate::consensus::entries::{Entries, to_raft};
use crate::consensus::message::{Body, Call, PeerMessage};
use crate::consensus::rollback::doubt::Assurance;
use crate::consensus::rollback::marks::Marks;
use crate::consensus::rollback::restart::{Answered, Claim};
use crate::consensus::rollback::survey::{Loss, Report, Runs, Survey, Unproven};
use crate::consensus::{Consensus, raft_id, raft_node};
use crate::entry::{Base, Checkpoint, Draft, Entry, LogId, LostChanges, Origin, Resumed, Stamp};
use crate::lineage::{self, Placement};
use crate::replica::MAX_ENTRIES_IN_FLIGHT;
use crate::{Now, Output, TICK, Write};

/// In a peer's silence. One that has halted asks three times as often.
const ANSWER_LASTS: Duration = Duration::from_millis(300);
/// In case the clocks are slow.
pub(super) const LEAST_TERMS_SKIPPED: u64 = 64;

impl Consensus {
    fn report(&self, now: Now) -> Report {
        let is_restarting = self.restart.waiting_for().is_some();
        // The entry that resumes the log may take the place of one that is synced, and is not yet itself.
        let unsynced = self.chosen().filter(|entry| self.synced < *entry);
        let through = unsynced.map_or(u64::MAX, |entry| entry.index - 1).min(self.synced.index);
        let (stamped, stamp) = self.node.store().stamped_at(through);
        Report {
            runs: self.restart.runs(),
            term: self.node.raft.term,
            synced: self.synced,
            stamped,
            end: stamp.position,
            settled_term: self.settled_term(through),
            resumed: stamp.resumed,
            missed: Resumed::default(),
            is_suspect: self.is_suspect || (is_restarting && self.is_behind_its_mark()),
            is_confirmed: self.doubt.is_confirmed(),
            vouches_as: self.vouches_as(),
            time: None,
            has_stalled: self.contact.has_stalled,
            company: self.company(),
            corroboration: Default::default(),
            usual_leads: Default::default(),
            clock_origin: now.wall.minus(now.monotonic),
            marks: self.marks,
            passed_over: None,
            is_restarting,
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
    fn rewind(&mut self, commit_at_start: u64) {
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

    /// An election that has passed over a tail, and stamped nothing, has decided nothing that a member can see. But a later
    /// one may have committed that tail, on disks that are now old. So a cold start goes on [with it](Survey::has_tail_to_revive).
    /// Returns false if that must wait for its disk.
    fn give_way_to_a_tail(&mut self) -> bool {
        if self.restart.survey().is_some_and(|it| it.has_tail_to_revive(self.seat.replica)) {
            return self.forget_last_elections();
        }
        // It may have run on through such a start, in retirement, and Raft replaces nothing that it holds to be committed.
        let committed = self.node.raft.raft_log.committed;
        let decided = self.stamped_at(committed).0.index;
        if decided < committed && self.can_rewind() {
            self.rewind(decided);
        }
        self.node.raft.raft_log.committed <= decided
    }

    fn can_rewind(&self) -> bool {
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

    /// Whether its log ends later than that of a leader which is still in doubt. Its entries must then stay,
    /// since this may be a disk that has been put back, and a witness may yet show that they were committed.
    /// If too few others are left to make a majority, [the log halts](Survey::loss_among_old_disks).
    pub(crate) fn would_lose_stamps_to(&self, leader: Assurance) -> bool {
        let Assurance::Auditing(end, settled_term) = leader else { return false };
        end < self.last_stamp().position.offset && self.node.store().last().term >= settled_term
    }

    /// The term of the election that follows the last stamp up to `index`, if that was an ordinary one, and otherwise zero.
    /// Old disks [skip terms](Self::skip_lost_terms), so this one belongs to the true history, and what it passed over had not been committed.
    /// A later election may still commit that, so only a log that *ends* in an earlier term gives way.
    pub(crate) fn settled_term(&self, index: u64) -> u64 {
        let last = self.stamped_at(index).0;
        let next = self.node.store().get(last.index + 1).filter(|it| it.id.index <= index);
        next.map(|it| it.id.term).filter(|it| *it < last.term + LEAST_TERMS_SKIPPED).unwrap_or(0)
    }

    pub(crate) fn ask(&mut self, now: Now, peer: u8, nonce: u64) {
        self.send(now, peer, self.question(nonce));
    }

    fn question(&self, nonce: u64) -> Body {
        let (is_halted, loss) = (self.halt().is_some(), self.loss.filter(|it| self.stands(*it)));
        let (claim, resumed_at) = (self.restart.own_claim(), self.last_stamp().resumed.at);
        let is_halt_confirmed = self.confirmed_halt().is_some();
        Body::Question { nonce, claim, is_halted, is_halt_confirmed, loss, resumed_at }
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
        let passed_over = self.passed_over[usize::from(from)];
        let report = Report { missed, passed_over, ..self.report(now) }.into();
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
        self.note_passed_over(self.seat.replica, report.passed_over);
        self.inherit_lease(now.monotonic, report.lease);
        match self.restart.answer(now.monotonic, from, nonce, report, self.report(now)) {
            Some(Answered::GoOn { adopt }) => {
                if let Some(term) = adopt {
                    self.check_not_abandoned();
                    if !(self.prepare_for_resumed_log() && self.give_way_to_a_tail()) {
                        return self.restart.suspend();
                    }
                    self.rejoin(now.monotonic, term);
                }
                // Old disks that have held an election would win, and overwrite one that is put back.
                if let Some(loss) = self.loss_among_old_disks() {
                    return self.declare_loss(now.monotonic, loss);
                }
                self.check_floor(now.monotonic);
                self.seat.others().for_each(|peer| self.send(now, peer, Body::Greeting));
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

    fn loss_among_old_disks(&self) -> Option<Loss> {
        let has_submissions_after = |offset| {
            let is_later = |it: &&Entry| it.stamp().is_none_or(|it| it.position.offset > offset);
            self.node
                .store()
                .entries
                .iter()
                .rev()
                .take_while(is_later)
                .any(Entry::holds_submissions)
        };
        let (committed, own) = (self.committed_before_start, self.seat.replica);
        self.restart.survey()?.loss_among_old_disks(committed, own, has_submissions_after)
    }

    fn rejoin(&mut self, now: Duration, term: u64) {
        self.adopt(term);
        self.doubt.rejoin_in(self.node.raft.term);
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
            for (replica, end) in survey.tails_passed_over() {
                self.note_passed_over(replica, Some((end.offset, end.epoch)));
            }
            self.doubt.raise();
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
        let marks = [self.marks_at_start.of(self.seat.replica), self.last_known_from_log()];
        marks.into_iter().any(|mark| !self.marks.is_void(mark) && self.rules_out(call, mark))
            || self.was_absent_from_a_cold_start(call)
    }

    /// A cold start goes on from the greatest log of all, committed or not. So a disk was not there if it has
    /// submissions beyond the point where a run began. A leader that kept running may have gone beyond its own
    /// answer too. But no other disk has then made a mark in this one's seat, or else that disk
    /// has had the same entries, and has [said so](super::marks::PassedOver).
    fn was_absent_from_a_cold_start(&self, call: &Call) -> bool {
        let (log, (last, own)) = (self.node.store(), self.stamped_at(u64::MAX));
        let was_passed_over = self.passed_over[usize::from(self.seat.replica)]
            .is_some_and(|(end, epoch)| epoch == own.position.epoch && own.position.offset <= end);
        if !self.is_behind_its_mark() || self.marks.is_void(last) || was_passed_over {
            return false;
        }
        let has = |id: LogId| self.node.raft.raft_log.match_term(id.index, id.term);
        match call {
            // Every log has the empty id, but cannot compare the entries that follow it and precede its base.
            Call::Append { after, entries, .. } if after.index >= log.base.index && has(*after) => {
                let new = &entries[entries.iter().take_while(|it| has(it.id)).count()..];
                let Some(next) = new.iter().find_map(Entry::stamp) else { return false };
                next.position.run != log.stamp_at(new[0].id.index - 1).position.run
                    && !self.overwritten_by(None, new).is_empty()
            }
            Call::Snapshot(base) => {
                let earlier = log.stamp_at(self.last_known_from_log().index);
                let ends_a_run = |it: &Stamp| lineage::ends_a_run(&base.epochs, it.position.epoch);
                [own, earlier].iter().find_map(ends_a_run) == Some(true)
                    && !self.overwritten_by(Some(base), &[]).is_empty()
            }
            _ => false,
        }
    }

    /// The last entry that its log alone shows to be committed. A leader begins its epoch only once all before is,
    /// and then has only so many entries in flight.
    fn last_known_from_log(&self) -> LogId {
        let (last, Stamp { epoch_count, .. }) = self.stamped_at(u64::MAX);
        let in_flight = self.node.store().entries.iter().rev().filter(|it| it.id <= last);
        let in_flight = in_flight
            .take(MAX_ENTRIES_IN_FLIGHT)
            .take_while(|entry| entry.stamp().is_some_and(|it| it.epoch_count == epoch_count));
        self.stamped_at(last.index - in_flight.count() as u64).0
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
        let known = self.last_known_from_log().index - log.base.index;
        let tail = log.entries.range(known as usize..).filter(is_lost);
        tail.filter(|entry| entry.holds_submissions()).cloned().collect()
    }

    /// Whether what replaces the `overwritten` entries may be the work of old disks, which no order has accepted.
    /// An election in doubt [skips terms](Self::skip_lost_terms), and an ordinary one does not.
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

    /// For a candidate that has yet to canvass. If most disks may be old, a lost history may have used the
    /// next terms, and Raft would take its entries for the same as new ones, or prefer them. So the term
    /// moves on by more than that history can have, which is one for each tick from the log's end until `time`.
    pub fn skip_lost_terms(&mut self, time: impl FnOnce() -> Timestamp) {
        let next = self.term();
        let is_canvass = |it: &Message| it.msg_type == MsgRequestVote && it.term == next;
        if !self.doubt.is_shared_by_any() || !self.node.raft.msgs.iter().any(is_canvass) {
            return;
        }
        let (last, stamp) = self.stamped_at(u64::MAX);
        let ticks = time().since(stamp.position.offset).as_micros() / TICK.as_micros();
        let term = next.max(last.term + LEAST_TERMS_SKIPPED + ticks as u64);
        self.node.raft.term = term;
        self.node.raft.msgs.iter_mut().filter(|it| is_canvass(it)).for_each(|it| it.term = term);
    }

    fn adopt(&mut self, heard: u64) {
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
        self.doubt.asked_by(peer);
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
        resumed: Resumed,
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
        // The epoch's id is random, and names this resumption alone.
        draft.push(Origin::of_own_change(resumed.at), &stream::Ticket(epoch).record());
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
