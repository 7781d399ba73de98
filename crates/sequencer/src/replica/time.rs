//! The ledger's time, and how it is kept right when clocks are wrong.

pub(crate) mod clock;
pub(crate) mod clock_witnesses;
pub(crate) mod lost_time;
mod slew;
