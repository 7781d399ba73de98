//! Offers: matching on terms, on top of the life cycle of instructions.
//!
//! The receiver of the securities coordinates, and only its node matches. Two matchers could disagree,
//! since a cancellation may reach one node alone.

pub(crate) mod advices;
mod change_records;
mod dates;
pub(crate) mod life_cycle;
pub(crate) mod numbering;
pub(crate) mod outbox;
pub(crate) mod parts;
pub(crate) mod tallies;
