//! What commands need of the process that they run in.

use std::path::PathBuf;

use crate::failure::Failure;

/// Runs a command that only waits for others. One that does real work builds its own runtime.
pub fn block_on<T>(command: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(Failure::no_runtime)?.block_on(command)
}

/// Nodes run the same build as the command that starts them.
pub fn this_binary() -> Result<PathBuf, Failure> {
    std::env::current_exe().map_err(|error| {
        Failure::new("IO_FAILED", format!("Cannot find this program: {error}. Mount /proc."))
    })
}
