//! What the log has decided about this member's new keys, and about abandoned histories.

use std::collections::BTreeSet;

use envelope::PublicKeys;
use ledger::Offset;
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
