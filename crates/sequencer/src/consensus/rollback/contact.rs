//! Guards against a machine that runs on from a snapshot of its memory, and goes on in a term that it
//! knew then, with no election to hold back. As a leader it makes new entries under the ids of those that
//! it has forgotten. As a follower it makes a majority with a leader that has since been deposed.
//!
//! **Invariant.** A leader or a candidate that has not heard a majority for [`LAPSES_AFTER`] steps down before
//! it acts on anything, even if it was paused itself. A follower that has started, or has not heard its leader for [`LAPSES_AFTER`], takes no entry from it, and
//! does not count towards its majority, until so many followers have shown that leader their logs that one
//! of them must have each commit. A machine is silent for longer than that while it is put back.
//!
//! A monotonic clock may stand still in a machine that is suspended or put back, and hide that silence. So a
//! replica that [finds it has lost time](Consensus::note_lost_time) lapses however short the silence seemed,
//! and if it leads, stamps nothing until every follower has shown it its log. If one is away, it calls an election at once.
//!
//! Whatever the timing, no follower takes two different entries for the same.

use std::time::Duration;

use raft::{StateRole, Storage};
use serde::{Deserialize, Serialize};
use stream::{Position, Timestamp};

use crate::config::MAX_REPLICAS;
use crate::consensus::Consensus;
use crate::consensus::entries::{from_raft, to_raft};
use crate::consensus::message::{Body, Call, PeerMessage};
use crate::consensus::rollback::quorum::Company;
use crate::entry::{Entry, LogId, Stamp};
use crate::{Now, lineage};

/// It is longer than a failover, and shorter than it takes to put a machine back to a snapshot.
pub const LAPSES_AFTER: Duration = Duration::from_millis(600);
/// An election takes a process that has not run for this long for one that may have been put back. A busy machine causes shorter gaps.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Ten probes missed.
pub const LEFT_BEHIND_AFTER: Duration = Duration::from_millis(200);
/// A replica whose clock has gone back seems to send late messages too, and is heard again after this long.
const OVERTAKES_FOR: Duration = Duration::from_secs(10);
/// No leader has it.
const FOUNDING_TERM: u64 = 1;

/// The beginning of the hash over a log up to some entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 4]);

impl Digest {
    pub fn of(stamp: Stamp) -> Self {
        Self(*stamp.chain.first_chunk().expect("it has 16 bytes"))
    }
}

/// In every message. A machine that was put back may have noticed no gap, and learns of it from this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// Since when the sender has heard the receiver without a break, by the sender's monotonic clock.
    since: Option<Duration>,
    /// What the receiver said of that in the last of its pre-votes that the sender has counted.
    echo: Option<Duration>,
}

impl PeerMessage {
    /// See [`Stretch`].
    pub(crate) fn heard_since(&self) -> Option<Duration> {
        self.stretch.since
    }
}

#[derive(Default)]
pub struct Contact {
    /// By replica, when it last heard that one.
    peer_heard_at: [Option<Duration>; MAX_REPLICAS],
    /// By replica, that one's clock in its newest message, and the index at which this log ended when that came.
    end_when_heard: [Option<(Timestamp, u64)>; MAX_REPLICAS],
    /// By replica, since when it has heard that one on one connection, with no gap in which to put it back.
    unbroken_since: [Option<Duration>; MAX_REPLICAS],
    /// By replica, what that one last said of the same, and when it began to say so.
    heard_by: [(Option<Duration>, Duration); MAX_REPLICAS],
    /// By replica, what it said in the last pre-vote that was counted.
    pre_voted_in: [Option<Duration>; MAX_REPLICAS],
    /// When it last heard a leader or led, or else an election checked the log.
    heard_at: Duration,
    /// The last time at which it is known to have had every commit.
    complete_at: Option<Duration>,
    /// It has been paused, or its monotonic clock has missed some time, since it last had every commit.
    has_lost_time: bool,
    /// Its process has not run for [`LAPSES_AFTER`], at some time since it last had every commit.
    pub has_stalled: bool,
    /// By replica, whether that one's clock has shown this. It is its own after a pause.
    shown_by: [bool; MAX_REPLICAS],
    /// When it found that out as the leader, until every follower has agreed with its log since.
    unconfirmed_since: Option<Duration>,
    /// A commit that it has yet to receive, and when it heard of that.
    target: Option<(LogId, Duration)>,
    /// An entry of its log in whose place a witness has shown another to be committed.
    refuted: Option<(LogId, Digest)>,
    /// Set until the leader has readmitted it under this nonce. Every message names it.
    pub lapse: Option<u64>,
    /// For a leader, by follower: its lapse, and when that was first heard of.
    lapses: [Option<(u64, Duration)>; MAX_REPLICAS],
    /// For a leader, by follower: when the last heartbeat was sent that it answered with no entry that the leader lacks.
    agreed_at: [Option<Duration>; MAX_REPLICAS],
}

impl Contact {
    pub fn begin_afresh(&mut self, now: Duration) {
        (self.heard_at, self.lapse) = (now, None);
    }

    pub fn note_complete(&mut self, at: Duration) {
        if self.unconfirmed_since.is_none() {
            (self.complete_at, self.has_lost_time) = (Some(at), false);
            (self.shown_by, self.has_stalled) = Default::default();
        }
    }

    fn hear(&mut self, now: Duration, peer: u8, stretch: Stretch) {
        let heard_by = &mut self.heard_by[usize::from(peer)];
        if heard_by.0 != stretch.since {
            *heard_by = (stretch.since, now);
        }
        if !self.hears(now, peer) {
            self.lose(peer);
        }
        self.unbroken_since[usize::from(peer)].get_or_insert(now);
        self.peer_heard_at[usize::from(peer)] = Some(now);
    }

    pub fn stretch_with(&self, peer: u8) -> Stretch {
        let peer = usize::from(peer);
        Stretch { since: self.unbroken_since[peer], echo: self.pre_voted_in[peer] }
    }

    pub fn lose(&mut self, peer: u8) {
        self.unbroken_since[usize::from(peer)] = None;
    }

    pub fn forget_agreement(&mut self, peer: u8) {
        self.agreed_at[usize::from(peer)] = None;
    }

    /// With the leader itself.
    fn agreeing_since(&self, since: Duration) -> usize {
        1 + self.agreed_at.iter().filter(|at| **at >= Some(since)).count()
    }

    pub fn hears(&self, now: Duration, peer: u8) -> bool {
        self.has_heard_within(now, peer, LAPSES_AFTER)
    }

    pub fn has_heard_within(&self, now: Duration, peer: u8, span: Duration) -> bool {
        self.peer_heard_at[usize::from(peer)].is_some_and(|at| now < at + span)
    }
}

impl Consensus {
    pub(crate) fn digest_at(&self, index: u64) -> Digest {
        Digest::of(self.node.store().stamp_at(index))
    }

    /// Whether it has an entry with this id, at the end of another log than `digest` stands for.
    pub(crate) fn has_other_than(&self, id: LogId, digest: Digest) -> bool {
        self.has(id) && self.digest_at(id.index) != digest
    }

    /// An entry that has been overwritten in this turn is still in the store, and does not count.
    fn has(&self, id: LogId) -> bool {
        self.node.store().term(id.index) == Ok(id.term)
            && id.index < self.node.raft.raft_log.unstable.offset
            && self.node.raft.raft_log.match_term(id.index, id.term)
    }

    /// The entry at `index`, unless the log no longer reaches back to it.
    pub(crate) fn entry_at(&self, index: u64) -> Option<(LogId, Digest)> {
        let id = LogId { term: self.node.store().term(index).ok()?, index };
        Some((id, self.digest_of(id)?))
    }

    /// Whether this log lacks the committed entry at `index`, of which a leader has its acknowledgement.
    pub(crate) fn lacks(&self, index: u64, acknowledged: Option<(LogId, Digest)>) -> bool {
        let is_news = index > self.node.raft.raft_log.committed;
        index > self.last_index()
            || (is_news && acknowledged.is_some() && acknowledged != self.entry_at(index))
    }

    /// For an append. The leader may have been deposed since Raft made it.
    pub(crate) fn digest_of(&self, id: LogId) -> Option<Digest> {
        self.has(id).then(|| self.digest_at(id.index))
    }

    /// The id of an entry that is not the same in its own log as in the leader's.
    pub(crate) fn namesake(&self, call: &Call) -> Option<LogId> {
        let (after, digest, entries) = match call {
            Call::Append { after, digest, entries, .. } => (*after, *digest, &entries[..]),
            Call::Snapshot(base) => {
                (base.checkpoint.id, Some(Digest::of(base.checkpoint.stamp)), &[][..])
            }
            _ => return None,
        };
        let differs = |theirs: &&Entry| {
            let own = self.node.store().get(theirs.id.index);
            own.is_some_and(|own| self.has(theirs.id) && !own.stands_for(theirs))
        };
        let before = digest.is_some_and(|digest| self.has_other_than(after, digest));
        before.then_some(after).or_else(|| Some(entries.iter().find(differs)?.id))
    }

    /// Whether an append is of another branch than what has arrived in this very turn, which only Raft has so far.
    pub(crate) fn contradicts_unwritten(&self, call: &Call) -> bool {
        let Call::Append { after, digest, entries, .. } = call else { return false };
        let unwritten = self.node.raft.raft_log.unstable_entries();
        let own = |id: LogId| {
            let entry = unwritten.get(id.index.checked_sub(unwritten.first()?.index)? as usize)?;
            (entry.term == id.term).then(|| from_raft(entry.clone()))
        };
        let base = self.snapshot.as_ref().map(|it| it.checkpoint).filter(|it| it.id == *after);
        let before = own(*after).and_then(|it| it.stamp()).or(base.map(|it| it.stamp));
        before.zip(*digest).is_some_and(|(stamp, digest)| Digest::of(stamp) != digest)
            || entries.iter().any(|theirs| own(theirs.id).is_some_and(|own| own != *theirs))
    }

    /// Whether a later leader's entry may take the place of its own with this id, as in any conflict. One that
    /// it has taken for committed is evidence of a fork, and so are its own work and the founding.
    pub(crate) fn may_overwrite(&self, id: LogId) -> bool {
        id.index > self.node.raft.raft_log.committed
            && id > self.marks.of(self.seat.replica)
            && id.term > FOUNDING_TERM
            && !self.is_author_of(id.index)
    }

    pub(super) fn is_author_of(&self, index: u64) -> bool {
        lineage::author(self.node.store().stamp_at(index).position) == self.seat.replica
    }

    /// Raft compares ids alone, so it sees no conflict. Returns whether it may be given `call` now.
    pub(crate) fn overwrite(&mut self, now: Now, leader: u8, namesake: LogId, call: &Call) -> bool {
        // A write that is under way would be taken for that of the new entry.
        if !self.unsynced.is_empty() || !self.node.raft.raft_log.unstable_entries().is_empty() {
            return false;
        }
        let raft = &mut self.node.raft;
        let Call::Append { entries, .. } = call else {
            // Or Raft would keep its own entries in place of the snapshot, and commit them.
            raft.pending_request_snapshot = namesake.index;
            return true;
        };
        let Some(first) = entries.iter().position(|entry| entry.id == namesake) else {
            // The two logs part before this append. All that they share must stay, as it may be committed.
            let (term, hint) = (raft.term, LogId { index: raft.raft_log.committed, ..namesake });
            let call = Call::Rejected { index: namesake.index, hint };
            self.send(now, leader, Body::Raft { term, call });
            return false;
        };
        raft.raft_log.append(&Vec::from_iter(entries[first..].iter().map(to_raft)));
        raft.raft_log.persisted = raft.raft_log.persisted.min(namesake.index - 1);
        true
    }

    /// Its clocks show that its machine may have been suspended or put back, so nothing that it has timed
    /// says how old its knowledge is.
    pub fn note_lost_time(&mut self, now: Duration, shown_by: u8) {
        let contact = &mut self.contact;
        contact.shown_by[usize::from(shown_by)] = true;
        (contact.complete_at, contact.target, contact.has_lost_time) = (None, None, true);
        contact.unbroken_since = Default::default();
        match self.node.raft.state {
            StateRole::Leader => {
                contact.unconfirmed_since = Some(now);
                self.node.ping();
            }
            StateRole::Follower => contact.lapse = Some(self.restart.fresh()),
            StateRole::Candidate | StateRole::PreCandidate => {
                contact.lapse = Some(self.restart.fresh());
                self.step_down();
            }
        }
    }

    /// Its process has not run for `gap`, as it seems to a machine that is put back with clocks that
    /// have gone on. All that it has timed has lapsed by itself.
    pub fn note_gap(&mut self, gap: Duration) {
        self.contact.has_stalled |= gap >= LAPSES_AFTER;
        if gap >= LEAST_PAUSE {
            self.contact.has_lost_time = true;
            self.contact.shown_by[usize::from(self.seat.replica)] = true;
        }
    }

    /// The last time at which it is known to have had every commit, unless a clock has stepped since.
    pub fn complete_at(&self) -> Option<Duration> {
        self.contact.complete_at
    }

    /// Whether the time that it has lost may be its own. To a machine that was put back, every peer's clock seems to step.
    pub(crate) fn may_be_a_copy(&self) -> bool {
        let shown_by = self.contact.shown_by;
        shown_by[usize::from(self.seat.replica)] || shown_by.iter().filter(|it| **it).count() > 1
    }

    /// A peer's clock has jumped during the restart rule. Either the earlier messages were late, or the answers
    /// so far are from before a snapshot.
    pub fn ask_afresh(&mut self) {
        self.restart.suspend();
    }

    /// Whether a leader may stamp, as far as [lost time](Self::note_lost_time) goes.
    pub fn is_lead_confirmed(&self) -> bool {
        self.contact.unconfirmed_since.is_none()
    }

    pub fn has_lost_time(&self) -> bool {
        self.contact.has_lost_time
    }

    /// Whether it may lack a commit that `peer` has forgotten. It does not if it had every commit a moment ago,
    /// nor if it has heard that peer ever since it last had.
    pub fn is_out_of_touch(&self, now: Duration, peer: u8) -> bool {
        self.contact
            .complete_at
            .is_none_or(|at| now >= at + LAPSES_AFTER && !self.has_heard_throughout(now, peer, at))
    }

    /// Whether `peer` cannot have been put back after `since`.
    fn has_heard_throughout(&self, now: Duration, peer: u8, since: Duration) -> bool {
        self.contact.hears(now, peer)
            && self.contact.unbroken_since[usize::from(peer)].is_some_and(|it| it <= since)
    }

    /// Whether neither this replica nor `peer` can have been put back after `since`.
    pub fn have_heard_each_other(&self, now: Duration, peer: u8, since: Duration) -> bool {
        self.has_heard_throughout(now, peer, since)
            && self.contact.heard_by[usize::from(peer)].1 <= since
    }

    /// Whether its floor still covers all that it or `peer` has acknowledged and may have forgotten.
    pub fn is_floor_current(&self, now: Duration, peer: u8) -> bool {
        self.restart.survey_began.is_some_and(|since| self.have_heard_each_other(now, peer, since))
    }

    pub(crate) fn company(&self) -> Company {
        let committed = self.stamped_at(self.node.raft.raft_log.committed).1.position.offset;
        let is_recent = |(_, index)| {
            committed.since(self.stamped_at(index).1.position.offset) < LEFT_BEHIND_AFTER
        };
        let mut company = self.contact.end_when_heard.map(|end| end.is_some_and(is_recent));
        self.retired().into_iter().for_each(|retired| company[usize::from(retired)] = false);
        company
    }

    /// For every message of a run that is heard, before anything is done with it.
    pub fn note_contact(&mut self, now: Duration, from: u8, message: &PeerMessage) {
        self.step_down_if_isolated(now);
        self.contact.hear(now, from, message.stretch);
        let (sent, last) = (message.wall_clock, self.last_index());
        let heard = &mut self.contact.end_when_heard[usize::from(from)];
        if heard.is_none_or(|(newest, _)| !(newest.minus(OVERTAKES_FOR)..=newest).contains(&sent)) {
            *heard = Some((sent, last));
        }
        // Raft compares ids alone, so it would elect a leader for the entries that it has made twice.
        if let Some((last, digest)) = message.end
            && (self.doubt.is_assured() || self.has_made_both(last, &message.body))
            && self.has_other_than(last, digest)
            && self.is_author_of(last.index)
        {
            self.forked_at = Some(last);
        }
    }

    /// Whether an answer's last entry is of the same epoch as its own with that id. Old disks may use a term
    /// again, but only a snapshot goes on twice in an epoch.
    fn has_made_both(&self, id: LogId, body: &Body) -> bool {
        let epoch = self.node.store().stamp_at(id.index).position.epoch;
        id.term > FOUNDING_TERM
            && matches!(body, Body::Answer { report, .. } if report.end.epoch == epoch)
    }

    /// A witness has shown the position of a committed entry. If this log passes that time in the same
    /// epoch with no entry there, then its leader has stamped that span twice.
    pub fn hold_against(&mut self, witnessed: Position) {
        let log = self.node.store();
        let (mut before, mut after) = (self.node.raft.raft_log.committed, log.last().index);
        let position = |index| log.stamp_at(index).position;
        if !(position(before).offset < witnessed.offset
            && witnessed.offset < position(after).offset)
        {
            return;
        }
        while before + 1 < after {
            let middle = before.midpoint(after);
            match position(middle).offset < witnessed.offset {
                true => before = middle,
                false => after = middle,
            }
        }
        if position(after).epoch == witnessed.epoch && position(after).offset != witnessed.offset {
            let id = log.stamped_at(after).0;
            match self.is_author_of(after) {
                true => self.forked_at = Some(id),
                false => self.contact.refuted = Some((id, self.digest_at(id.index))),
            }
        }
    }

    /// Whether it must leave the lead to a replica that has the true entries.
    pub(crate) fn is_refuted(&self) -> bool {
        self.contact.refuted.is_some_and(|(id, digest)| self.digest_of(id) == Some(digest))
    }

    /// Raft counts its timeouts in ticks, which do not pass while this replica is paused.
    pub(crate) fn step_down_if_isolated(&mut self, now: Duration) {
        let heard = self.seat.others().filter(|peer| self.contact.hears(now, *peer)).count();
        if matches!(self.node.raft.state, StateRole::Leader | StateRole::Candidate)
            && !self.seat.is_majority(heard + 1)
        {
            self.step_down();
        } else if self.leading().is_some()
            && !self.is_lead_confirmed()
            && heard < self.seat.others().count()
        {
            self.stand_again();
        }
        // Whoever leads next must readmit it.
        if self.leading().is_none() && self.contact.unconfirmed_since.take().is_some() {
            self.contact.lapse = Some(self.restart.fresh());
        }
    }

    /// Returns whether `message` may be acted on.
    pub(crate) fn keep_contact(&mut self, now: Now, from: u8, message: &PeerMessage) -> bool {
        let (body, lapse) = (&message.body, message.lapse);
        if message.grants_pre_vote() {
            self.contact.pre_voted_in[usize::from(from)] = message.stretch.since;
        }
        let term = match body {
            Body::Raft { term, .. } => *term,
            Body::Synced(synced, _) if self.followed() == Some(from) => synced.term,
            Body::Synced(..) => return self.contact.lapse.is_none(),
            _ => return true,
        };
        match body {
            _ if term < self.term() => true,
            Body::Raft { call: Call::Heartbeat { committed, .. }, .. } => {
                self.hear_leader(now.monotonic, from);
                // It may have waited for as long as the lapse lasted.
                if self.contact.lapse.is_some() {
                    return true;
                }
                let (last, contact) = (self.node.store().last(), &mut self.contact);
                for target in [contact.target.take(), Some((*committed, now.monotonic))] {
                    match target {
                        Some((id, at)) if id <= last => contact.note_complete(at),
                        _ => contact.target = contact.target.or(target),
                    }
                }
                true
            }
            Body::Synced(..)
            | Body::Raft {
                call:
                    Call::Append { .. } | Call::Snapshot(_) | Call::Head { .. } | Call::TakeOver { .. },
                ..
            } => {
                self.hear_leader(now.monotonic, from);
                self.contact.lapse.is_none()
            }
            Body::Raft { call: Call::HeartbeatHeard { request, last, .. }, .. }
                if self.leading() == Some(term) =>
            {
                let (last, digest) = *last;
                let agrees = last.term < term
                    || (last.index <= self.last_index() && !self.has_other_than(last, digest));
                let sent_at = request.filter(|_| agrees).map(|it| it.sent_at);
                let agreed_at = &mut self.contact.agreed_at[usize::from(from)];
                *agreed_at = sent_at.max(*agreed_at);
                self.note_lapse(now, from, lapse);
                agrees && lapse.is_none() && self.is_lead_confirmed()
            }
            // A candidate asks the witnesses after the pre-vote, and may have been put back to just after that.
            Body::Raft { call: Call::Canvass { pre_vote: false, .. }, .. } => {
                (self.doubt.is_raised() && self.is_floor_current(now.monotonic, from))
                    || !self.is_out_of_touch(now.monotonic, from)
                    || message.stretch.echo == self.contact.unbroken_since[usize::from(from)]
            }
            // Raft would take the leader's word that it has what a follower has acknowledged.
            Body::Raft { call: Call::Appended { index, digest }, .. }
                if self.leading() == Some(term) =>
            {
                *index <= self.node.store().last().index
                    && !self.has_other_than(LogId { term, index: *index }, *digest)
                    && self.is_lead_confirmed()
            }
            _ => true,
        }
    }

    fn hear_leader(&mut self, now: Duration, leader: u8) {
        let at = std::mem::replace(&mut self.contact.heard_at, now);
        if now >= at + LAPSES_AFTER && !self.has_heard_throughout(now, leader, at) {
            self.contact.lapse = Some(self.restart.fresh());
        }
    }

    fn note_lapse(&mut self, now: Now, from: u8, lapse: Option<u64>) {
        let known = &mut self.contact.lapses[usize::from(from)];
        if lapse != known.map(|(nonce, _)| nonce) {
            *known = lapse.map(|nonce| (nonce, now.monotonic));
            if lapse.is_some() {
                self.node.ping();
            }
        }
        // The one that is missing may hold entries under the ids that this leader would use next.
        if let Some(since) = self.contact.unconfirmed_since {
            if self.contact.agreeing_since(since) < self.seat.replica_count.into() {
                return;
            }
            self.contact.unconfirmed_since = None;
            self.node.ping();
        }
        for peer in self.seat.others() {
            let Some((nonce, since)) = self.contact.lapses[usize::from(peer)] else { continue };
            if self.seat.are_enough_despite_a_snapshot(self.contact.agreeing_since(since)) {
                self.send(now, peer, Body::Readmitted(nonce));
            }
        }
    }
}
