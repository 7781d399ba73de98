//! Checks a model with bounds too large for a test, or prints a weakening's counter-example.
//!
//! ```sh
//! cargo run -p harbourline-models --example explore -- restart --terms 3 --delayed 0
//! cargo run -p harbourline-models --example explore -- restart --weakening one-round
//! cargo run -p harbourline-models --example explore -- commit --scenario retries --requests 3
//! ```

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use models::{ballots, batch, check, commit, prefix, preview, quorum, restart, sides};

#[derive(Parser)]
enum Command {
    /// Cold starts, and what may be served after an election.
    Ballots(ballots::Ballots),
    /// Netting batches beside gross attempts.
    Batch(batch::Batches),
    /// The commit of a trade.
    Commit {
        #[command(flatten)]
        bounds: commit::Bounds,
        #[arg(long)]
        weakening: Vec<commit::Weakening>,
    },
    /// Elections after a machine has run on from a snapshot.
    Prefix(prefix::Prefix),
    /// Verdicts from votes that are not yet committed.
    Preview {
        /// How many leaders there are, one after another.
        #[arg(long, default_value_t = 2)]
        epochs: u8,
        #[arg(long)]
        weakening: Option<preview::Weakening>,
    },
    /// Rejoining while other replicas are away.
    Quorum(quorum::Quorum),
    /// The sequencer's restart rule, on top of Raft.
    Restart {
        #[command(flatten)]
        bounds: restart::Bounds,
        #[arg(long)]
        weakening: Option<restart::Weakening>,
    },
    /// The binding of a trade's sides.
    Sides {
        #[arg(long)]
        weakening: Option<sides::Weakening>,
    },
}

fn main() -> ExitCode {
    let started = Instant::now();
    let report = match Command::parse() {
        Command::Ballots(model) => check(model),
        Command::Batch(model) => check(model),
        Command::Commit { bounds, weakening } => check(commit::Commit::new(bounds, &weakening)),
        Command::Prefix(model) => check(model),
        Command::Preview { epochs, weakening } => check(preview::Previews { epochs, weakening }),
        Command::Quorum(model) => check(model),
        Command::Restart { bounds, weakening } => check(restart::Restart::new(bounds, weakening)),
        Command::Sides { weakening } => check(sides::Binding(weakening)),
    };
    println!("{report}\ntook {:.1?}", started.elapsed());
    if report.holds() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
