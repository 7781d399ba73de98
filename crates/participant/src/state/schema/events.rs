//! The rows of corporate actions. [`events`](crate::events) has their rules.

use ledger::{Entitlement, Event, EventId, LotName, Offset, Party, SubAccount, one_width};
use serde::{Deserialize, Serialize};
use stream::DedupKey;

/// What every participant keeps of an event.
#[derive(Clone, Serialize, Deserialize)]
pub struct EventRecord {
    pub event: Event,
    /// When this node learnt of it, and of its cancellation.
    pub announced_at: Offset,
    pub cancelled_at: Option<Offset>,
}

/// What only its issuer's node keeps.
#[derive(Clone, Serialize, Deserialize)]
pub struct OwnEvent {
    #[serde(with = "one_width")]
    pub account: Option<SubAccount>,
    /// Under this, the ids of its payments tell nobody else whose they are.
    pub secret: DedupKey,
    /// When it was announced, or announced again after a resumption.
    pub given_at: Offset,
    /// How many pages of the register have been filed.
    pub pages: u64,
    /// Where the next begins, unless that is the first.
    pub next: Option<RegisterPlace>,
    /// When the last was filed.
    pub filed_at: Option<Offset>,
}

/// An account, and one of its lots unless its pooled holding is still to come.
#[derive(Clone, Serialize, Deserialize)]
pub struct RegisterPlace {
    pub holder: Party,
    #[serde(with = "one_width")]
    pub sub_account: Option<SubAccount>,
    pub lot: Option<LotName>,
}

/// What an open instruction that an event has filed is for.
#[derive(Clone, Serialize, Deserialize)]
pub struct EventPayment {
    pub event: EventId,
    pub line: Entitlement,
    /// It is 1, unless earlier instructions for this line have used up their attempts.
    pub round: u8,
}
