//! A member's copies of the changes to the registry, from which a resumed log gets back those that it has lost.
//!
//! A reader is delivered only its own part of a change, and the signatures cover all parts. So a replica sends the
//! others too, which are encrypted for their readers or say what the roster says, and attests the whole.

use std::collections::BTreeMap;

use base::Fingerprint;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Amendment, Class, Delivery, MemberId, Submission, Timestamp};

/// What a reader lacks of a change in order to hand it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub parts: Vec<(MemberId, Bytes)>,
    /// Of the whole change and its offset, under a key that only the replicas have.
    pub mac: [u8; 16],
}

/// A change with the proof that the log had it. Signatures alone would not do: they leave out its place in the chain,
/// and a proposal that was never submitted has them too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestedChange {
    pub offset: Timestamp,
    /// As it would be [ordered again](Submission::replayed).
    pub submission: Submission,
    pub mac: [u8; 16],
}

impl AttestedChange {
    pub fn new(delivery: &Delivery, Attestation { parts, mac }: Attestation) -> Self {
        let (class, common) = (Class::Registry, delivery.common.clone());
        let submission =
            Submission { class, expires_at: Timestamp::ZERO, once: None, common, parts };
        Self { offset: delivery.timestamp, submission, mac }
    }
}

/// A halted replica's question: the change that follows `previous`, if the log had it later than `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedChange {
    pub previous: Fingerprint,
    pub after: Timestamp,
}

/// Where a member has its copies, each under the digest of the change before it.
pub trait KeptChanges {
    fn offset_of(&self, previous: Fingerprint) -> Option<Timestamp>;

    fn load(&self, previous: Fingerprint) -> Option<AttestedChange>;

    /// It replaces any earlier one.
    fn save(&mut self, previous: Fingerprint, change: AttestedChange);

    /// Of two that follow the same change, the older was given up, and the newer took its place.
    fn keep(&mut self, change: AttestedChange) {
        if let Some(Amendment { previous, .. }) = Amendment::decode(&change.submission.common)
            && self.offset_of(previous) < Some(change.offset)
        {
            self.save(previous, change);
        }
    }

    fn first_of(&self, wanted: &[WantedChange]) -> Option<AttestedChange> {
        let mut newer = wanted.iter().filter(|it| self.offset_of(it.previous) > Some(it.after));
        newer.find_map(|it| self.load(it.previous))
    }
}

/// For members that are simulated.
impl KeptChanges for BTreeMap<Fingerprint, AttestedChange> {
    fn offset_of(&self, previous: Fingerprint) -> Option<Timestamp> {
        self.get(&previous).map(|it| it.offset)
    }

    fn load(&self, previous: Fingerprint) -> Option<AttestedChange> {
        self.get(&previous).cloned()
    }

    fn save(&mut self, previous: Fingerprint, change: AttestedChange) {
        self.insert(previous, change);
    }
}
