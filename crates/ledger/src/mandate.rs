//! Mandates: one party's standing permission for another to submit its trades.

use serde::{Deserialize, Serialize};

use crate::{Amount, Instrument, Offset, Party};

/// The most pairs of grantee and instrument that one call may grant or revoke.
pub const MAX_MANDATE_CHANGES: usize = 10_000;

/// Within its terms, a mandate is full trust: the grantee may move the grantor's holdings at will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub grantee: Party,
    pub instruments: Vec<Instrument>,
    pub terms: MandateTerms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MandateTerms {
    /// The most of one instrument that one trade may take from the grantor, or bring to it.
    pub limit: Amount,
    pub expires_at: Offset,
}

impl MandateTerms {
    pub fn cover(&self, total: u128, requested_at: Offset) -> bool {
        total <= self.limit.into() && requested_at <= self.expires_at
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub grantee: Party,
    /// Empty means all that are granted.
    pub instruments: Vec<Instrument>,
}
