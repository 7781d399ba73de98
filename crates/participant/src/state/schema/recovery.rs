//! What the log has decided about this member's new keys, and about abandoned histories.

use std::collections::BTreeSet;

use envelope::PublicKeys;
use ledger::{Amendment, Offset};
use serde::{Deserialize, Serialize};
use stream::Abandoned;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFate {
    pub keys: PublicKeys,
    /// The keys of the rotation that gave them up, if they are void. Otherwise they have been claimed.
    pub heir: Option<PublicKeys>,
    pub announced_at: Offset,
    pub decided_at: Offset,
}

impl KeyFate {
    /// An offset in doubt counts too, until the node has `read` that far on the branch that is kept.
    pub fn abandoned_with(&self, ranges: &[Abandoned], read: Offset) -> Option<Abandoned> {
        let at = self.decided_at;
        ranges.iter().find(|range| range.contains(at) || (range.doubts(at) && read < at)).copied()
    }
}

/// What the log has about one abandoned history.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Accounts {
    pub replicas: BTreeSet<u8>,
    pub is_closed: bool,
    /// Requests up to here may have been judged by consent that has been taken back.
    pub fence: Offset,
}

/// A hold or an earlier deadline that waits for the upgrade from format 4 to be repeated.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    pub is_held: bool,
    pub settle_by: Offset,
    /// From here on the instruction itself has it.
    pub until: Offset,
}

impl Deferral {
    /// Whether it rules out an attempt at that offset.
    pub(crate) fn stops(&self, at: Offset) -> bool {
        at < self.until && (self.is_held || self.settle_by < at)
    }

    pub(crate) fn amendment(&self) -> Amendment {
        let (hold, settle_by) = (self.is_held.then_some(true), Some(self.settle_by));
        Amendment { hold, settle_by, ..Amendment::default() }
    }

    pub(crate) fn with(earlier: Option<Self>, amendment: &Amendment) -> Self {
        let deadlines = amendment.settle_by.into_iter().chain(earlier.map(|it| it.settle_by));
        Self {
            is_held: amendment.hold == Some(true) || earlier.is_some_and(|it| it.is_held),
            settle_by: deadlines.min().unwrap_or(Offset::MAX),
            until: Offset::MAX,
        }
    }
}
