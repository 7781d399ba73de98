//! The mediator's decision on a request. Once it is in the log, it is the trade's outcome.

use bytes::Bytes;
use envelope::{Purpose, SecretKeys, Signature, SymmetricKey, Verifier};
use serde::{Deserialize, Serialize};
use stream::{Class, Delivery, MemberId, OnceTag, Submission, Timestamp};
use tree::Hash;

use crate::codec::{Malformed, decode, encode, pad_into, require};
use crate::{Keyring, Message, Reason, Root, TradeSecret};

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
            class: Class::Finishes,
            expires_at: deadline,
            once: Some(OnceTag(u128::from(self.requested_at.0).to_le_bytes())),
            common: encode(&Message::Verdict(self)).into(),
            parts: recipients.iter().map(|member| (*member, Bytes::new())).collect(),
        }
    }

    /// The same, with a tag on the common bytes for each recipient that is a member. The tag
    /// also tells whether it is a commit, to a recipient that cannot read the verdict itself.
    pub fn tagged_submission(
        self,
        decision: Decision,
        recipients: &[MemberId],
        deadline: Timestamp,
        mediator: &Keyring,
    ) -> Submission {
        let mut submission = self.submission(recipients, deadline);
        let digest = digest(&submission.common);
        let purpose = if decision == Decision::Commit { COMMIT_TAG } else { ABORT_TAG };
        for (recipient, part) in &mut submission.parts {
            if let Ok(tag) = mediator.tag_for(*recipient, purpose, &digest) {
                *part = Bytes::copy_from_slice(&tag);
            }
        }
        submission
    }

    /// For the delivery that this was decoded from. A tag is only a shortcut: the mediator tags
    /// nothing that it has not signed, so recipients agree whichever of them has a good one.
    pub fn authenticate(&self, delivery: &Delivery, reader: &Keyring) -> Result<(), Malformed> {
        require(delivery.sender == MemberId::MEDIATOR)?;
        if has_tag(delivery, COMMIT_TAG, reader) || has_tag(delivery, ABORT_TAG, reader) {
            return Ok(());
        }
        let signed = encode(&(self.requested_at, &self.ciphertext));
        reader.verify_mediators(SIGNATURE, &signed, &self.signature)
    }

    pub fn is_tagged_as_commit(delivery: &Delivery, reader: &Keyring) -> bool {
        has_tag(delivery, COMMIT_TAG, reader)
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

fn has_tag(delivery: &Delivery, purpose: Purpose, reader: &Keyring) -> bool {
    let digest = digest(&delivery.common);
    reader.check_tag(MemberId::MEDIATOR, purpose, &digest, &delivery.part).is_ok()
}

fn digest(common: &[u8]) -> Hash {
    Hash(blake3::hash(common).into())
}

fn verdict_key(secret: &TradeSecret) -> SymmetricKey {
    SymmetricKey::derive(KEY, &secret.0)
}
