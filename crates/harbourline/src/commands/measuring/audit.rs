//! `harbourline audit`: searches the nodes on this machine for the memos of a trace.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde_json::json;
use workload::audit::{self, Committed, Source, Tally};
use workload::spill::Scratch;
use workload::trace::{Peak, Trace};

use super::replay::COULD_NOT_RUN;
use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// The trace that was replayed against the cluster. Without one, it is `peak` with these options
    #[arg(required_unless_present = "seed", conflicts_with = "Peak")]
    trace: Option<PathBuf>,
    /// That replay's outcomes.jsonl, which says what the stakeholders must have
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterDir,
    #[command(flatten)]
    peak: Peak,
}

const NOT_CHECKED: &str =
    "that every committed memo is in its stakeholders' stores, which needs --outcomes";

pub fn run(mut arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let mut audit = || {
        let cluster = arguments.cluster.load()?;
        let scratch = Scratch::default();
        let trace = match &arguments.trace {
            Some(file) => Trace::load(file, &scratch)?,
            None => super::trace::generate(&mut arguments.peak)?,
        };
        let read = |file: &Path| {
            Committed::read(file, &trace).map_err(|error| {
                let file = file.display();
                let message = format!("Cannot read {file}: {error}. Name a replay's outcomes.");
                Failure::new("IO_FAILED", message)
            })
        };
        let committed = arguments.outcomes.as_deref().map(read).transpose()?;
        let Tally { findings, sources } = block_on(async {
            Ok(audit::audit_machine(&cluster, &trace, committed.as_ref(), &scratch).await?)
        })?;

        // Without outcomes, only this tells a clean machine from a search for the wrong memos.
        let not_checked = arguments.outcomes.is_none().then_some(NOT_CHECKED);
        let saw_none = sources.get(&Source::Stores).is_some_and(|it| it.at_stakeholders == 0);
        if not_checked.is_some() && saw_none && findings.is_clean() {
            let message = "No participant here holds any memo of that trace, so the search proves \
                           nothing. Give the trace, or the options, that were replayed.";
            return Err(Failure::new("CLUSTER_DOES_NOT_FIT", message));
        }
        let caveat = not_checked.map(|what| format!("not checked: {what}\n")).unwrap_or_default();
        let verdict = if findings.is_clean() { "no canary has leaked" } else { "the audit failed" };
        let violations = Vec::from_iter(findings.violations());
        let json = json!({"audit": sources, "violations": violations, "violation_counts": findings.counts(),
            "not_checked": not_checked});
        output.print(
            format_args!("{}{findings}{caveat}{verdict}", audit::describe(&sources)),
            json,
        )?;
        Ok(if findings.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    };
    audit().map_err(|failure: Failure| failure.exit_code(COULD_NOT_RUN))
}
