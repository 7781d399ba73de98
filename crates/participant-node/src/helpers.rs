//! A pool of threads that take work off a busy core: they open its envelopes, and assemble its attempts.
//!
//! A thread starts only when there is work for it, and ends when it has had none for a while. So a
//! quiet node has none. The core bounds the work that it has out, and never waits for any.

use std::io;
use std::num::NonZero;
use std::thread::available_parallelism;

use tokio::runtime::{Builder, Runtime};

/// Together they do about three times the work of the core.
const MAX_THREADS: usize = 6;

/// Only its pool for blocking work is used. Dropping it waits for the work that has begun.
pub fn pool() -> io::Result<Runtime> {
    let threads = available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    Builder::new_current_thread().max_blocking_threads(threads).thread_name("helper").build()
}
