//! `harbourline node`: runs one node, in the foreground.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, such as harbourline-data/nodes/sequencer-0/node.toml
    file: PathBuf,

    /// What to log to standard error, such as `debug` or `info,harbourline_sequencer=debug`
    #[arg(long, env = "HARBOURLINE_LOG", default_value = "info")]
    log: String,

    /// End when this process, the node's parent, ends
    #[arg(long, value_name = "PID")]
    owner: Option<u32>,
}

pub fn run(arguments: Arguments, _: Output) -> Result<ExitCode, Failure> {
    log_to_standard_error(&arguments.log);
    cluster::run_node(&arguments.file, arguments.owner)?;
    Ok(ExitCode::SUCCESS)
}

pub fn log_to_standard_error(directives: &str) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.parse_lossy(directives))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        // Its complaint about a full disk would itself be written there, and panic.
        .log_internal_errors(false)
        .init();
}
