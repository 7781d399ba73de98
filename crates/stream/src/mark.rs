//! The one envelope that the sequencer writes itself: its record of who is overloaded.
//!
//! A starved member may not run for seconds, so nothing that it sends can be sure to reach the log
//! before a trade's time has ended. The leader's mark cannot be late, as the leader stamps that time too.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Class, Delivery, MemberId, Submission, Timestamp};

/// A shorter overload is a hiccup, and does not count.
pub const LASTING_OVERLOAD: Duration = Duration::from_millis(1250);
/// No message of a member begins so.
const PREFIX: &[u8] = b"\xff\xffoverload";

/// The members whose overload has lasted, each with when it began. [`MemberId::SEQUENCER`] stands for
/// the ledger as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverloadMark(pub Vec<(MemberId, Timestamp)>);

impl OverloadMark {
    /// `readers` must be in ascending order.
    pub fn submission(&self, readers: impl Iterator<Item = MemberId>) -> Submission {
        Submission {
            class: Class::Finishes,
            expires_at: Timestamp::MAX,
            once: None,
            common: postcard::to_extend(self, PREFIX.to_vec()).expect("it serialises").into(),
            parts: readers.map(|reader| (reader, Bytes::new())).collect(),
        }
    }

    pub fn of(delivery: &Delivery) -> Option<Self> {
        let body = delivery.common.strip_prefix(PREFIX);
        postcard::from_bytes(body.filter(|_| delivery.sender == MemberId::SEQUENCER)?).ok()
    }
}
