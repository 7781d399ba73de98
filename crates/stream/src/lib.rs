//! The sequencer's wire protocol, and a member's connection to it.
//!
//! A member hands in [`Submission`]s and reads its own slice of the log back as [`Batch`]es.
//! Nothing here can name a party or a contract: payloads are bytes.

mod log;

pub use log::*;
