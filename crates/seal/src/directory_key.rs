//! The keys of the directory, which hide names from the sequencer and the mediator, and give no power.
//!
//! **Invariant:** no change to the directory is under a key that was ever given to keys that had been
//! retired before it. The first change after a rotation has a new key (lazy rekeying), which goes to
//! every participant's announced keys. It derives from a secret that only governors have, so each of
//! them makes the same bytes of one proposal. That change also carries the key before it, so the
//! latest key opens all earlier changes for a newcomer.

use bytes::Bytes;
use commit::Keyring;
use commit::codec::{Malformed, decode, encode};
use envelope::{Channels, CryptoError, PublicKeys, Purpose, SecretKeys, SymmetricKey};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use shell::Fingerprint;

use crate::Directory;

const KEY: Purpose = "harbourline directory key";
const SECRET: Purpose = "harbourline directory secret";
const RANDOMNESS: Purpose = "harbourline directory key's randomness";

/// The digest of the change that a key's first use follows. The founding's key has none.
pub(crate) type KeyName = Option<Fingerprint>;

/// What a governor is given as it is appointed. It comes from the founder's key, and never changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct DirectorySecret([u8; 32]);

/// What a participant is given.
#[derive(Clone, Serialize, Deserialize)]
pub struct DirectoryKey {
    name: KeyName,
    bytes: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct SealedChange {
    key: KeyName,
    ciphertext: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenChange {
    /// In the first change under a key.
    pub(crate) key_before: Option<DirectoryKey>,
    pub(crate) delta: Directory,
}

/// Which key the directory is under, as anybody can tell from the log.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyInUse {
    pub(crate) name: KeyName,
    /// A participant's keys have been retired since it was given out.
    pub(crate) is_spent: bool,
}

impl KeyInUse {
    pub(crate) fn of(change: &[u8]) -> Result<Self, Malformed> {
        Ok(Self { name: decode::<SealedChange>(change)?.key, is_spent: false })
    }
}

impl DirectorySecret {
    pub(crate) fn of(founder: &SecretKeys) -> Self {
        Self(founder.own_key(SECRET).fingerprint(&[]))
    }

    /// From the governors' part of a change, which has a copy for each one that it appoints.
    pub(crate) fn open(part: &[u8], governor: &SecretKeys) -> Option<Self> {
        let copies: Vec<Bytes> = decode(part).ok()?;
        copies.iter().find_map(|copy| decode(&governor.open(SECRET, copy).ok()?).ok())
    }

    pub(crate) fn seal_for(&self, governor: &PublicKeys) -> Result<Bytes, CryptoError> {
        seal(governor, SECRET, &encode(self), &self.0)
    }

    pub(crate) fn key(&self, name: KeyName) -> DirectoryKey {
        let bytes = SymmetricKey::derive(SECRET, &self.0).fingerprint(&encode(&name));
        DirectoryKey { name, bytes }
    }
}

impl DirectoryKey {
    /// From a participant's part of a change to the registry.
    pub fn open(part: &[u8], reader: &Keyring) -> Result<Self, Malformed> {
        decode(&reader.open(|keys| keys.open(KEY, part))?)
    }

    pub(crate) fn seal_for(&self, reader: &PublicKeys) -> Result<Bytes, CryptoError> {
        seal(reader, KEY, &encode(self), &self.bytes)
    }

    pub(crate) fn encrypt(&self, change: &OpenChange) -> Bytes {
        let ciphertext = self.cipher().encrypt(&[], &encode(change)).into();
        encode(&SealedChange { key: self.name, ciphertext }).into()
    }

    pub(crate) fn decrypt(&self, change: &[u8]) -> Result<OpenChange, Malformed> {
        decode(&self.cipher().decrypt(&[], &decode::<SealedChange>(change)?.ciphertext)?)
    }

    /// Opens the changes that are under this key or an earlier one. Both lists have the oldest first.
    pub fn open_changes(&self, changes: &[Bytes]) -> Vec<Directory> {
        let (mut key, mut deltas) = (self.clone(), Vec::new());
        for change in changes.iter().rev() {
            let Ok(OpenChange { key_before, delta }) = key.decrypt(change) else { continue };
            key = key_before.unwrap_or(key);
            deltas.push(delta);
        }
        deltas.reverse();
        deltas
    }

    fn cipher(&self) -> SymmetricKey {
        SymmetricKey::derive(KEY, &self.bytes)
    }
}

/// The encryption is deterministic, so that every governor makes the same bytes of one proposal.
/// Its randomness is hidden from whoever lacks the very `secret` that it protects.
fn seal(
    reader: &PublicKeys,
    purpose: Purpose,
    plaintext: &[u8],
    secret: &[u8; 32],
) -> Result<Bytes, CryptoError> {
    let seed = SymmetricKey::derive(RANDOMNESS, secret).fingerprint(&encode(reader));
    let rng = &mut ChaCha20Rng::from_seed(seed);
    Ok(Channels::default().seal(reader, purpose, plaintext, rng)?.into())
}
