//! What governance tells the sequencer about members. It is delta encoded, like the rest of the registry.

use std::collections::BTreeMap;

use base::Fingerprint;
use base::version::Feature;
use serde::{Deserialize, Serialize};

use crate::{Amendment, Charter, MemberId, Quota, RotationHashes, Submission, Ticket, Timestamp};

/// For each member, the pins of its replicas' certificates.
pub type Pins = BTreeMap<MemberId, Vec<Fingerprint>>;

/// The part of a change to the registry that is addressed to [`MemberId::SEQUENCER`], or their sum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Every member, from when it is admitted.
    pub terms: BTreeMap<MemberId, MemberPolicy>,
    pub passes: RotationHashes,
    pub certificates: Pins,
    /// It is in each change's common part, since every reader needs it.
    #[serde(skip)]
    pub charter: Charter,
    /// How many changes have voided every [order](crate::Order::serial) that was signed before them.
    #[serde(skip)]
    pub voidings: u32,
}

/// On what terms a member uses the log. They bind participants only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberPolicy {
    pub quota: Quota,
    /// It counts only [while the member is suspended](Self::has_left).
    pub is_archive_released: bool,
    /// The member's node goes on without the legs that no other node can give it, of the requests up to
    /// this one that were decided before the waiver.
    pub waived_request: Option<Timestamp>,
    /// Every request that it would have to confirm is aborted. It still reads, and votes on earlier ones.
    pub is_suspended: bool,
}

impl MemberPolicy {
    /// The archive is then pruned without waiting for its backups, and no restart waits for its word.
    pub fn has_left(&self) -> bool {
        self.is_suspended && self.is_archive_released
    }
}

/// Those of a member for which the log names none.
impl Default for MemberPolicy {
    fn default() -> Self {
        Self {
            quota: Quota::UNNAMED,
            is_archive_released: false,
            waived_request: None,
            is_suspended: false,
        }
    }
}

impl Policy {
    /// Adds a change that the leader has admitted to the log.
    pub fn amend(&mut self, change: &Submission) {
        let ours = change.parts.last().filter(|(recipient, _)| *recipient == MemberId::SEQUENCER);
        let delta: Self =
            ours.and_then(|(_, part)| postcard::from_bytes(part).ok()).unwrap_or_default();
        self.terms.extend(delta.terms);
        self.passes.extend(delta.passes);
        self.certificates.extend(delta.certificates);
        if Ticket::in_record(&change.common).is_some() {
            self.charter.follow_resumption(&change.common);
        }
        if let Some(change) = Amendment::decode(&change.common) {
            self.charter.follow(&change);
            let voids_all = change.split_body().0.is_some_and(|it| it.voids_all);
            self.voidings +=
                u32::from(voids_all && self.charter.protocol.allows(Feature::StaleSignatures));
        }
    }

    /// Whether an envelope may be addressed to `member`. A log whose founding lists nobody is open to all.
    pub fn knows(&self, member: MemberId) -> bool {
        member < MemberId::FIRST_PARTICIPANT
            || self.terms.is_empty()
            || self.terms.contains_key(&member)
    }

    /// Whether the registry pins this certificate for `member`, or `None` if it has no such member
    /// yet. A log whose founding pins no certificate takes the authority's word.
    pub fn pins(&self, member: MemberId, certificate: Fingerprint) -> Option<bool> {
        match (member, &self.charter.council) {
            // Its parts are for the replicas alone, and one holds the salt of their key for positions.
            (MemberId::SEQUENCER, _) => Some(false),
            _ if self.certificates.is_empty() => Some(true),
            (MemberId::GOVERNANCE, Some(council)) => {
                Some(council.governors.values().any(|seat| seat.certificate == certificate))
            }
            _ => self.certificates.get(&member).map(|pins| pins.contains(&certificate)),
        }
    }

    /// The mediator and governance have none.
    pub fn quota(&self, member: MemberId) -> Option<Quota> {
        self.terms.get(&member).filter(|_| member >= MemberId::FIRST_PARTICIPANT).map(|it| it.quota)
    }

    /// The members that have not [left](MemberPolicy::has_left).
    pub fn remaining(&self) -> impl Iterator<Item = MemberId> {
        self.terms.iter().filter(|(_, terms)| !terms.has_left()).map(|(member, _)| *member)
    }

    /// Those that have.
    pub fn released(&self) -> impl Iterator<Item = MemberId> {
        self.terms.iter().filter(|(_, terms)| terms.has_left()).map(|(member, _)| *member)
    }
}
