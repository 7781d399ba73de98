//! How a replica finds that commits have been lost, and how an operator resumes the log.

pub(crate) mod audit;
pub(crate) mod candidacy;
pub(crate) mod corroboration;
pub(crate) mod noting;
pub(crate) mod orders;
pub(crate) mod replay;
pub(crate) mod resuming;
pub(crate) mod rivals;
pub(crate) mod salvage;
pub(crate) mod vouching;
