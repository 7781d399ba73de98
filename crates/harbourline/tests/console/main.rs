//! The web console, in a real browser, against clusters of real processes.

// A helper that cannot go on fails its test, as the test itself would.
#![allow(clippy::unwrap_used)]

#[path = "../support/mod.rs"]
mod support;

mod accounts;
mod browser;
mod clicks;
mod decimals;
mod demo;
mod doors;
mod entering;
mod events;
mod exploring;
mod finding;
mod mandates;
mod offer_guards;
mod offers;
mod participant;
mod truthfulness;
