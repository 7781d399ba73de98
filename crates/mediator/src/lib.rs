//! Counts votes on a blinded tree and issues the verdict.
//!
//! [`Mediator`] is the core, and [`run`] its shell. Replicas read the same stream and reach the same
//! verdicts. Usually only one sends them, and the log keeps one copy in any case.

mod decide;
mod lookahead;
mod metrics;
mod moves;
mod node;
mod request;
mod stall;
mod standby;
mod tally;
mod witness;

pub use decide::Mediator;
pub use node::{Config, run};
pub use standby::Standby;
