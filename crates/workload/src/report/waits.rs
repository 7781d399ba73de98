//! Exact percentiles of waits, some of which never ended. JSON has `null` for infinity.

use rayon::prelude::*;
use serde::Serialize;

const WINDOW_MS: f64 = 10_000.0;
const WINDOW_STEP_MS: f64 = 1_000.0;

/// In milliseconds. Of no waits at all, each is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub trades: usize,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Percentiles {
    /// By nearest rank, so that each is a wait that some trade really had.
    pub fn of(waits_ms: impl Iterator<Item = f64>) -> Self {
        let mut waits_ms: Vec<_> = waits_ms.collect();
        let trades = waits_ms.len();
        if trades == 0 {
            return Self::default();
        }
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille: usize| {
            let rank = (trades * per_mille).div_ceil(1000);
            *waits_ms.select_nth_unstable_by(rank - 1, f64::total_cmp).1
        });
        Self { trades, p50, p99, p999, max }
    }
}

/// The ten seconds whose trades had the highest p99.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Window {
    pub from_ms: f64,
    pub wait_ms: Percentiles,
}

impl Window {
    /// Takes each trade's due time and wait, in order of the first. Of equals it gives the earliest.
    pub fn worst(waits: &[(f64, f64)]) -> Self {
        let before = |at_ms: f64| waits.partition_point(|&(due_ms, _)| due_ms < at_ms);
        let window = |from_ms: f64| {
            let inside = &waits[before(from_ms)..before(from_ms + WINDOW_MS)];
            Self { from_ms, wait_ms: Percentiles::of(inside.iter().map(|&(_, wait_ms)| wait_ms)) }
        };
        let last_due_ms = waits.last().map_or(0.0, |&(due_ms, _)| due_ms);
        let starts_ms = (0..).map(|step| f64::from(step) * WINDOW_STEP_MS).take_while(|&from_ms| {
            from_ms == 0.0 || from_ms + WINDOW_MS - WINDOW_STEP_MS <= last_due_ms
        });
        let worse = |a: Self, b: Self| if b.wait_ms.p99 > a.wait_ms.p99 { b } else { a };
        let windows = Vec::from_iter(starts_ms).into_par_iter().map(window);
        windows.reduce_with(worse).expect("there is a first window")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_is_infinite_once_more_than_one_trade_in_a_hundred_is_unfinished() {
        let with_unfinished = |unfinished: u32| {
            let wait_ms = |n| if n <= 1000 - unfinished { f64::from(n) } else { f64::INFINITY };
            Percentiles::of((1..=1000).rev().map(wait_ms))
        };
        let ten = with_unfinished(10);
        assert_eq!((ten.p50, ten.p99, ten.p999), (500.0, 990.0, f64::INFINITY));
        assert_eq!(with_unfinished(11).p99, f64::INFINITY);
        assert!(serde_json::to_value(ten).unwrap()["max"].is_null());
    }

    #[test]
    fn a_bad_stretch_at_the_very_end_is_in_the_worst_window() {
        let wait = |n| (f64::from(n) * 10.0, if n >= 5950 { 700.0 } else { 5.0 });
        let waits: Vec<_> = (0..6000).map(wait).collect();
        let worst = Window::worst(&waits);
        assert_eq!((worst.from_ms, worst.wait_ms.p99), (50_000.0, 700.0));
        assert_eq!(Percentiles::of(waits.iter().map(|wait| wait.1)).p99, 5.0);
    }
}
