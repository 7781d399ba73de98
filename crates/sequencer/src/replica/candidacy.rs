//! Leader completeness, checked against outside witnesses. A machine that runs on from a snapshot of
//! its memory has forgotten what it acknowledged, and has not been through the restart rule. Together
//! with a replica that was cut off, it would elect a leader that lacks a commit.
//!
//! **Invariant.** A replica does not campaign while its log ends before an offset that a member or
//! the object store has shown to be committed, until every replica has said how far its log reaches.
//! Raft would not elect it anyway if nobody had forgotten anything, so this forbids no sound election.
//!
//! The voter that never had the commit has been out of touch since. So only an election with such
//! a voter waits to look at the store, and an ordinary failover does not.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::Timestamp;

use super::Replica;
use crate::{Now, PeerMessage};

/// Longer than a failover, and shorter than the time between two of the leader's notes.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_millis(600);
/// The longest that an object store which hangs can hold up an election.
const WAIT_FOR_STORE: Duration = Duration::from_secs(1);
/// So that the further rounds of one election need not look again.
const LOOK_LASTS: Duration = Duration::from_millis(500);
/// Questions would interrupt the election of a replica that lacks nothing.
const ASK_ALL_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Candidacy {
    /// The latest offset that a witness has shown to be committed.
    witnessed: Timestamp,
    /// Every replica has answered since that was known, so the restart rule's floor stands in for it.
    surveyed_through: Timestamp,
    /// Pre-votes that wait for the look, by voter.
    held: BTreeMap<u8, PeerMessage>,
    looking_since: Option<Duration>,
    look_lasts_until: Duration,
    /// Since when it has turned pre-votes down, and how many surveys it had made by then.
    short_since: Option<(Duration, u64)>,
}

impl Candidacy {
    pub fn witness(&mut self, offset: Timestamp) {
        self.witnessed = self.witnessed.max(offset);
    }
}

impl Replica {
    pub(super) fn is_out_of_touch(&self, now: Duration) -> bool {
        !self.has_committed(now, OUT_OF_TOUCH_AFTER)
    }

    /// One that has just started has a floor, and its log will be audited.
    fn is_short(&self) -> bool {
        let end = self.consensus.last_stamp().position.offset;
        self.consensus.doubt.is_confirmed()
            && self.candidacy.witnessed > end.max(self.candidacy.surveyed_through)
    }

    pub(super) fn on_pre_vote(&mut self, now: Now, from: u8, message: PeerMessage) {
        let must_look = self.consensus.doubt.is_confirmed()
            && (message.is_out_of_touch || self.is_out_of_touch(now.monotonic))
            && now.monotonic >= self.candidacy.look_lasts_until;
        if must_look {
            self.candidacy.held.insert(from, message);
            if self.candidacy.looking_since.is_none() {
                self.candidacy.looking_since = Some(now.monotonic);
                self.audit.look_afresh(now.monotonic);
            }
        } else if self.is_short() {
            let (surveys, _) = self.consensus.last_survey();
            let (since, _) = *self.candidacy.short_since.get_or_insert((now.monotonic, surveys));
            if now.monotonic >= since + ASK_ALL_AFTER {
                self.consensus.survey_all();
            }
        } else {
            self.consensus.receive(now, from, message, true);
        }
    }

    pub(super) fn advance_candidacy(&mut self, now: Now) {
        let found = self.audit.archive_end();
        let is_over = |since: &mut _| found.is_some() || now.monotonic >= *since + WAIT_FOR_STORE;
        if self.candidacy.looking_since.take_if(is_over).is_some() {
            let positions = found.into_iter().flatten().flat_map(|end| end.positions());
            positions.for_each(|position| self.candidacy.witness(position.offset));
            self.candidacy.look_lasts_until = now.monotonic + LOOK_LASTS;
            for (from, message) in std::mem::take(&mut self.candidacy.held) {
                self.on_pre_vote(now, from, message);
            }
        }
        let Some((_, surveys_before)) = self.candidacy.short_since else { return };
        let (surveys, end) = self.consensus.last_survey();
        if surveys > surveys_before {
            self.candidacy.surveyed_through = self.candidacy.witnessed;
            if end < self.candidacy.witnessed {
                // No replica has it, which the next leader's audit will prove.
                self.consensus.doubt.raise();
            }
        }
        if !self.is_short() {
            self.candidacy.short_since = None;
        }
    }
}
