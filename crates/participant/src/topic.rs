//! What the core tells the calls and streams that wait for it.

use ledger::{Party, Reference, TradeKey};

/// Something that a client may be waiting to hear about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Trade(TradeKey),
    Updates(Party),
    /// The changes of this party's instructions, offers and accounts.
    Instructions(Party),
    Offer(Party, Reference),
    /// Of this grantor.
    Mandates(Party),
    /// The settings of accounts that this party has made.
    Accounts(Party),
    /// The announcements and cancellations of this issuer.
    Events(Party),
    /// A read barrier that is about no trade.
    Barrier,
    /// It is time for every stream to say how far the node has read. The shell raises it.
    Heartbeat,
}
