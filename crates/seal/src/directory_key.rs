//! The keys of the directory, which hide names from the sequencer and the mediator, and give no power.
//!
//! **Invariant:** no change to the directory is under a key that was ever given to keys that had been
//! retired before it. The first change after a rotation has a new key (lazy rekeying), which goes to
//! every participant's announced keys. It derives from a secret that only governors have, so each of
//! them makes the same bytes of one proposal. That change also carries the key before it, so the
//! latest key opens all earlier changes for a newcomer.
//!
//! Nor is a change under a key that a governor who had been removed before it can derive. The first one
//! after a removal has a new secret, which its drafter makes, and offers to the others who must sign.

use base::Fingerprint;
use base::version::{Feature, Frozen, Protocol, Version};
use bytes::Bytes;
use commit::Keyring;
use commit::codec::{Malformed, decode, encode};
use envelope::{Channels, CryptoError, PublicKeys, Purpose, SecretKeys, SymmetricKey};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use stream::Charter;

use crate::legacy::v4;
use crate::{Delta, Nominee};

const KEY: Purpose = "harbourline directory key";
const SECRET: Purpose = "harbourline directory secret";
const NEXT_SECRET: Purpose = "harbourline next directory secret";
const TOPIC: Purpose = "harbourline topic of a change";
const RANDOMNESS: Purpose = "harbourline directory key's randomness";

/// The subject of the change after which a key's first use was proposed. The founding's key has none.
pub(crate) type KeyName = Option<Fingerprint>;

/// What a governor is given as it is appointed. The first comes from the founder's key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DirectorySecret([u8; 32]);

/// What a participant is given.
#[derive(Clone, Serialize, Deserialize)]
pub struct DirectoryKey {
    pub(crate) name: KeyName,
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
    pub(crate) delta: Delta,
    /// All who have been given the secret, if that has changed.
    pub(crate) holders: Option<Vec<Nominee>>,
}

/// In the place of the maturities, of which a founding has none. It is an empty list and one more byte.
const FOR_TESTS: &[u8] = &[0, 1];

impl OpenChange {
    pub(crate) fn from_plaintext(plaintext: &[u8]) -> Result<Self, Malformed> {
        let (version, bytes) = Version::split(plaintext);
        if version.is_some_and(|it| Protocol::of(it).allows(Feature::StaleSignatures)) {
            let mut rest = bytes;
            let mut change: Self = commit::codec::take(&mut rest)?;
            change.delta.replaced =
                (!rest.is_empty()).then(|| commit::codec::take(&mut rest)).transpose()?;
            let is_live = version.is_some_and(|it| Protocol::of(it).allows(Feature::LiveRules));
            change.delta.corrects_whole = is_live;
            if is_live && !rest.is_empty() {
                let is_revised =
                    version.is_some_and(|it| Protocol::of(it).allows(Feature::RevisedRules));
                change.delta.is_for_tests = is_revised && rest == FOR_TESTS;
                if !change.delta.is_for_tests {
                    change.delta.details.maturities = decode(rest)?;
                }
            }
            return Ok(change);
        }
        v4::OpenChange::decode(version.unwrap_or(Version::OLDEST), bytes).ok_or(Malformed)
    }
}

/// Which key the directory is under, and who can derive it.
#[derive(Clone, Default)]
pub(crate) struct KeyInUse {
    pub(crate) name: KeyName,
    /// A participant's keys have been retired since it was given out.
    pub(crate) is_spent: bool,
    pub(crate) holders: Vec<Nominee>,
}

impl KeyInUse {
    /// Those of the holders who still govern.
    pub(crate) fn seated<'a>(&'a self, charter: &'a Charter) -> impl Iterator<Item = &'a Nominee> {
        let seat_of = |it: &Nominee| charter.council.as_ref()?.governors.get(&it.name).copied();
        self.holders.iter().filter(move |it| seat_of(it) == Some(it.seat()))
    }

    pub(crate) fn needs_new_secret(&self, charter: &Charter) -> bool {
        self.seated(charter).count() < self.holders.len()
    }
}

impl DirectorySecret {
    pub(crate) fn of(founder: &SecretKeys) -> Self {
        Self(founder.own_key(SECRET).fingerprint(&[]))
    }

    /// The one that this governor brings in with a change that follows the change `last`.
    pub(crate) fn next(drafter: &SecretKeys, last: Fingerprint) -> Self {
        Self(drafter.own_key(NEXT_SECRET).fingerprint(&last.0))
    }

    /// Under the key that only those two governors share, so a former one can neither read nor make it.
    pub(crate) fn offer(&self, from: &SecretKeys, to: &PublicKeys, last: Fingerprint) -> Bytes {
        from.pair_with(to).cipher.encrypt(&encode(&(NEXT_SECRET, last)), &self.0).into()
    }

    pub(crate) fn among(
        offers: &[Bytes],
        from: &PublicKeys,
        to: &SecretKeys,
        last: Fingerprint,
    ) -> Option<Self> {
        let (cipher, context) = (to.pair_with(from).cipher, encode(&(NEXT_SECRET, last)));
        offers.iter().find_map(|it| cipher.decrypt(&context, it).ok()?.try_into().ok()).map(Self)
    }

    /// The key of that change to the directory and its plaintext, if the key derives from this secret.
    pub(crate) fn key_of(&self, change: &[u8]) -> Option<(DirectoryKey, Vec<u8>)> {
        let SealedChange { key, ciphertext } = decode(change).ok()?;
        let key = self.key(key);
        key.cipher().decrypt(&[], &ciphertext).ok().map(|plaintext| (key, plaintext))
    }

    /// From the governors' part of a change, which has a copy for each one that it gives the secret to.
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

    /// From format 5 on the plaintext has a mark of its own, since a reader may set it aside until after an upgrade.
    pub(crate) fn encrypt(&self, change: &OpenChange, protocol: Protocol) -> Bytes {
        let mut plaintext = v4::OpenChange::encode(protocol.version(), change);
        plaintext.extend(change.delta.replaced.iter().flat_map(encode));
        // A change of reference data always says what it has replaced, so these cannot be taken for that.
        let maturities = &change.delta.details.maturities;
        plaintext.extend(Some(maturities).filter(|it| !it.is_empty()).iter().flat_map(encode));
        if change.delta.is_for_tests {
            plaintext.extend(FOR_TESTS);
        }
        if protocol.allows(Feature::DirectoryRows) {
            plaintext = protocol.version().marked(&plaintext);
        }
        let ciphertext = self.cipher().encrypt(&[], &plaintext).into();
        encode(&SealedChange { key: self.name, ciphertext }).into()
    }

    pub(crate) fn decrypt(&self, change: &[u8]) -> Result<OpenChange, Malformed> {
        let plaintext = self.cipher().decrypt(&[], &decode::<SealedChange>(change)?.ciphertext)?;
        OpenChange::from_plaintext(&plaintext)
    }

    /// Opens the changes that are under this key or an earlier one. Both lists have the oldest first.
    pub fn open_changes(&self, changes: &[Bytes]) -> Vec<Delta> {
        self.open_each(changes).into_iter().flatten().collect()
    }

    /// The same, with each change in its place, and `None` for one that is passed over.
    pub fn open_each(&self, changes: &[Bytes]) -> Vec<Option<Delta>> {
        self.open_chain(changes).into_iter().map(|it| Some(it?.delta)).collect()
    }

    pub(crate) fn open_chain(&self, changes: &[Bytes]) -> Vec<Option<OpenChange>> {
        let (mut key, mut opened) = (self.clone(), Vec::new());
        for change in changes.iter().rev() {
            let change = key.decrypt(change).ok();
            key = change.as_ref().and_then(|it| it.key_before.clone()).unwrap_or(key);
            opened.push(change);
        }
        opened.reverse();
        opened
    }

    /// A hash that tells nothing about `topic` to whoever lacks this key.
    pub(crate) fn tag(&self, topic: &[u8]) -> [u8; 8] {
        let hash = SymmetricKey::derive(TOPIC, &self.bytes).fingerprint(topic);
        *hash.first_chunk().expect("it has 32 bytes")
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
