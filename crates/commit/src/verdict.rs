//! The mediator's decision on a request. Once it is in the log, it is the trade's outcome.

use bytes::Bytes;
use envelope::{Purpose, SecretKeys, Signature, SymmetricKey, Verifier};
use serde::{Deserialize, Serialize};
use stream::{Class, DedupKey, Delivery, MemberId, Submission, Timestamp};
use tree::Hash;

use crate::codec::{Malformed, decode, encode, pad_into, require};
use crate::{Keyring, LeafSet, Message, Reason, Root, TradeSecret};

const SIGNATURE: Purpose = "harbourline verdict";
const COMMIT_TAG: Purpose = "harbourline commit tag";
const ABORT_TAG: Purpose = "harbourline abort tag";
const KEY: Purpose = "harbourline verdict key";
const PADDED_BYTES: usize = 34;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit,
    Abort(Reason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub requested_at: Timestamp,
    pub root: Root,
    pub decision: Decision,
}

/// What the tag on an authentic verdict tells its recipient, even one that cannot read the verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tagged {
    /// A commit, in which the recipient confirms exactly the leaves that it was shown.
    Commit,
    Abort,
    /// From an honest mediator, this is a commit in which the recipient confirms other leaves.
    Neither,
}

/// The same bytes for all recipients, and from either replica of the mediator.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedVerdict {
    pub requested_at: Timestamp,
    ciphertext: Bytes,
    pub signature: Signature,
}

impl Verdict {
    /// Without the trade's secret, the verdict is one that no recipient can read: an abort.
    pub fn seal(&self, secret: Option<&TradeSecret>, mediator: &SecretKeys) -> SealedVerdict {
        let ciphertext = self.encrypt(&secret.map_or_else(|| mediator.own_key(KEY), verdict_key));
        let signature = mediator.sign(SIGNATURE, &encode(&(self.requested_at, &ciphertext)));
        SealedVerdict { requested_at: self.requested_at, ciphertext, signature }
    }

    /// Encryption is deterministic, so of a sealed verdict only the signature need be kept.
    pub fn is_signed(&self, secret: &TradeSecret, signature: &Signature, by: &Verifier) -> bool {
        let signed = encode(&(self.requested_at, self.encrypt(&verdict_key(secret))));
        by.verify(SIGNATURE, &signed, signature).is_ok()
    }

    fn encrypt(&self, key: &SymmetricKey) -> Bytes {
        let mut plaintext = Vec::new();
        pad_into(&mut plaintext, &(self.root, self.decision), PADDED_BYTES);
        key.encrypt(&encode(&self.requested_at), &plaintext).into()
    }
}

impl SealedVerdict {
    /// It expires at the deadline, so no verdict can exist for a request that has timed out.
    pub fn submission(self, recipients: &[MemberId], deadline: Timestamp) -> Submission {
        Submission {
            class: Class::Completion,
            expires_at: deadline,
            once: Some(DedupKey(u128::from(self.requested_at.0).to_le_bytes())),
            common: encode(&Message::Verdict(self)).into(),
            parts: recipients.iter().map(|member| (*member, Bytes::new())).collect(),
        }
    }

    /// The same, with a tag on the common bytes for each recipient that is a member. The tag on a
    /// commit also covers the leaves that its recipient confirms.
    pub fn tagged_submission(
        self,
        decision: Decision,
        recipients: &[(MemberId, LeafSet)],
        deadline: Timestamp,
        mediator: &Keyring,
    ) -> Submission {
        let members = Vec::from_iter(recipients.iter().map(|(member, _)| *member));
        let mut submission = self.submission(&members, deadline);
        let digest = digest(&submission.common);
        for ((recipient, leaves), (_, part)) in recipients.iter().zip(&mut submission.parts) {
            let tag = match decision {
                Decision::Commit => {
                    mediator.tag_for(*recipient, COMMIT_TAG, &bound(digest, *leaves))
                }
                Decision::Abort(_) => mediator.tag_for(*recipient, ABORT_TAG, &digest),
            };
            if let Ok(tag) = tag {
                *part = Bytes::copy_from_slice(&tag);
            }
        }
        submission
    }

    /// For the delivery that this was decoded from, and the `leaves` that the reader was shown. A tag
    /// is only a shortcut: the mediator tags nothing that it has not signed, so recipients agree
    /// whichever of them has a good one.
    pub fn authenticate(
        &self,
        delivery: &Delivery,
        leaves: LeafSet,
        reader: &Keyring,
    ) -> Result<Tagged, Malformed> {
        require(delivery.sender == MemberId::MEDIATOR)?;
        let digest = digest(&delivery.common);
        let has_tag = |purpose, digest| {
            reader.check_tag(MemberId::MEDIATOR, purpose, &digest, &delivery.part).is_ok()
        };
        if has_tag(COMMIT_TAG, bound(digest, leaves)) {
            return Ok(Tagged::Commit);
        } else if has_tag(ABORT_TAG, digest) {
            return Ok(Tagged::Abort);
        }
        let signed = encode(&(self.requested_at, &self.ciphertext));
        reader.verify_mediators(SIGNATURE, &signed, &self.signature).map(|()| Tagged::Neither)
    }

    /// What an authentic verdict means to someone who was shown `root`. A verdict for any other
    /// root is an abort: the mediator was shown another tree.
    pub fn decision_on(&self, root: Root, secret: &TradeSecret) -> Decision {
        let plaintext = verdict_key(secret).decrypt(&encode(&self.requested_at), &self.ciphertext);
        match plaintext.ok().and_then(|plaintext| decode::<(Root, Decision)>(&plaintext).ok()) {
            Some((named, decision)) if named == root => decision,
            _ => Decision::Abort(Reason::Malformed),
        }
    }
}

/// Only the mediator chooses what is tagged, so mixing the leaves in needs no second hash.
fn bound(Hash(mut digest): Hash, leaves: LeafSet) -> Hash {
    digest.iter_mut().zip(leaves.to_bytes()).for_each(|(byte, bits)| *byte ^= bits);
    Hash(digest)
}

fn digest(common: &[u8]) -> Hash {
    Hash(blake3::hash(common).into())
}

fn verdict_key(secret: &TradeSecret) -> SymmetricKey {
    SymmetricKey::derive(KEY, &secret.0)
}
