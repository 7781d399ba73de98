//! The leader's roll call: which members are keeping up with the log.
//!
//! **Invariant.** A member is present while any one of its replicas has lately reported that it is
//! near the head. A report counts only for the member whose certificate it came under, and only ever
//! in its favour, so neither another member nor a stale twin can strike it off. Where the leader
//! cannot know, because it is new or has itself been held up, it strikes nobody off.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::{Attendance, MemberId};

/// Three reports missed, and the fourth due.
const UNHEARD_LIMIT: Duration = Duration::from_millis(400);
/// Also bounds how often members can make the leader tell everybody.
const CALL_EVERY: Duration = Duration::from_millis(50);
/// Room for a bulk issue or a move to another replica, and half of the default decision timeout.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// Less, so that a member which has just come back does not go again at once.
const CAUGHT_UP: Duration = Duration::from_millis(500);
/// A longer gap between two calls means that reports may be unread, or members looking elsewhere.
const HELD_UP: Duration = Duration::from_millis(200);
/// For members to give up on the replica that they had, and to find this one.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Roll {
    /// Of those present.
    heard_at: BTreeMap<MemberId, Duration>,
    called_at: Option<Duration>,
    lenient_until: Duration,
    /// `None` until every member has had time to report.
    attendance: Option<Attendance>,
    edition: u64,
}

impl Roll {
    /// One of `member`'s replicas has applied its stream to within `lag` of the head.
    pub fn hear(&mut self, now: Duration, member: MemberId, lag: Duration) {
        let limit = if self.heard_at.contains_key(&member) { FAR_BEHIND } else { CAUGHT_UP };
        if lag <= limit {
            self.heard_at.insert(member, now);
        }
    }

    /// Only while the log is moving.
    pub fn call(&mut self, now: Duration) {
        match self.called_at.map(|at| now - at) {
            Some(gap) if gap < CALL_EVERY => return,
            Some(gap) if gap < HELD_UP => {}
            _ => self.lenient_until = now + GRACE,
        }
        self.called_at = Some(now);
        if now >= self.lenient_until {
            self.heard_at.retain(|_, heard_at| now < *heard_at + UNHEARD_LIMIT);
        } else if self.attendance.is_none() {
            return;
        }
        let attendance = Some(self.heard_at.keys().copied().collect());
        if attendance != self.attendance {
            (self.attendance, self.edition) = (attendance, self.edition + 1);
        }
    }

    /// Counts the changes to the attendance.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn attendance(&self) -> Option<&Attendance> {
        self.attendance.as_ref()
    }
}
