//! What participants tell themselves, and each other, about corporate actions.

use std::time::Duration;

use ledger::{Entitlement, Event, EventKey, NewEvent, Offset, SubAccount, TradeKey, one_width};
use serde::{Deserialize, Serialize};
use stream::{DedupKey, MemberId};

use crate::Notice;
use crate::state::schema::{RegisterPlace, Reopening};

#[derive(Clone, Serialize, Deserialize)]
pub enum EventNotice {
    /// From an issuer's host to itself. Whatever the core makes of it, it lets the `nonce` pass as a barrier.
    Change { change: EventChange, history: Duration, secret: DedupKey, nonce: u64 },
    /// From an issuer's host to another participant: these events, each with whether it is cancelled.
    Announced(Vec<(Event, bool)>),
    /// From that host to itself, with the same submission. The member knows of all its changes up to that offset.
    Told { member: MemberId, through: Offset },
    /// From an issuer's host to itself. The first with each `number` stands, and the last has no `next`.
    Page { key: EventKey, number: u64, lines: Vec<Entitlement>, next: Option<RegisterPlace> },
    /// From an issuer's host to a holder's, ahead of the allegement of a payment.
    Payment {
        event: Event,
        key: TradeKey,
        #[serde(with = "one_width")]
        payer: Option<SubAccount>,
        line: Entitlement,
    },
    /// From an issuer's host to itself, from format 8. Each of these payments ends if it waits and is void.
    Void(Vec<TradeKey>),
    /// From an issuer's host to another participant, from format 8, in the same part as `Announced`.
    Reopened(Vec<Reopening>),
    /// From an issuer's host to itself, from format 8: lines of the register that format 7 left without an instruction.
    Arrears { key: EventKey, lines: Vec<Entitlement> },
}

impl EventNotice {
    /// The most events that one notice announces.
    pub const MAX_ANNOUNCED: usize = 32;
}

/// What an issuer asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventChange {
    Announce(NewEvent),
    Cancel(EventKey),
}

impl EventChange {
    pub fn key(&self) -> &EventKey {
        let (Self::Announce(NewEvent { key, .. }) | Self::Cancel(key)) = self;
        key
    }
}

impl From<EventNotice> for Notice {
    fn from(notice: EventNotice) -> Self {
        Self::Events(notice.into())
    }
}
