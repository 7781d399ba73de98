//! The rows that count what has been used of a mandate's total limit.

use ledger::{Instrument, MandateTerms, Offset, Party};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::state::schema::BUDGETS;

/// A grantor, a grantee and an instrument.
pub type MandateKey = (Party, Party, Instrument);

/// How a mandate stands at its grantor's node.
#[derive(Clone, Serialize, Deserialize)]
pub struct MandateCopy {
    pub grantee: Party,
    pub instrument: Instrument,
    /// `None` if it has been revoked.
    pub terms: Option<MandateTerms>,
    /// That of its [`Budget`].
    pub counts_since: Option<Offset>,
    pub is_frozen: bool,
}

/// As the grantor sees it.
#[derive(Clone, Copy)]
pub enum Direction {
    Sent,
    /// Only the grantor's node counts this.
    Received,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Budget {
    /// The offset of the grant from which it counts.
    pub since: Offset,
    /// By [`Direction`].
    pub spent: [Spent; 2],
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Spent {
    pub committed: u64,
    pub in_flight: u64,
}

impl Spent {
    /// It saturates, since stolen keys can approve any sum.
    pub fn commit(&mut self, sum: u128) {
        self.committed = u64::try_from(u128::from(self.committed) + sum).unwrap_or(u64::MAX);
    }
}

impl Budget {
    pub fn is_drawn_on(&self) -> bool {
        self.spent.iter().any(|it| it.committed > 0 || it.in_flight > 0)
    }

    /// For a mandate that has had a total limit.
    pub fn read(db: &dyn Read, key: &MandateKey) -> Result<Self, StoreError> {
        BUDGETS
            .get(db, key)?
            .ok_or_else(|| StoreError::Damaged("a mandate's budget is gone".into()))
    }
}
