//! The row of a [walk](crate::core::recovery) that tells members again what went to keys which they have given up.

use std::collections::BTreeSet;

use ledger::Offset;
use serde::{Deserialize, Serialize};
use stream::MemberId;

#[derive(Clone, Serialize, Deserialize)]
pub struct Retelling {
    pub members: BTreeSet<MemberId>,
    pub next_at: Offset,
    pub what: Told,
    /// The key of the next row, in the table that lists those.
    pub first: Vec<u8>,
}

/// In the order of the walk.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    Mandates,
    Revocations,
    Freezes,
    Instructions,
    Offers,
    Endings,
}
