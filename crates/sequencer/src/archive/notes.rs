//! The leaders' notes, which are high-water marks of the log.
//!
//! `heads/N` holds a committed position that a replica noted while it led. It proves how far the log went
//! beyond the newest segment, and says until when the store was there.
//!
//! No name is written twice, since a store with versions or locks may refuse that. A replica's names are [`SEATS`] apart,
//! and begin one such step after its own number. That number itself names the one note of a release before format 7.
//! A replica's latest sound note stands for its earlier ones.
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
use super::records::if_found;
use super::{Archive, Error, path};
use crate::branches;
use crate::entry::Stamp;
use crate::legacy::v4;
use crate::lineage::{self, Epoch, Placement};

pub(super) const HEADS: &str = "heads";
const SEATS: u64 = 8;
/// A leader may replace a note between the listing and the read.
const LISTINGS: usize = 3;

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

/// What has come of reading each replica's notes, back to its latest sound one.
#[derive(Default)]
pub(super) struct Notes {
    listed: Vec<Timestamp>,
    /// Each with the number that names it.
    sound: Vec<(Timestamp, Note)>,
    /// The numbers that name those which are not authentic.
    pub damaged: Vec<Timestamp>,
    unreadable: Vec<(Timestamp, Unreadable)>,
}

impl Notes {
    /// The sound ones, provided that every note could be read.
    pub fn all(mut self) -> Result<Vec<Note>, Unreadable> {
        self.unreadable
            .pop()
            .map_or(Ok(self.sound.into_iter().map(|it| it.1).collect()), |it| Err(it.1))
    }

    pub fn heads(&self) -> impl Iterator<Item = Position> {
        self.sound.iter().map(|(_, note)| note.head)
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
        for _ in 1..LISTINGS {
            if let Some(notes) = if_found(self.read_notes().await)? {
                return Ok(notes);
            }
        }
        self.read_notes().await
    }

    async fn read_notes(&self) -> Result<Notes, Error> {
        let mut notes = Notes { listed: self.list(HEADS).await?, ..Notes::default() };
        for &name in notes.listed.iter().rev() {
            // An earlier release may have been put back, and have written the latest.
            if name.0 >= SEATS && notes.sound.iter().any(|it| seat_of(it.0) == seat_of(name)) {
                continue;
            }
            match self.get_note(&path(HEADS, name)).await {
                Ok(Some(note)) => notes.sound.push((name, note)),
                Ok(None) => notes.damaged.push(name),
                Err(Error::Unreadable(unreadable)) => notes.unreadable.push((name, unreadable)),
                Err(error) => return Err(error),
            }
        }
        Ok(notes)
    }

    /// Returns false, and writes nothing, if a note names a commit that this log lacks. The store may
    /// have been an older copy when the leader checked its log, so it reads them all each time.
    ///
    /// It also deletes each damaged note, so that the store can vouch again. Another witness has vouched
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
        let notes = self.notes().await?;
        if notes.heads().any(is_missing) {
            return Ok(false);
        }
        let is_own = |name: &Timestamp| seat_of(*name) == u64::from(replica);
        // Its own may be the proof against this log, and the next would stand for it.
        if let Some((_, own)) = notes.unreadable.into_iter().find(|it| is_own(&it.0)) {
            return Err(own.into());
        }
        let last = notes.sound.iter().map(|it| it.0).find(is_own);
        let last = last.unwrap_or(Timestamp(replica.into()));
        let mut later = (1..).map(|steps| Timestamp(last.0 + steps * SEATS));
        let name = later.find(|it| !notes.listed.contains(it)).expect("few are listed");
        let note = Note { head: head.position, at, epochs: branches::describe(epochs, head) };
        self.put_note(&path(HEADS, name), &note).await?;
        // Two stay, since a listing that is under way could miss both a new one and a deleted one.
        let earlier = notes.listed.iter().filter(|it| is_own(it) && **it < last);
        self.delete_each(earlier.chain(&notes.damaged).map(|it| path(HEADS, *it)).collect())
            .await?;
        Ok(true)
    }
}

fn seat_of(name: Timestamp) -> u64 {
    name.0 % SEATS
}
