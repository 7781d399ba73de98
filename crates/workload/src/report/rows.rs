//! Each of the trace's trades in a few numbers, from which the figures and the plots are made.

use ledger::Code;
use serde::{Deserialize, Serialize};

use super::Timed;
use super::fates::{Fate, Status};
use super::profile::Profile;
use super::wave::Stake;
use crate::spill::Table;
use crate::trace::{Funding, ParticipantId, World};

/// A trade counts towards goodput if it has committed within this.
const PROMPT_MS: f64 = 1_000.0;
const WIDE_PARTIES: usize = 8;

/// Rows come in the order of the trace's trades, which is that of their due times.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub due_ms: f64,
    /// How long after it was due it could first settle. Both waits count from then.
    pub deferred_ms: f64,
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
    pub has_deadline: bool,
    /// Whether it is one of the central counterparty's deliveries.
    pub delivery: bool,
    /// This is set for the trades of a wave.
    pub stake: Option<Stake>,
    pub submitted_at: ParticipantId,
    /// Those of all its parties.
    pub hosts: Vec<ParticipantId>,
}

impl Row {
    pub fn of(world: &World, timed: &Timed, fate: &Fate, profile: &Profile) -> Self {
        let (trade, parties) = (fate.case.trade, fate.case.trade.parties(world));
        let time_ms =
            |at_us: Option<u64>| at_us.map_or(f64::INFINITY, |at| timed.trace_time_ms(at));
        let wait_ms = |until_us| rounded(time_ms(until_us) - trade.earliest_ms());
        let was_sent_late = |by_ms: f64| {
            time_ms(fate.sent_us()) > by_ms - PROMPT_MS.min((by_ms - trade.at_ms) / 2.0)
        };
        Self {
            due_ms: trade.at_ms,
            deferred_ms: trade.earliest_ms() - trade.at_ms,
            wait_ms: wait_ms(fate.settled_us(&parties)),
            abort_wait_ms: wait_ms(fate.aborted_us()),
            first_turned_away_ms: time_ms(fate.first_turned_away_us()),
            over_ms: timed.trace_time_ms(fate.over_us()),
            status: fate.status,
            reason: fate.reason,
            funding: profile.funds.funding(fate.case.index, trade),
            expired_late: fate.reason == Some(Code::Expired)
                && trade.settle_by_ms.is_some_and(was_sent_late),
            hot: profile.is_hot(trade),
            blind: trade.blind,
            wide: parties.len() >= WIDE_PARTIES,
            has_deadline: trade.settle_by_ms.is_some(),
            delivery: profile.is_delivery(trade),
            stake: Stake::of(world, trade),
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

    /// Whether the trace is sure to fund it, from the start or by receipts.
    pub fn must_settle(&self) -> bool {
        matches!(self.funding, Funding::Fundable | Funding::AfterReceipts)
    }

    /// When its last party showed it committed, on the trace's clock. That may be never.
    pub fn committed_ms(&self) -> f64 {
        self.due_ms + self.deferred_ms + self.wait_ms
    }

    /// When its submitter learned that it had aborted, on the trace's clock. That may be never.
    pub fn aborted_ms(&self) -> f64 {
        self.due_ms + self.deferred_ms + self.abort_wait_ms
    }

    pub fn is_prompt(&self) -> bool {
        self.wait_ms <= PROMPT_MS
    }

    /// A fundable trade with this wait, which is still unknown if that is infinite.
    #[cfg(test)]
    pub fn waiting(due_ms: f64, wait_ms: f64) -> Self {
        Self {
            due_ms,
            deferred_ms: 0.0,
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
            has_deadline: false,
            delivery: false,
            stake: None,
            submitted_at: ParticipantId(0),
            hosts: Vec::new(),
        }
    }
}

pub fn ratio(total: f64, count: usize) -> Option<f64> {
    (count > 0).then(|| total / count as f64)
}

/// To the microsecond.
pub fn rounded(time_ms: f64) -> f64 {
    (time_ms * 1e3).round() / 1e3
}
