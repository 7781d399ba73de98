//! The anchor: a replica's newest backup that lies within the sequencers' archive.
//!
//! If the sequencers lose their disks, the log goes on from the archive's end, and every later backup is
//! given up with it. So the log is kept from the anchor on, whatever later backups cover.
//!
//! **Invariant.** A backup is pinned from before it is named as the anchor until a later one has been.
//! A replica that starts cannot know which one it last named, so it pins all that may be.
//!
//! The anchor may lag behind the newest backup within the archive. That is pinned too, since a twin that
//! lacks room gives up its own anchor for it.

use std::collections::VecDeque;

use stream::Timestamp;

#[derive(Clone, Copy, Default)]
struct Backup {
    offset: Timestamp,
    /// It needs the log after this.
    covers: Timestamp,
}

pub struct Anchors {
    present: Backup,
    /// Oldest first. Only one is added at a time, so that they take little room while the archive stands still.
    candidates: VecDeque<Backup>,
    newest_within: Timestamp,
    /// The offset of each backup beyond the archive, oldest first.
    beyond: VecDeque<Timestamp>,
}

impl Anchors {
    /// Each of the `backups` is its offset, and the offset after which it needs the log.
    pub fn among(mut backups: Vec<(Timestamp, Timestamp)>) -> Self {
        backups.sort_unstable();
        Self {
            present: Backup::default(),
            candidates: backups.iter().map(|&(offset, covers)| Backup { offset, covers }).collect(),
            newest_within: Timestamp::ZERO,
            beyond: backups.iter().map(|(offset, _)| *offset).collect(),
        }
    }

    pub fn advance(&mut self, archived_through: Timestamp) {
        let within = self.candidates.partition_point(|it| it.offset <= archived_through);
        self.present = self.candidates.drain(..within).next_back().unwrap_or(self.present);
        let within = self.beyond.partition_point(|offset| *offset <= archived_through);
        self.newest_within = self.beyond.drain(..within).next_back().unwrap_or(self.newest_within);
    }

    /// Takes note of the newest backup, and returns how far the anchor covers the log.
    pub fn backed_up(
        &mut self,
        offset: Timestamp,
        covers: Timestamp,
        archived_through: Timestamp,
    ) -> Timestamp {
        if self.beyond.back().is_none_or(|last| *last < offset) {
            self.beyond.push_back(offset);
        }
        if offset <= archived_through {
            (self.present, self.candidates) = (Backup { offset, covers }, VecDeque::new());
        } else if self.candidates.is_empty() {
            self.candidates.push_back(Backup { offset, covers });
        }
        self.present.covers
    }

    pub fn pinned(&self) -> Vec<Timestamp> {
        let anchors = self.candidates.iter().chain([&self.present]).map(|it| it.offset);
        anchors.chain([self.newest_within]).collect()
    }
}
