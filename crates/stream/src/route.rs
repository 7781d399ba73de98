//! Which replica to talk to, and when to give up on it.
//!
//! A frozen replica must be left quickly, yet on a machine so loaded that everything is slow,
//! leaving quickly would leave for ever. So patience starts short, doubles whenever every replica
//! in turn has been too slow, and comes back down once one has served for a while.

use std::time::Duration;

/// How often the cores that follow a [`Route`] should be ticked. While replies come, a third as often will do.
pub const TICK: Duration = Duration::from_millis(50);

/// Five missed heartbeats, or more than two of those that a quiet member gets.
const PATIENCE: Duration = Duration::from_millis(400);
const MAX_DOUBLINGS: u32 = 3;
/// A longer gap between ticks means that we were the slow one, which is not the replica's fault.
pub const MAX_TICK: Duration = Duration::from_millis(215);
const FORGIVE_AFTER: Duration = Duration::from_secs(2);
const PAUSE_PER_ROUND: Duration = Duration::from_millis(25);
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// How long a member stays with another site's replica before it looks at its own again.
pub(crate) const SCOUT_EVERY: Duration = Duration::from_secs(5);

/// Its driver tries to dial while it is closed, and hangs up as soon as [`Self::is_open`] is false.
/// All times are on one monotonic clock.
#[derive(Clone, Debug)]
pub struct Route {
    replica_count: u8,
    replica: u8,
    open: bool,
    dial_at: Duration,
    ticked_at: Duration,
    open_for: Duration,
    silent_for: Duration,
    /// Connections that ended, and those of them that fell silent, since one last served well.
    failures: u32,
    silences: u32,
    /// The replica in the member's own site.
    pub(crate) home: Option<u8>,
    /// Where the replica that it is connected to would rather that it went.
    suggested: Option<u8>,
    scout_at: Duration,
}

impl Route {
    /// Members choose `first` in their own site or at random, which spreads readers over the replicas.
    pub fn new(replica_count: u8, first: u8) -> Self {
        assert!(replica_count > 0, "a route needs a replica");
        Self {
            replica_count,
            replica: first % replica_count,
            open: false,
            dial_at: Duration::ZERO,
            ticked_at: Duration::ZERO,
            open_for: Duration::ZERO,
            silent_for: Duration::ZERO,
            failures: 0,
            silences: 0,
            home: None,
            suggested: None,
            scout_at: Duration::ZERO,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    /// Another replica that it would do better to be connected to.
    fn better(&self) -> Option<u8> {
        self.suggested.or(self.home).filter(|better| self.open && *better != self.replica)
    }

    pub(crate) fn suggest(&mut self, now: Duration, replica: u8) {
        (self.suggested, self.scout_at) = (Some(replica % self.replica_count), now);
    }

    /// Where to open a connection on the side, if it is time to. It replaces the last. Simply moving
    /// back would cost a silence each time that the replica was still away.
    pub(crate) fn scout(&mut self, now: Duration) -> Option<u8> {
        let better = self.better().filter(|_| now >= self.scout_at)?;
        self.scout_at = now + SCOUT_EVERY;
        Some(better)
    }

    pub(crate) fn follow_scout(&mut self, now: Duration) {
        if let Some(better) = self.better() {
            self.redirect(now, better);
        }
    }

    /// Bytes arrived, even if not yet a whole message.
    pub fn heard(&mut self) {
        self.silent_for = Duration::ZERO;
    }

    /// The connection failed or ended.
    pub fn close(&mut self, now: Duration) {
        if !std::mem::take(&mut self.open) {
            return;
        }
        self.failures = self.failures.saturating_add(1);
        self.replica = (self.replica + 1) % self.replica_count;
        let rounds = self.failures / u32::from(self.replica_count);
        self.dial_at = now + PAUSE_PER_ROUND.saturating_mul(rounds).min(MAX_PAUSE);
    }

    /// As [`Self::close`], for a caller that has no clock.
    pub(crate) fn leave(&mut self) {
        self.close(self.ticked_at);
    }

    pub(crate) fn dial(&mut self, now: Duration) -> Option<u8> {
        if self.open || now < self.dial_at {
            return None;
        }
        (self.open, self.suggested, self.scout_at) = (true, None, now + SCOUT_EVERY);
        (self.open_for, self.silent_for, self.ticked_at) = (Duration::ZERO, Duration::ZERO, now);
        Some(self.replica)
    }

    pub(crate) fn redirect(&mut self, now: Duration, replica: u8) {
        self.close(now);
        self.replica = replica % self.replica_count;
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << (self.silences / u32::from(self.replica_count)).min(MAX_DOUBLINGS))
    }

    /// False if a tick now is sure to leave it open.
    pub fn may_give_up(&self, now: Duration) -> bool {
        self.silent_for + now.saturating_sub(self.ticked_at) >= self.patience()
    }

    /// Returns the time that passed while this process was running.
    pub(crate) fn tick(&mut self, now: Duration) -> Duration {
        let gap = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        let elapsed = gap.min(MAX_TICK);
        if self.open {
            // A connection takes several of its owner's turns to open, however long those are.
            let waited = if gap > MAX_TICK + TICK { TICK } else { elapsed };
            self.open_for += waited;
            self.silent_for += waited;
            if self.silent_for >= self.patience() {
                self.silences = self.silences.saturating_add(1);
                self.close(now);
            } else if self.open_for - self.silent_for >= FORGIVE_AFTER {
                (self.failures, self.silences) = (0, 0);
            }
        }
        elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dials, hears nothing, and returns whom it dialled and how long it waited.
    fn suffer_silence(route: &mut Route, now: &mut Duration) -> (u8, u128) {
        *now += MAX_PAUSE;
        let (replica, dialled_at) = (route.dial(*now).unwrap(), *now);
        while route.is_open() {
            *now += TICK;
            route.tick(*now);
        }
        (replica, (*now - dialled_at).as_millis())
    }

    #[test]
    fn patience_grows_only_when_every_replica_is_slow() {
        let (mut route, mut now) = (Route::new(3, 1), Duration::ZERO);
        let waits: Vec<_> = (0..4).map(|_| suffer_silence(&mut route, &mut now)).collect();
        assert_eq!(waits, [(1, 400), (2, 400), (0, 400), (1, 800)]);
    }

    #[test]
    fn an_owner_whose_every_turn_is_long_has_enough_of_them_to_open_a_connection() {
        let mut route = Route::new(3, 0);
        route.dial(Duration::ZERO);
        let given_up = (1..20).find(|turn| {
            route.tick(Duration::from_secs(*turn));
            !route.is_open()
        });
        assert_eq!(given_up, Some(8));
    }

    #[test]
    fn our_own_pause_is_not_held_against_the_replica() {
        let mut route = Route::new(3, 0);
        route.dial(Duration::ZERO);
        route.tick(Duration::from_secs(10));
        assert!(route.is_open());
    }
}
