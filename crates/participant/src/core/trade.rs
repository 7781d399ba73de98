//! One trade's way through the core: it is checked, its funds are reserved, and its verdict is applied.

pub(crate) mod apply;
pub(crate) mod authority;
pub(crate) mod backlog;
pub mod batch;
pub(crate) mod bookkeeper;
pub(crate) mod books;
pub(crate) mod confirm;
pub(crate) mod invariants;
pub(crate) mod look_ahead;
pub(crate) mod mandates;
pub(crate) mod needs;
pub(crate) mod pending_requests;
pub(crate) mod queues;
pub(crate) mod reserve;
pub(crate) mod unsolicited;
pub(crate) mod whereabouts;
