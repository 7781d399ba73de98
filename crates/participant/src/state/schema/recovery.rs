//! What the log has decided about this member's new keys, and about abandoned histories.

use std::collections::{BTreeMap, BTreeSet};

use envelope::PublicKeys;
use ledger::{Amendment, Controls, Offset};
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

/// An amendment or a request to cancel that has taken a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MadeChange {
    pub at: Offset,
    pub revision: u32,
    /// One that a node makes for no call has none.
    pub nonce: Option<u64>,
    /// It may have been meant as a hold.
    pub holds: bool,
    pub sets_deadline: bool,
    pub leaves_held: bool,
}

/// What abandoned histories did to one instruction or offer.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChanges {
    pub revision: u32,
    /// Whether it was on hold at that revision.
    pub is_held: bool,
    /// When each took effect there, by its nonce.
    pub made_at: BTreeMap<u64, Offset>,
    /// The party's last hold, there or since.
    pub held_at: Offset,
    /// The same for its last deadline.
    pub deadline_set_at: Offset,
}

impl LostChanges {
    pub(crate) fn with_lost(mut self, change: &MadeChange) -> Self {
        (self.revision, self.is_held) =
            (self.revision, self.is_held).max((change.revision, change.leaves_held));
        let Some(nonce) = change.nonce else { return self };
        let at = self.made_at.entry(nonce).or_default();
        *at = change.at.max(*at);
        self.followed_by(change)
    }

    /// The controls with which it begins, if it is `given` again.
    pub(crate) fn resume(&self, given: Controls) -> Controls {
        Controls { revision: self.revision, is_held: given.is_held || self.is_held, ..given }
    }

    pub(crate) fn followed_by(mut self, change: &MadeChange) -> Self {
        if change.holds {
            self.held_at = self.held_at.max(change.at);
        }
        if change.sets_deadline {
            self.deadline_set_at = self.deadline_set_at.max(change.at);
        }
        self
    }
}
