//! Leader completeness, checked against outside witnesses. A machine that runs on from a snapshot of
//! its memory has forgotten what it acknowledged, and has not been through the restart rule. Together
//! with a replica that was cut off, it would elect a leader that lacks a commit.
//!
//! The voter that never had the commit has been out of touch since, with the leader and with that
//! machine. So an ordinary failover is not held up, and an election with such a voter is.
//!
//! **Invariant.** That election takes one voter more than a majority, or the answers of all replicas, or a
//! witness that vouches as it would in an [audit](crate::replica::disaster::audit). And a replica does not campaign while its log
//! ends before an offset that a witness has shown to be committed, until every replica has answered.
//!
//! The store's last note may be some seconds old, so the store does not vouch if one of the voters has lost
//! time: its clocks have jumped, or it has been paused. A machine that was put back finds one or the other,
//! unless all clocks have gone back with it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stream::{Class, Policy, Timestamp};

use crate::replica::Replica;
use crate::replica::disaster::audit::{Shown, WAIT_FOR_MEMBERS};
use crate::{Now, PeerMessage};

/// So that the further rounds of one election need not ask again.
const WORD_LASTS: Duration = Duration::from_millis(500);
/// Questions would interrupt the election of a replica that lacks nothing.
const ASK_ALL_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Candidacy {
    /// The latest offset that a witness has shown to be committed.
    witnessed: Timestamp,
    /// Every replica has answered since that was known, so the restart rule's floor stands in for it.
    surveyed_through: Timestamp,
    /// How many surveys it has taken into account, and when the last one ceases to count.
    surveyed: (u64, Duration),
    /// Those that have shown a position since it began to wait.
    pub shown: Shown,
    /// Pre-votes that wait, by voter, each with the time at which it came.
    held: BTreeMap<u8, (PeerMessage, Duration)>,
    /// When each voter's last pre-vote came, even if that did not have to wait.
    voted_at: BTreeMap<u8, Duration>,
    /// When it first held one since the last commit or survey.
    waiting_since: Option<Duration>,
    /// The same, but since it last let any through.
    unvouched_since: Option<Duration>,
    /// The voters that have said since then that they have lost time, for as long as they are heard.
    lost_time: BTreeSet<u8>,
    /// By candidate, since when this replica had heard it without a break, as it last sent members there.
    seconded: BTreeMap<u8, Option<Duration>>,
}

impl Candidacy {
    pub fn witness(&mut self, offset: Timestamp) {
        self.witnessed = self.witnessed.max(offset);
    }

    pub fn witnessed(&self) -> Timestamp {
        self.witnessed
    }

    pub fn note_commit(&mut self) {
        (self.shown, self.waiting_since) = Default::default();
        self.held.clear();
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting_since.is_some()
    }
}

impl Replica {
    fn is_short(&self) -> bool {
        let end = self.consensus.last_stamp().position.offset;
        self.candidacy.witnessed > end.max(self.candidacy.surveyed_through)
    }

    fn has_any_voter_lost_time(&self) -> bool {
        self.consensus.has_lost_time() || !self.candidacy.lost_time.is_empty()
    }

    pub(crate) fn on_pre_vote(&mut self, now: Now, from: u8, message: PeerMessage) {
        if !self.consensus.may_hear(from, &message) {
            return self.consensus.receive(now, from, message, true);
        }
        self.consensus.note_contact(now.monotonic, from, &message);
        self.candidacy.voted_at.insert(from, now.monotonic);
        let is_in_touch =
            !message.is_out_of_touch && !self.consensus.is_out_of_touch(now.monotonic, from);
        let is_floor_current = self.consensus.is_floor_current(now.monotonic, from);
        let has_floor = is_floor_current && now.monotonic < self.candidacy.surveyed.1;
        // The log of one that is in doubt will be audited, but that can only halt it. So it needs its floor too.
        if (is_floor_current && self.consensus.doubt.is_raised())
            || ((is_in_touch || has_floor) && !self.is_short())
        {
            return self.consensus.receive(now, from, message, true);
        }
        // What was said before either of the two may have been put back is of no use.
        let has_heard = |since| self.consensus.have_heard_each_other(now.monotonic, from, since);
        if !self.candidacy.waiting_since.is_some_and(has_heard) {
            self.candidacy.waiting_since = Some(now.monotonic);
            self.candidacy.unvouched_since = None;
            self.candidacy.shown = Shown::default();
            self.candidacy.held.clear();
            self.candidacy.lost_time.clear();
            self.audit.look_afresh(now.monotonic);
            self.send_witnesses_to(self.consensus.seat().replica);
        }
        self.candidacy.lost_time.extend(message.has_voter_lost_time().then_some(from));
        self.candidacy.held.insert(from, (message, now.monotonic));
    }

    /// For a pre-vote that it gives. Members are sent once for each break in touch, or their handshakes could starve the election.
    pub(crate) fn second(&mut self, candidate: u8, vote: &PeerMessage) {
        if vote.is_out_of_touch
            && self.candidacy.seconded.insert(candidate, vote.heard_since())
                != Some(vote.heard_since())
        {
            self.send_witnesses_to(candidate);
        }
    }

    /// A member shows its position as it connects, and may take seconds to come round by itself. The next break in touch
    /// voids its word, so on a busy machine it must come at once. The majority of an even count needs no member's word.
    fn send_witnesses_to(&mut self, candidate: u8) {
        if !self.consensus.seat().is_count_even() && !self.consensus.doubt.is_raised() {
            self.pending_sessions.send_on(candidate, &mut self.connections);
        }
    }

    pub(crate) fn advance_candidacy(&mut self, now: Now) {
        let (surveys, end) = self.consensus.last_survey();
        let candidacy = &mut self.candidacy;
        if surveys > candidacy.surveyed.0 {
            candidacy.surveyed = (surveys, now.monotonic + WORD_LASTS);
            if candidacy.waiting_since.take().is_some() {
                // They were given before the lines that the survey has drawn.
                candidacy.held.clear();
                candidacy.surveyed_through = candidacy.witnessed;
                candidacy.surveyed.1 += ASK_ALL_AFTER;
                if end < candidacy.witnessed {
                    // No replica has it, which the next leader's audit will prove.
                    self.consensus.doubt.raise(self.consensus.term());
                }
            }
        }
        let Some(since) = candidacy.waiting_since else { return };
        let is_heard = |from: u8| self.consensus.have_heard_each_other(now.monotonic, from, since);
        let counts = |from: u8, at: Duration| {
            since <= at && now.monotonic < at + WORD_LASTS && is_heard(from)
        };
        candidacy.lost_time.retain(|from| is_heard(*from));
        candidacy.held.retain(|from, (_, at)| counts(*from, *at));
        candidacy.voted_at.retain(|from, at| counts(*from, *at));
        self.heed_the_store();
        if self.candidacy.held.is_empty() {
            return;
        }
        let unvouched_since = *self.candidacy.unvouched_since.get_or_insert(now.monotonic);
        let (policy, voters) = (self.latest_policy(), 1 + self.candidacy.voted_at.len());
        let has_members = !policy.terms.is_empty();
        let is_store_enough = !self.has_any_voter_lost_time() || !has_members;
        // More than one machine may have been put back, so the store is given a moment to object.
        let has_waited = now.monotonic >= since + WAIT_FOR_MEMBERS;
        let has_looked = has_waited || self.audit.archive_end().is_some();
        let is_vouched_for = (has_looked
            && self.consensus.seat().are_enough_despite_a_snapshot(voters))
            || self.candidacy.shown.has_all(&policy)
            || (is_store_enough && has_waited && self.store_vouches());
        if is_vouched_for && !self.is_short() {
            self.candidacy.unvouched_since = None;
            for (from, (message, _)) in std::mem::take(&mut self.candidacy.held) {
                self.consensus.receive(now, from, message, true);
            }
        } else if now.monotonic >= unvouched_since + ASK_ALL_AFTER {
            self.consensus.survey_all();
        }
    }

    /// Takes note of what the last look at the store has shown to be committed.
    pub(super) fn heed_the_store(&mut self) {
        let found = self.audit.archive_end().into_iter().flatten();
        for position in found.flat_map(|end| end.positions()) {
            self.candidacy.witness(position.offset);
            self.consensus.hold_against(position);
        }
    }

    /// At the end of its log. One that has just started may have yet to apply an admission.
    pub(super) fn latest_policy(&self) -> Policy {
        let (mut policy, mut count) =
            (self.history.policy.clone(), self.history.head.registry_count);
        for entry in self.consensus.entries_after(self.history.applied_index) {
            let Some(stamp) = entry.stamp() else { continue };
            if std::mem::replace(&mut count, stamp.registry_count) != stamp.registry_count {
                let records = entry.records().into_iter().flatten();
                let changes = records.filter(|record| record.class == Class::Registry);
                changes.for_each(|change| policy.amend(&change.submission()));
            }
        }
        policy
    }

    /// What it waits for before it campaigns, in words.
    pub(crate) fn missing_for_election(&self, now: Duration) -> Option<String> {
        let candidacy = &self.candidacy;
        let is_stuck =
            candidacy.waiting_since.is_some_and(|since| now >= since + 2 * ASK_ALL_AFTER);
        let cause = match self.has_any_voter_lost_time() {
            true => "a voter's clocks have jumped or it was paused, as after a snapshot:",
            false => "a voter has been out of touch: the object store with a recent note, or",
        };
        (is_stuck && self.consensus.is_leaderless()).then(|| {
            let silent = Vec::from_iter(candidacy.shown.silent(&self.latest_policy()));
            let silent =
                crate::replica::list(&silent).unwrap_or_else(|| "every participant".to_owned());
            format!("another replica or a witness, as {cause} every node of {silent}")
        })
    }
}
