//! A k-of-n multisignature over a hash chain: who may change the registry, or give the replicas orders.
//!
//! **Invariant.** Every change that counts was signed by a quorum of the governors that the change
//! before it left in office, and names that change. So no fewer can make one, none can be played
//! twice or on another ledger, and of two that were made from one registry only the first counts.
//! The sequencer's leader and every reader apply this one rule, each for itself.

use std::collections::BTreeMap;

use base::Fingerprint;
use base::version::{Protocol, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use signing::{Signature, Verifier};

use crate::{Class, MemberId, Submission, Timestamp};

/// No message between members begins with it.
const HEADING: u8 = b'G';

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GovernorKeys {
    /// The Ed25519 key that the governor signs with.
    pub key: Fingerprint,
    /// The pin of the certificate that the governor reads the log with.
    pub certificate: Fingerprint,
}

/// The governors by name, and how many of them must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    pub threshold: usize,
    pub governors: BTreeMap<String, GovernorKeys>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The signatures cover this, and count for nothing later.
    pub valid_until: Timestamp,
    /// By the key of the governor who made each.
    pub signatures: BTreeMap<Fingerprint, Signature>,
}

impl Approval {
    pub const PURPOSE: &str = "harbourline approval";

    pub fn until(valid_until: Timestamp) -> Self {
        Self { valid_until, signatures: BTreeMap::new() }
    }

    /// What a governor signs in order to approve `subject`.
    pub fn statement(&self, subject: Fingerprint) -> [u8; 32] {
        Fingerprint::of("harbourline statement", &(subject, self.valid_until)).0
    }

    pub fn is_signed_by(&self, key: Fingerprint, subject: Fingerprint) -> bool {
        self.signatures.get(&key).is_some_and(|signature| {
            Verifier::new(key.0).verify(Self::PURPOSE, &self.statement(subject), signature).is_ok()
        })
    }
}

impl Council {
    /// The key that signs a ledger's first entries, which then name its governors.
    pub fn of_founder(key: [u8; 32]) -> Self {
        let seat = GovernorKeys { key: Fingerprint(key), certificate: Fingerprint::default() };
        Self { threshold: 1, governors: [("founder".to_owned(), seat)].into() }
    }

    pub fn name_of(&self, key: Fingerprint) -> Option<&str> {
        self.governors.iter().find(|(_, seat)| seat.key == key).map(|(name, _)| name.as_str())
    }

    /// The governors whose signatures hold. A key counts once, however many seats it has.
    pub fn signers(&self, subject: Fingerprint, approval: &Approval) -> impl Iterator<Item = &str> {
        approval.signatures.keys().filter_map(move |key| {
            self.name_of(*key).filter(|_| approval.is_signed_by(*key, subject))
        })
    }

    pub fn approves(&self, subject: Fingerprint, approval: &Approval, at: Timestamp) -> bool {
        at <= approval.valid_until && self.signers(subject, approval).count() >= self.threshold
    }
}

/// The common part of a change to the registry. It carries the log's format version in its body, so
/// its own fields and its kind of signature never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The digest of the change before it. The first has the [ledger's](Charter::ledger_named).
    pub previous: Fingerprint,
    /// Those who govern after it, if that changes.
    pub council: Option<Council>,
    /// The digest of the submission's parts, of which each reader gets only its own.
    pub parts: Fingerprint,
    /// For members. The sequencer does not read it.
    pub body: Bytes,
    pub approval: Approval,
}

impl Amendment {
    pub fn digest_of_parts(parts: &[(MemberId, Bytes)]) -> Fingerprint {
        Fingerprint::of("harbourline amendment's parts", &parts)
    }

    pub fn digest(&self) -> Fingerprint {
        let Self { previous, council, parts, body, approval: _ } = self;
        Fingerprint::of("harbourline amendment", &(previous, council, parts, body))
    }

    pub fn decode(common: &[u8]) -> Option<Self> {
        postcard::from_bytes(common.strip_prefix(&[HEADING])?).ok()
    }

    /// The protocol that is in force from this change on, which this build may not know.
    pub fn protocol(&self) -> Option<Protocol> {
        Version::split(&self.body).0.map(Protocol::of)
    }

    fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![HEADING]).expect("it always encodes").into()
    }

    pub fn submission(&self, parts: Vec<(MemberId, Bytes)>, expires_at: Timestamp) -> Submission {
        Submission { class: Class::Registry, expires_at, once: None, common: self.encode(), parts }
    }
}

/// What governors approve that goes straight to the replicas, since the log may be halted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    ResumeLog {
        lost_after: Timestamp,
    },
    RetireSequencer {
        replica: u8,
        is_retired: bool,
        /// How many such orders came before it, so that it cannot be given a second time.
        serial: u64,
    },
}

impl Order {
    pub fn digest(&self, ledger: Fingerprint) -> Fingerprint {
        Fingerprint::of("harbourline order", &(ledger, self))
    }
}

/// How far a reader has followed the chain of changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub ledger: Fingerprint,
    /// The digest of the last change.
    pub last: Fingerprint,
    /// `None` before the first change.
    pub council: Option<Council>,
    /// The newest that any change has had. A participant stores it in a row of its own.
    #[serde(skip)]
    pub protocol: Protocol,
}

impl Charter {
    /// From the id that `init` drew. A governor can tell it while the log is halted.
    pub fn ledger_named(id: &str) -> Fingerprint {
        Fingerprint::of("harbourline ledger", &id)
    }

    /// Whether `change` was made from the registry as it is now.
    pub fn is_followed_by(&self, change: &Amendment) -> bool {
        self.council.is_none() || change.previous == self.last
    }

    /// Whether `change` counts if it is sequenced at that time. Nobody can approve the first, so
    /// whoever does not take it from its own disk must check the founder's signature.
    pub fn admits(&self, change: &Amendment, at: Timestamp) -> bool {
        self.is_followed_by(change)
            && self
                .council
                .as_ref()
                .is_none_or(|it| it.approves(change.digest(), &change.approval, at))
    }

    /// As [`admits`](Self::admits), for the sequencer, which also sees all of the parts. A log whose
    /// founding lists no governors is open to all.
    pub fn admits_whole(&self, submission: &Submission, at: Timestamp) -> bool {
        let Some(council) = &self.council else { return true };
        // No signature covers the approval or the encoding, and the log keeps both for ever.
        let is_unpadded = |change: &Amendment| {
            change.approval.signatures.len() <= council.governors.len()
                && change.encode() == submission.common
        };
        submission.class == Class::Registry
            && Amendment::decode(&submission.common).is_some_and(|change| {
                self.admits(&change, at)
                    && change.parts == Amendment::digest_of_parts(&submission.parts)
                    && is_unpadded(&change)
                    // No leader orders an upgrade at which it would have to stop.
                    && change.protocol().is_none_or(|it| it.version() <= Version::newest())
            })
    }

    pub fn follow(&mut self, change: &Amendment) {
        let protocol = change.protocol().unwrap_or(self.protocol);
        if self.council.is_none() {
            (self.ledger, self.protocol) = (change.previous, protocol);
        }
        self.protocol = self.protocol.max(protocol);
        self.last = change.digest();
        self.council = change.council.clone().or(self.council.take());
    }
}
