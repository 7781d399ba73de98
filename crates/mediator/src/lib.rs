//! Counts votes on a blinded tree and issues the verdict.
//!
//! [`Mediator`] is the core, and [`run`] its shell. Replicas run side by side without knowing of
//! each other: they read the same stream, reach the same verdicts, and the log keeps one copy.

mod decide;
mod lookahead;
mod metrics;
mod moves;
mod node;
mod request;
mod stall;
mod tally;
mod witness;

pub use decide::Mediator;
pub use node::{Config, run};
