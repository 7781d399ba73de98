//! The rows that say whether an account is open. [`accounts`](crate::accounts) has their rules.

use ledger::{AccountState, Offset};
use serde::{Deserialize, Serialize};
use stream::DedupKey;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StateRecord {
    pub state: AccountState,
    /// When it was last set, even to what it was. The owner's node has the issuer's offset for an issuer's freeze.
    pub set_at: Offset,
}

/// A setting that has been taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SettingRecord {
    /// A hash of what it asked for, which a repeat must ask for too.
    pub terms: DedupKey,
    pub at: Offset,
}

/// How far the open instructions have been looked at since an account's state changed.
#[derive(Clone, Serialize, Deserialize)]
pub struct AccountReview {
    /// The next key of [`EXPIRIES`](super::EXPIRIES).
    pub from: Vec<u8>,
    /// When the page before that was taken.
    pub paged_at: Offset,
    /// Another account has changed since this round began.
    pub needs_another_round: bool,
}

/// An issuer has opened all holdings of that instrument, or of all that it issues.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reopening {
    pub issuer: ledger::Party,
    pub instrument: Option<ledger::Instrument>,
    pub at: Offset,
}
