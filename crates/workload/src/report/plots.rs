//! Pictures of a run: one of all of it, and a close-up of the seconds around each fault.
//!
//! This file chooses what they show, and `draw` how they look.

pub mod curves;
mod draw;

use std::ops::Range;
use std::path::Path;
use std::{fs, io};

use self::draw::{Band, Ink, Line, Panel, Plot};
use super::timeline::{Moments, Timeline};
use super::waits::Percentiles;
use super::{Impact, Report, files};
use crate::driver::ReplayError;
use crate::trace::{Fault, ParticipantId};

/// Of more faults than this, those with the longest gaps between commits are drawn.
const MAX_CLOSE_UPS: usize = 20;
const BEFORE_FAULT_MS: f64 = 3_000.0;
const AFTER_RECOVERY_MS: f64 = 5_000.0;
/// About four pixels each.
const MAX_WINDOWS: f64 = 250.0;
/// With fewer in a window, the lines would show chance and not the ledger.
const MIN_TRADES_PER_WINDOW: f64 = 20.0;

/// `faults` are the trace's, in the order of the report's.
pub fn write(
    timeline: &Timeline,
    report: &Report,
    faults: &[Fault],
    dir: &Path,
) -> Result<(), ReplayError> {
    prepare(dir).map_err(ReplayError::io("prepare", dir))?;
    let save = |name: &str, plot: Plot| files::write(&dir.join(name), |out| plot.write(out));
    let last_fault_ms = report.faults.iter().map(|fault| fault.struck.lasted_ms().end);
    let end_ms = last_fault_ms.fold(timeline.end_ms().max(1_000.0), f64::max);
    let bands: Vec<_> = report.faults.iter().map(band).collect();

    let window_ms = window_ms(timeline, &(0.0..end_ms));
    let whole = Plot {
        title: format!("{} trades in {:.0} s", report.trades.offered, report.seconds),
        subtitle: format!(
            "Goodput {:.0}/s. Wait: p50 {}, p99 {}. Longest gap between commits: {}.",
            report.goodput_per_s,
            spelled(report.wait_ms.p50),
            spelled(report.wait_ms.p99),
            report.longest_commit_gap_ms.map_or("none".into(), spelled),
        ),
        time_ms: 0.0..end_ms,
        bands: &bands,
        waits: waits(timeline, &(0.0..end_ms), window_ms, None),
        rates: rates(timeline, &(0.0..end_ms), window_ms.max(1_000.0)),
    };
    save("run.svg", whole)?;

    let gaps_ms = report.faults.iter().map(|fault| fault.longest_commit_gap_ms.unwrap_or(0.0));
    for index in worst(gaps_ms) {
        let (impact, participant) = (&report.faults[index], faults[index].target.participant());
        let (action, node) = (impact.struck.action, impact.struck.node.replace('/', "-"));
        let name = format!("fault-{:03}-{action}-{node}.svg", index + 1);
        save(&name, close_up(timeline, impact, participant, end_ms, &bands))?;
    }
    Ok(())
}

/// An earlier run's close-ups would pass for this one's.
fn prepare(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let is_close_up = |name: &str| name.starts_with("fault-") && name.ends_with(".svg");
        if entry.file_name().to_str().is_some_and(is_close_up) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn worst(gaps_ms: impl Iterator<Item = f64>) -> Vec<usize> {
    let mut ranked: Vec<_> = gaps_ms.enumerate().collect();
    ranked.sort_by(|a, b| b.1.total_cmp(&a.1));
    ranked.into_iter().take(MAX_CLOSE_UPS).map(|(index, _)| index).collect()
}

fn band(Impact { struck, .. }: &Impact) -> Band {
    Band { name: format!("{} {}", struck.action, struck.node), time_ms: struck.lasted_ms() }
}

fn close_up<'a>(
    timeline: &Timeline,
    impact: &Impact,
    participant: Option<ParticipantId>,
    end_ms: f64,
    bands: &'a [Band],
) -> Plot<'a> {
    let struck = &impact.struck;
    let felt_ms = struck.until_ready_ms();
    let time_ms =
        (felt_ms.start - BEFORE_FAULT_MS).max(0.0)..(felt_ms.end + AFTER_RECOVERY_MS).min(end_ms);
    let mut subtitle = match struck.ready_after_ms {
        Some(after_ms) => format!("Ready {} after its end.", spelled(after_ms)),
        None => "Never ready again.".into(),
    };
    if let Some(gap_ms) = impact.longest_commit_gap_ms {
        subtitle += &format!(" Longest gap between commits: {}.", spelled(gap_ms));
    }
    if let Some(bystanders) = impact.bystanders
        && let Some(share) = bystanders.committed_share
    {
        // Rounded down, so that only all of them are 100%.
        let (p99, percent) = (spelled(bystanders.wait_ms.p99), (share * 1e4).floor() / 1e2);
        subtitle += &format!(" Trades that do not need it: p99 {p99}, {percent}% committed.");
    }
    let (length, began_s) = (spelled(struck.for_ms), struck.began_ms / 1e3);
    let window_ms = window_ms(timeline, &time_ms);
    Plot {
        title: format!("{} {} for {length}, at {began_s:.1} s", struck.action, struck.node),
        subtitle,
        bands,
        waits: waits(timeline, &time_ms, window_ms, participant),
        rates: rates(timeline, &time_ms, window_ms),
        time_ms,
    }
}

fn waits(
    timeline: &Timeline,
    time_ms: &Range<f64>,
    window_ms: f64,
    struck: Option<ParticipantId>,
) -> Panel {
    let percentiles = |without: Option<ParticipantId>| -> Vec<_> {
        windows(time_ms, window_ms)
            .map(|window| (timeline.waits(&window, without.as_slice()), window))
            .filter(|(waits, _)| waits.trades > 0)
            .collect()
    };
    let line = |name, ink, windows: &[(Percentiles, Range<f64>)], pick: fn(&Percentiles) -> f64| {
        let steps = windows.iter().map(|(waits, window)| (window.clone(), pick(waits))).collect();
        Line { name, ink, steps }
    };
    let all = percentiles(None);
    let mut lines = vec![
        line("max", Ink::Grey, &all, |waits| waits.max),
        line("p99", Ink::Red, &all, |waits| waits.p99),
        line("p50", Ink::Blue, &all, |waits| waits.p50),
    ];
    if struck.is_some() {
        let name = "p99 of those that do not need it";
        // Behind the p99 of all, which it would hide whenever nothing is wrong.
        lines.insert(1, line(name, Ink::Green, &percentiles(struck), |waits| waits.p99));
    }
    let note =
        format!("fundable trades, by when they were due, in windows of {}", spelled(window_ms));
    Panel { heading: "Wait", note, lines }
}

fn rates(timeline: &Timeline, time_ms: &Range<f64>, window_ms: f64) -> Panel {
    let line = |name, ink, moments: &Moments| {
        let step = |window: Range<f64>| (window.clone(), moments.per_second(&window));
        Line { name, ink, steps: windows(time_ms, window_ms).map(step).collect() }
    };
    let lines = vec![
        line("offered", Ink::Grey, &timeline.offered),
        line("turned away", Ink::Purple, &timeline.turned_away),
        line("aborted", Ink::Red, &timeline.aborted),
        line("committed", Ink::Blue, &timeline.committed),
    ];
    let note = format!("in windows of {}", spelled(window_ms));
    Panel { heading: "Trades a second", note, lines }
}

/// A round length, for windows that are neither too narrow to see nor too empty to mean anything.
fn window_ms(timeline: &Timeline, time_ms: &Range<f64>) -> f64 {
    let full_ms = MIN_TRADES_PER_WINDOW * 1e3 / timeline.offered.per_second(time_ms);
    let least_ms = full_ms.min(1_000.0).max((time_ms.end - time_ms.start) / MAX_WINDOWS);
    let decade_ms = 10_f64.powf(least_ms.log10().floor());
    let round_ms = [1.0, 2.0, 5.0].map(|factor| factor * decade_ms);
    round_ms.into_iter().find(|&round_ms| round_ms >= least_ms).unwrap_or(10.0 * decade_ms)
}

/// They lie on multiples of their length, so the first and the last may reach beyond the time.
fn windows(time_ms: &Range<f64>, window_ms: f64) -> impl Iterator<Item = Range<f64>> {
    let numbers = (time_ms.start / window_ms) as u64..(time_ms.end / window_ms).ceil() as u64;
    numbers.map(move |number| number as f64 * window_ms..(number + 1) as f64 * window_ms)
}

fn spelled(time_ms: f64) -> String {
    let to_hundredth = |value: f64| (value * 100.0).round() / 100.0;
    match time_ms {
        f64::INFINITY => "infinite".into(),
        1_000.0.. => format!("{} s", to_hundredth(time_ms / 1e3)),
        100.0.. => format!("{time_ms:.0} ms"),
        _ => format!("{} ms", (time_ms * 10.0).round() / 10.0),
    }
}

#[cfg(test)]
mod tests {
    use super::super::rows::Row;
    use super::*;

    #[test]
    fn of_hundreds_of_faults_those_with_the_longest_gaps_get_a_close_up() {
        let chosen = worst((0..300).map(|fault| if fault == 250 { 900.0 } else { 10.0 }));
        assert_eq!((chosen.len(), chosen[0], chosen[1]), (MAX_CLOSE_UPS, 250, 0));
    }

    #[test]
    fn a_wait_is_drawn_when_its_trade_was_due_and_its_commit_when_it_came() {
        let rows = [Row::waiting(100.0, 2_000.0), Row::waiting(2_100.0, f64::INFINITY)];
        let (timeline, time_ms) = (Timeline::of(rows), 0.0..3_000.0);
        let steps = |panel: Panel, name| {
            let line = panel.lines.into_iter().find(|line| line.name == name).unwrap();
            line.steps.into_iter().map(|(window, value)| (window.start, value)).collect::<Vec<_>>()
        };
        let p99 = steps(waits(&timeline, &time_ms, 1_000.0, None), "p99");
        assert_eq!(p99, [(0.0, 2_000.0), (2_000.0, f64::INFINITY)]);
        let committed = steps(rates(&timeline, &time_ms, 1_000.0), "committed");
        assert_eq!(committed, [(0.0, 0.0), (1_000.0, 0.0), (2_000.0, 1.0)]);
    }

    #[test]
    fn a_run_without_trades_or_commits_or_any_wait_can_still_be_drawn() {
        let time_ms = 0.0..1_000.0;
        let bands = [Band { name: "kill all".into(), time_ms: 1_000.0..1_000.0 }];
        for rows in [vec![], vec![Row::waiting(0.0, f64::INFINITY)], vec![Row::waiting(0.0, 0.0)]] {
            let timeline = Timeline::of(rows.clone());
            let window_ms = window_ms(&timeline, &time_ms);
            let plot = Plot {
                title: "title".into(),
                subtitle: "subtitle".into(),
                time_ms: time_ms.clone(),
                bands: &bands,
                waits: waits(&timeline, &time_ms, window_ms, None),
                rates: rates(&timeline, &time_ms, window_ms),
            };
            let mut svg = Vec::new();
            plot.write(&mut svg).unwrap();
            let svg = String::from_utf8(svg).unwrap();
            assert!(svg.contains("kill all") && svg.trim_end().ends_with("</svg>"));
            assert_eq!(svg.contains("never"), rows.iter().any(|row| row.wait_ms.is_infinite()));
        }
    }
}
