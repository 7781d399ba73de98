//! `harbourline impact`: holds faults that somebody else injected against a replay's pulse.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde::de::DeserializeOwned;
use serde_json::json;
use workload::report::pulse::{Beat, Harm, OutsideFault, PULSE_FILE};

use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
pub struct Arguments {
    /// A line for each fault: {"do":"power loss","node":"fra-1","unix_ms":1790000000000,"for_ms":5000}
    faults: PathBuf,
    /// The replay's folder
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let faults: Vec<OutsideFault> = read_lines(&arguments.faults)?;
    let pulse: Vec<Beat> = read_lines(&arguments.dir.join(PULSE_FILE))?;
    let kinds = Harm::by_kind(&faults, &pulse);
    let each = faults.iter().map(|it| json!({"fault": it, "harm": Harm::of(it, &faults, &pulse)}));

    let mut rows =
        table(["kind", "faults", "longest gap ms", "longest wait ms", "fundable, not committed"]);
    for (kind, harm) in &kinds {
        rows.add_row([
            (*kind).to_owned(),
            harm.faults.to_string(),
            format!("{:.0}", harm.longest_commit_gap_ms),
            format!("{:.0}", harm.longest_committed_wait_ms),
            format!("{} of {}", harm.never_committed, harm.fundable),
        ]);
    }
    let during: usize = kinds.values().map(|harm| harm.faults).sum();
    let text = format!("{rows}\n{during} of {} faults began while trades fell due.", faults.len());
    output.print(text, json!({"kinds": kinds, "faults": Vec::from_iter(each)}))?;
    Ok(ExitCode::SUCCESS)
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>, Failure> {
    let lines = input::read_text(path).and_then(|content| {
        let lines = serde_json::Deserializer::from_str(&content).into_iter();
        lines.collect::<Result<_, _>>().map_err(io::Error::from)
    });
    lines.map_err(|error| {
        Failure::new(
            "IO_FAILED",
            format!("Cannot read {}: {error}. Check the file.", path.display()),
        )
    })
}
