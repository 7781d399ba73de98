//! What a member keeps of the log's leader epochs, so that it can bear witness after a disaster.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The latest epochs of the history that a member reads, and where each began. Only the replicas can read it,
/// and they have authenticated it. A member stores it beside its [`Position`](crate::Position), and shows the
/// two together. Replicas that lack the position can then tell exactly where its history left their log.
///
/// The default is empty, and says nothing. A position counts without it, but replicas may then have to
/// assume that the two histories parted earlier than they did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EpochHistory(pub Bytes);

impl EpochHistory {
    /// No replica makes a longer one.
    pub const MAX_BYTES: usize = 4 << 10;
}
