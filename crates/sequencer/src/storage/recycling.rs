//! Segment recycling: a new segment is written over the file of one that has been discarded.
//!
//! That file's blocks and length are already on the disk, so a sync writes the entries and no metadata.
//!
//! **Invariant.** A file is reused only for a segment that comes later in the log than any that it has
//! held. So what is left in it was written under another [salt](super::files::put_header).

use std::collections::VecDeque;
use std::io;

use super::Disk;
use super::files::{free_name, is_free, segment_name};

/// Segments are discarded a second's worth at a time, and the disk holds ten seconds' worth or more.
const SEGMENTS_PER_FREE_FILE: usize = 6;

pub struct FreeFile {
    /// Of the last segment that it held.
    pub after_index: u64,
    pub bytes: u64,
}

impl FreeFile {
    pub fn name(&self) -> String {
        free_name(self.after_index)
    }
}

#[derive(Default)]
pub struct FreeFiles(VecDeque<FreeFile>);

impl FreeFiles {
    /// Takes the file of a discarded segment out of a log that still has `segments` others. It is
    /// removed if there are enough, or if it is far larger than that segment needed.
    pub fn keep_or_remove(
        &mut self,
        disk: &mut impl Disk,
        file: FreeFile,
        used_bytes: u64,
        segments: usize,
    ) -> io::Result<()> {
        let name = segment_name(file.after_index);
        if self.0.len() >= segments.div_ceil(SEGMENTS_PER_FREE_FILE) || file.bytes > 2 * used_bytes
        {
            return disk.remove(&name);
        }
        match disk.rename(&name, &file.name()) {
            // An earlier attempt has got this far.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // On a full disk there may be no room even for a name.
            Err(_) => disk.remove(&name),
            Ok(()) => {
                self.0.push_back(file);
                Ok(())
            }
        }
    }

    /// A file for the segment that begins after this index.
    pub fn take(&mut self, after_index: u64) -> Option<FreeFile> {
        self.0.front().filter(|file| file.after_index < after_index)?;
        self.0.pop_front()
    }

    /// By listing, so that those of an earlier run, or of a failed attempt, go too.
    pub fn remove_all(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        self.0.clear();
        disk.list()?.iter().filter(|name| is_free(name)).try_for_each(|name| disk.remove(name))
    }
}
