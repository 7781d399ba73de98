//! How much of a wave's best possible value settled, and when.

use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use super::waits::Percentiles;
use crate::trace::{InstrumentKind, Trade, World};

/// A wave is judged by what has settled this long after its funding.
const JUDGED_AFTER_SECONDS: usize = 60;

/// What one trade counts for in a wave.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stake {
    /// The sum of its cash legs.
    value: u128,
    is_optimal: bool,
}

impl Stake {
    pub fn of(world: &World, trade: &Trade) -> Option<Self> {
        let is_optimal = trade.optimal?;
        let cash = trade.legs.iter().filter(|it| world[it.instrument].kind == InstrumentKind::Cash);
        Some(Self { value: cash.map(|leg| u128::from(leg.amount)).sum(), is_optimal })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Wave {
    pub trades: usize,
    pub committed: usize,
    pub funded_at_ms: f64,
    pub offered_value: f64,
    /// The value of the trades that the trace marks as optimal. The ledger has no say in it.
    pub best_value: f64,
    pub settled_value: f64,
    pub share_of_best: f64,
    pub share_of_best_within_60s: f64,
    /// How long after the funding the last of its trades committed, if any did.
    pub last_settled_after_ms: Option<f64>,
    /// The share that had settled at the funding, a second later, and so on until the last commit.
    pub share_of_best_by_second: Vec<f64>,
    /// The waits of the other fundable trades that were due between the funding and the last of those commits.
    pub others_wait_ms: Percentiles,
}

impl Wave {
    /// Returns `None` if the trace has no wave.
    pub(super) fn of(timeline: &Timeline, funded_at_ms: f64) -> Option<Self> {
        let (mut trades, mut committed, mut offered, mut best) = (0, 0, 0, 0);
        let (mut by_second, mut last_ms) = (vec![0], None::<f64>);
        for row in timeline.rows.iter() {
            let Some(Stake { value, is_optimal }) = row.stake else { continue };
            trades += 1;
            offered += value;
            best += if is_optimal { value } else { 0 };
            let after_ms = super::rows::rounded(row.committed_ms() - funded_at_ms);
            if after_ms.is_finite() {
                let second = (after_ms / 1e3).ceil().max(0.0) as usize;
                by_second.resize(by_second.len().max(second + 1), 0);
                by_second[second] += value;
                committed += 1;
                last_ms = Some(last_ms.map_or(after_ms, |last_ms| last_ms.max(after_ms)));
            }
        }
        let (mut settled, mut shares) = (0, Vec::new());
        for value in by_second {
            settled += value;
            shares.push(settled as f64 / best as f64);
        }
        let others = timeline.due_in(&(funded_at_ms..funded_at_ms + last_ms.unwrap_or_default()));
        let others = others.filter(|row| row.is_fundable() && row.stake.is_none());
        let last = shares.len() - 1;
        (trades > 0).then(|| Self {
            trades,
            committed,
            funded_at_ms,
            offered_value: offered as f64,
            best_value: best as f64,
            settled_value: settled as f64,
            share_of_best: shares[last],
            share_of_best_within_60s: shares[last.min(JUDGED_AFTER_SECONDS)],
            last_settled_after_ms: last_ms,
            share_of_best_by_second: shares,
            others_wait_ms: timeline.percentiles(others.map(|row| row.wait_ms)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::rows::Row;
    use super::*;

    #[test]
    fn every_commit_of_the_wave_counts_by_its_value_from_the_second_in_which_it_came() {
        let row = |value, is_optimal, wait_ms| Row {
            stake: Some(Stake { value, is_optimal }),
            ..Row::waiting(0.0, wait_ms)
        };
        let rows = [
            Row::waiting(0.0, 5.0),
            row(50, true, 6_500.0),
            row(10, false, 65_000.0),
            row(20, true, 65_001.0),
            row(30, true, f64::INFINITY),
            Row::waiting(6_000.0, 70.0),
            Row::waiting(66_000.0, 9.0),
        ];
        assert_eq!(Wave::of(&Timeline::of(rows[..1].to_vec()), 0.0), None);
        let wave = Wave::of(&Timeline::of(rows), 5_000.0).unwrap();
        assert_eq!((wave.trades, wave.committed), (4, 3));
        assert_eq!([wave.offered_value, wave.best_value, wave.settled_value], [110.0, 100.0, 80.0]);
        assert_eq!((wave.share_of_best_within_60s, wave.share_of_best), (0.6, 0.8));
        assert_eq!(wave.share_of_best_by_second[..3], [0.0, 0.0, 0.5]);
        assert_eq!(wave.last_settled_after_ms, Some(60_001.0));
        assert_eq!(wave.others_wait_ms.trades, 1);
    }
}
