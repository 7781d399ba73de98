//! One module for each subcommand, with its `Arguments` and
//! `fn run(Arguments, Output) -> Result<ExitCode, Failure>`.

use crate::failure::Failure;

/// Runs a command that only waits for others. One that does real work builds its own runtime.
pub fn block_on<T>(command: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(Failure::no_runtime)?.block_on(command)
}
