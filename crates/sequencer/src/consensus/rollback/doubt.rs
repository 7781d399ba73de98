//! Whether a majority of the disks could have been rolled back unnoticed.
//!
//! A disk changes only while its replica is down. So a replica is *unconfirmed* from its start until it has reached its floor
//! and applied a stamp of a leader that has no doubt. Once most are unconfirmed, all go through a [cold start](super::cold_start),
//! and come out of it *in doubt*.
//!
//! **Invariant.** A leader in doubt audits its log against the witnesses outside the replicas. Until that ends it stamps nothing,
//! and no replica serves a reader. An election among replicas that have kept running, or the restart of a minority, needs no audit.
//!
//! A doubt names the term in which it arose, so a stamp of any later term answers it, however late it is heard.

use serde::{Deserialize, Serialize};

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assurance {
    /// It does not lead, and has no doubt.
    #[default]
    None,
    /// It does not lead, and has a doubt from this term.
    InDoubt(u64),
    /// It leads, and an audit is due or under way.
    Auditing,
    /// It leads, and has no doubt.
    Assured,
}

#[derive(Default)]
pub struct Doubt {
    raised_in: Option<u64>,
    /// The term in which it has begun an audit as the leader. That counts for this term alone.
    audits_in: Option<u64>,
    is_confirmed: bool,
    /// What the latest leader has said.
    is_assured: bool,
}

impl Doubt {
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Whether it would audit the log if it were elected.
    pub fn is_raised(&self) -> bool {
        self.raised_in.is_some()
    }

    /// Whether the log may be shown to readers, and by a leader added to.
    pub fn is_assured(&self) -> bool {
        self.is_assured
    }

    pub fn raise(&mut self, term: u64) {
        (self.raised_in, self.is_assured) = (self.raised_in.max(Some(term)), false);
    }

    /// For a replica that does not lead, and whose log ends in a stamp of `stamped_term`. It takes a peer's doubt into an election.
    pub(crate) fn hear(&mut self, said: Assurance, has_leader: bool, stamped_term: u64) {
        match said {
            Assurance::InDoubt(term) if !has_leader && term >= stamped_term => self.raise(term),
            Assurance::Auditing => self.is_assured = false,
            _ => {}
        }
    }

    /// For a follower that has heard a leader without doubt, or for a leader whose audit is over.
    pub fn assure(&mut self) {
        (self.raised_in, self.audits_in, self.is_assured) = (None, None, true);
    }

    /// It has reached its floor, and applied a stamp of the present term.
    pub(crate) fn note_caught_up(&mut self) {
        self.is_confirmed |= self.is_assured;
    }

    pub(crate) fn assurance(&self, is_leader: bool) -> Assurance {
        match (is_leader, self.raised_in) {
            (true, Some(_)) => Assurance::Auditing,
            (true, None) => Assurance::Assured,
            (false, Some(term)) => Assurance::InDoubt(term),
            (false, None) => Assurance::None,
        }
    }

    /// Returns whether an audit must begin now.
    pub fn review(&mut self, leading: Option<u64>) -> bool {
        let due = leading.filter(|_| self.is_raised());
        std::mem::replace(&mut self.audits_in, due) != due && due.is_some()
    }
}
