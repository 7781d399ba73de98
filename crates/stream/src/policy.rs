//! What governance tells the sequencer about members. It is delta encoded, like the rest of the registry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{MemberId, PassHashes, Quota, Timestamp};

/// The part of a change to the registry that is addressed to [`MemberId::SEQUENCER`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Every member, from when it is admitted.
    pub terms: BTreeMap<MemberId, Terms>,
    pub passes: PassHashes,
}

/// On what terms a member uses the log. They bind participants only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub quota: Quota,
    /// The archive is pruned without waiting for this member's backups.
    pub is_archive_released: bool,
    /// The member's node goes on without the legs of this request that no other node has given it.
    /// Only that node reads it.
    pub waived_request: Option<Timestamp>,
}

impl Policy {
    pub fn amend(&mut self, delta: Self) {
        self.terms.extend(delta.terms);
        self.passes.extend(delta.passes);
    }

    /// Whether an envelope may be addressed to `member`. A log whose founding lists nobody is open to all.
    pub fn knows(&self, member: MemberId) -> bool {
        member < MemberId::FIRST_PARTICIPANT
            || self.terms.is_empty()
            || self.terms.contains_key(&member)
    }

    /// The mediator and governance have none.
    pub fn quota(&self, member: MemberId) -> Option<Quota> {
        self.terms.get(&member).filter(|_| member >= MemberId::FIRST_PARTICIPANT).map(|it| it.quota)
    }

    pub fn released(&self) -> impl Iterator<Item = MemberId> {
        self.terms.iter().filter(|(_, terms)| terms.is_archive_released).map(|(member, _)| *member)
    }
}
