//! A file of fixed size with a member's two latest marks of how far it has read. Overwriting the older one takes a
//! single sync and no new room, and a write that is torn leaves the other.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// More than the longest mark, and a whole number of pages.
const SLOT_BYTES: usize = 8 << 10;
const CHECKSUM_BYTES: usize = 8;

pub struct Slots<Mark> {
    file: File,
    /// The number of the last mark that was synced. Its parity is that mark's slot.
    number: u64,
    mark: PhantomData<Mark>,
}

impl<Mark: Serialize + DeserializeOwned> Slots<Mark> {
    pub fn open(path: &Path) -> io::Result<(Self, Option<Mark>)> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = vec![0; 2 * SLOT_BYTES];
        match file.read_exact_at(&mut bytes, 0) {
            Err(error)
                if error.kind() == io::ErrorKind::UnexpectedEof || store::is_unreadable(&error) =>
            {
                bytes.fill(0);
                file.write_all_at(&bytes, 0)?;
            }
            read => read?,
        }
        // The last run may have been killed between a write and its sync.
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()?;
        let (number, mark) =
            bytes.chunks(SLOT_BYTES).filter_map(decode).max_by_key(|it| it.0).unzip();
        Ok((Self { file, number: number.unwrap_or(0), mark: PhantomData }, mark))
    }

    pub fn save(&mut self, mark: &Mark) -> io::Result<()> {
        let number = self.number + 1;
        let mut bytes = postcard::to_stdvec(&(number, mark)).expect("a mark can be encoded");
        bytes.extend(checksum(&bytes));
        self.file.write_all_at(&bytes, number % 2 * SLOT_BYTES as u64)?;
        self.file.sync_data().inspect(|()| self.number = number)
    }
}

fn decode<Mark: DeserializeOwned>(slot: &[u8]) -> Option<(u64, Mark)> {
    let (numbered, rest) = postcard::take_from_bytes(slot).ok()?;
    rest.starts_with(&checksum(&slot[..slot.len() - rest.len()])).then_some(numbered)
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use stream::{EpochHistory, Position, Timestamp};

    use super::*;

    #[test]
    fn a_torn_write_leaves_the_mark_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("told");
        let marks = [7, 8, 3].map(|offset| {
            let position = Position { offset: Timestamp(offset), ..Position::default() };
            (position, EpochHistory(vec![1; EpochHistory::MAX_BYTES].into()))
        });
        for mark in &marks {
            Slots::open(&path).unwrap().0.save(mark).unwrap();
        }
        let (slots, last) = Slots::open(&path).unwrap();
        assert_eq!(last.as_ref(), Some(&marks[2]));
        slots.file.write_all_at(&[0; 512], SLOT_BYTES as u64 + 512).unwrap();
        assert_eq!(Slots::open(&path).unwrap().1.as_ref(), Some(&marks[1]));
    }
}
