//! Speculative execution: the leader shows the mediator votes that it has stamped but not yet
//! committed, so that a verdict can follow them into the log without waiting for their sync.
//!
//! Nothing here is a [`Position`](crate::Position), and nothing carries a position's MAC. An entry that
//! was previewed may be lost in an ordinary election, so it must never pass for proof of a lost commit.

use serde::{Deserialize, Serialize};

use crate::{Delivery, Timestamp};

/// All that is addressed to the mediator alone, in a stretch of one leader's uncommitted log. No change
/// to the registry lies in that stretch, and every change before it is committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub epoch: [u8; 8],
    /// It continues the previous preview only if that one ended here.
    pub after: Timestamp,
    pub through: Timestamp,
    pub deliveries: Vec<Delivery>,
}

/// The previewed envelope on which a submission rests. A leader passes over the submission unless its
/// own log has that envelope, and so also everything before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premise {
    pub epoch: [u8; 8],
    pub timestamp: Timestamp,
}
