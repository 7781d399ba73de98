//! Upgrades on real processes: from clusters that earlier releases really wrote, and to the next format.

// A helper that cannot go on fails its test, as the test itself would.
#![allow(clippy::unwrap_used)]

#[allow(dead_code, reason = "the tests of recovery use the rest")]
#[path = "../recovery/disks.rs"]
mod disks;
#[allow(dead_code, reason = "the feed's own tests use the rest")]
#[path = "../feed/postgres.rs"]
mod postgres;
#[path = "../support/mod.rs"]
mod support;

mod custody;
mod dealing;
mod from_releases;
// Only a debug build can act as the next release.
#[cfg(debug_assertions)]
mod next_format;
mod saved;
