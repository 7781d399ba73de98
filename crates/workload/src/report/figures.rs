//! The figures of a replay, worked out from each trade's fate.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::fates::{Fates, Status};
use super::waits::{Percentiles, Window};
use super::{Classes, Counts, Driver, Hot, Report, Run};
use crate::check::{Answer, Breach, Request, Violation};
use crate::faults::Struck;
use crate::trace::{Funding, InstrumentId, PartyId, Trace, Trade};

/// A trade counts towards goodput if it has committed within this.
const PROMPT_MS: f64 = 1_000.0;
const WIDE_PARTIES: usize = 8;

type Position = (PartyId, InstrumentId);

/// One of the trace's trades.
struct Row {
    due_ms: f64,
    /// Infinite unless every party showed it committed.
    wait_ms: f64,
    status: Status,
    fundable: bool,
    hot: bool,
    blind: bool,
    wide: bool,
}

pub fn report(run: &Run, fates: &Fates) -> Report {
    let (trace, costs) = (run.trace, &run.timed.costs);
    let hot = hottest(trace);
    let rows = rows(run, fates, hot);
    let count = |wanted: &dyn Fn(&Row) -> bool| rows.iter().filter(|row| wanted(row)).count();
    let waits = |wanted: &dyn Fn(&Row) -> bool| {
        Percentiles::of(rows.iter().filter(|row| wanted(row)).map(|row| row.wait_ms))
    };
    let with_status = |status| count(&|row| row.status == status);
    let trades = Counts {
        offered: rows.len(),
        fundable: count(&|row| row.fundable),
        committed: with_status(Status::Committed),
        aborted: with_status(Status::Aborted),
        refused: with_status(Status::Refused),
        unknown: with_status(Status::Unknown),
    };
    // A handful of trades that are all due at once is not a rate of millions.
    let seconds = trace.sends.last().map_or(0.0, |last| last.at_ms / 1e3).max(1.0);
    let per_offered = |total: Option<u64>| ratio(total? as f64, trades.offered);
    let fundable = rows.iter().filter(|row| row.fundable);
    let fundable: Vec<_> = fundable.map(|row| (row.due_ms, row.wait_ms)).collect();
    let prompt = count(&|row| row.fundable && row.wait_ms <= PROMPT_MS);
    let hot_trades = count(&|row| row.hot && row.fundable);
    let hot_aborts = count(&|row| row.hot && row.fundable && row.status == Status::Aborted);

    Report {
        seed: run.seed,
        seconds,
        setup_s: run.timed.setup_s,
        wait_ms: waits(&|row| row.fundable),
        committed_wait_ms: waits(&|row| row.status == Status::Committed),
        wait_ms_by_class: Classes {
            hot: waits(&|row| row.fundable && row.hot),
            not_hot: waits(&|row| row.fundable && !row.hot),
            blind: waits(&|row| row.fundable && row.blind),
            eight_party: waits(&|row| row.fundable && row.wide),
        },
        worst_window: Window::worst(&fundable),
        fundable_within_1s_share: ratio(prompt as f64, trades.fundable),
        goodput_per_s: count(&|row| row.wait_ms <= PROMPT_MS) as f64 / seconds,
        committed_per_s: trades.committed as f64 / seconds,
        aborts_by_reason: by_reason(run, &rows, Status::Aborted),
        refusals_by_reason: by_reason(run, &rows, Status::Refused),
        hot: hot.map(|(owner, instrument)| Hot {
            owner: trace.world[owner].name.clone(),
            instrument: trace.world[instrument].name.clone(),
            abort_share: ratio(hot_aborts as f64, hot_trades),
        }),
        cpu_ms_per_trade: per_offered(costs.nodes_cpu_ms),
        cpu_ms_per_committed_trade: (costs.nodes_cpu_ms)
            .and_then(|cpu_ms| ratio(cpu_ms as f64, trades.committed)),
        sequenced_bytes_per_trade: per_offered(costs.sequenced_bytes),
        rss_mib_max: (costs.rss_kib_max.iter().filter(|(_, rss_kib)| *rss_kib > 0))
            .map(|(node, rss_kib)| (node.clone(), rss_kib.div_ceil(1024)))
            .collect(),
        driver: Driver {
            cpu_ms_per_trade: per_offered(costs.driver_cpu_ms),
            late_ms: Percentiles::of(run.timed.late_ms.iter().map(|&late| rounded(late.into()))),
            reads_checked: run.record.reads.len() + run.record.closing.len(),
            canaries_searched: run.canaries_searched,
        },
        faults: run.timed.faults.par_iter().map(|fault| with_flights(run, fault)).collect(),
        audit: run.audit.clone(),
        violations: violations(run),
        violation_counts: run.findings.counts().clone(),
        trades,
    }
}

fn rows(run: &Run, fates: &Fates, hot: Option<Position>) -> Vec<Row> {
    let row = |(index, (trade, funding)): (usize, (&Trade, Funding))| {
        let parties = trade.parties(&run.trace.world);
        let settled_ms = fates.settled_us(index, &parties).map(|at_us| run.trace_time_ms(at_us));
        Row {
            due_ms: trade.at_ms,
            wait_ms: settled_ms.map_or(f64::INFINITY, |at_ms| rounded(at_ms - trade.at_ms)),
            status: fates.status(index),
            fundable: funding == Funding::Fundable,
            hot: debits(trade).any(|position| Some(position) == hot),
            blind: trade.blind,
            wide: parties.len() >= WIDE_PARTIES,
        }
    };
    run.trace.trades.par_iter().zip(run.trace.funding()).enumerate().map(row).collect()
}

fn debits(trade: &Trade) -> impl Iterator<Item = Position> {
    trade.legs.iter().filter(|leg| leg.lot.is_none()).map(|leg| (leg.from, leg.instrument))
}

/// A trace does not say which holding is the hot one, so it is the one that is debited most often.
fn hottest(trace: &Trace) -> Option<Position> {
    let mut counts = FxHashMap::<Position, u64>::default();
    trace.trades.iter().flat_map(debits).for_each(|debit| *counts.entry(debit).or_default() += 1);
    counts.into_iter().max_by_key(|&(position, count)| (count, position)).map(|most| most.0)
}

fn with_flights(run: &Run, fault: &Struck) -> Struck {
    let began_us = run.timed.start_us + (fault.began_ms * 1e3) as u64;
    let in_flight = run.record.answers.iter().filter(|Answer { request, call, .. }| {
        *request == Request::Submit && (call.began_us..call.ended_us).contains(&began_us)
    });
    Struck { trades_in_flight: in_flight.count(), ..fault.clone() }
}

fn by_reason(run: &Run, rows: &[Row], status: Status) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    let trades = rows.iter().enumerate().filter(|(_, row)| row.status == status);
    for reason in trades.filter_map(|(trade, _)| run.reason(trade, status)) {
        *counts.entry(reason).or_default() += 1;
    }
    counts
}

/// What kept the books from being closed comes first, as it is likely the cause of the rest.
fn violations(run: &Run) -> Vec<Violation> {
    let failures = run.failures.iter().cloned();
    let failures = failures.map(|message| Violation { kind: Breach::IncompleteRecord, message });
    failures.chain(run.findings.violations().cloned()).collect()
}

fn ratio(total: f64, count: usize) -> Option<f64> {
    (count > 0).then(|| total / count as f64)
}

/// To the microsecond.
fn rounded(time_ms: f64) -> f64 {
    (time_ms * 1e3).round() / 1e3
}
