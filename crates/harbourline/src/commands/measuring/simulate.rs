//! `harbourline simulate`: the production cores under seeded faults.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;
use std::{io, panic, thread};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use simulator::Sweep;

use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Run consecutive seeds from this one [default: seeds of every kind of run in turn]
    #[arg(long, value_name = "N")]
    first_seed: Option<u64>,

    /// Leave out this many of the first seeds of each kind
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "first_seed")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=90_000_000))]
    skip: u64,

    /// How many seeds to run
    #[arg(long, value_name = "N", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    seeds: u32,

    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,

    /// Tell the story of each run on standard error, one run after another
    #[arg(long, conflicts_with = "threads")]
    narrate: bool,
}

fn describe(seed: u64, what: &str) -> String {
    let replay = format!("harbourline simulate --first-seed {seed} --seeds 1 --narrate");
    format!("seed {seed} failed: {what}\n  replay it with: {replay}")
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { first_seed, skip, seeds, mut threads, narrate } = arguments;
    let seeds: Vec<_> = match first_seed {
        Some(first) => (0..seeds.into()).map(|nth| first.wrapping_add(nth)).collect(),
        None => simulator::seeds_of_every_kind(skip).take(seeds as usize).collect(),
    };
    let mut progress = progress(seeds.len());
    if narrate {
        let story = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        story.with_writer(io::stderr).init();
        (threads, progress) = (Some(NonZeroUsize::MIN), ProgressBar::hidden());
    }
    // In a release build a panic ends the process, so this is the last chance to name its seed.
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        simulator::running_seed().inspect(|seed| eprintln!("{}", describe(*seed, "a panic")));
    }));

    let threads = threads.or(thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    let began = Instant::now();
    let sweep = simulator::sweep(&seeds, threads, |failure| {
        failure.inspect(|it| progress.suspend(|| eprintln!("{}", describe(it.seed, &it.message))));
        progress.inc(1);
    });
    progress.finish_and_clear();

    let seconds = began.elapsed().as_secs_f64();
    output.print(summary(&sweep, seconds), to_json(&sweep, seconds))?;
    Ok(if sweep.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn progress(seeds: usize) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} seeds, {eta} left");
    ProgressBar::new(seeds as u64).with_style(style.expect("the template is a constant"))
}

fn summary(sweep: &Sweep, seconds: f64) -> String {
    let (mut exercised, mut last_group) = (table(["", "exercised", "count"]), None);
    for (group, name, count) in sweep.tally.rows() {
        let is_first = last_group.replace(group) != Some(group);
        let heading = if is_first { format!("{group:?}") } else { String::new() };
        exercised.add_row([
            heading,
            name.to_owned(),
            format!("{:>13}", HumanCount(count).to_string()),
        ]);
    }
    let failed: Vec<_> = sweep.failures.iter().map(|failure| failure.seed).collect();
    let failed = if failed.is_empty() { "none".to_owned() } else { format!("{failed:?}") };
    let (passed, digest) = (HumanCount(sweep.passed), sweep.digest);
    format!(
        "{exercised}\n{passed} seeds passed and {failed} failed, in {seconds:.1} s. Digest {digest:032x}."
    )
}

fn to_json(sweep: &Sweep, seconds: f64) -> serde_json::Value {
    let failures =
        sweep.failures.iter().map(|it| json!({ "seed": it.seed, "message": it.message }));
    let mut exercised = json!({});
    for (group, name, count) in sweep.tally.rows() {
        exercised[format!("{group:?}").to_lowercase()][name] = count.into();
    }
    json!({
        "passed": sweep.passed,
        "failures": failures.collect::<Vec<_>>(),
        "seconds": seconds,
        "digest": format!("{:032x}", sweep.digest),
        "exercised": exercised,
    })
}
