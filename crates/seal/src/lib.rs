//! Splitting a trade into encrypted views, and opening them.
//!
//! No node is ever handed a leg that does not concern it. A whole trade is split by [`seal`], in
//! the client or, if every leg concerns it, in the node. An instructed trade is never whole: each
//! sender's node makes a [`Contribution`], and the coordinator's node [`assemble`]s them unread.
//! If the instructions name the sides, [`SideTags`] keep it from leaving one out or adding one.
//! Either way, a recipient gets a [`View`], which it [`open`]s. Once the trade has committed, a
//! party can show its own part of that view to anybody, as a [`Receipt`].
//! The netting agent puts several instructed trades into one request, as a [`BatchDraft`].
//!
//! Everything here is a pure function of its arguments.

mod additions;
mod batch;
mod change;
pub mod compact;
mod directory_key;
mod directory_log;
mod eras;
mod governor;
mod instructed;
pub mod legacy;
mod name_query;
mod parcel;
mod publication;
mod receipt;
mod registry;
mod sealed;
mod section;
mod sides;
mod skimmed_change;
mod view;
mod warrant;

pub use additions::{Additions, NewInstrument, NewParty};
pub use batch::{
    BatchDraft, BatchPlace, BatchRelease, BatchTrade, BatchView, OpenedBatch, PlacedView,
};
pub use change::{Change, Nominee, Subject, upgraded_quotas};
pub use directory_key::DirectoryKey;
pub use envelope::Channels;
pub use eras::{ConsortiumKeys, Era};
pub use governor::{Governor, Standing, Unreadable};
pub use instructed::{
    Contribution, Release, Ties, assemble, assemble_with, check_contributions, check_view_opens,
    coordination_terms, mismatch,
};
pub use name_query::NameQuery;
pub use parcel::{Funding, Validity};
pub use publication::{Publication, sign};
pub use receipt::{Excerpt, Finality, Receipt};
pub use registry::{Delta, Details, Directory, Listing, Registry, Summary};
pub use sealed::{Draft, KeyIds, Sealed, SealingKey, seal, sealing_key_of};
pub use section::{Extent, Number, Section, Source};
pub use sides::{SideLeaves, SideTags, SidesDigest};
pub use view::{
    Authority, CommandHash, Contents, Header, Opened, PlacedParcel, Salted, TreeProof, View, open,
};
pub use warrant::Warrant;

/// The problem with something of another version that a client has handed in.
pub fn version_problem(mismatch: base::version::Mismatch) -> ledger::Problem {
    ledger::Problem::new(ledger::Code::VersionMismatch, mismatch.sentence())
}
