//! For the node's own threads, which run beside the API's runtime.

use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// The name shows in `top` and in profiles.
pub fn named(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.to_owned())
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
