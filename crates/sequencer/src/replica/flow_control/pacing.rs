//! How fast each sender should go for a reader that cannot keep up.
//!
//! **Invariant.** A reader's pace is one number for all senders, and never less than an equal share
//! of half of what the reader gets through. So those who send little are not touched, those who
//! send most give way first, and a sender that ignores its pace cannot take away another's.

use std::time::Duration;

/// Reports come ten times a second, or more often. Fewer envelopes than that say little.
const JUDGE_EVERY: Duration = Duration::from_millis(75);
/// A trade passes each reader twice, so a ledger that keeps its p99 under 250 ms never gets here.
const PACE_FROM: Duration = Duration::from_millis(300);
/// A reader that has not been judged for this long has stood still. It then seems slow, and has a line to match.
const STILL_FROM: Duration = Duration::from_millis(200);
/// So it may first work on that line for this long.
const WAKES_WITHIN: Duration = Duration::from_millis(400);
/// A shorter line that is slow to move is one expensive envelope, and no overload.
pub const PACE_FROM_UNREAD: usize = 128;
/// So many are taken to be on their way. Otherwise a reader that is merely far off would seem to have
/// a line however little it was sent, and its pace would fall for ever.
const UNDER_WAY: usize = 32;
/// Enough that the reader is never idle, and little enough for a trade to be final within a second.
const AIM: Duration = Duration::from_millis(100);
/// An instructed trade passes its readers three times.
const SWAMPED_FROM: Duration = Duration::from_millis(400);
/// How soon a wait should be back at its aim. Well over the time that a new pace takes to act.
const CORRECT_WITHIN: Duration = Duration::from_millis(500);
/// A reader that has waited less than this could have done more than it did.
const IDLE_BELOW: Duration = Duration::from_millis(50);
/// A reader that stops for a moment has not become a slow one.
const SMOOTH_OVER: Duration = Duration::from_millis(400);
const RELEASE_AFTER: Duration = Duration::from_secs(1);
/// A reader has recovered once it has read this much faster than work was coming when its pace began.
/// A short line gives it no chance to show that, so it is also enough to read much faster than it did then.
const FASTER_THAN_WORK: f64 = 1.2;
const FASTER_THAN_BEFORE: f64 = 3.0;
/// For a reader whose stream had stopped to get through what piled up meanwhile.
const CATCH_UP_WITHIN: Duration = Duration::from_millis(250);

/// What the leader has seen of one reader.
#[derive(Default)]
pub struct Gauge {
    /// Since it was last judged.
    pub sent: usize,
    pub read: usize,
    /// Whether its position has moved at all.
    pub has_moved: bool,
    excused_until: Duration,
    judged_at: Duration,
    read_per_s: f64,
    /// Since it was last but one judged. The average is slow to show what a reader can do once it has to.
    pub latest_per_s: f64,
    busy_at: Duration,
    /// For how long the reader has worked on a line that calls for a pace.
    stood_for: Duration,
    waking_until: Duration,
    per_sender_per_s: Option<f64>,
    is_swamped: bool,
    /// The speed that would show it to have recovered, and its fastest since its pace began.
    recovered_per_s: f64,
    fastest_per_s: f64,
}

impl Gauge {
    /// With whether it is swamped. A reader that no longer reports is the roll's business.
    pub fn pace(&self, now: Duration) -> Option<(u32, bool)> {
        let per_s = self.per_sender_per_s.filter(|_| now < self.judged_at + RELEASE_AFTER)?;
        Some((per_s.ceil() as u32, self.is_swamped))
    }

    /// Whether the reader has been waiting for its stream, and may still be catching up on it.
    pub fn is_excused(&self, now: Duration) -> bool {
        now < self.excused_until
    }

    /// How many envelopes the reader has lately got through in a `span`.
    pub fn read_within(&self, span: Duration) -> f64 {
        self.read_per_s.max(self.latest_per_s) * span.as_secs_f64()
    }

    /// The reader has just reported. It has `unread` envelopes, of which the oldest has waited `lag`,
    /// and `by_sender` gives how many are from each sender.
    pub fn judge(
        &mut self,
        now: Duration,
        (unread, lag): (usize, Duration),
        by_sender: impl FnOnce() -> Vec<usize>,
    ) {
        let elapsed = now.saturating_sub(self.judged_at);
        if elapsed < JUDGE_EVERY {
            return;
        }
        if elapsed >= STILL_FROM {
            self.waking_until = now + WAKES_WITHIN;
        }
        let (sent, read) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.read));
        // A reader reports between batches, so one that reports and has not moved is waiting for its
        // stream. A pace would not help it, and would put trades off for longer than the hiccup did.
        if !std::mem::take(&mut self.has_moved) && unread > 0 && self.pace(now).is_none() {
            (self.judged_at, self.per_sender_per_s) = (now, None);
            self.excused_until = now + CATCH_UP_WITHIN;
            return;
        }
        let sent_per_s = (sent as f64 / elapsed.as_secs_f64()).max(1.0);
        let smoothed = self.read_per_s * SMOOTH_OVER.as_secs_f64() + read as f64;
        self.read_per_s = (smoothed / (SMOOTH_OVER + elapsed).as_secs_f64()).max(1.0);
        self.per_sender_per_s.take_if(|_| elapsed >= RELEASE_AFTER);
        self.judged_at = now;

        // What the newest will wait shows a burst long before the oldest has waited that long.
        let is_idle = lag < IDLE_BELOW;
        let queued = if is_idle { 0 } else { unread.saturating_sub(UNDER_WAY) };
        let wait_s = queued as f64 / self.read_per_s;
        // A slow reader's line is short even at the aim, but only its pace is keeping it so.
        if queued >= 2 * UNDER_WAY || wait_s >= AIM.as_secs_f64() {
            self.busy_at = now;
        }
        self.is_swamped = wait_s >= SWAMPED_FROM.as_secs_f64();
        self.latest_per_s = read as f64 / elapsed.as_secs_f64();
        let is_long = unread >= PACE_FROM_UNREAD
            && now >= self.excused_until
            && lag >= 2 * IDLE_BELOW
            && queued as f64 >= self.read_within(PACE_FROM);
        let worked_for = elapsed.min(2 * JUDGE_EVERY);
        self.stood_for = if is_long { self.stood_for + worked_for } else { Duration::ZERO };
        let is_overloaded = is_long && (now >= self.waking_until || self.stood_for >= WAKES_WITHIN);
        let speed_per_s = self.latest_per_s;
        self.fastest_per_s = self.fastest_per_s.max(speed_per_s);
        if self.per_sender_per_s.is_none() {
            self.recovered_per_s =
                (FASTER_THAN_WORK * sent_per_s).min(FASTER_THAN_BEFORE * speed_per_s);
            self.fastest_per_s = speed_per_s;
        }
        // A reader that has emptied its line at such a speed had stalled, and was not
        // overloaded. Its pace is that of the stall, and would take a second to grow out of it.
        let has_recovered = is_idle && self.fastest_per_s >= self.recovered_per_s;
        if has_recovered && self.per_sender_per_s.take().is_some() {
            self.read_per_s = self.read_per_s.max(self.fastest_per_s);
        } else if now >= self.busy_at + RELEASE_AFTER {
            self.per_sender_per_s = None;
        } else if is_overloaded || self.per_sender_per_s.is_some() {
            let correction = (AIM.as_secs_f64() - wait_s) / CORRECT_WITHIN.as_secs_f64();
            let wanted = self.read_per_s * if is_idle { 2.0 } else { (1.0 + correction).max(0.25) };
            self.steer(wanted, sent_per_s, by_sender());
        }
    }

    fn steer(&mut self, wanted_per_s: f64, sent_per_s: f64, by_sender: Vec<usize>) {
        let (senders, unread) = (by_sender.len().max(1), by_sender.iter().sum::<usize>());
        let factor = wanted_per_s / sent_per_s;
        let mut per_s = self.per_sender_per_s.map_or(wanted_per_s, |it| it * factor.min(2.0));
        if factor < 1.0 && unread > 0 {
            let per_unread = sent_per_s / unread as f64;
            let pace_for = |per_s| level(by_sender.clone(), per_s / per_unread) * per_unread;
            // A pace that would have cut the flow to a quarter is being ignored. A lower one would
            // stop only those who keep to it.
            per_s = per_s.max(pace_for(self.read_per_s / 4.0)).min(pace_for(wanted_per_s));
        }
        // A reader that is still busy with its first large batch has not shown what it can do, so
        // it is trusted to get through its line in a second.
        let shared_per_s = wanted_per_s.max(self.read_per_s.max(unread as f64) / 2.0);
        // Of a line that is all but empty, the senders say nothing about how many others there are.
        let equal_share = if factor < 1.0 { shared_per_s / senders as f64 } else { 0.0 };
        self.per_sender_per_s = Some(per_s.min(wanted_per_s).max(equal_share).max(1.0));
    }
}

/// The cap at which `demands`, each cut down to it, come to `total`.
fn level(mut demands: Vec<usize>, mut total: f64) -> f64 {
    demands.sort_unstable_by(|a, b| b.cmp(a));
    while let [_, .., least] = demands[..]
        && (least * demands.len()) as f64 <= total
    {
        total -= least as f64;
        demands.pop();
    }
    total / demands.len() as f64
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const READS_PER_MS: usize = 10;

    /// When a reader first has a pace, if it stands still for these milliseconds.
    fn paced_at_ms(sent_per_ms: usize, frozen_ms: Range<u64>) -> Option<u64> {
        let (mut gauge, mut unread) = (Gauge::default(), 0);
        (0..4000).find(|now_ms| {
            let now = Duration::from_millis(*now_ms);
            (unread, gauge.sent) = (unread + sent_per_ms, gauge.sent + sent_per_ms);
            if !frozen_ms.contains(now_ms) {
                let read = unread.min(READS_PER_MS);
                (unread, gauge.read, gauge.has_moved) = (unread - read, gauge.read + read, true);
                let lag = Duration::from_millis((unread / sent_per_ms) as u64);
                gauge.judge(now, (unread, lag), || vec![unread]);
            }
            gauge.pace(now).is_some()
        })
    }

    #[test]
    fn a_pause_of_half_a_second_at_seven_tenths_of_capacity_brings_no_pace() {
        assert_eq!(paced_at_ms(7, 2000..2500), None);
    }

    #[test]
    fn twice_a_readers_capacity_brings_a_pace_within_half_a_second() {
        assert!(matches!(paced_at_ms(20, 0..0), Some(..500)));
    }
}
