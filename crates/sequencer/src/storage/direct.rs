//! Direct I/O for the file that the log is being written to.
//!
//! Through the kernel's cache, each sync writes the last page of the one before it again, which is
//! 4 KiB beside some 10 KB of entries. Past the cache, it writes only the last sector again.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// No device asks more of a buffer's address.
const MEMORY_ALIGNMENT: usize = 4096;

/// Writes a file in whole sectors. It reads nothing back while each write begins near the end of the last.
pub struct SectorWriter {
    pub file: File,
    path: PathBuf,
    /// It is 1 where the file system has no direct I/O, and writes then go through the cache.
    sector_bytes: usize,
    /// A copy of the last sectors that were written, and where they begin.
    tail: (u64, Vec<u8>),
}

impl SectorWriter {
    /// Creates the file if it is missing.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
        let sector_bytes = bypass_cache(&file).unwrap_or(1);
        Ok(Self { file, path, sector_bytes, tail: Default::default() })
    }

    /// Fills the rest of the last sector with zeros.
    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let start = offset - offset % self.sector_bytes as u64;
        let length = (offset - start) as usize + bytes.len();
        let padded = length.next_multiple_of(self.sector_bytes);
        // To zero a large one, the allocator has the kernel unmap its pages, which interrupts every thread.
        let mut buffer = Vec::<u8>::with_capacity(MEMORY_ALIGNMENT + padded);
        let skipped = buffer.as_ptr().addr().wrapping_neg() % MEMORY_ALIGNMENT;
        buffer.resize(skipped + length - bytes.len(), 0);
        self.read_at(start, &mut buffer[skipped..])?;
        buffer.extend_from_slice(bytes);
        buffer.resize(skipped + padded, 0);
        let sectors = &buffer[skipped..];
        self.file.write_all_at(sectors, start)?;
        let kept_from = padded.saturating_sub(2 * self.sector_bytes);
        self.tail = (start + kept_from as u64, sectors[kept_from..].to_vec());
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let (tail_start, tail) = &self.tail;
        let within = offset.checked_sub(*tail_start).and_then(|at| tail.get(at as usize..));
        match within.and_then(|rest| rest.get(..bytes.len())) {
            Some(known) => bytes.copy_from_slice(known),
            None if bytes.is_empty() => {}
            None => File::open(&self.path)?.read_exact_at(bytes, offset)?,
        }
        Ok(())
    }
}

/// Returns the size of a sector, if the file now takes direct I/O.
#[cfg(target_os = "linux")]
fn bypass_cache(file: &File) -> Option<usize> {
    use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let sector_bytes = found.stx_dio_offset_align as usize;
    let is_usable = (1..=MEMORY_ALIGNMENT).contains(&sector_bytes);
    (is_usable && fcntl_setfl(file, OFlags::DIRECT).is_ok()).then_some(sector_bytes)
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_: &File) -> Option<usize> {
    None
}
