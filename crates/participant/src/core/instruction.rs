//! The life of an instruction, from its filing until it settles, fails, expires or is cancelled.

pub(crate) mod allegements;
pub mod batches;
mod cancellations;
mod closures;
pub(crate) mod contenders;
pub(crate) mod contest;
pub(crate) mod contributions;
pub(crate) mod controls;
pub(crate) mod dates;
pub(crate) mod expiries;
pub(crate) mod life_cycle;
mod netting_consents;
mod pace;
mod priorities;
pub(crate) mod reminders;
pub(crate) mod shared_expiry;
mod shortenings;
pub(crate) mod side_records;
pub(crate) mod terms;
