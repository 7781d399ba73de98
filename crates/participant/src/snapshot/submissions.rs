//! The calls that send something to the log, and the submissions that are made for them.

mod accounts;
pub mod admission;
pub(crate) mod amend;
pub(crate) mod cancel;
mod change_log;
mod closures;
pub(crate) mod dedup;
mod events;
pub(crate) mod follow_up;
mod issues;
pub(crate) mod mandates;
pub(crate) mod notices;
pub(crate) mod offers;
pub(crate) mod reminders;
pub(crate) mod request;
mod side_records;
mod thaws;
pub(crate) mod trade_command;
