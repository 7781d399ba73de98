//! Admission levels, and the delays by which their [controllers](Controller) steer them.
//!
//! A member's delay is all the queueing that a trade meets at its node: in front of its API, in its
//! scheduler, in its outbox, and in its stream. The ledger's is that of the median member or that of the log's commits,
//! whichever is longer. Each has jitter, and their sum would pass for a queue.
//!
//! **Invariant.** A member can raise no level but its own, which concerns only the trades that need it.
//! It holds because a member moves the median by one place at most, and because a reader's delay leaves
//! out what its heaviest other sender has caused. That sender is held by its window and its pace.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::MemberId;
use stream::wire::{Level, OwnWaits, SHORT_LINE};

use super::controller::{Controller, LONGEST_DELAY, LONGEST_STEP};

/// Where processors are shared, the busiest members queue longest. So a member's delay counts only beyond
/// this many times the ledger's, or they would bear all of an overload that all have caused.
const TIMES_THE_COMMON: f64 = 1.5;
/// A wait of this long is a queue, and stops work that can wait well before any is refused.
const QUEUE: Duration = Duration::from_millis(80);
/// A member that has not reported for this long is the failure detector's business.
const STALE_AFTER: Duration = Duration::from_secs(1);
/// Even an idle member reads on several times in this span.
const STILL_AFTER: Duration = Duration::from_millis(250);
/// Once nothing has stood still or queued for this long, a stall has left no backlog.
const DRAINED_AFTER: Duration = Duration::from_secs(2);
/// A member tells of its own queues with every report, for as long as it has any.
const OWN_WAIT_LASTS: Duration = Duration::from_millis(100);
/// A member's least lag is taken for its distance, up to this.
const FURTHEST: Duration = Duration::from_millis(150);

/// What a member's report shows of its stream.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// How far its furthest replica is behind the head.
    pub lag: Duration,
    /// How long its unread envelopes will take, at its recent speed.
    pub to_read: Duration,
    pub unread: usize,
    /// How many of those count towards its level.
    pub counted: usize,
    /// How fast it has just been reading.
    pub per_s: f64,
    /// It has read on since its last report.
    pub has_moved: bool,
}

/// A level and the delays behind it, for operators. For the ledger, each wait is the median member's.
#[derive(Clone, Copy, Debug)]
pub struct Pressure {
    pub level: Level,
    /// The delay that steers the level.
    pub delay: Duration,
    pub in_stream: Duration,
    pub own_waits: OwnWaits,
}

/// A delay, less the least that it has been.
#[derive(Default)]
struct Excess {
    least: Option<Duration>,
    latest: Duration,
}

impl Excess {
    fn note(&mut self, delay: Duration) {
        self.latest = delay - *self.least.insert(delay.min(self.least.unwrap_or(FURTHEST)));
    }
}

#[derive(Default)]
struct Member {
    reading: Reading,
    lag: Excess,
    reported_at: Duration,
    moved_at: Duration,
    /// How long its calls and its sends are queueing, and when it said so, in its last two reports.
    own_waits: [(OwnWaits, Duration); 2],
    controller: Controller,
}

impl Member {
    fn own_waits(&self) -> OwnWaits {
        let recent =
            self.own_waits.iter().filter(|(_, at)| self.reported_at < *at + OWN_WAIT_LASTS);
        recent.map(|(waits, _)| *waits).max_by_key(|it| it.at_node).unwrap_or_default()
    }

    fn own_wait(&self) -> Duration {
        self.own_waits().at_node.min(LONGEST_DELAY)
    }

    /// No more than a short line of the heaviest other sender's envelopes counts here.
    fn whole_wait(&self) -> Duration {
        let Reading { unread, counted, .. } = self.reading;
        let share = ((counted + SHORT_LINE) as f64 / unread.max(1) as f64).min(1.0);
        self.wait_in_stream().mul_f64(share)
            + self.own_wait()
            + self.own_waits().at_clients.min(LONGEST_DELAY)
    }

    /// The lag is the wait of the oldest envelope, which shows a change only once that has been read. The
    /// length of the line shows it at once, but overstates the wait at a reader that has had little to do.
    fn wait_in_stream(&self) -> Duration {
        self.reading.to_read.min(self.lag.latest * 3 / 2)
    }

    fn delay(&self) -> Duration {
        let Reading { unread, counted, .. } = self.reading;
        let share = if unread < SHORT_LINE { 0.0 } else { counted as f64 / unread as f64 };
        self.wait_in_stream().mul_f64(share) + self.own_wait()
    }
}

#[derive(Default)]
pub struct Levels {
    members: BTreeMap<MemberId, Member>,
    commit: Excess,
    ledger: Controller,
    steered_at: Option<Duration>,
    /// When the last stall's backlog counts as drained, unless something queues before.
    drained_at: Option<Duration>,
}

impl Levels {
    pub fn note_reading(&mut self, now: Duration, member: MemberId, reading: Reading) {
        let new = || Member { controller: Controller::joining(&self.ledger), ..Member::default() };
        let member = self.members.entry(member).or_insert_with(new);
        if reading.has_moved {
            member.moved_at = now;
        }
        member.lag.note(reading.lag.min(LONGEST_DELAY));
        (member.reading, member.reported_at) = (reading, now);
    }

    /// See [`Request::Queueing`](stream::wire::Request::Queueing). Of two replicas' waits, the longer counts.
    pub fn note_own_wait(&mut self, now: Duration, member: MemberId, waits: OwnWaits) {
        self.members.entry(member).and_modify(|it| it.own_waits = [(waits, now), it.own_waits[0]]);
    }

    /// The members whose own new work is queueing. The mediator, which every trade needs, stands for the ledger.
    pub fn queueing(&self) -> impl Iterator<Item = MemberId> {
        let ledger = (self.ledger.delay > QUEUE * 3 / 4).then_some(MemberId::MEDIATOR);
        self.members
            .iter()
            .filter(|(_, it)| it.own_wait() > QUEUE)
            .map(|(member, _)| *member)
            .chain(ledger)
    }

    /// How long work queues in the ledger as a whole.
    pub fn common_delay(&self) -> Duration {
        self.ledger.delay
    }

    /// Returns the ledger's, and those of the members that have a level or a queue.
    pub fn pressures(&self) -> Vec<Pressure> {
        let pressure = |member, it: &Controller, in_stream, own_waits| Pressure {
            level: Level { member, shed: it.shed },
            delay: it.delay,
            in_stream,
            own_waits,
        };
        let typical = OwnWaits {
            at_node: self.median(|it| it.own_waits().at_node),
            at_clients: self.median(|it| it.own_waits().at_clients),
        };
        let in_stream = self.median(Member::wait_in_stream);
        let ledger = pressure(MemberId::SEQUENCER, &self.ledger, in_stream, typical);
        let members = (self.members.iter())
            .filter(|(_, it)| it.controller.shed > 0 || it.whole_wait() >= QUEUE / 4)
            .map(|(id, it)| pressure(*id, &it.controller, it.wait_in_stream(), it.own_waits()));
        members.chain([ledger]).collect()
    }

    fn median(&self, wait: impl Fn(&Member) -> Duration) -> Duration {
        let mut waits = Vec::from_iter(self.members.values().map(wait));
        let Some(last) = waits.len().checked_sub(1) else { return Duration::ZERO };
        *waits.select_nth_unstable(last / 2).1
    }

    pub fn fastest_commit(&self) -> Duration {
        self.commit.least.unwrap_or_default()
    }

    pub fn note_commit(&mut self, took: Duration) {
        self.commit.note(took);
    }

    /// The backlog of a stall of the whole ledger gets time to drain, wherever it queues.
    pub fn note_stall(&mut self, now: Duration, stall: Duration) {
        self.controllers().for_each(|it| it.excuse(now, stall));
        self.drained_at = Some(now + DRAINED_AFTER);
    }

    /// The last leader has met a lasting overload, which is probably what cost it the lead.
    pub fn inherit_overload(&mut self, now: Duration) {
        self.controllers().for_each(|it| it.inherit_overload(now));
    }

    fn controllers(&mut self) -> impl Iterator<Item = &mut Controller> {
        self.members.values_mut().map(|it| &mut it.controller).chain([&mut self.ledger])
    }

    fn review_stalls(&mut self, now: Duration) {
        let gap = now - self.steered_at.replace(now).unwrap_or(now);
        let share = if gap > LONGEST_STEP { 1.0 } else { self.stalled_share(now) };
        if share > 0.0 {
            self.note_stall(now, gap.mul_f64(share));
        } else if self.members.values().any(|it| it.whole_wait() >= QUEUE) {
            self.drained_at = Some(now + DRAINED_AFTER);
        } else if self.drained_at.take_if(|at| now >= *at).is_some() {
            self.controllers().for_each(Controller::end_excuse);
        }
    }

    /// Whether a queue at this member should be left to its level. Any other way to stop its work stops one side of a
    /// trade, and hides the excess from that level.
    pub fn has_in_hand(&self, now: Duration, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|it| it.controller.has_in_hand(now))
    }

    /// About what share of the trades needs a member that stands still. The busiest is taken to be in all.
    fn stalled_share(&self, now: Duration) -> f64 {
        let still = self.members.values().filter(|it| now >= it.moved_at + STILL_AFTER);
        let stalled_per_s: f64 = still.map(|it| it.controller.best_per_s).sum();
        let speeds = self.members.values().map(|it| it.controller.best_per_s);
        (stalled_per_s / speeds.fold(1.0, f64::max)).min(1.0)
    }

    /// Returns the levels that stand from now on, in ascending order.
    pub fn steer(&mut self, now: Duration) -> Vec<Level> {
        self.review_stalls(now);
        self.members.retain(|_, it| now < it.reported_at + STALE_AFTER);
        let common = self.ledgers_delay();
        let per_s = self.members.values().map(|it| it.reading.per_s).sum();
        let ledger = self.ledger.steer(now, common, per_s);
        let ledger = ledger.map(|shed| Level { member: MemberId::SEQUENCER, shed });
        let shared = self.ledger.steady_delay().mul_f64(TIMES_THE_COMMON);
        let levels = self.members.iter_mut().filter_map(|(&member, it)| {
            let delay = it.delay().saturating_sub(shared);
            Some(Level { member, shed: it.controller.steer(now, delay, it.reading.per_s)? })
        });
        levels.chain(ledger).collect()
    }

    /// A ledger that is slow while it has little to do would be no faster with less. One sender's flood
    /// does not count as work, or it could delay most readers and so have everybody's trades shed.
    fn ledgers_delay(&self) -> Duration {
        let unread = self.members.values().map(|it| it.reading.counted.min(SHORT_LINE / 2));
        if unread.sum::<usize>() <= SHORT_LINE {
            return Duration::ZERO;
        }
        // Where all queue, so do their answers to clients, which nothing measures.
        self.median(Member::whole_wait).max(self.commit.latest) * 3 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which step the ledger gets a level, once twenty members are 300 ms behind, each with such a line.
    fn sheds_for_all(unread: usize, counted: usize) -> Option<u32> {
        let mut levels = Levels::default();
        (0..120).find(|&step| {
            let (now, lag) = (step * QUEUE / 2, step.min(1) * Duration::from_millis(300));
            let reading =
                Reading { lag, to_read: lag, unread, counted, per_s: 1000.0, has_moved: true };
            (2..22).for_each(|member| levels.note_reading(now, MemberId(member), reading));
            levels.steer(now).iter().any(Level::is_for_all)
        })
    }

    #[test]
    fn one_senders_flood_sheds_nobodys_trades_but_the_same_lines_from_many_do() {
        let (alone, among_honest_work) = (sheds_for_all(512, 0), sheds_for_all(512, 12));
        assert_eq!((alone, among_honest_work), (None, None));
        assert!(matches!(
            (sheds_for_all(512, 400), sheds_for_all(12, 6)),
            (Some(..60), Some(..60))
        ));
    }
}
