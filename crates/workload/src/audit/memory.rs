//! Reads another process's memory through `/proc`, as its parent or root may.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use nix::unistd::{SysconfVar, sysconf};

use super::Source;
use crate::check::{Place, Search};

/// In `pagemap`, which has eight bytes for each page: in memory, or swapped out.
const PAGE_IN_USE: u64 = 0b11 << 62;

/// Searches every page that the process has written, freed ones included. It may be running.
pub fn search(search: &Search<Source>, place: Place<Source>, pid: u32) -> io::Result<()> {
    let memory = File::open(format!("/proc/{pid}/mem"))?;
    let mut bytes = 0;
    for addresses in used_stretches(pid)? {
        bytes += search.examine(place, Stretch { memory: &memory, addresses })?;
    }
    if bytes == 0 { Err(io::Error::other("no page could be read")) } else { Ok(()) }
}

/// An allocator reserves gigabytes that it never touches, which would take seconds to read.
fn used_stretches(pid: u32) -> io::Result<Vec<Range<u64>>> {
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE)?.ok_or(io::ErrorKind::Unsupported)? as u64;
    let pagemap = File::open(format!("/proc/{pid}/pagemap"))?;
    let mut stretches: Vec<Range<u64>> = Vec::new();
    for mapping in fs::read_to_string(format!("/proc/{pid}/maps"))?.lines().filter_map(writable) {
        let mut entries = vec![0; ((mapping.end - mapping.start) / page_bytes * 8) as usize];
        pagemap.read_exact_at(&mut entries, mapping.start / page_bytes * 8)?;
        for (page, entry) in mapping.step_by(page_bytes as usize).zip(entries.as_chunks().0) {
            match stretches.last_mut() {
                _ if u64::from_ne_bytes(*entry) & PAGE_IN_USE == 0 => {}
                Some(last) if last.end == page => last.end += page_bytes,
                _ => stretches.push(page..page + page_bytes),
            }
        }
    }
    Ok(stretches)
}

/// The addresses of a line such as `7f00-7f80 rw-p ...`.
fn writable(line: &str) -> Option<Range<u64>> {
    let (start, rest) = line.split_once('-')?;
    let (end, _) = rest.split_once(" rw")?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

struct Stretch<'a> {
    memory: &'a File,
    addresses: Range<u64>,
}

impl io::Read for Stretch<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = buffer.len().min((self.addresses.end - self.addresses.start) as usize);
        let read = match self.memory.read_at(&mut buffer[..wanted], self.addresses.start) {
            // A running process has given these pages back meanwhile.
            Err(error) if error.raw_os_error() == Some(nix::libc::EIO) => 0,
            read => read?,
        };
        self.addresses.start += read as u64;
        Ok(read)
    }
}
