//! Message authentication codes for the archive, whose keeper is not trusted.
//!
//! A record is checksummed as on a disk, and ends in a keyed BLAKE3 hash of its value and its
//! [`Place`]. So it cannot be altered, nor moved to another object or another part of one. The key is
//! in each sequencer's `keys` folder, so it outlasts every data disk, and the store never sees it.
//!
//! A record also has the number of its key. One under another key than a replica's own is an error, and
//! never damage, so a replica that has missed a [replacement](super::rekeying) gives nothing up for lost.

use std::path::Path as FilePath;

use base::NodeError;
use base::version::{self, Version};
use bytes::Bytes;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shell::secret::Secret;
use stream::Position;

use super::{ARCHIVE, Error};
use crate::checked;

/// A record ends in its key's number, that number's complement, and 24 bytes of the keyed hash.
const TRAILER_BYTES: usize = 32;

/// The secret that one ledger's sequencers share.
#[derive(Clone)]
pub struct Key {
    secret: [u8; blake3::KEY_LEN],
    /// Zero for the founding's key. A later one's is drawn by chance, so two that were made apart differ.
    number: u32,
    /// The version that it writes records in. It reads each by the record's own.
    pub(super) version: Version,
}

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
        Self { secret, number: 0, version: Version::CURRENT }
    }

    pub fn successor(&self) -> Self {
        let mut numbers = std::iter::repeat_with(rand::random);
        let number = numbers.find(|it| ![0, self.number].contains(it)).expect("they never end");
        Self { number, ..Self::new(rand::random()) }
    }

    pub(super) fn writing(&self, version: Version) -> Self {
        Self { version, ..*self }
    }

    /// By which the replicas know each other's first messages. It tells nothing of the key.
    pub fn replicas_tag(&self) -> [u8; blake3::KEY_LEN] {
        self.derive("harbourline replicas' tag")
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    /// What its file holds: the secret, a check value, and any number. Under a key that was damaged, or is another
    /// ledger's, a replica would take the whole archive for lost.
    pub fn to_file(&self, ledger: &str) -> String {
        let number = if self.number == 0 { String::new() } else { format!(":{}", self.number) };
        let checked = format!("{ledger}{number}");
        let check =
            blake3::keyed_hash(&self.derive("harbourline archive check"), checked.as_bytes());
        let secret = blake3::Hash::from_bytes(self.secret).to_hex();
        format!("{secret}:{}{number}", &check.to_hex()[..16])
    }

    pub fn load(path: &FilePath, ledger: &str) -> Result<Self, NodeError> {
        let text = Secret::read(path)?.text;
        let mut fields = text.trim().split(':');
        let secret = fields.next().and_then(|hex| blake3::Hash::from_hex(hex).ok());
        let number = fields.nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
        let key = secret.map(|secret| Self { number, ..Self::new(secret.into()) });
        let why = "it is not the key of this ledger's archive, which every sequencer has";
        key.filter(|key| key.to_file(ledger) == text.trim())
            .ok_or_else(|| NodeError::bad_key_file(path, why))
    }

    /// Appends one record.
    pub(super) fn put(&self, buffer: &mut Vec<u8>, place: Place, value: &impl Serialize) {
        self.put_bytes(buffer, place, &postcard::to_stdvec(value).expect("our records serialise"));
    }

    pub(super) fn put_bytes(&self, buffer: &mut Vec<u8>, place: Place, value: &[u8]) {
        checked::put(
            buffer,
            &[&self.version.mark(), value, &self.trailer(self.version, place, value)],
        );
    }

    /// `None` unless a sequencer of this ledger wrote the record for this very place.
    pub(super) fn take<T: DeserializeOwned>(
        &self,
        bytes: Bytes,
        place: Place,
    ) -> Result<Option<T>, Error> {
        Ok(self.take_bytes(bytes, place)?.and_then(|(_, value)| postcard::from_bytes(&value).ok()))
    }

    pub(super) fn take_bytes(
        &self,
        mut bytes: Bytes,
        place: Place,
    ) -> Result<Option<(Version, Bytes)>, Error> {
        let Some(record) = checked::take(&mut bytes) else { return Ok(None) };
        let (version, rest) = version::unmarked(&record, ARCHIVE)?;
        let parts = rest.split_last_chunk::<TRAILER_BYTES>();
        let Some((value, trailer)) = parts else { return Ok(None) };
        let [number, complement] = [0, 1].map(|at| u32::from_le_bytes(trailer.as_chunks().0[at]));
        if number == !complement && number != self.number {
            return Err(Error::OtherKey { object: place.object.clone(), number });
        }
        // A `blake3::Hash` is compared in constant time.
        let is_authentic =
            blake3::Hash::from_bytes(self.trailer(version, place, value)) == *trailer;
        Ok(is_authentic.then(|| (version, record.slice_ref(value))))
    }

    /// Hides the key that authenticates positions, or brings it back. That never changes, so the pad
    /// only ever covers one message.
    pub(super) fn mask(&self, position_key: &mut [u8; 16]) {
        let pad = self.derive("harbourline archive mask");
        position_key.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
    }

    fn trailer(&self, version: Version, place: Place, value: &[u8]) -> [u8; TRAILER_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.derive("harbourline archive record"));
        let context = (version.0, place.object.as_ref(), place.section);
        postcard::to_io(&context, &mut hasher).expect("it serialises");
        let mut trailer = *hasher.update(value).finalize().as_bytes();
        trailer[..8]
            .copy_from_slice([self.number, !self.number].map(u32::to_le_bytes).as_flattened());
        trailer
    }

    fn derive(&self, purpose: &str) -> [u8; blake3::KEY_LEN] {
        blake3::derive_key(purpose, &self.secret)
    }
}
