//! One module for each subcommand, with its `Arguments` and
//! `fn run(Arguments, Output) -> Result<ExitCode, Failure>`.

pub mod apply;
pub mod audit;
pub mod balances;
pub mod bench;
pub mod consortium;
pub mod contracts;
pub mod coordinate;
pub mod demo;
pub mod down;
pub mod env;
pub mod found;
pub mod govern;
pub mod impact;
pub mod init;
pub mod instruct;
pub mod instructions;
pub mod issue;
pub mod mandate;
pub mod new_keys;
pub mod node;
pub mod plot;
pub mod public_keys;
pub mod receipt;
pub mod reconciliation;
pub mod redeem;
pub mod registry;
pub mod replay;
pub mod run;
pub mod simulate;
pub mod status;
pub mod submit;
pub mod targets;
pub mod token;
pub mod trace;
pub mod trade;
pub mod up;
pub mod updates;
pub mod verify;

use std::path::PathBuf;

use cluster::{Cluster, ClusterError};

use crate::failure::Failure;

/// Runs a command that only waits for others. One that does real work builds its own runtime.
pub fn block_on<T>(command: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(Failure::no_runtime)?.block_on(command)
}

pub const DEFAULT_DIR: &str = "harbourline-data";

/// The folder of a whole cluster, for the commands that run one.
#[derive(clap::Args)]
pub struct ClusterDir {
    /// The cluster's folder
    #[arg(long, env = "HARBOURLINE_DIR", default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
}

impl ClusterDir {
    pub fn load(&self) -> Result<Cluster, ClusterError> {
        Cluster::load(&self.dir)
    }
}

/// Nodes run the same build as the command that starts them.
pub fn this_binary() -> Result<PathBuf, Failure> {
    std::env::current_exe().map_err(|error| {
        Failure::new("IO_FAILED", format!("Cannot find this program: {error}. Mount /proc."))
    })
}
