//! Traces, the driver that replays them, and the checker that judges the result.

pub mod audit;
pub mod check;
pub mod driver;
pub mod faults;
pub mod report;
pub mod spill;
pub mod trace;
