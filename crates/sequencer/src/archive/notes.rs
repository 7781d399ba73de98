//! The leaders' notes, which are high-water marks of the log.
//!
//! `heads/N` holds a committed position that a replica noted while it led. It proves how far the log went
//! beyond the newest segment, and says until when the store was there.
//!
//! No name is written twice, since a store with versions or locks may refuse that. A name is the log's time, rounded so
//! that its remainder by [`SEATS`] is the replica's number. Format 7 counted up from that number instead, and earlier
//! formats had one note under the number itself.
//!
//! Each deleted note slows a bucket's listings if that has versions. So a note is stored without any listing, and
//! readers list only from shortly before the archive's end, which stands for all earlier notes.
//!
//! **Invariant.** Any one note can prove a loss, but only all of them together can vouch for a log, since
//! the one that is unreadable or damaged may be the latest. A leader leaves a note only in a store whose notes
//! it has read, or which has an earlier note of its own run of the log.

use std::time::Duration;

use base::version::{Feature, Frozen, Protocol, Version};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use shell::objects::{self, Unreadable};
use stream::{EpochHistory, Position, Timestamp};

use super::ends::ENDS;
use super::key::{Key, Place};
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
const READS_IN_FLIGHT: usize = 32;
/// How long before the archive's end a listing begins.
const LOOK_BACK: Duration = Duration::from_secs(60);

/// The first name after `time` that is this replica's.
pub(crate) fn name_after(time: Timestamp, replica: u8) -> Timestamp {
    Timestamp((time.0 / SEATS + 1) * SEATS + u64::from(replica))
}

/// A leader's log, as its jobs for notes need it.
#[derive(Clone)]
pub struct NotedLog {
    pub(crate) replica: u8,
    pub(crate) head: Stamp,
    pub(crate) epochs: Vec<Epoch>,
    /// Every note from here on is read, wherever the archive ends.
    pub(crate) checked_through: Timestamp,
}

impl NotedLog {
    /// A note from before the log was resumed has been dealt with.
    pub(crate) fn lacks(&self, note: Position) -> bool {
        note.offset > self.head.resumed.at
            && matches!(lineage::place(&self.epochs, &self.head, note), Placement::Missing { .. })
    }

    fn has_written(&self, name: Timestamp) -> bool {
        seat_of(name) == u64::from(self.replica)
    }

    /// Whether the store has a note of this run of the log under that `name`. No other store has, and no earlier copy of it.
    pub(super) async fn is_noted_in(
        &self,
        store: &dyn ObjectStore,
        key: &Key,
        name: Timestamp,
    ) -> bool {
        let path = path(HEADS, name);
        let Ok(Some(found)) = objects::read(store, &path, None).await else { return false };
        let Ok(Some((_, note))) = Note::decode(key, &path, found.bytes) else { return false };
        note.head.run == self.head.position.run
            && lineage::place(&self.epochs, &self.head, note.head) == Placement::OnLog
    }

    pub(super) async fn put_note(
        &self,
        store: &dyn ObjectStore,
        key: &Key,
        name: Timestamp,
        at: Timestamp,
    ) -> Result<(), Error> {
        let epochs = branches::describe(&self.epochs, &self.head);
        let value = v4::Note::encode(key.version, &Note { head: self.head.position, at, epochs });
        let (mut bytes, path) = (Vec::new(), path(HEADS, name));
        key.put_bytes(&mut bytes, Place::start_of(&path), &value);
        Ok(store.put(&path, bytes.into()).await.map(drop)?)
    }
}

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

impl Note {
    /// `None` if it is damaged.
    fn decode(
        key: &Key,
        path: &Path,
        stored: bytes::Bytes,
    ) -> Result<Option<(Version, Self)>, Error> {
        let record = key.take_bytes(stored, Place::start_of(path))?;
        Ok(record.and_then(|(version, value)| Some((version, v4::Note::decode(version, &value)?))))
    }

    /// Rewrites a stored note in another `version`, under another name.
    #[cfg(test)]
    pub fn moved(
        key: &Key,
        (from, to): (&Path, &Path),
        version: Version,
        stored: bytes::Bytes,
    ) -> Vec<u8> {
        let (_, note) = Self::decode(key, from, stored).unwrap().unwrap();
        let (mut bytes, value) = (Vec::new(), v4::Note::encode(version, &note));
        key.writing(version).put_bytes(&mut bytes, Place::start_of(to), &value);
        bytes
    }

    /// Rewrites a stored note so that it says no more than one of format 4.
    #[cfg(test)]
    pub fn without_epochs(key: &Key, path: &Path, stored: bytes::Bytes) -> Vec<u8> {
        let (version, value) = key.take_bytes(stored, Place::start_of(path)).unwrap().unwrap();
        let note: Self = v4::Note::decode(version, &value).unwrap();
        let value = v4::Note::encode(version, &Self { epochs: EpochHistory::default(), ..note });
        let mut bytes = Vec::new();
        key.writing(version).put_bytes(&mut bytes, Place::start_of(path), &value);
        bytes
    }
}

/// What has come of reading the notes, each with the number that names it.
#[derive(Default)]
pub(super) struct Notes {
    sound: Vec<(Timestamp, Note)>,
    /// Those that are not authentic.
    damaged: Vec<Timestamp>,
    /// Only those that may be a replica's latest.
    unreadable: Vec<(Timestamp, Unreadable)>,
    /// One is of a format whose every build names them by the log's time, so no later one has an earlier name.
    are_named_by_time: bool,
}

impl Notes {
    /// The sound ones, provided that each replica's latest could be read.
    pub fn all(mut self) -> Result<Vec<Note>, Unreadable> {
        self.unreadable
            .pop()
            .map_or(Ok(self.sound.into_iter().map(|it| it.1).collect()), |it| Err(it.1))
    }

    pub fn heads(&self) -> impl Iterator<Item = Position> {
        self.sound.iter().map(|(_, note)| note.head)
    }

    pub fn may_latest_be_damaged(&self) -> bool {
        self.damaged.iter().any(|name| self.may_be_latest(*name))
    }

    /// A release before format 7 may have been put back, and have written under the replica's own number.
    fn may_be_latest(&self, name: Timestamp) -> bool {
        name.0 < SEATS || !self.sound.iter().any(|it| it.0 > name && seat_of(it.0) == seat_of(name))
    }
}

impl Archive<'_> {
    /// All that can matter beside the archive's checkpoint, and all from `checked_through` on.
    pub(super) async fn notes(&self, checked_through: Timestamp) -> Result<Notes, Error> {
        let end = self.list(ENDS).await?.pop().unwrap_or_default();
        self.notes_around(end.min(checked_through)).await
    }

    pub(super) async fn notes_around(&self, end: Timestamp) -> Result<Notes, Error> {
        if end > Timestamp::ZERO {
            let recent = self.notes_after(Some(end.minus(LOOK_BACK))).await?;
            if recent.are_named_by_time {
                return Ok(recent);
            }
        }
        self.notes_after(None).await
    }

    async fn notes_after(&self, floor: Option<Timestamp>) -> Result<Notes, Error> {
        for _ in 1..LISTINGS {
            if let Some(notes) = if_found(self.read_notes(floor).await)? {
                return Ok(notes);
            }
        }
        self.read_notes(floor).await
    }

    async fn read_notes(&self, floor: Option<Timestamp>) -> Result<Notes, Error> {
        let listing = match floor {
            Some(floor) => self.store.list_with_offset(Some(&HEADS.into()), &path(HEADS, floor)),
            None => self.store.list(Some(&HEADS.into())),
        };
        let listed: Vec<_> = listing.try_collect().await?;
        let names = listed.iter().filter_map(|it| it.location.filename()?.parse().ok());
        let mut names = Vec::from_iter(names.map(Timestamp));
        names.sort_unstable();
        let reads = Vec::from_iter(names.into_iter().rev().map(|name| self.get_note(name)));
        let mut reads = futures::stream::iter(reads).buffered(READS_IN_FLIGHT);
        let mut notes = Notes::default();
        while let Some((name, read)) = reads.next().await {
            match read {
                Ok(Some((version, note))) => {
                    notes.are_named_by_time |= Protocol::of(version).allows(Feature::RevisedRules);
                    notes.sound.push((name, note));
                }
                Ok(None) => notes.damaged.push(name),
                Err(_) if !notes.may_be_latest(name) => {}
                Err(Error::Unreadable(unreadable)) => notes.unreadable.push((name, unreadable)),
                Err(error) => return Err(error),
            }
        }
        Ok(notes)
    }

    async fn get_note(
        &self,
        name: Timestamp,
    ) -> (Timestamp, Result<Option<(Version, Note)>, Error>) {
        let path = path(HEADS, name);
        let found = self.fetch(&path, None).await;
        (name, found.and_then(|it| Note::decode(self.key, &path, it.bytes)))
    }

    /// Returns the heads that the log lacks. The store may have been an older copy when the leader checked its log.
    pub(super) async fn objections_to_noting(
        &self,
        log: &NotedLog,
    ) -> Result<Vec<Position>, Error> {
        let notes = self.notes(log.checked_through).await?;
        let lacked = Vec::from_iter(notes.heads().filter(|head| log.lacks(*head)));
        // Its own may be the proof against this log, and the next would stand for it.
        match notes.unreadable.into_iter().find(|it| log.has_written(it.0)) {
            Some((_, own)) if lacked.is_empty() => Err(own.into()),
            _ => Ok(lacked),
        }
    }

    /// Returns the heads that the log lacks, and deletes this replica's earlier notes of those that it has.
    ///
    /// It also deletes each damaged note, so that the store can vouch again. Another witness has vouched
    /// for this log by then.
    pub(super) async fn tend_notes(&self, log: &NotedLog) -> Result<Vec<Position>, Error> {
        let Notes { sound, damaged, .. } = self.notes(log.checked_through).await?;
        let (lacked, mut own): (Vec<_>, Vec<_>) =
            sound.into_iter().partition(|it| log.lacks(it.1.head));
        own.retain(|it| log.has_written(it.0));
        own.sort_by_key(|(name, note)| (note.head.offset, *name));
        // Two stay, since a listing that is under way could miss both a new one and a deleted one.
        let needless = own.iter().rev().skip(2).map(|it| it.0).chain(damaged);
        let deleted = self.delete_each(needless.map(|it| path(HEADS, it)).collect()).await;
        // A proof must not be lost for a deletion that fails.
        match deleted {
            Err(error) if lacked.is_empty() => Err(error),
            _ => Ok(Vec::from_iter(lacked.iter().map(|it| it.1.head))),
        }
    }
}

fn seat_of(name: Timestamp) -> u64 {
    name.0 % SEATS
}
