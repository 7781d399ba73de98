//! Checks a model with bounds too large for a test, or prints a weakening's counter-example.
//!
//! ```sh
//! cargo run -p harbourline-models --example explore -- restart --terms 3 --delayed 0
//! cargo run -p harbourline-models --example explore -- restart --weakening one-round
//! ```

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use models::{check, restart};

#[derive(Parser)]
enum Command {
    /// The sequencer's restart rule, on top of Raft.
    Restart {
        #[command(flatten)]
        bounds: restart::Bounds,
        #[arg(long)]
        weakening: Option<restart::Weakening>,
    },
}

fn main() -> ExitCode {
    let started = Instant::now();
    let report = match Command::parse() {
        Command::Restart { bounds, weakening } => check(restart::Restart::new(bounds, weakening)),
    };
    println!("{report}\ntook {:.1?}", started.elapsed());
    if report.holds() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
