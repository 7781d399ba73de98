//! Finds a trace's bursts by their due times alone, and says how long each took to drain.
//!
//! A burst is many trades at one instant, or a stretch that begins with a step up in the rate and ends
//! with a step down. A rate that swings slowly has no steps, however high it goes. The trades of a
//! wave are meant to wait, so they belong to no burst.

use std::ops::Range;

use serde::Serialize;

use super::fates::Status;
use super::rows::{Row, rounded};
use super::timeline::Timeline;
use super::waits::Percentiles;

/// So many trades that are due at the same instant are no coincidence.
const MIN_INSTANT_TRADES: usize = 100;
/// The rate is counted in bins of this length, and bursts that are no further apart are one.
const BIN_MS: f64 = 100.0;
/// A step is judged by this many bins on either side of it.
const STEP_BINS: usize = 5;
/// The swing of `peak` changes the rate by less than this in so short a time.
const MIN_STEP_RATIO: f64 = 1.75;
/// A step must also be this many standard deviations of Poisson arrivals.
const MIN_STEP_SIGMAS: f64 = 6.0;
/// A rate that stays up for more than a minute is the load, and no burst.
const MAX_BURST_BINS: usize = 600;

/// The figures are of all trades that fell due during the burst, since nothing tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Burst {
    pub at_ms: f64,
    /// How long after the first of them the last was due.
    pub for_ms: f64,
    pub trades: usize,
    pub committed: usize,
    pub aborted: usize,
    /// The waits of those that the trace is sure to fund.
    pub wait_ms: Percentiles,
    /// From `at_ms` until the last of them had committed or aborted. It is infinite if one did
    /// neither, unless that one could rightly wait for funds until its deadline.
    pub last_final_after_ms: f64,
    /// From `at_ms` until the last commit or abort that there was. The burst's drain ends there.
    pub drained_after_ms: f64,
}

impl Burst {
    fn of(timeline: &Timeline, time_ms: &Range<f64>) -> Option<Self> {
        let rows = || timeline.due_in(time_ms).filter(is_outside_wave);
        let at_ms = rows().next()?.due_ms;
        let (mut trades, mut committed, mut aborted) = (0, 0, 0);
        let (mut last_due_ms, mut drained_ms, mut is_final) = (at_ms, at_ms, true);
        for row in rows() {
            trades += 1;
            committed += usize::from(row.status == Status::Committed);
            aborted += usize::from(row.status == Status::Aborted);
            last_due_ms = row.due_ms;
            let final_ms = row.committed_ms().min(row.aborted_ms());
            if final_ms.is_finite() {
                drained_ms = drained_ms.max(final_ms);
            } else if row.must_settle() || !row.has_deadline {
                is_final = false;
            }
        }
        let drained_after_ms = rounded(drained_ms.max(last_due_ms) - at_ms);
        Some(Self {
            at_ms,
            for_ms: rounded(last_due_ms - at_ms),
            trades,
            committed,
            aborted,
            wait_ms: timeline.percentiles(rows().filter(Row::must_settle).map(|row| row.wait_ms)),
            last_final_after_ms: if is_final { drained_after_ms } else { f64::INFINITY },
            drained_after_ms,
        })
    }
}

/// Returns the bursts in order of time.
pub fn find(timeline: &Timeline) -> Vec<Burst> {
    let (mut stretches, mut bins) = (Vec::new(), Vec::new());
    let mut dues_ms = timeline.rows.iter().filter(is_outside_wave).map(|it| it.due_ms).peekable();
    while let Some(at_ms) = dues_ms.next() {
        let trades = 1 + std::iter::from_fn(|| dues_ms.next_if_eq(&at_ms)).count();
        if trades >= MIN_INSTANT_TRADES {
            stretches.push(at_ms..at_ms.next_up());
        } else {
            let bin = (at_ms / BIN_MS) as usize;
            bins.resize(bin + 1, 0.0);
            bins[bin] += trades as f64;
        }
    }
    let time_ms = |bins: Range<usize>| bins.start as f64 * BIN_MS..bins.end as f64 * BIN_MS;
    stretches.extend(plateaus(&bins).into_iter().map(time_ms));
    stretches.sort_by(|a, b| a.start.total_cmp(&b.start));
    stretches.dedup_by(|next, kept| {
        let is_adjacent = next.start <= kept.end + BIN_MS;
        if is_adjacent {
            kept.end = kept.end.max(next.end);
        }
        is_adjacent
    });
    stretches.iter().filter_map(|time_ms| Burst::of(timeline, time_ms)).collect()
}

/// Yields the trades that fell due neither in one of these bursts nor while it drained.
pub fn outside(timeline: &Timeline, bursts: &[Burst]) -> impl Iterator<Item = Row> {
    let (mut bursts, mut drained_ms) = (bursts.iter().peekable(), f64::NEG_INFINITY);
    timeline.rows.iter().filter(move |row| {
        while let Some(burst) = bursts.next_if(|burst| burst.at_ms <= row.due_ms) {
            drained_ms = drained_ms.max(burst.at_ms + burst.drained_after_ms);
        }
        row.due_ms > drained_ms
    })
}

fn is_outside_wave(row: &Row) -> bool {
    row.stake.is_none()
}

/// Finds the runs of bins that lie between a step up and the step down that undoes it.
fn plateaus(bins: &[f64]) -> Vec<Range<usize>> {
    let after = |edge: usize| bins.iter().skip(edge).take(STEP_BINS).sum::<f64>();
    let before = |edge: usize| after(edge - STEP_BINS);
    let rise = |edge| after(edge) - before(edge);
    let is_step_up = |&edge: &usize| {
        after(edge) >= MIN_STEP_RATIO * before(edge)
            && rise(edge) > MIN_STEP_SIGMAS * (after(edge) + before(edge)).sqrt()
    };
    // A step shows a few bins ahead. It lies where one bin differs most from the one before.
    let sharpest = |from: usize, sign: f64| {
        let count = |bin: usize| bins.get(bin).copied().unwrap_or(0.0);
        let change = |&edge: &usize| sign * (count(edge) - count(edge - 1));
        (from..from + STEP_BINS).max_by(|a, b| change(a).total_cmp(&change(b))).unwrap_or(from)
    };

    let mut plateaus = Vec::new();
    let mut from = bins.iter().take_while(|&&trades| trades == 0.0).count() + STEP_BINS;
    while let Some(edge) = (from..bins.len()).find(is_step_up) {
        let start = sharpest(edge, 1.0);
        let (base, height) = (before(start), rise(start).max(rise(edge)));
        // The load underneath may have swung meanwhile, and a higher burst may have come and gone.
        let is_step_down =
            |&edge: &usize| -rise(edge) >= 0.6 * height && after(edge) <= base + 0.75 * height;
        let end = (start + 1..=start + MAX_BURST_BINS).find(is_step_down);
        let end = end.map(|edge| sharpest(edge, -1.0));
        plateaus.extend(end.map(|end| start..end));
        from = end.unwrap_or(start + STEP_BINS);
    }
    plateaus
}

#[cfg(test)]
mod tests {
    use indicatif::ProgressBar;

    use super::*;
    use crate::trace::{Funding, Peak};

    const NEVER: f64 = f64::INFINITY;

    #[test]
    fn a_burst_is_final_with_its_last_commit_or_abort_and_never_if_one_trade_has_neither() {
        let mut rows = vec![Row::waiting(1.0, 9_000.0)];
        rows.extend((0..200).map(|wait_ms| Row::waiting(5.0, wait_ms.into())));
        rows[7] = Row { abort_wait_ms: 700.0, ..Row::waiting(5.0, NEVER) };
        let last_ms = |rows: &[Row]| {
            let bursts = find(&Timeline::of(rows.to_vec()));
            Vec::from_iter(bursts.iter().map(|it| it.last_final_after_ms))
        };
        assert_eq!(last_ms(&rows), [700.0]);
        rows[8] = Row::waiting(5.0, NEVER);
        assert_eq!(last_ms(&rows), [NEVER]);

        rows[8].has_deadline = true;
        for (funding, expected_ms) in [(Funding::AfterReceipts, NEVER), (Funding::Unpayable, 700.0)]
        {
            rows[8].funding = funding;
            assert_eq!(last_ms(&rows), [expected_ms]);
        }
    }

    #[test]
    fn only_a_burst_and_its_drain_are_left_out_even_if_one_of_its_trades_never_ends() {
        let mut rows = vec![Row::waiting(999.0, 1.0), Row::waiting(1_000.0, NEVER)];
        rows.extend((1..=200).map(|wait_ms| Row::waiting(1_000.0, wait_ms.into())));
        rows.extend([1_200.0, 1_201.0].map(|due_ms| Row::waiting(due_ms, 1.0)));
        let timeline = Timeline::of(rows);
        let dues_ms = Vec::from_iter(outside(&timeline, &find(&timeline)).map(|row| row.due_ms));
        assert_eq!(dues_ms, [999.0, 1_201.0]);
    }

    /// Returns the start and the length of each burst that is found in `peak`, in tenths of a second.
    fn found_in(seed: u64, seconds: f64, bursts: &[&str]) -> Vec<[f64; 2]> {
        let (seed, bursts) = (Some(seed), bursts.iter().map(ToString::to_string).collect());
        let rate = Some(500.0);
        let mut options = Peak { scale: 0.02, rate, seconds, seed, bursts, ..Peak::default() };
        let trace = options.generate(&ProgressBar::hidden()).unwrap();
        let timeline = Timeline::of(trace.trades().map(|(_, it)| Row::waiting(it.at_ms, 1.0)));
        let tenths = |burst: &Burst| [burst.at_ms, burst.for_ms].map(|it| (it / 100.0).round());
        find(&timeline).iter().map(tenths).collect()
    }

    #[test]
    fn bursts_are_found_by_due_times_alone_and_the_swing_of_the_load_is_none() {
        for seed in 0..3 {
            for seconds in [2.0, 5.0, 10.0] {
                assert!(found_in(seed, seconds, &[]).is_empty());
            }
            // The first begins in a trough of the load, and ends on a crest.
            let bursts =
                ["15000:1000/s:10000", "30000:5000/s:1000", "35000:500", "39000:1000/s:1000"];
            let expected = [[150.0, 100.0], [300.0, 10.0], [350.0, 0.0], [390.0, 10.0]];
            assert_eq!(found_in(seed, 40.0, &bursts), expected);
            let nested = ["2000:1500/s:6000", "4000:5000/s:1000"];
            assert_eq!(found_in(seed, 10.0, &nested), [[20.0, 60.0]]);
        }
    }
}
