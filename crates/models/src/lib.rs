//! Exhaustive small models of the protocols that hold the guarantees up.
//!
//! A simulator samples long histories of the real code. A model visits *every* short history of an
//! abstraction, and so finds the interleaving that nobody would think to draw. Each model can be
//! given a `Weakening`, which removes one rule. The tests demand a counter-example for each, which
//! shows both that the rule is needed and that the model can see what it is for.

pub mod accounts;
pub mod ballots;
pub mod batch;
pub mod changes;
mod check;
pub mod cold_start;
pub mod commit;
pub mod freeze;
pub mod hearings;
pub mod leases;
pub mod prefix;
pub mod preview;
pub mod quorum;
pub mod restart;
pub mod resumption;
pub mod runs;
pub mod sides;
pub mod witnesses;

pub use check::{CounterExample, Report, check, refute};
