//! The ISO 20022 gateway on real nodes, as docs/integrate/iso20022.md has it.
//!
//! Every message that a test's gateway sends is validated against the schemas in the folder `ISO20022_SCHEMAS`.
#![allow(clippy::unwrap_used)]

mod accounts;
mod bank;
mod calendar;
mod decimals;
mod events;
mod faults;
mod folders;
mod https;
mod losses;
mod many;
mod other_trades;
mod refusing;
mod settling;
mod statements;
#[path = "../support/mod.rs"]
mod support;
