//! What backups keep in the store itself: the writes that no piece has yet, and a bookmark.

use std::mem;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use store::{Changes, Read, StoreError};
use stream::Timestamp;

use crate::chain::Name;
use crate::rows::Encoder;

/// Keys that begin with this byte are this crate's. They differ between replicas, and are not
/// backed up.
pub const OWN_ROWS: u8 = u8::MAX;
const BOOKMARK: [u8; 2] = [OWN_ROWS, b'b'];
const JOURNAL: [u8; 2] = [OWN_ROWS, b'j'];

/// A bulk write is cut into entries of about this size, so that pieces stay bounded too.
const ENTRY_BYTES: usize = 64 << 10;

/// Adds to a write its own journal entries. `offset` must be greater each time.
///
/// A write may skip this only if the next recorded write replaces all of its rows, and a restored
/// store can do without it, as with one that only notes how much time has passed.
pub fn record(changes: &mut Changes, offset: Timestamp) {
    let (mut entries, mut encoder) = (Vec::new(), Encoder::default());
    for (key, value) in &*changes {
        if encoder.bytes.len() >= ENTRY_BYTES {
            entries.push(mem::take(&mut encoder).bytes);
        }
        encoder.push(key, value.as_deref());
    }
    entries.push(encoder.bytes);
    for (index, entry) in (0..).zip(entries) {
        changes.insert(Place { offset, index }.key(), Some(entry));
    }
}

/// Of an entry in the journal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub offset: Timestamp,
    index: u32,
}

impl Place {
    pub fn at(offset: Timestamp) -> Self {
        Self { offset, index: 0 }
    }

    pub fn next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }

    pub fn key(self) -> Vec<u8> {
        [&JOURNAL[..], &self.offset.0.to_be_bytes(), &self.index.to_be_bytes()].concat()
    }

    fn from_key(key: &[u8]) -> Option<Self> {
        let (offset, index) = key.strip_prefix(&JOURNAL)?.split_first_chunk()?;
        let offset = Timestamp(u64::from_be_bytes(*offset));
        Some(Self { offset, index: u32::from_be_bytes(index.try_into().ok()?) })
    }
}

/// Starting at `from` saves a walk over the tombstones of all that has been trimmed.
pub fn entries(
    db: &dyn Read,
    from: Place,
) -> impl Iterator<Item = Result<(Place, Vec<u8>), StoreError>> {
    db.scan(Range { start: from.key(), end: vec![OWN_ROWS, JOURNAL[1] + 1] }).map(|row| {
        let (key, entry) = row?;
        Ok((Place::from_key(&key).ok_or_else(|| damaged("journal"))?, entry))
    })
}

/// How far this disk has got with its chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bookmark {
    /// `None` before the first piece.
    pub tip: Option<Name>,
    /// The first key that is yet to be copied, until all have been.
    pub copy_from: Option<Vec<u8>>,
    /// The journal holds nothing before here. Its offset is that of the last write taken from it.
    pub journal_from: Place,
}

impl Bookmark {
    pub fn new_chain(journal_from: Place) -> Self {
        Self { tip: None, copy_from: Some(Vec::new()), journal_from }
    }

    pub fn read(db: &dyn Read) -> Result<Self, StoreError> {
        match db.get(&BOOKMARK)? {
            Some(bytes) => postcard::from_bytes(&bytes).map_err(|_| damaged("bookmark")),
            None => Ok(Self::new_chain(Place::default())),
        }
    }

    /// One write that sets the bookmark and removes these entries.
    pub fn with_trimming(&self, entries: &[Place]) -> Changes {
        let bytes = postcard::to_stdvec(self).expect("a bookmark is plain data");
        let trimmed = entries.iter().map(|place| (place.key(), None));
        trimmed.chain([(BOOKMARK.to_vec(), Some(bytes))]).collect()
    }
}

fn damaged(what: &str) -> StoreError {
    StoreError::Damaged(format!("the backups' {what} cannot be decoded"))
}
