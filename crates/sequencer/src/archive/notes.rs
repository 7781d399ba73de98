//! The leaders' notes, which are high-water marks of the log.
//!
//! `heads/N` holds the last committed position that replica `N` noted while it led. It proves how far
//! the log went beyond the newest segment, and says until when the store was there.
//!
//! **Invariant.** Any one note can prove a loss, but only all of them together can vouch for a log, since
//! the one that is unreadable or damaged may be the latest.

use serde::{Deserialize, Serialize};
use shell::objects::Unreadable;
use stream::{Position, Timestamp};

use super::{Archive, Error, path};
use crate::entry::Stamp;
use crate::lineage::{self, Epoch, Placement};

pub(super) const HEADS: &str = "heads";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Note {
    pub head: Position,
    /// The log's time as it was written. That is well after `head` if nothing could be committed for a while.
    pub at: Timestamp,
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
    pub(super) async fn notes(&self) -> Result<Notes, Error> {
        let mut notes = Notes::default();
        for replica in self.list(HEADS).await? {
            match self.get_value(&path(HEADS, replica)).await {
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
        for replica in [own].into_iter().chain(notes.damaged.into_iter().filter(|it| *it != own)) {
            self.put_value(&path(HEADS, replica), &Note { head: head.position, at }).await?;
        }
        Ok(true)
    }
}
