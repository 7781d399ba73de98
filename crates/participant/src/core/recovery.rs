//! What the core does when votes, legs, keys or part of the log have been lost or stolen.

pub(crate) mod key_claims;
pub(crate) mod lost_keys;
pub(crate) mod missing_legs;
pub(crate) mod mode;
pub(crate) mod resumption;
mod retelling;
pub(crate) mod retransmit;
pub(crate) mod theft;
pub(crate) mod waivers;
