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
    /// Runs this build of an earlier format instead, until governance has put the new one in force
    #[arg(long, value_name = "BINARY")]
    previous: Option<PathBuf>,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(
    Arguments { bundle, data, logs, previous, logging }: Arguments,
    _: Output,
) -> Result<ExitCode, Failure> {
    logging.start();
    let cluster = Bundle::load(&bundle)?.unpack(&data, logs.as_deref())?;
    let (binary, environment) = (this_binary()?, logging.environment());
    block_on(async {
        match previous.as_deref().map(cluster::earlier_build).transpose()? {
            Some(previous) => {
                cluster::run_machine_after(&previous, &binary, cluster, &environment).await?
            }
            None => cluster::run_machine(&binary, cluster, &environment).await?,
        }
        Ok(())
    })?;
    Ok(ExitCode::SUCCESS)
}
