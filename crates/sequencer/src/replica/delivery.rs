//! How a replica gives each member its slice of the log.

pub(crate) mod connections;
pub(crate) mod delegation;
pub(crate) mod read_index;
pub(crate) mod readers;
pub(crate) mod rereading;
