//! `harbourline bench`: generates the workload `peak`, and replays it.

use std::path::PathBuf;
use std::process::ExitCode;

use tempfile::TempDir;
use workload::spill::Scratch;
use workload::trace::Peak;

use super::replay::{COULD_NOT_RUN, Setting, replay};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to leave the nodes and the results [default: a temporary folder, which is removed]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    setting: Setting,
    #[command(flatten)]
    peak: Peak,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { dir, setting, mut peak } = arguments;
    let trace = super::trace::generate(&mut peak)?;
    let replay = |dir: PathBuf| {
        let scratch = Scratch::in_folder(&dir);
        replay(trace, peak.seed, (dir, scratch), setting, output)
    };
    match dir {
        Some(dir) => replay(dir),
        None => {
            let temporary = TempDir::with_prefix("harbourline-bench-").map_err(|error| {
                let message = format!("Cannot make a temporary folder: {error}. Give --dir.");
                Failure::new("IO_FAILED", message).exit_code(COULD_NOT_RUN)
            })?;
            replay(temporary.path().to_owned())
        }
    }
}
