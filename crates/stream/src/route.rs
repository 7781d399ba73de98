//! Which replica to talk to, and when to give up on it.
//!
//! A frozen replica must be left quickly, yet on a machine so loaded that everything is slow,
//! leaving quickly would leave for ever. So patience starts short, doubles whenever every replica
//! in turn has been too slow, and comes back down once one has served for a while.
//!
//! Patience also doubles with each round in which no replica has answered at all. Replicas that come back from an outage
//! answer only after an election, and the handshakes of hundreds of members who kept dialling would starve that.
//!
//! Flaps are damped, much as BGP does. A *flap* is a connection that took long to get an answer on, and then ended. After
//! a few of those, a member is more patient still, and waits for a random while before it dials again.
//! That pause and the longest silence before it never add up to more than the longest patience.

use std::time::Duration;

use crate::StreamError;
use crate::wire::Reply;

/// How often the cores that follow a [`Route`] should be ticked. While replies come, a third as often will do.
pub const TICK: Duration = Duration::from_millis(50);

/// Five missed heartbeats, or more than two of those that a quiet member gets.
const PATIENCE: Duration = Duration::from_millis(400);
const MAX_DOUBLINGS: u32 = 3;
const LONGEST_PATIENCE: Duration = PATIENCE.saturating_mul(1 << MAX_DOUBLINGS);
/// A longer gap between ticks means that we were the slow one, which is not the replica's fault.
pub const MAX_TICK: Duration = Duration::from_millis(215);
const FORGIVE_AFTER: Duration = Duration::from_secs(2);
const SLOW_ANSWER: Duration = Duration::from_millis(200);
/// A start or a failover may cause one.
const FREE_FLAPS: u32 = 1;
const SPREAD_PER_FLAP: Duration = Duration::from_millis(700);
const FORGIVE_FLAPS_AFTER: Duration = Duration::from_secs(4);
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
    /// Connections that ended since anything was last heard.
    unanswered: u32,
    /// For how long connections have been open since one last ended that had answered, until one answers again.
    seeking_for: Option<Duration>,
    /// The longest silence on any one connection, since one last ended that had answered.
    longest_silence: Duration,
    /// The open connection's first answer took long, counting the unanswered connections before it.
    was_slow: bool,
    flaps: u32,
    /// The replica in the member's own site.
    pub(crate) home: Option<u8>,
    /// The other one there, as `home` has named it.
    neighbour: Option<u8>,
    /// Where the replica that it is connected to would rather that it went.
    suggested: Option<u8>,
    scout_at: Duration,
    /// Where the last scout of this connection went.
    scouted: Option<u8>,
    /// When it last accepted an invitation.
    moved_at: Option<Duration>,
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
            unanswered: 0,
            seeking_for: Some(Duration::ZERO),
            longest_silence: Duration::ZERO,
            was_slow: false,
            flaps: 0,
            home: None,
            neighbour: None,
            suggested: None,
            scout_at: Duration::ZERO,
            scouted: None,
            moved_at: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    /// The one that it is connected to, or will dial next.
    pub fn replica(&self) -> u8 {
        self.replica
    }

    /// A replica's number, as a replica has given it.
    pub(crate) fn checked(&self, replica: u8) -> u8 {
        replica % self.replica_count
    }

    /// Leaves a replica that has not failed, unless it has only just done so.
    pub(crate) fn accept_invitation(&mut self, now: Duration, replica: u8) {
        if replica != self.replica && self.moved_at.is_none_or(|at| now >= at + SCOUT_EVERY) {
            (self.open, self.replica, self.dial_at) = (false, replica, now);
            (self.moved_at, self.was_slow) = (Some(now), false);
        }
    }

    /// The replica that it is connected to has named this one.
    pub(crate) fn note_neighbour(&mut self, replica: u8) {
        if self.home == Some(self.replica) {
            self.neighbour = Some(self.checked(replica));
        }
    }

    /// Its home's neighbour, while it is with neither. To go straight there would cost a second silence if their site is lost.
    fn second_home(&self) -> Option<u8> {
        self.neighbour.filter(|it| *it != self.replica && self.home != Some(self.replica))
    }

    /// Another replica that it would do better to be connected to. The two of its own site take turns.
    fn better(&self) -> Option<u8> {
        let own = self.second_home().filter(|it| self.scouted != Some(*it)).or(self.home);
        self.suggested.or(own).filter(|better| self.open && *better != self.replica)
    }

    fn scouts_every(&self) -> Duration {
        SCOUT_EVERY / (1 + u32::from(self.second_home().is_some()))
    }

    pub(crate) fn suggest(&mut self, now: Duration, replica: u8) {
        (self.suggested, self.scout_at) = (Some(replica % self.replica_count), now);
    }

    /// Where to open a connection on the side, if it is time to. It replaces the last. Simply moving
    /// back would cost a silence each time that the replica was still away.
    pub(crate) fn scout(&mut self, now: Duration) -> Option<u8> {
        let better = self.better().filter(|_| now >= self.scout_at)?;
        (self.scouted, self.scout_at) = (Some(better), now + self.scouts_every());
        Some(better)
    }

    pub(crate) fn follow_scout(&mut self, now: Duration) {
        if let Some(better) = self.scouted.filter(|_| self.open) {
            self.redirect(now, better);
        }
    }

    /// Bytes arrived, even if not yet a whole message.
    pub fn heard(&mut self) {
        (self.silent_for, self.unanswered) = (Duration::ZERO, 0);
        self.was_slow |= self.seeking_for.take() >= Some(SLOW_ANSWER);
    }

    /// The connection failed or ended.
    pub fn close(&mut self, now: Duration) {
        if !std::mem::take(&mut self.open) {
            return;
        }
        self.failures = self.failures.saturating_add(1);
        self.unanswered = self.unanswered.saturating_add(1);
        self.replica = (self.replica + 1) % self.replica_count;
        let rounds = self.failures / u32::from(self.replica_count);
        self.dial_at = now + PAUSE_PER_ROUND.saturating_mul(rounds).min(MAX_PAUSE);
        // Only a flap costs a pause. A redirection or a change of keys ends several quick connections in a row.
        if std::mem::take(&mut self.was_slow) {
            self.flaps = self.flaps.saturating_add(1);
            let room = LONGEST_PATIENCE.saturating_sub(self.longest_silence);
            let spread = room.min(SPREAD_PER_FLAP * self.penalty());
            // The microseconds of the members' clocks have nothing to do with each other.
            self.dial_at += spread * (now.subsec_micros() % 1000) / 1000;
        }
        if self.seeking_for.is_none() {
            (self.seeking_for, self.longest_silence) = (Some(Duration::ZERO), Duration::ZERO);
        }
    }

    /// The connection ends on this reply. A change of keys says nothing about the replicas' load, so it is no flap.
    pub(crate) fn close_after(&mut self, now: Duration, last_word: &Reply) {
        self.was_slow &=
            !matches!(last_word, Reply::KeysChanged | Reply::Broken(StreamError::KeysRetired));
        self.close(now);
    }

    /// As [`Self::close`], for a caller that has no clock.
    pub(crate) fn leave(&mut self) {
        self.close(self.ticked_at);
    }

    pub(crate) fn dial(&mut self, now: Duration) -> Option<u8> {
        if self.open || now < self.dial_at {
            return None;
        }
        (self.open, self.suggested, self.scouted) = (true, None, None);
        self.scout_at = now + self.scouts_every();
        (self.open_for, self.silent_for, self.ticked_at) = (Duration::ZERO, Duration::ZERO, now);
        Some(self.replica)
    }

    pub(crate) fn redirect(&mut self, now: Duration, replica: u8) {
        self.close(now);
        self.replica = replica % self.replica_count;
    }

    fn penalty(&self) -> u32 {
        self.flaps.saturating_sub(FREE_FLAPS).min(MAX_DOUBLINGS)
    }

    fn patience(&self) -> Duration {
        // The connection on which something was last heard has ended too, and does not count.
        let too_slow = self.silences.max(self.unanswered.saturating_sub(1));
        PATIENCE
            * (1 << (too_slow / u32::from(self.replica_count)).clamp(self.penalty(), MAX_DOUBLINGS))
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
            self.longest_silence = self.longest_silence.max(self.silent_for);
            self.seeking_for = self.seeking_for.map(|it| it + waited);
            if self.silent_for >= self.patience() {
                self.silences = self.silences.saturating_add(1);
                self.close(now);
            } else if self.open_for - self.silent_for >= FORGIVE_AFTER {
                (self.failures, self.silences) = (0, 0);
                if self.open_for - self.silent_for >= FORGIVE_FLAPS_AFTER {
                    (self.flaps, self.was_slow) = (0, false);
                }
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
    fn a_member_sits_out_the_election_that_follows_an_outage_of_all_replicas() {
        let (mut route, mut now) = (Route::new(3, 0), Duration::ZERO);
        for _refused in 0..10 {
            now += MAX_PAUSE;
            route.dial(now);
            route.close(now);
        }
        assert_eq!(suffer_silence(&mut route, &mut now).1, 3200);
        route.heard();
        assert_eq!(suffer_silence(&mut route, &mut now).1, 400);
    }

    #[test]
    fn members_spread_out_once_slow_connections_keep_ending_but_not_quick_ones() {
        let last_pause = |member: u64, answer_ticks: u32| {
            let (mut route, mut now) = (Route::new(3, 0), Duration::from_micros(member));
            for _ in 0..4 {
                now += Duration::from_secs(3);
                route.dial(now).unwrap();
                for _ in 0..answer_ticks {
                    now += TICK;
                    route.tick(now);
                }
                route.heard();
                route.close(now);
            }
            (route.dial_at - now).as_millis()
        };
        assert_eq!([0, 500, 900].map(|member| last_pause(member, 6)), [25, 1075, 1915]);
        assert_eq!([0, 500, 900].map(|member| last_pause(member, 1)), [25; 3]);
    }

    #[test]
    fn a_member_that_has_flapped_follows_a_prompt_redirection_at_once() {
        let (mut route, now) = (Route { flaps: 4, ..Route::new(3, 0) }, Duration::from_micros(900));
        route.dial(now).unwrap();
        route.heard();
        route.redirect(now, 2);
        assert_eq!(route.dial(now), Some(2));
    }

    /// Bug 9402.
    #[test]
    fn a_front_is_not_blamed_for_the_slow_answer_of_the_replica_before_it() {
        let (mut route, mut now) =
            (Route { flaps: 4, ..Route::new(3, 0) }, Duration::from_micros(900));
        route.dial(now).unwrap();
        now += SLOW_ANSWER;
        route.tick(now);
        route.heard();
        route.accept_invitation(now, 2);
        assert_eq!(route.dial(now), Some(2));
        route.heard();
        route.redirect(now, 0);
        assert_eq!(route.dial(now), Some(0));
    }

    #[test]
    fn a_replica_that_loses_power_costs_a_member_no_more_than_its_longest_patience() {
        for (flaps, had_answered) in (0..6).flat_map(|flaps| [(flaps, false), (flaps, true)]) {
            // This clock draws the longest pause.
            let mut now = Duration::from_micros(999);
            let mut route = Route { flaps, ..Route::new(3, 0) };
            route.dial(now).unwrap();
            if had_answered {
                now += SLOW_ANSWER;
                route.tick(now);
                route.heard();
            }
            let lost_at = now;
            // Replica 0 says no more, and replica 1 names replica 2 as the leader at once.
            loop {
                match route.dial(now) {
                    Some(2) => break,
                    Some(_) => {
                        route.heard();
                        route.redirect(now, 2);
                    }
                    None => {
                        now += TICK;
                        route.tick(now);
                    }
                }
            }
            let away = now - lost_at;
            assert!(away.as_millis() <= 3200, "{away:?} after {flaps} flaps, {had_answered}");
        }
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
