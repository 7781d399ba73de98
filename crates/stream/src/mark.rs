//! The one envelope that the sequencer writes itself: its record of who is overloaded.
//!
//! A starved member may not run for seconds, so nothing that it sends can be sure to reach the log
//! before a trade's time has ended. The leader's mark cannot be late, as the leader stamps that time too.
//! It comes first in its entry, so it can speak for the time since the entry before, at which no reader
//! can have stopped. So it is in time even after the log has stood still.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Class, Delivery, MemberId, Submission, Timestamp};

/// A shorter overload is a hiccup, which counts only for the trades whose time ends during it.
pub const LASTING_OVERLOAD: Duration = Duration::from_millis(1250);
/// No overload counts for longer after its last sign, however late the log has learnt of that.
pub const LONGEST_AFTER_A_SIGN: Duration = Duration::from_secs(16);
/// No message of a member begins so.
const PREFIX: &[u8] = b"\xff\xffoverload";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverloadMark {
    /// The offset of the entry before the mark's own.
    pub after: Timestamp,
    pub members: Vec<MarkedOverload>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkedOverload {
    /// [`MemberId::SEQUENCER`] stands for the ledger as a whole.
    pub member: MemberId,
    pub since: Timestamp,
    /// When there was last a sign of it. That is long before the mark if a new leader only hands it on.
    pub seen_at: Timestamp,
}

impl OverloadMark {
    /// `readers` must be in ascending order.
    pub fn submission(&self, readers: impl Iterator<Item = MemberId>) -> Submission {
        Submission {
            class: Class::Completion,
            expires_at: Timestamp::MAX,
            once: None,
            common: postcard::to_extend(self, PREFIX.to_vec()).expect("it serialises").into(),
            parts: readers.map(|reader| (reader, Bytes::new())).collect(),
        }
    }

    pub fn of(delivery: &Delivery) -> Option<Self> {
        Self::decode(delivery.sender, &delivery.common)
    }

    pub fn decode(sender: MemberId, common: &[u8]) -> Option<Self> {
        let body = common.strip_prefix(PREFIX);
        postcard::from_bytes(body.filter(|_| sender == MemberId::SEQUENCER)?).ok()
    }

    /// Whether it names no overload that the `earlier` one did not.
    pub fn repeats(&self, earlier: &Self) -> bool {
        let key = |it: &MarkedOverload| (it.member, it.since);
        self.members.iter().all(|it| earlier.members.iter().any(|old| key(old) == key(it)))
    }

    /// The members whose overload has lasted by that time, and still counts.
    pub fn lasting(&self, time: Timestamp) -> impl Iterator<Item = MemberId> {
        let lasting = self.members.iter().filter(move |it| it.since.plus(LASTING_OVERLOAD) <= time);
        lasting.filter(move |it| time <= it.seen_at.plus(LONGEST_AFTER_A_SIGN)).map(|it| it.member)
    }
}
