//! One member's secret keys, together with everybody's public ones as of some moment in the log.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use envelope::{Channels, PairKeys, Purpose, SecretKeys, Signature, Tag, Verifier};
use shell::NodeError;
use stream::MemberId;
use tree::Hash;

use crate::Roster;
use crate::codec::{Malformed, encode};

/// A node that went on would reject what its replicas approve, and so must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the registry announces keys for {0} that this node does not have; restore its seed file")]
pub struct MissingKey(pub MemberId);

impl From<MissingKey> for NodeError {
    fn from(error: MissingKey) -> Self {
        Self::permanent("MISSING_KEY", error.to_string())
    }
}

/// For a node's shell: the keys that its seed file stands for.
pub fn read_keys(seed_file: &Path) -> Result<SecretKeys, NodeError> {
    let unusable = |error: &dyn std::error::Error| {
        let message = format!("cannot use {} ({error}); restore it", seed_file.display());
        NodeError::permanent("BAD_KEY_FILE", message)
    };
    let text = std::fs::read_to_string(seed_file).map_err(|error| unusable(&error))?;
    Ok(SecretKeys::derive(&text.parse().map_err(|error| unusable(&error))?))
}

pub struct Keyring {
    me: MemberId,
    secret: Arc<SecretKeys>,
    channels: Channels,
    roster: Roster,
    /// By member id. Each costs a key exchange, so it is worked out once, when first needed.
    pair_keys: Vec<OnceLock<PairKeys>>,
    mediator: OnceLock<Verifier>,
}

impl Keyring {
    /// Knows no members until it is given a roster.
    pub fn new(me: MemberId, secret: SecretKeys) -> Self {
        let (channels, roster, pair_keys, mediator) = Default::default();
        Self { me, secret: Arc::new(secret), channels, roster, pair_keys, mediator }
    }

    pub fn with_roster(&self, roster: Roster) -> Result<Self, MissingKey> {
        if roster.keys(self.me) != Some(&self.secret.public()) {
            return Err(MissingKey(self.me));
        }
        let last = roster.members.keys().last().map_or(0, |id| id.0);
        let pair_keys = (0..=last).map(|_| OnceLock::new()).collect();
        let (me, secret, (channels, mediator)) =
            (self.me, Arc::clone(&self.secret), Default::default());
        Ok(Self { me, secret, channels, roster, pair_keys, mediator })
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn secret(&self) -> &SecretKeys {
        &self.secret
    }

    /// For the requests that this node seals itself.
    pub fn channels(&self) -> &Channels {
        &self.channels
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn verify_mediators(
        &self,
        purpose: Purpose,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), Malformed> {
        let keys = self.roster.keys(MemberId::MEDIATOR).ok_or(Malformed)?;
        let verifier = self.mediator.get_or_init(|| keys.verifier());
        Ok(verifier.verify(purpose, message, signature)?)
    }

    /// Only `recipient` can read this, and it can be sure that this member wrote it.
    pub fn encrypt_for(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        plaintext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        Ok(self
            .pair_keys(recipient)?
            .cipher
            .encrypt(&encode(&(purpose, self.me, recipient)), plaintext))
    }

    pub fn decrypt_from(
        &self,
        sender: MemberId,
        purpose: Purpose,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        Ok(self
            .pair_keys(sender)?
            .cipher
            .decrypt(&encode(&(purpose, sender, self.me)), ciphertext)?)
    }

    /// Convinces `recipient`, and nobody else, that this member stands behind `digest`.
    pub fn tag_for(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        digest: &Hash,
    ) -> Result<Tag, Malformed> {
        Ok(self.pair_keys(recipient)?.tags.tag(purpose, direction(self.me, recipient), &digest.0))
    }

    pub fn check_tag(
        &self,
        sender: MemberId,
        purpose: Purpose,
        digest: &Hash,
        tag: &[u8],
    ) -> Result<(), Malformed> {
        let key = &self.pair_keys(sender)?.tags;
        Ok(key.check(purpose, direction(sender, self.me), &digest.0, tag)?)
    }

    fn pair_keys(&self, member: MemberId) -> Result<&PairKeys, Malformed> {
        let slot = self.pair_keys.get(usize::from(member.0)).ok_or(Malformed)?;
        if let Some(known) = slot.get() {
            return Ok(known);
        }
        let keys = self.roster.keys(member).ok_or(Malformed)?;
        Ok(slot.get_or_init(|| self.secret.pair_with(keys)))
    }
}

fn direction(sender: MemberId, recipient: MemberId) -> [u8; 4] {
    (u32::from(sender.0) << 16 | u32::from(recipient.0)).to_be_bytes()
}
