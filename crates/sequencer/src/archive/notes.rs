//! The leaders' notes, which are high-water marks of the log.
//!
//! `heads/N` holds the last committed position that replica `N` noted while it led. It proves how far
//! the log went beyond the newest segment, and says until when the store was there.
//!
//! **Invariant.** Any one note can prove a loss, but only all of them together can vouch for a log, since
//! the one that is unreadable or damaged may be the latest.

use base::version::Frozen;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use shell::objects::Unreadable;
use stream::{EpochHistory, Position, Timestamp};

use super::key::Place;
use super::{Archive, Error, path};
use crate::branches;
use crate::entry::Stamp;
use crate::legacy::v4;
use crate::lineage::{self, Epoch, Placement};

pub(super) const HEADS: &str = "heads";

/// Whether any leader has ever noted a head in this archive.
pub async fn has_notes(store: &dyn ObjectStore) -> object_store::Result<bool> {
    Ok(!store.list_with_delimiter(Some(&HEADS.into())).await?.objects.is_empty())
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Note {
    pub head: Position,
    /// The log's time as it was written. That is well after `head` if nothing could be committed for a while.
    pub at: Timestamp,
    /// The epochs of the log that ends at `head`. A note of format 4 has none.
    pub epochs: EpochHistory,
}

#[cfg(test)]
impl Note {
    /// Rewrites a stored note so that it says no more than one of format 4.
    pub fn without_epochs(key: &super::Key, path: &Path, stored: bytes::Bytes) -> Vec<u8> {
        let (version, value) = key.take_bytes(stored, Place::start_of(path)).unwrap().unwrap();
        let note: Self = v4::Note::decode(version, &value).unwrap();
        let value = v4::Note::encode(version, &Self { epochs: EpochHistory::default(), ..note });
        let mut bytes = Vec::new();
        key.writing(version).put_bytes(&mut bytes, Place::start_of(path), &value);
        bytes
    }
}

/// What has come of reading each note that is listed.
#[derive(Default)]
pub(super) struct Notes {
    sound: Vec<Note>,
    /// The numbers that name those which are not authentic.
    pub damaged: Vec<Timestamp>,
    unreadable: Vec<Unreadable>,
}

impl Notes {
    /// The sound ones, provided that every note could be read.
    pub fn all(mut self) -> Result<Vec<Note>, Unreadable> {
        self.unreadable.pop().map_or(Ok(self.sound), Err)
    }

    pub fn heads(&self) -> impl Iterator<Item = Position> {
        self.sound.iter().map(|note| note.head)
    }
}

impl Archive<'_> {
    /// `None` if it is damaged.
    async fn get_note(&self, path: &Path) -> Result<Option<Note>, Error> {
        let bytes = self.fetch(path, None).await?.bytes;
        let record = self.key.take_bytes(bytes, Place::start_of(path))?;
        Ok(record.and_then(|(version, value)| v4::Note::decode(version, &value)))
    }

    async fn put_note(&self, path: &Path, note: &Note) -> Result<(), Error> {
        let (mut bytes, value) = (Vec::new(), v4::Note::encode(self.key.version, note));
        self.key.put_bytes(&mut bytes, Place::start_of(path), &value);
        Ok(self.store.put(path, bytes.into()).await.map(drop)?)
    }

    pub(super) async fn notes(&self) -> Result<Notes, Error> {
        let mut notes = Notes::default();
        for replica in self.list(HEADS).await? {
            match self.get_note(&path(HEADS, replica)).await {
                Ok(Some(note)) => notes.sound.push(note),
                Ok(None) => notes.damaged.push(replica),
                Err(Error::Unreadable(unreadable)) => notes.unreadable.push(unreadable),
                Err(error) => return Err(error),
            }
        }
        Ok(notes)
    }

    /// Returns false, and writes nothing, if a note names a commit that this log lacks. The store may
    /// have been an older copy when the leader checked its log, so it reads them all each time.
    ///
    /// It also writes over each damaged note, so that the store can vouch again. Another witness has vouched
    /// for this log by then.
    pub(super) async fn note_head(
        &self,
        replica: u8,
        at: Timestamp,
        head: &Stamp,
        epochs: &[Epoch],
    ) -> Result<bool, Error> {
        let is_missing = |note: Position| {
            note.offset > head.resumed.at
                && matches!(lineage::place(epochs, head, note), Placement::Missing { .. })
        };
        let (notes, own) = (self.notes().await?, Timestamp(replica.into()));
        if notes.heads().any(is_missing) {
            return Ok(false);
        }
        // Its own may be the proof against this log.
        if let Some(own) = notes.unreadable.into_iter().find(|it| it.path == path(HEADS, own)) {
            return Err(own.into());
        }
        let note = Note { head: head.position, at, epochs: branches::describe(epochs, head) };
        for replica in [own].into_iter().chain(notes.damaged.into_iter().filter(|it| *it != own)) {
            self.put_note(&path(HEADS, replica), &note).await?;
        }
        Ok(true)
    }
}
