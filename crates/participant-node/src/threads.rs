//! For the node's own threads, which run beside the API's runtime.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// The name shows in `top` and in profiles.
pub fn named(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.to_owned())
}

/// Reads the calling thread's clock of processor time, or the process's.
pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Blocks until `work` is done, or else until `stop`.
pub fn block_until<T>(stop: &CancellationToken, work: impl Future<Output = T>) -> Option<T> {
    Handle::current().block_on(async {
        tokio::select! {
            biased;
            () = stop.cancelled() => None,
            done = work => Some(done),
        }
    })
}
