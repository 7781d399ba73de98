//! How a fault was felt, and how soon it was got over. The times of a recovery count from the fault's end.

use std::ops::Range;

use serde::Serialize;

use super::rows::{ratio, rounded};
use super::timeline::Timeline;
use super::waits::Percentiles;
use crate::check::Call;
use crate::faults::Struck;
use crate::trace::{ParticipantId, Target};

/// One whole swing of the load, so that "before" is neither its top nor its bottom.
const BEFORE_MS: f64 = 20_000.0;
const NORMAL_FACTOR: f64 = 2.0;
const COPE_WITHIN_MS: f64 = 2_000.0;
const WINDOW_MS: f64 = 1_000.0;
const WINDOW_STEP_MS: f64 = 250.0;
/// A lull between two waves of retries is not a recovery.
const NORMAL_WINDOWS: u32 = 3;

/// Times are from the fault's end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Recovery {
    /// Of all fundable trades. `None` if none was due before the fault.
    pub p99_before_ms: Option<f64>,
    /// Until nobody was waiting any more for a trade that had been due before the end.
    pub backlog_gone_after_ms: f64,
    /// Until the first of three seconds in a row whose p99 was within twice that before.
    pub waits_normal_after_ms: Option<f64>,
    /// The later of the two.
    pub normal_after_ms: Option<f64>,
}

/// How the ledger coped while a fault lasted, once it had had time to. These are the fundable trades that
/// could do without what was struck: all but those that need a participant with no replica left.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Coping {
    /// Of those due in the 20 s before it, but not during an earlier fault or just after one.
    pub p99_before_ms: f64,
    /// Of those due in its first two seconds, and of those due from then until its end.
    pub p99_at_first_ms: f64,
    pub p99_later_ms: f64,
    /// The highest p99 of any one of those later seconds.
    pub worst_second_p99_ms: f64,
    /// Of all that were due while it lasted.
    pub never_committed: usize,
}

impl Coping {
    /// `None` if the fault was too short, or no trade was due in calm before it.
    pub(super) fn of(
        timeline: &Timeline,
        struck: &Struck,
        all: &[Struck],
        without: &[ParticipantId],
    ) -> Option<Self> {
        let (lasted_ms, before_ms) = (struck.lasted_ms(), before_ms(struck));
        let earlier = all.iter().filter(|other| other.began_ms < struck.began_ms);
        let calm_ms = earlier.map(|it| it.lasted_ms().end + COPE_WITHIN_MS);
        let before =
            timeline.waits(&(calm_ms.fold(before_ms.start, f64::max)..before_ms.end), without);
        let p99_ms = |time_ms: Range<f64>| timeline.waits(&time_ms, without).p99;
        let later_ms = lasted_ms.start + COPE_WITHIN_MS;
        let seconds_ms = (0..).map(|second| later_ms + f64::from(second) * WINDOW_MS);
        let seconds_ms = seconds_ms.take_while(|from_ms| from_ms + WINDOW_MS / 2.0 < lasted_ms.end);
        let seconds = seconds_ms.map(|it| p99_ms(it..lasted_ms.end.min(it + WINDOW_MS)));
        Some(Self {
            worst_second_p99_ms: seconds.reduce(f64::max)?,
            p99_before_ms: (before.trades > 0).then_some(before.p99)?,
            p99_at_first_ms: p99_ms(lasted_ms.start..later_ms),
            p99_later_ms: p99_ms(later_ms..lasted_ms.end),
            never_committed: timeline
                .waits_ms(&lasted_ms, without)
                .filter(|it| it.is_infinite())
                .count(),
        })
    }
}

/// The trades that needed a participant, and fell due while it was struck.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Dependants {
    /// From the fault's start until one of them was first turned away.
    pub first_turned_away_after_ms: Option<f64>,
    pub sealed: TurnedAway,
    pub blind: TurnedAway,
    /// Their own node could not even turn these away, and they are in neither class.
    pub submitted_there: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TurnedAway {
    pub trades: usize,
    pub share: Option<f64>,
    /// Of those that were, from when each was due.
    pub after_due_ms: Percentiles,
}

/// Of a participant that was killed. Times are from the start of its new process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restart {
    /// Until a trade that needed it, and was due since, had committed at all of its parties.
    pub first_commit_after_ms: Option<f64>,
    /// Until it answered a read that asked for at least the highest offset of any node.
    pub first_current_read_after_ms: Option<f64>,
    /// The time that it had to make up, over the time until it was ready.
    pub replay_speed: Option<f64>,
}

pub fn before_ms(struck: &Struck) -> Range<f64> {
    struck.began_ms - BEFORE_MS..struck.began_ms
}

impl Recovery {
    pub(super) fn of(timeline: &Timeline, before_ms: &Range<f64>, end_ms: f64) -> Self {
        let p99_ms = |time_ms: &Range<f64>| {
            let waits = timeline.waits(time_ms, &[]);
            (waits.trades > 0).then_some(waits.p99)
        };
        let p99_before_ms = p99_ms(before_ms);
        let earlier = timeline.rows.partition_point(|row| row.due_ms < end_ms);
        let last = earlier.checked_sub(1).and_then(|last| timeline.rows.starting_at(last).next());
        let backlog_gone_ms = last.map_or(end_ms, |row| row.over_ms.max(end_ms));
        let backlog_gone_after_ms = rounded(backlog_gone_ms - end_ms);

        let last_due_ms = timeline.last_due_ms();
        let waits_normal_after_ms = p99_before_ms.filter(|it| it.is_finite()).and_then(|usual| {
            let is_normal = |from_ms: f64| {
                p99_ms(&(from_ms..from_ms + WINDOW_MS))
                    .is_some_and(|p99| p99 <= NORMAL_FACTOR * usual)
            };
            let stays_normal = |after_ms: &f64| {
                (0..NORMAL_WINDOWS)
                    .all(|it| is_normal(end_ms + after_ms + f64::from(it) * WINDOW_MS))
            };
            let steps_ms = (0..).map(|step| f64::from(step) * WINDOW_STEP_MS);
            steps_ms.take_while(|after_ms| end_ms + after_ms < last_due_ms).find(stays_normal)
        });
        let normal_after_ms = waits_normal_after_ms.map(|it| it.max(backlog_gone_after_ms));
        Self { p99_before_ms, backlog_gone_after_ms, waits_normal_after_ms, normal_after_ms }
    }
}

impl Dependants {
    pub(super) fn of(timeline: &Timeline, lasted_ms: &Range<f64>, struck: ParticipantId) -> Self {
        let needing = || timeline.due_in(lasted_ms).filter(|row| row.needs(struck));
        let elsewhere = || needing().filter(|row| row.submitted_at != struck);
        let class = |blind| {
            let rows = || elsewhere().filter(|row| row.blind == blind);
            let after_ms = rows().map(|row| rounded(row.first_turned_away_ms - row.due_ms));
            let (trades, after_due_ms) =
                (rows().count(), timeline.percentiles(after_ms.filter(|it| it.is_finite())));
            TurnedAway { trades, share: ratio(after_due_ms.trades as f64, trades), after_due_ms }
        };
        Self {
            first_turned_away_after_ms: first_after(
                lasted_ms.start,
                elsewhere().map(|row| row.first_turned_away_ms),
            ),
            sealed: class(false),
            blind: class(true),
            submitted_there: needing().filter(|row| row.submitted_at == struck).count(),
        }
    }
}

impl Restart {
    /// `None` unless the target is a participant or its replica. `current_reads` asked for at least
    /// some offset, and `clock_ms` turns their times into the trace's.
    pub(super) fn of(
        timeline: &Timeline,
        struck: &Struck,
        target: Target,
        current_reads: impl Iterator<Item = Call>,
        clock_ms: impl Fn(u64) -> f64,
    ) -> Option<Self> {
        let (participant, started_ms) = (target.participant()?, struck.lasted_ms().end);
        let mut first_commit_ms = f64::INFINITY;
        for row in timeline.due_in(&(started_ms..f64::INFINITY)) {
            if row.due_ms > first_commit_ms {
                break;
            } else if row.needs(participant) {
                first_commit_ms = first_commit_ms.min(row.committed_ms());
            }
        }
        let is_current = |call: &Call| {
            let is_struck = call.node.is_some_and(|node| {
                [
                    Target::Participant(node.participant),
                    Target::Replica(node.participant, node.replica),
                ]
                .contains(&target)
            });
            is_struck && clock_ms(call.began_us) >= started_ms
        };
        let reads_ms = current_reads.filter(is_current).map(|call| clock_ms(call.ended_us));
        let speed = |ready_ms: f64| rounded((struck.for_ms + ready_ms) / ready_ms);
        Some(Self {
            first_commit_after_ms: first_after(started_ms, [first_commit_ms].into_iter()),
            first_current_read_after_ms: first_after(started_ms, reads_ms),
            replay_speed: struck.ready_after_ms.map(speed),
        })
    }
}

fn first_after(start_ms: f64, moments_ms: impl Iterator<Item = f64>) -> Option<f64> {
    let first_ms = moments_ms.filter(|it| it.is_finite()).reduce(f64::min)?;
    Some(rounded(first_ms - start_ms))
}

#[cfg(test)]
mod tests {
    use super::super::rows::Row;
    use super::*;

    /// A trade every 100 ms for 30 s, and a fault from 5 s until 10 s.
    fn recovery(wait_ms: impl Fn(u32) -> f64) -> Recovery {
        let rows = (0..30_000).step_by(100).map(|due| Row::waiting(due.into(), wait_ms(due)));
        Recovery::of(&Timeline::of(rows), &(0.0..5e3), 1e4)
    }

    #[test]
    fn coping_is_judged_from_two_seconds_on_against_a_time_without_faults() {
        let wait_ms = |due| match due {
            0..7_000 => 500.0,
            10_000 => f64::INFINITY,
            10_100..12_000 => 300.0,
            14_000 => 90.0,
            _ => 10.0,
        };
        let rows = (0..30_000).step_by(20).map(|due| Row::waiting(due.into(), wait_ms(due)));
        let faults =
            [0.0, 10e3].map(|began_ms| Struck { began_ms, for_ms: 5e3, ..Struck::default() });
        let coping = Coping::of(&Timeline::of(rows), &faults[1], &faults, &[]).unwrap();
        let Coping { p99_before_ms, p99_later_ms, worst_second_p99_ms, never_committed, .. } =
            coping;
        assert_eq!([p99_before_ms, p99_later_ms, worst_second_p99_ms], [10.0, 10.0, 90.0]);
        assert!(never_committed == 1 && coping.p99_at_first_ms >= 300.0);
    }

    #[test]
    fn nothing_is_normal_while_an_old_trade_waits_or_during_a_mere_lull() {
        let straggler = recovery(|due| if due == 9_000 { 8_000.0 } else { 10.0 });
        assert_eq!(straggler.waits_normal_after_ms, Some(0.0));
        assert_eq!(straggler.normal_after_ms, Some(7_000.0));
        let waves = recovery(|due| if [10_500, 12_900].contains(&due) { 21.0 } else { 10.0 });
        assert_eq!(waves.normal_after_ms, Some(3_000.0));
        let never = recovery(|due| if due >= 5_000 { 21.0 } else { 10.0 });
        assert_eq!(never.normal_after_ms, None);
    }
}
