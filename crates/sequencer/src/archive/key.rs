//! Message authentication codes for the archive, whose keeper is not trusted.
//!
//! A record is checksummed as on a disk, and ends in a keyed BLAKE3 hash of its value and its
//! [`Place`]. So it cannot be altered, nor moved to another object or another part of one. The key is
//! in each sequencer's `keys` folder, so it outlasts every data disk, and the store never sees it.

use std::path::Path as FilePath;

use bytes::Bytes;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shell::NodeError;
use shell::secret::Secret;
use shell::version::{self, Mismatch, Version};
use stream::Position;

use super::ARCHIVE;
use crate::checked;

/// The secret that one ledger's sequencers share.
#[derive(Clone)]
pub struct Key([u8; blake3::KEY_LEN]);

/// Where a record belongs.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub object: &'a Path,
    /// For a record behind a segment's directory: where the segment ends, which tells it from an
    /// abandoned one of the same name, and where the record begins.
    pub section: Option<(Position, u64)>,
}

impl<'a> Place<'a> {
    pub fn start_of(object: &'a Path) -> Self {
        Self { object, section: None }
    }
}

impl Key {
    pub const fn new(secret: [u8; blake3::KEY_LEN]) -> Self {
        Self(secret)
    }

    /// What its file holds: the secret, and a check value. Under a key that was damaged, or is another
    /// ledger's, a replica would take the whole archive for lost.
    pub fn to_file(&self, ledger: &str) -> String {
        let check =
            blake3::keyed_hash(&self.derive("harbourline archive check"), ledger.as_bytes());
        format!("{}:{}", blake3::Hash::from_bytes(self.0).to_hex(), &check.to_hex()[..16])
    }

    pub fn load(path: &FilePath, ledger: &str) -> Result<Self, NodeError> {
        let text = Secret::read(path)?.text;
        let secret = text.split_once(':').and_then(|(hex, _)| blake3::Hash::from_hex(hex).ok());
        let key = secret.map(|secret| Self(secret.into()));
        let why = "it is not the key of this ledger's archive, which every sequencer has";
        key.filter(|key| key.to_file(ledger) == text.trim())
            .ok_or_else(|| NodeError::bad_key_file(path, why))
    }

    /// Appends one record.
    pub(super) fn put(&self, buffer: &mut Vec<u8>, place: Place, value: &impl Serialize) {
        let value = postcard::to_stdvec(value).expect("our records serialise");
        let mac = self.mac(place, &value);
        checked::put(buffer, &[&Version::CURRENT.mark(), &value, mac.as_bytes()]);
    }

    /// `None` unless a sequencer of this ledger wrote the record for this very place.
    pub(super) fn take<T: DeserializeOwned>(
        &self,
        mut bytes: Bytes,
        place: Place,
    ) -> Result<Option<T>, Mismatch> {
        let Some(record) = checked::take(&mut bytes) else { return Ok(None) };
        let parts = version::unmarked(&record, ARCHIVE)?.split_last_chunk::<{ blake3::OUT_LEN }>();
        // A `blake3::Hash` is compared in constant time.
        let authentic = parts.filter(|(value, mac)| self.mac(place, value) == **mac);
        Ok(authentic.and_then(|(value, _)| postcard::from_bytes(value).ok()))
    }

    /// Hides the key that authenticates positions, or brings it back. That never changes, so the pad
    /// only ever covers one message.
    pub(super) fn mask(&self, position_key: &mut [u8; 16]) {
        let pad = self.derive("harbourline archive mask");
        position_key.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
    }

    fn mac(&self, place: Place, value: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.derive("harbourline archive record"));
        let context = (Version::CURRENT.0, place.object.as_ref(), place.section);
        postcard::to_io(&context, &mut hasher).expect("it serialises");
        hasher.update(value).finalize()
    }

    fn derive(&self, purpose: &str) -> [u8; blake3::KEY_LEN] {
        blake3::derive_key(purpose, &self.0)
    }
}
