//! `harbourline run`: runs one machine's nodes, in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Bundle;

use crate::failure::Failure;
use crate::logging::Logging;
use crate::output::Output;
use crate::process::{block_on, this_binary};

#[derive(clap::Args)]
pub struct Arguments {
    /// This machine's bundle, which is only read
    bundle: PathBuf,
    /// Where the nodes keep their data. If it is empty, they recover it from the other machines
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where each node's NAME.log goes [default: beside its data]
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(
    Arguments { bundle, data, logs, logging }: Arguments,
    _: Output,
) -> Result<ExitCode, Failure> {
    logging.start();
    let cluster = Bundle::load(&bundle)?.unpack(&data, logs.as_deref())?;
    block_on(async {
        Ok(cluster::run_machine(&this_binary()?, cluster, &logging.environment()).await?)
    })?;
    Ok(ExitCode::SUCCESS)
}
