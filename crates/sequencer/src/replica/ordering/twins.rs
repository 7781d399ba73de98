//! Which of a member's replicas is its primary: the one whose reports show it to be nearest to the head.
//!
//! **Invariant.** A member that has any session has a primary among them. A [`Role`] is only advice, so two primaries
//! cost some submissions that lose to each other, and none costs the time that a standby waits.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::MemberId;
use stream::wire::Role;

use crate::replica::ConnectionId;

const SMOOTH_OVER: Duration = Duration::from_millis(100);
/// A standby takes over if the primary lags by this much more, besides a quarter of its own lag.
const TAKE_OVER_FROM: Duration = Duration::from_millis(15);
/// A replica is behind if it lags by this much more than the primary.
const BEHIND_FROM: Duration = Duration::from_millis(50);
/// A longer lag counts as this, so that a replica which has caught up is soon seen to have.
const LONGEST_LAG: Duration = Duration::from_secs(5);

struct Twin {
    connection: ConnectionId,
    heard_at: Duration,
    lag: Duration,
    /// This is the time between its reports.
    gap: Duration,
}

/// Each member's primary comes first.
#[derive(Default)]
pub struct Twins(BTreeMap<MemberId, Vec<Twin>>);

impl Twins {
    /// A replica has reported that it is `lag` behind the head. If that makes it the primary, this returns the former one.
    pub fn note_report(
        &mut self,
        now: Duration,
        member: MemberId,
        connection: ConnectionId,
        lag: Duration,
    ) -> Option<ConnectionId> {
        let lag = lag.min(LONGEST_LAG);
        let twins = self.0.entry(member).or_default();
        let Some(index) = twins.iter().position(|it| it.connection == connection) else {
            twins.push(Twin { connection, heard_at: now, lag, gap: SMOOTH_OVER });
            return None;
        };
        let twin = &mut twins[index];
        let gap = now.saturating_sub(std::mem::replace(&mut twin.heard_at, now));
        // One report of a quiet member says little, since the log then moves in steps.
        let weight = gap.div_duration_f64(SMOOTH_OVER).min(0.25);
        let smooth = |old: Duration, new: Duration| old.mul_f64(1.0 - weight) + new.mul_f64(weight);
        (twin.lag, twin.gap) = (smooth(twin.lag, lag), smooth(twin.gap, gap));
        let (primary, twin) = (&twins[0], &twins[index]);
        // Both read the same stream, so a primary that reports much less often has stalled.
        let stalled_for = now.saturating_sub(primary.heard_at + 2 * twin.gap);
        (primary.lag + stalled_for >= twin.lag * 5 / 4 + TAKE_OVER_FROM).then(|| {
            twins.swap(0, index);
            twins[index].lag += stalled_for;
            twins[index].connection
        })
    }

    /// Returns the session that this makes the primary, if any.
    pub fn forget(&mut self, member: MemberId, connection: ConnectionId) -> Option<ConnectionId> {
        let twins = self.0.get_mut(&member)?;
        let index = twins.iter().position(|it| it.connection == connection)?;
        twins.remove(index);
        twins.first().filter(|_| index == 0).map(|it| it.connection)
    }

    pub fn role(&self, member: MemberId, connection: ConnectionId) -> Role {
        let Some((primary, others)) = self.0.get(&member).and_then(|it| it.split_first()) else {
            return Role::Primary;
        };
        match others.iter().find(|it| it.connection == connection) {
            None => Role::Primary,
            Some(twin) if twin.lag >= primary.lag + BEHIND_FROM => Role::Behind,
            Some(_) => Role::Standby,
        }
    }
}
