//! `harbourline node`: runs one node, in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::failure::Failure;
use crate::logging::Logging;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, such as harbourline-data/nodes/sequencer-0/node.toml
    file: PathBuf,

    #[command(flatten)]
    logging: Logging,

    /// End when this process, the node's parent, ends
    #[arg(long, value_name = "PID")]
    owner: Option<u32>,
}

pub fn run(arguments: Arguments, _: Output) -> Result<ExitCode, Failure> {
    arguments.logging.start();
    cluster::run_node(&arguments.file, arguments.owner).map_err(|error| {
        let for_owner = arguments.owner.and(cluster::FinalEnding::of(&error));
        Failure::from(error).exit_code(for_owner.map_or(1, |it| it.exit_code))
    })?;
    Ok(ExitCode::SUCCESS)
}
