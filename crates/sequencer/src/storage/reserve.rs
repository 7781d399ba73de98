//! A ballast file, which holds the room that a full disk needs before it can free any.
//!
//! Segments may go only once a new base or start is durable. The reserve is given up for such a write
//! and for nothing else, and is filled again before any entry is appended.

use std::io;

use super::Disk;
use super::files::RESERVE;

/// It grows by this much at a time. One step is for the small files, and the rest of a base.
const STEP_BYTES: usize = 128 << 10;
/// A base may have to hold the tags of the last window, which are a small part of its log.
const LOG_BYTES_PER_TAG_BYTE: u64 = 16;
const MAX_TAG_BYTES: u64 = 16 << 20;
/// All replicas make their first reserve at the same entry, while commits wait. So each write adds only this much of it.
const FIRST_FILL_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Reserve {
    /// Of the changes to the registry in the base and the log, all of which the next base may hold.
    pub registry_bytes: usize,
    /// Zero unless this run has filled the file.
    held_bytes: usize,
    /// Whether the file has yet to be whole for the first time.
    is_new: bool,
}

impl Reserve {
    /// If that fails, it holds what it can get.
    pub fn fill(&mut self, disk: &mut impl Disk, log_bytes: u64) {
        let tag_bytes = (log_bytes / LOG_BYTES_PER_TAG_BYTE).min(MAX_TAG_BYTES) as usize;
        let wanted =
            (STEP_BYTES + 2 * self.registry_bytes + tag_bytes).next_multiple_of(STEP_BYTES);
        if self.held_bytes >= wanted {
            return;
        }
        if self.held_bytes == 0 {
            self.is_new = wanted > FIRST_FILL_BYTES
                && disk.list().is_ok_and(|names| !names.iter().any(|it| it == RESERVE));
        }
        self.is_new &= wanted > self.held_bytes + FIRST_FILL_BYTES;
        let wanted = if self.is_new { self.held_bytes + FIRST_FILL_BYTES } else { wanted };
        // Zeros would take no room on a file system that compresses.
        let held = std::mem::take(&mut self.held_bytes);
        let mut noise = vec![0; wanted - held];
        blake3::Hasher::new().update(&held.to_le_bytes()).finalize_xof().fill(&mut noise);
        if disk.truncate(RESERVE, held as u64).and_then(|()| disk.append(RESERVE, &noise)).is_ok() {
            self.held_bytes = wanted;
        }
    }

    /// Tries `write`, and if the disk is full, again in the room of the reserve.
    pub fn spend_on<D: Disk>(
        &mut self,
        disk: &mut D,
        write: impl Fn(&mut D) -> io::Result<()>,
    ) -> io::Result<()> {
        match write(disk) {
            Err(error) if is_for_want_of_room(&error) => {
                self.give_up(disk)?;
                write(disk)
            }
            written => written,
        }
    }

    pub fn give_up(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        self.held_bytes = 0;
        // A file that is removed gives its blocks back only later.
        disk.truncate(RESERVE, 0)
    }
}

pub fn is_for_want_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::Directory;

    #[test]
    fn a_large_reserve_is_first_made_in_small_steps_and_later_refilled_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = Directory::new(folder.path());
        let size = || std::fs::metadata(folder.path().join(RESERVE)).unwrap().len() as usize;
        let new = || Reserve { registry_bytes: 2 * FIRST_FILL_BYTES, ..Reserve::default() };
        let (mut reserve, whole) = (new(), 4 * FIRST_FILL_BYTES + STEP_BYTES);
        for writes in 1..=6 {
            reserve.fill(&mut disk, 0);
            assert_eq!(size(), whole.min(writes * FIRST_FILL_BYTES));
        }
        reserve.give_up(&mut disk).unwrap();
        // No entry may take the room of one that has been spent, or that an earlier run has left.
        for mut reserve in [reserve, new()] {
            reserve.fill(&mut disk, 0);
            assert_eq!(size(), whole);
        }
    }
}
