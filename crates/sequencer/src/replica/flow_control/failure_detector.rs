//! The leader's roll call: which members are keeping up with the log.
//!
//! **Invariant.** A member is present while any one of its replicas has lately reported that it is
//! near the head. A report counts only for the member whose certificate it came under, and only ever
//! in its favour, so neither another member nor a stale twin can strike it off. Where the leader
//! cannot know, because it is new or has itself been held up, it strikes nobody off.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::{Liveness, MemberId};

/// Three reports missed, and the fourth due.
const UNHEARD_LIMIT: Duration = Duration::from_millis(400);
/// A member on a starved machine reports less often. So it may also go unheard for twice its longest
/// recent gap between reports, up to [`FAR_BEHIND`]. A gap counts for half after this long.
const GAP_HALF_LIFE: Duration = Duration::from_secs(2);
/// Also bounds how often members can make the leader tell everybody.
const CALL_EVERY: Duration = Duration::from_millis(50);
/// Room for a bulk issue or a move to another replica, and half of the default decision timeout.
pub const FAR_BEHIND: Duration = Duration::from_secs(1);
/// Less, so that a member which has just come back does not go again at once.
const CAUGHT_UP: Duration = Duration::from_millis(500);
/// A longer gap between two calls means that reports may be unread, or members looking elsewhere.
const HELD_UP: Duration = Duration::from_millis(200);
/// For members to give up on the replica that they had, and to find this one.
const GRACE: Duration = Duration::from_secs(2);

/// A member's second reports keep it present for this long without a first. That is enough to leave two fronts that are silent.
const SECOND_REPORTS_COUNT_FOR: Duration = Duration::from_millis(1200);

/// What is known of the reports of a member that is present.
struct Reports {
    latest_at: Duration,
    longest_gap: Duration,
    /// The latest that came by the way that its votes take.
    first_at: Duration,
}

impl Reports {
    fn add(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.latest_at, now);
        let decay = 0.5_f64.powf(gap.div_duration_f64(GAP_HALF_LIFE));
        self.longest_gap = self.longest_gap.mul_f64(decay).max(gap.min(FAR_BEHIND / 2));
    }

    fn is_overdue(&self, now: Duration) -> bool {
        now >= self.latest_at + UNHEARD_LIMIT.max(2 * self.longest_gap)
    }
}

#[derive(Default)]
pub struct FailureDetector {
    present: BTreeMap<MemberId, Reports>,
    called_at: Option<Duration>,
    lenient_until: Duration,
    /// Whether every member has had time to report to this leader.
    is_complete: bool,
    liveness: Option<Liveness>,
    edition: u64,
}

impl FailureDetector {
    /// One of `member`'s replicas has applied its stream to within `lag` of the head.
    pub fn hear(&mut self, now: Duration, member: MemberId, lag: Duration) {
        let limit = if self.present.contains_key(&member) { FAR_BEHIND } else { CAUGHT_UP };
        if lag <= limit {
            let first = Reports { latest_at: now, longest_gap: Duration::ZERO, first_at: now };
            let reports = self.present.entry(member).or_insert(first);
            reports.add(now);
            reports.first_at = now;
        }
    }

    /// The same by way of its second front, which shows that it lives, but not that it can vote.
    pub fn hear_again(&mut self, now: Duration, member: MemberId, lag: Duration) {
        if let Some(reports) = self.present.get_mut(&member)
            && lag <= FAR_BEHIND
            && now < reports.first_at + SECOND_REPORTS_COUNT_FOR
        {
            reports.add(now);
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
            self.present.retain(|_, reports| !reports.is_overdue(now));
            self.is_complete = true;
        }
        let present = Liveness::from_iter(self.present.keys().copied());
        let liveness = Some(present.partial(!self.is_complete));
        if liveness != self.liveness {
            (self.liveness, self.edition) = (liveness, self.edition + 1);
        }
    }

    pub fn is_present(&self, member: MemberId) -> bool {
        self.present.contains_key(&member)
    }

    /// Counts the changes to the liveness.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn liveness(&self) -> Option<&Liveness> {
        self.liveness.as_ref()
    }
}
