//! Each of the trace's trades in a few numbers, from which the figures and the plots are made.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Run;
use super::fates::{Fates, Status};
use crate::trace::{Funding, InstrumentId, PartyId, Trace, Trade};

/// A trade counts towards goodput if it has committed within this.
const PROMPT_MS: f64 = 1_000.0;
const WIDE_PARTIES: usize = 8;

pub type Position = (PartyId, InstrumentId);

/// Rows come in the order of the trace's trades, which is that of their due times.
pub struct Row {
    pub due_ms: f64,
    /// Infinite unless every party showed it committed.
    pub wait_ms: f64,
    /// Infinite unless its submitter learned that it had aborted.
    pub abort_wait_ms: f64,
    /// On the trace's clock, and infinite if it never was. A resend may have committed since.
    pub first_turned_away_ms: f64,
    /// On the trace's clock: when nobody was waiting for it any more, whatever its fate.
    pub over_ms: f64,
    pub status: Status,
    pub funding: Funding,
    pub hot: bool,
    pub blind: bool,
    pub wide: bool,
}

impl Row {
    pub fn all(run: &Run, fates: &Fates, hot: Option<Position>) -> Vec<Self> {
        let time_ms = |at_us: Option<u64>| at_us.map_or(f64::INFINITY, |at| run.trace_time_ms(at));
        let row = |(index, (trade, funding)): (usize, (&Trade, Funding))| {
            let parties = trade.parties(&run.trace.world);
            let wait_ms = |until_us| rounded(time_ms(until_us) - trade.at_ms);
            Self {
                due_ms: trade.at_ms,
                wait_ms: wait_ms(fates.settled_us(index, &parties)),
                abort_wait_ms: wait_ms(fates.aborted_us(index, trade.submitter)),
                first_turned_away_ms: time_ms(fates.first_turned_away_us(index)),
                over_ms: run.trace_time_ms(fates.over_us(index)),
                status: fates.status(index),
                funding,
                hot: debits(trade).any(|position| Some(position) == hot),
                blind: trade.blind,
                wide: parties.len() >= WIDE_PARTIES,
            }
        };
        run.trace.trades.par_iter().zip(run.trace.funding()).enumerate().map(row).collect()
    }

    pub fn is_fundable(&self) -> bool {
        self.funding == Funding::Fundable
    }

    pub fn is_prompt(&self) -> bool {
        self.wait_ms <= PROMPT_MS
    }

    /// A fundable trade with this wait, which is still unknown if that is infinite.
    #[cfg(test)]
    pub fn waiting(due_ms: f64, wait_ms: f64) -> Self {
        Self {
            due_ms,
            wait_ms,
            abort_wait_ms: f64::INFINITY,
            first_turned_away_ms: f64::INFINITY,
            over_ms: due_ms + wait_ms.min(15_000.0),
            status: if wait_ms.is_finite() { Status::Committed } else { Status::Unknown },
            funding: Funding::Fundable,
            hot: false,
            blind: false,
            wide: false,
        }
    }
}

/// The places of the rows that fell due in this time.
pub fn due_in(rows: &[Row], time_ms: &Range<f64>) -> Range<usize> {
    let before = |at_ms: f64| rows.partition_point(|row| row.due_ms < at_ms);
    before(time_ms.start)..before(time_ms.end)
}

/// A trace does not say which holding is the hot one, so it is the one that is debited most often.
pub fn hottest(trace: &Trace) -> Option<Position> {
    let mut counts = FxHashMap::<Position, u64>::default();
    trace.trades.iter().flat_map(debits).for_each(|debit| *counts.entry(debit).or_default() += 1);
    counts.into_iter().max_by_key(|&(position, count)| (count, position)).map(|most| most.0)
}

fn debits(trade: &Trade) -> impl Iterator<Item = Position> {
    trade.legs.iter().filter(|leg| leg.lot.is_none()).map(|leg| (leg.from, leg.instrument))
}

pub fn ratio(total: f64, count: usize) -> Option<f64> {
    (count > 0).then(|| total / count as f64)
}

/// To the microsecond.
pub fn rounded(time_ms: f64) -> f64 {
    (time_ms * 1e3).round() / 1e3
}
