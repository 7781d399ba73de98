//! Each of the trace's trades in a few numbers, from which the figures and the plots are made.

use ledger::Code;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Timed;
use super::fates::{Fate, Status};
use crate::spill::Table;
use crate::trace::{Funding, ParticipantId, Position, Trace, Trade, World};

/// A trade counts towards goodput if it has committed within this.
const PROMPT_MS: f64 = 1_000.0;
const WIDE_PARTIES: usize = 8;

/// Rows come in the order of the trace's trades, which is that of their due times.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub due_ms: f64,
    /// Infinite unless every party showed it committed.
    pub wait_ms: f64,
    /// Infinite unless its submitter learned that it had aborted.
    pub abort_wait_ms: f64,
    /// On the trace's clock, and infinite if it never was. A resend may have committed since.
    pub first_turned_away_ms: f64,
    /// On the trace's clock: when nobody was waiting any more for it or an earlier one, whatever their fates.
    pub over_ms: f64,
    pub status: Status,
    pub reason: Option<Code>,
    pub funding: Funding,
    /// It expired, and the driver had not made all of its calls until most of its time had gone, and
    /// less was left than a prompt trade may take.
    pub expired_late: bool,
    pub hot: bool,
    pub blind: bool,
    pub wide: bool,
    pub submitted_at: ParticipantId,
    /// Those of all its parties.
    pub hosts: Vec<ParticipantId>,
}

impl Row {
    pub fn of(
        world: &World,
        timed: &Timed,
        fate: &Fate,
        funding: Funding,
        hot: Option<Position>,
    ) -> Self {
        let (trade, parties) = (fate.case.trade, fate.case.trade.parties(world));
        let time_ms =
            |at_us: Option<u64>| at_us.map_or(f64::INFINITY, |at| timed.trace_time_ms(at));
        let wait_ms = |until_us| rounded(time_ms(until_us) - trade.at_ms);
        let was_sent_late = |by_ms: f64| {
            time_ms(fate.sent_us()) > by_ms - PROMPT_MS.min((by_ms - trade.at_ms) / 2.0)
        };
        Self {
            due_ms: trade.at_ms,
            wait_ms: wait_ms(fate.settled_us(&parties)),
            abort_wait_ms: wait_ms(fate.aborted_us()),
            first_turned_away_ms: time_ms(fate.first_turned_away_us()),
            over_ms: timed.trace_time_ms(fate.over_us()),
            status: fate.status,
            reason: fate.reason,
            funding,
            expired_late: fate.reason == Some(Code::Expired)
                && trade.settle_by_ms.is_some_and(was_sent_late),
            hot: debits(trade).any(|position| Some(position) == hot),
            blind: trade.blind,
            wide: parties.len() >= WIDE_PARTIES,
            submitted_at: world[trade.submitter].participant,
            hosts: trade.hosts(world),
        }
    }

    /// Has its `over_ms` take in the rows before it.
    pub fn append_to(mut self, rows: &mut Table<Self>) {
        self.over_ms = rows.last().map_or(self.over_ms, |last| last.over_ms.max(self.over_ms));
        rows.push(self);
    }

    /// Whether the trade has a party at this participant.
    pub fn needs(&self, host: ParticipantId) -> bool {
        self.hosts.contains(&host)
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
            reason: None,
            funding: Funding::Fundable,
            expired_late: false,
            hot: false,
            blind: false,
            wide: false,
            submitted_at: ParticipantId(0),
            hosts: Vec::new(),
        }
    }
}

/// A trace does not say which holding is the hot one, so it is the one that is debited most often.
pub fn hottest(trace: &Trace) -> Option<Position> {
    let mut counts = FxHashMap::<Position, u64>::default();
    for (_, trade) in trace.trades() {
        debits(&trade).for_each(|debit| *counts.entry(debit).or_default() += 1);
    }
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
