//! Exact percentiles of waits, some of which never ended. JSON has `null` for infinity.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use crate::spill::{Scratch, Sorter};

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
    pub(super) fn of(waits_ms: impl Iterator<Item = f64>, scratch: &Scratch) -> Self {
        let (trades, waits_ms) = sorted(waits_ms, scratch);
        let mut ranked = waits_ms.zip(1..).peekable();
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille: usize| {
            let rank = (trades * per_mille).div_ceil(1000);
            while ranked.next_if(|&(_, other)| other < rank).is_some() {}
            ranked.peek().map_or(0.0, |&(wait_ms, _)| wait_ms)
        });
        Self { trades, p50, p99, p999, max }
    }
}

/// Returns how many there are, and all of them in ascending order.
pub(super) fn sorted(
    times_ms: impl Iterator<Item = f64>,
    scratch: &Scratch,
) -> (usize, impl Iterator<Item = f64>) {
    // Inverting all but the sign of a negative number gives bits that sort as the numbers do.
    let flip = |bits: i64| if bits < 0 { bits ^ i64::MAX } else { bits };
    let mut sorter = Sorter::new(scratch);
    let count = times_ms.map(|time_ms| sorter.push(flip(time_ms.to_bits() as i64))).count();
    (count, sorter.sorted().map(move |bits| f64::from_bits(flip(bits) as u64)))
}

/// The ten seconds whose trades had the highest p99.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Window {
    pub from_ms: f64,
    pub wait_ms: Percentiles,
}

impl Window {
    /// `waits` gives those of the trades that fell due in some time. Of equals this gives the earliest.
    pub(super) fn worst(
        last_due_ms: f64,
        waits: impl Fn(Range<f64>) -> Percentiles + Sync,
    ) -> Self {
        let window = |from_ms: f64| Self { from_ms, wait_ms: waits(from_ms..from_ms + WINDOW_MS) };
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
            Percentiles::of((1..=1000).rev().map(wait_ms), &Scratch::default())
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
        let percentiles = |time_ms: Range<f64>| {
            let inside = waits.iter().filter(|wait| time_ms.contains(&wait.0));
            Percentiles::of(inside.map(|wait| wait.1), &Scratch::default())
        };
        let worst = Window::worst(waits[5999].0, percentiles);
        assert_eq!((worst.from_ms, worst.wait_ms.p99), (50_000.0, 700.0));
        assert_eq!(percentiles(0.0..f64::INFINITY).p99, 5.0);
    }
}
