//! The messages of the commit protocol: all that a mediator can understand.
//!
//! 1. **Seal.** The submitter hashes a trade into a tree. Each leaf names its [`Confirmers`].
//! 2. **Order.** The sequencer gives the [`Message::Request`] one timestamp.
//! 3. **Confirm.** Each recipient checks its view, reserves, and sends the mediator a [`Vote`].
//! 4. **Decide.** The mediator, which has only the [`BlindTree`], issues the [`Verdict`].
//! 5. **Apply.** Each recipient applies a commit at the verdict's timestamp.
//!
//! Nothing here can name a party, an instrument or an amount.

mod absentees;
mod batch;
mod blinded;
pub mod codec;
mod keyring;
mod keys;
mod preamble;
mod request;
mod roster;
mod verdict;
mod vote;

pub use absentees::Absentees;
pub use batch::{BlindBatch, MAX_BATCH_TRADES};
pub use blinded::Blinded;
pub use keyring::{Keyring, MissingKey};
pub use keys::{Announcement, passes, with_stand_ins};
pub use preamble::{Preamble, SealedPart};
pub use request::{
    BlindLeaf, BlindTree, Confirmers, LeafSet, MAX_LEAVES, MAX_SIDE_LEAVES, Root, TradeSecret,
    Vouched,
};
pub use roster::{Amended, Body, Lost, Member, Retired, Roster, RosterDelta, changed};
use serde::{Deserialize, Serialize};
pub use verdict::{Decision, SealedVerdict, Tagged, Verdict};
pub use vote::{Ballot, Reason, Vote};

/// The common part of every submission but governance's, which is a [`stream::Amendment`]. It says
/// how to read each recipient's own part.
#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    /// A trade or a batch of trades, which a [`Preamble`] follows. Each part is [`Vouched`] for by the sender: a view, or the blind tree.
    Request,
    /// The mediator's part is one or more [`Vote`]s.
    Vote,
    /// Each part is the mediator's tag, which spares its reader the signature.
    Verdict(SealedVerdict),
    /// Each part is something that one participant tells another, such as a mandate.
    Notice,
    /// From a participant to itself. Its part proves that a replica has the member's new keys.
    KeyClaim,
    /// From the mediator to the netting agent, whose part has the [`Absentees`] of a batch.
    Absentees,
    /// From a replica of the mediator to the others. It has sent the verdicts on the requests from one time on
    /// that the log up to the other decides.
    VerdictsSent { from: stream::Timestamp, through: stream::Timestamp },
}

impl Message {
    /// The timestamp of the request that these bytes decide, if they are a verdict at all. It reads only their start.
    pub fn request_if_verdict(common: &[u8]) -> Option<stream::Timestamp> {
        codec::decode::<(u8, _)>(common).ok().map(|(_kind, requested_at)| requested_at)
    }
}
