//! Writing a large base a slice at a time, between the log's writes.
//!
//! All replicas discard a segment at about the same entry. If each then wrote a registry of a million names at once,
//! every commit would wait for that. No recovery reads the file until it is whole, and has been renamed.

use std::io;

use base::version::Version;

use super::Disk;
use super::files::{self, BASE, NEXT_BASE};
use crate::checked;
use crate::entry::Base;

const SLICE_BYTES: usize = 1 << 20;

pub struct NextBase {
    pub base: Box<Base>,
    /// The file has this many of its changes to the registry.
    written: usize,
}

impl NextBase {
    pub fn is_worth_it(base: &Base) -> bool {
        base.registry.iter().map(|it| it.submission.weight()).sum::<usize>() > SLICE_BYTES
    }

    pub fn new(base: Box<Base>) -> Self {
        Self { base, written: 0 }
    }

    /// Returns true once it has become the base. After an error it must be begun again.
    pub fn write_slice(&mut self, disk: &mut impl Disk, version: Version) -> io::Result<bool> {
        let mut buffer = Vec::new();
        if self.written == 0 {
            disk.remove(NEXT_BASE)?;
            files::put_base_header(&mut buffer, version, &self.base);
        }
        let end = buffer.len() + SLICE_BYTES;
        while let Some(change) = self.base.registry.get(self.written)
            && buffer.len() < end
        {
            checked::put_value(&mut buffer, version, change);
            self.written += 1;
        }
        disk.append(NEXT_BASE, &buffer)?;
        disk.sync(NEXT_BASE)?;
        if self.written < self.base.registry.len() {
            return Ok(false);
        }
        disk.rename(NEXT_BASE, BASE)?;
        disk.sync_directory().map(|()| true)
    }
}
