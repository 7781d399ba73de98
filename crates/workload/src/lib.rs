//! Traces, the driver that replays them, and the checker that judges the result.

pub mod check;
pub mod trace;
