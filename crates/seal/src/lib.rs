//! Splitting a trade into encrypted views, and opening them.
//!
//! No node is ever handed a leg that does not concern it. A whole trade is split by [`seal`], in
//! the client or, if every leg concerns it, in the node. An instructed trade is never whole: each
//! sender's node makes a [`Contribution`], and the coordinator's node [`assemble`]s them unread.
//! Either way, a recipient gets a [`View`], which it [`open`]s.
//!
//! Everything here is a pure function of its arguments.

mod indexed;
mod instructed;
mod registry;
mod sealed;
mod view;

pub use envelope::Channels;
pub use indexed::Indexed;
pub use instructed::{Contribution, assemble, coordination_terms};
pub use registry::{Directory, Listing, Registry};
pub use sealed::{Draft, Sealed, SealingKey, seal};
pub use view::{Authority, Contents, Header, Opened, PlacedParcel, Salted, Terms, View, open};
