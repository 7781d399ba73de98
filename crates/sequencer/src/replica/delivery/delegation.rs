//! Load balancing between replicas: while the log is heavy, the leader only orders and replicates.
//!
//! It must send every entry to each follower, so its link fills first. Uploading the archive and
//! serving its share of the readers would nearly double that, and followers can do both.
//!
//! **Invariant.** All of this is advice, and no guarantee rests on it. A reader moves only once the
//! other replica has answered it, and a leader that finds segments missing uploads them itself again.

use std::time::Duration;

use crate::replica::{Now, Replica};

const DECIDE_EVERY: Duration = Duration::from_millis(250);
/// Each reader that moves costs four handshakes. So a new leader first works off its backlog, and then sends so many away at a time.
const SETTLES_IN: Duration = Duration::from_secs(2);
const SENT_AWAY_AT_ONCE: usize = 24;
/// A follower uploads for this long after it was last asked to.
pub const UPLOADS_FOR: Duration = Duration::from_secs(1);
/// A single follower that took on everything would be as busy as the leader had been.
const LEAST_HELPERS: usize = 2;
/// The leader takes the uploads back once a segment has waited this long, and keeps them for a while.
const UPLOAD_OVERDUE: Duration = Duration::from_secs(2);
const KEEPS_UPLOADS_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Delegation {
    /// The followers to which this replica, as leader, sends its readers.
    pub helpers: Vec<u8>,
    /// As leader, it has asked a follower to upload.
    has_uploader: bool,
    /// As follower, it has been asked to upload until then.
    pub uploads_until: Duration,
    keeps_uploads_until: Duration,
    decide_at: Duration,
    followed_at: Option<Duration>,
}

impl Delegation {
    /// Whether this replica should upload each segment as soon as it is closed.
    pub fn is_uploader(&self, now: Duration, is_leader: bool) -> bool {
        if is_leader { !self.has_uploader } else { now < self.uploads_until }
    }
}

impl Replica {
    pub(crate) fn delegate(&mut self, now: Now) {
        let (delegation, time) = (&mut self.delegation, now.monotonic);
        if time < delegation.decide_at {
            return;
        }
        delegation.decide_at = time + DECIDE_EVERY;
        if self.consensus.fresh_leader().is_some() {
            delegation.followed_at = Some(time);
        }
        let mut helpers = self.consensus.fit_followers(time);
        if !self.batching.is_heavy() || helpers.len() < LEAST_HELPERS {
            helpers.clear();
        }
        // Of two neighbours the later relays nothing. Readers stay in the leader's site.
        let is_far = |it: &u8| helpers.iter().any(|near| self.consensus.is_far_nearer(*near, *it));
        let is_far = |it: &u8| self.consensus.is_far(*it) || is_far(it);
        let (far, mut helpers): (Vec<_>, Vec<_>) = helpers.iter().copied().partition(is_far);
        let uploader = far.last().or(helpers.last()).copied();
        if delegation.followed_at.is_some_and(|at| time < at + SETTLES_IN) {
            helpers.clear();
        }
        if let Some(neighbour) = self.consensus.site_mate(time) {
            self.readers.name_neighbour(neighbour, &mut self.connections);
        }
        self.readers.suggest(&helpers, SENT_AWAY_AT_ONCE, &mut self.connections);
        if delegation.has_uploader && self.archiving.longest_wait(&self.history) > UPLOAD_OVERDUE {
            delegation.keeps_uploads_until = time + KEEPS_UPLOADS_FOR;
        }
        let uploader = uploader.filter(|_| time >= delegation.keeps_uploads_until);
        uploader.inspect(|follower| self.consensus.ask_to_upload(now, *follower));
        (delegation.has_uploader, delegation.helpers) = (uploader.is_some(), helpers);
    }
}
