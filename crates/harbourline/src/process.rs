//! What commands need of the process that they run in.

use std::path::PathBuf;

use tokio::signal::unix::{SignalKind, signal};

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

/// Ends at Ctrl-C or SIGTERM. From this call on, neither ends the process by itself.
pub fn interruption() -> Result<impl Future<Output = ()>, Failure> {
    let listen = |kind| signal(kind).map_err(Failure::no_runtime);
    let (mut interrupt, mut terminate) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
