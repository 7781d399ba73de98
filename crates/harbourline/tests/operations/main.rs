//! What operators are shown, on clusters of real processes: metrics, logs, `status`, and whom a
//! trade is waiting for.

// A helper that cannot go on fails its test, as the test itself would.
#![allow(clippy::unwrap_used)]

#[path = "../support/mod.rs"]
mod support;

mod faults;
mod metrics;
mod operator;
mod versions;
mod waiting;
