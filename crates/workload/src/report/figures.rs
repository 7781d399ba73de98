//! The figures of a replay, worked out from each trade's fate.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::fates::Status;
use super::recovery::{self, Coping, Dependants, Recovery, Restart};
use super::rows::{Row, ratio};
use super::timeline::Timeline;
use super::waits::{Percentiles, Window};
use super::{
    Classes, Counterparty, Counts, Down, Driver, DueTogether, Hot, Impact, Report, Run, Wave,
    bursts, footprint, load,
};
use crate::check::{Breach, Violation};
use crate::faults::Struck;
use crate::trace::{Fault, Funding, ParticipantId, Target, World};

pub fn report(run: &Run) -> Report {
    let (trace, costs, timeline) = (run.trace, &run.timed.costs, &run.gathered.timeline);
    let rows = &timeline.rows;
    let count = |wanted: &(dyn Fn(&Row) -> bool + Sync)| rows.count(wanted);
    let classes: [fn(&Row) -> bool; 7] = [
        |row| row.is_fundable(),
        |row| row.status == Status::Committed,
        |row| row.is_fundable() && row.hot,
        |row| row.is_fundable() && !row.hot,
        |row| row.is_fundable() && row.blind,
        |row| row.is_fundable() && row.wide,
        |row| row.funding == Funding::AfterReceipts,
    ];
    let waits = |class| timeline.percentiles(rows.iter().filter(class).map(|row| row.wait_ms));
    let waits: Vec<_> = classes.into_par_iter().map(waits).collect();
    let [wait_ms, committed_wait_ms, hot, not_hot, blind, eight_party, wait_ms_after_receipts] =
        waits.try_into().expect("there are seven");
    let with_status = |status| count(&|row| row.status == status);
    let trades = Counts {
        offered: rows.len(),
        fundable: count(&|row| row.is_fundable()),
        committed: with_status(Status::Committed),
        aborted: with_status(Status::Aborted),
        refused: with_status(Status::Refused),
        unknown: with_status(Status::Unknown),
    };
    // A handful of trades that are all due at once is not a rate of millions.
    let seconds = (trace.length_ms / 1e3).max(1.0);
    let per_offered = |total: Option<u64>| ratio(total? as f64, trades.offered);
    let last_fundable_ms =
        rows.iter().filter(Row::is_fundable).last().map_or(0.0, |row| row.due_ms);
    let prompt = count(&|row| row.is_fundable() && row.is_prompt());
    let turned_away = count(&|row| row.first_turned_away_ms.is_finite());
    let hot_trades = count(&|row| row.hot && row.is_fundable());
    let hot_aborts = count(&|row| row.hot && row.is_fundable() && row.status == Status::Aborted);
    let skews_us = run.timed.assistants.iter().map(|assistant| assistant.clock_skew_us.abs());
    let (bursts, landmarks) = (bursts::find(timeline), run.gathered.landmarks);
    let outside_bursts = bursts::outside(timeline, &bursts).filter(Row::is_fundable);

    Report {
        seed: run.seed,
        seconds,
        setup_s: run.timed.setup_s,
        wait_ms,
        wait_ms_outside_bursts: timeline.percentiles(outside_bursts.map(|row| row.wait_ms)),
        wait_ms_after_receipts,
        committed_wait_ms,
        wait_ms_by_class: Classes { hot, not_hot, blind, eight_party },
        worst_window: Window::worst(last_fundable_ms, |time_ms| timeline.waits(&time_ms, &[])),
        unfundable_abort_wait_ms: unfundable_abort_waits(timeline),
        longest_commit_gap_ms: timeline.longest_commit_gap_ms(&(0.0..f64::INFINITY)),
        fundable_within_1s_share: ratio(prompt as f64, trades.fundable),
        goodput_per_s: count(&|row| row.is_prompt()) as f64 / seconds,
        committed_per_s: trades.committed as f64 / seconds,
        aborts_by_reason: by_reason(timeline, Status::Aborted),
        refusals_by_reason: by_reason(timeline, Status::Refused),
        fundable_expired: count(&|row| {
            row.is_fundable() && row.reason == Some(ledger::Code::Expired)
        }),
        fundable_expired_sent_late: count(&|row| row.is_fundable() && row.expired_late),
        turned_away_share: ratio(turned_away as f64, trades.offered),
        counterparty: (landmarks.counterparty)
            .and_then(|party| Counterparty::of(&trace.world[party].name, timeline, &bursts)),
        bursts,
        due: DueTogether::find(timeline),
        wave: Wave::of(timeline, landmarks.wave_funded_ms),
        down: down(&trace.world, timeline),
        hot: landmarks.hot.map(|(owner, instrument)| Hot {
            owner: trace.world[owner].name.clone(),
            instrument: trace.world[instrument].name.clone(),
            abort_share: ratio(hot_aborts as f64, hot_trades),
        }),
        cpu_ms_per_trade: per_offered(costs.nodes_cpu_ms),
        cpu_ms_per_committed_trade: (costs.nodes_cpu_ms)
            .and_then(|cpu_ms| ratio(cpu_ms as f64, trades.committed)),
        cpu_ms_per_trade_by_role: footprint::by_role(&costs.nodes, trades.offered, |it| it.cpu_ms),
        sequenced_bytes_per_trade: per_offered(costs.sequenced_bytes),
        quotas: costs.quotas.clone(),
        disk_written_bytes_per_trade: per_offered(
            costs.nodes.iter().map(|it| it.written_bytes).sum(),
        ),
        disk_written_bytes_per_trade_by_role: footprint::by_role(
            &costs.nodes,
            trades.offered,
            |it| it.written_bytes,
        ),
        disk_left_bytes_per_trade: (costs.left_bytes.as_ref())
            .and_then(|places| ratio(places.values().sum::<i64>() as f64, trades.offered)),
        disk_left_bytes_per_trade_by_place: (costs.left_bytes.iter().flatten())
            .filter_map(|(place, &bytes)| {
                Some((place.clone(), ratio(bytes as f64, trades.offered)?))
            })
            .collect(),
        rss_mib_max: (costs.rss_kib_max.iter().filter(|(_, rss_kib)| *rss_kib > 0))
            .map(|(node, rss_kib)| (node.clone(), rss_kib.div_ceil(1024)))
            .collect(),
        driver: Driver {
            processes: 1 + run.timed.assistants.len(),
            clock_skew_ms: skews_us.max().unwrap_or(0) as f64 / 1e3,
            cpu_ms_per_trade: per_offered(run.timed.driver_cpu_ms),
            late_ms: run.gathered.late_ms,
            reads_checked: run.gathered.reads,
            canaries_searched: run.canaries_searched,
            // Known only once the files are written.
            judging_s: 0.0,
            rss_mib_max: 0,
            scratch_bytes_per_trade: None,
        },
        faults: (trace.faults.par_iter().zip(&run.timed.faults).zip(&run.gathered.in_flight))
            .map(|((fault, struck), &in_flight)| impact(run, fault, struck, in_flight))
            .collect(),
        audit: run.audit.clone(),
        violations: violations(run),
        violation_counts: run.findings.counts().clone(),
        nodes: footprint::by_node(&costs.nodes, trades.offered),
        members: load::members(&trace.world, timeline, seconds),
        by_second: load::by_second(timeline),
        trades,
    }
}

fn down(world: &World, timeline: &Timeline) -> Option<Down> {
    let can_settle = |row: &Row| row.is_fundable() && !world.down.iter().any(|&it| row.needs(it));
    let waits_ms = timeline.rows.iter().filter(can_settle).map(|row| row.wait_ms);
    (!world.down.is_empty()).then(|| Down {
        participants: world.down.iter().map(|&id| world[id].name.clone()).collect(),
        others_wait_ms: timeline.percentiles(waits_ms),
    })
}

/// One that was refused never got as far as being judged. One with no outcome waits for ever.
fn unfundable_abort_waits(timeline: &Timeline) -> Percentiles {
    let owed = timeline.rows.iter().filter(|row| {
        row.funding == Funding::Unpayable && matches!(row.status, Status::Aborted | Status::Unknown)
    });
    timeline.percentiles(owed.map(|row| row.abort_wait_ms))
}

fn impact(run: &Run, fault: &Fault, struck: &Struck, trades_in_flight: usize) -> Impact {
    let timeline = &run.gathered.timeline;
    let (before_ms, lasted_ms) = (recovery::before_ms(struck), struck.lasted_ms());
    let participant = fault.target.participant();
    let has_twin = |it: ParticipantId| {
        matches!(fault.target, Target::Replica(..)) && run.trace.world[it].replicas > 1
    };
    let world = &run.trace.world;
    let at_site = struck.lost_with_site.iter().filter_map(|name| world.participant_id(name));
    let lost = at_site.chain(participant.filter(|it| !has_twin(*it)));
    let lost = Vec::from_iter(lost.chain(world.down.iter().copied()));
    let restart = || {
        let reads = run.gathered.current_reads.iter();
        Restart::of(timeline, struck, fault.target, reads, |at| run.timed.trace_time_ms(at))
    };
    Impact {
        struck: Struck { trades_in_flight, ..struck.clone() },
        longest_commit_gap_ms: timeline.longest_commit_gap_ms(&struck.until_ready_ms()),
        recovery: Recovery::of(timeline, &before_ms, lasted_ms.end),
        coping: Coping::of(timeline, struck, &run.timed.faults, &lost),
        bystanders: participant.map(|it| timeline.bystanders(&lasted_ms, it)),
        bystanders_before: participant.map(|it| timeline.bystanders(&before_ms, it)),
        dependants: participant.map(|it| Dependants::of(timeline, &lasted_ms, it)),
        restart: fault.action.kills().then(restart).flatten(),
    }
}

fn by_reason(timeline: &Timeline, status: Status) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    let rows = timeline.rows.iter().filter(|row| row.status == status);
    for reason in rows.filter_map(|row| Some(row.reason?.as_str())) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfundable_trade_waits_until_it_aborts_and_for_ever_if_it_has_no_outcome() {
        let row = |funding, status, abort_wait_ms| Row {
            funding,
            status,
            abort_wait_ms,
            ..Row::waiting(0.0, f64::INFINITY)
        };
        let mut rows = vec![
            row(Funding::Unpayable, Status::Aborted, 12.0),
            row(Funding::Unpayable, Status::Refused, f64::INFINITY),
            row(Funding::Fundable, Status::Aborted, 5_000.0),
        ];
        let waits = unfundable_abort_waits(&Timeline::of(rows.clone()));
        assert_eq!((waits.trades, waits.p99), (1, 12.0));
        rows.push(row(Funding::Unpayable, Status::Unknown, f64::INFINITY));
        assert_eq!(unfundable_abort_waits(&Timeline::of(rows.clone())).p99, f64::INFINITY);
    }
}
