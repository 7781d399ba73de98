//! `harbourline trace`: writes a generated workload to standard output.

use std::io;
use std::process::ExitCode;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use workload::trace::{Peak, Trace, TraceError};

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    workload: Workload,
}

#[derive(clap::Subcommand)]
enum Workload {
    /// The consortium's busiest hour: 4,000 trades a second among 150 participants
    Peak(Peak),
}

/// A trace is JSON already, so `--json` changes nothing.
pub fn run(arguments: Arguments, _: Output) -> Result<ExitCode, Failure> {
    let Workload::Peak(mut options) = arguments.workload;
    match generate(&mut options)?.write(io::stdout().lock(), &progress("writing")) {
        // A broken pipe means that the reader, such as `head`, has all that it wants.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(Failure::new(
            "OUTPUT_FAILED",
            format!("Cannot write the trace: {error}. Send it somewhere else."),
        )),
        _ => Ok(ExitCode::SUCCESS),
    }
}

/// Names the seed on standard error, so that any run can be repeated.
pub fn generate(options: &mut Peak) -> Result<Trace, Failure> {
    let trace = options.generate(&progress("generating"))?;
    eprintln!("seed {}", options.seed());
    Ok(trace)
}

fn progress(doing: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:12} {wide_bar} {human_pos}/{human_len} trades");
    ProgressBar::no_length()
        .with_style(style.expect("the template is a constant"))
        .with_message(doing)
        .with_finish(ProgressFinish::AndClear)
}

impl From<TraceError> for Failure {
    /// Exits with 2, since 1 would say that a guarantee broke.
    fn from(error: TraceError) -> Self {
        let place = error.line.map(|line| format!("line {line}: ")).unwrap_or_default();
        Self::new(error.code.as_str(), place + &error.message).exit_code(2)
    }
}
