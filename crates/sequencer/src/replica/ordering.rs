//! How the leader takes submissions from members, and puts them in one order.

pub(crate) mod batching;
pub(crate) mod dedup;
pub(crate) mod fair;
pub(crate) mod leader;
pub(crate) mod log_ends;
pub(crate) mod pending_sessions;
pub(crate) mod previews;
pub(crate) mod resends;
pub(crate) mod seekers;
pub(crate) mod twins;
