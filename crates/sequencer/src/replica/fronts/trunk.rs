//! What a front and the leader say to each other. A trunk is a reliable, ordered stream, and is none of Raft's.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::wire::{Reply, Request};

use crate::replica::ConnectionId;
use crate::replica::delivery::connections::Introduction;

/// Each end sends a bundle at least this often, the leader only while the log is moving.
pub(super) const HEARTBEAT: Duration = Duration::from_millis(50);
/// Members leave a silent front much sooner. Ending a trunk makes all that stay send everything again.
pub(super) const DEAD_AFTER: Duration = Duration::from_secs(2);

/// About the most in one of a front's bundles, and between two of the leader's. Larger steps would mislead the front's window.
pub(super) const BUNDLE_WEIGHT: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trunk {
    /// The leader's shell takes this from the caller's certificate.
    pub front: u8,
    /// Or the replica that it is a [spare](super::spares) for.
    pub leader: u8,
    /// The front draws it, and its shell says it first.
    pub number: u64,
}

pub enum TrunkAction {
    Dial,
    /// The core bounds how many are on their way.
    Send(Bundle),
    Close,
}

pub enum TrunkEvent {
    /// Only the end that was dialled is told.
    Opened,
    Bundle(Bundle),
    /// Bytes go on arriving, whether or not they complete a bundle. Ten times a second is enough.
    Receiving,
    Closed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bundle {
    /// The weight of all that the front has sent on this trunk, or of all that the leader has taken in.
    pub(super) through: u64,
    /// Each with the front's name for its connection.
    pub(super) items: Vec<(ConnectionId, Item)>,
}

impl Bundle {
    /// Bundles of at most so many items, which together mean the same.
    pub fn pieces(self, most: usize) -> impl Iterator<Item = Self> {
        let (count, mut items) = (self.items.len().div_ceil(most).max(1), self.items.into_iter());
        (1..=count).map(move |piece| Self {
            through: if piece == count { self.through } else { 0 },
            items: items.by_ref().take(most).collect(),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// These four are the front's, and say what its own shell has told it.
    Open(Box<Introduction>),
    Request(Request),
    Receiving,
    Flushed(usize),
    Reply(Reply),
    Close,
}
