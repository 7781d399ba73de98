//! `harbourline audit`: searches the nodes on this machine for the memos of a trace.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde::Deserialize;
use serde_json::json;
use workload::audit::{self, Tally};
use workload::trace::{Trace, TradeIndex};

use super::replay::COULD_NOT_RUN;
use super::{ClusterDir, block_on};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The trace that was replayed against the cluster
    trace: PathBuf,
    /// That replay's outcomes.jsonl, which says what the stakeholders must have
    #[arg(long, value_name = "FILE")]
    outcomes: PathBuf,
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let audit = || {
        let (cluster, trace) = (arguments.cluster.load()?, Trace::load(&arguments.trace)?);
        let committed = committed_ids(&arguments.outcomes).map_err(|error| {
            let file = arguments.outcomes.display();
            Failure::new(
                "IO_FAILED",
                format!("Cannot read {file}: {error}. Name a replay's outcomes."),
            )
        })?;
        let is_committed = |trade: TradeIndex| committed.contains(&*trace.trades[trade.index()].id);
        let Tally { findings, sources } =
            block_on(async { Ok(audit::audit_machine(&cluster, &trace, is_committed).await?) })?;

        let verdict = if findings.is_clean() { "no canary has leaked" } else { "the audit failed" };
        let violations = Vec::from_iter(findings.violations());
        let json = json!({"audit": sources, "violations": violations, "violation_counts": findings.counts()});
        output.print(format_args!("{}{findings}{verdict}", audit::describe(&sources)), json)?;
        Ok(if findings.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    };
    audit().map_err(|failure: Failure| failure.exit_code(COULD_NOT_RUN))
}

fn committed_ids(outcomes: &Path) -> io::Result<HashSet<String>> {
    #[derive(Deserialize)]
    struct Line {
        id: String,
        status: String,
    }
    let lines = serde_json::Deserializer::from_reader(BufReader::new(File::open(outcomes)?));
    let lines = lines.into_iter::<Line>().collect::<Result<Vec<_>, _>>()?;
    Ok(lines.into_iter().filter(|line| line.status == "committed").map(|line| line.id).collect())
}
