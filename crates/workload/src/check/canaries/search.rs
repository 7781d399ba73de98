//! The first half of a search: reads whatever it is given once, and notes the candidates in it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::sieve::Bitmap;
use super::{Canaries, sieve_bytes};
use crate::spill::{Buckets, limit};
use crate::trace::{Digest, MAX_MEMO_BYTES, ParticipantId, digest};

pub(super) const CHUNK_BYTES: usize = 1 << 20;
/// A node's own `memo-12`, followed by whatever it stored next, may spell another's `memo-123`.
const CHANCE_BYTES: u64 = 3;
const MEMOS_PER_PARTITION: usize = limit(100_000, 3);
const LOG_FILE: &str = "node.log";

/// Something that a node holds or has received.
#[derive(Clone, Copy)]
pub struct Place<'a, K> {
    /// The places of one kind are counted together.
    pub kind: K,
    /// A name that is no participant's, nor one of its replicas', may hold no canary at all.
    pub node: &'a str,
    /// For messages.
    pub name: &'a str,
}

/// What a search found in the places of one kind.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Count {
    pub bytes: u64,
    /// Sightings of a canary where it may be.
    pub at_stakeholders: u64,
    pub leaks: u64,
}

/// Where some text was seen that may be a memo. They sort as they lay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Spot {
    pub place: u32,
    /// A place may be handed in many times, each time with other bytes.
    pub pass: u64,
    pub start: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Candidate {
    pub digest: Digest,
    pub spot: Spot,
    pub length: u16,
    /// Whether it overlaps another, so that one may excuse the other.
    pub is_tangled: bool,
}

/// Where a memo of the node's own stops excusing others.
pub(super) fn reach(start: u64, length: u16) -> u64 {
    start + u64::from(length) + CHANCE_BYTES
}

pub(super) type KnownPlace<K> = (K, String, Option<ParticipantId>);

pub struct Search<'a, K> {
    pub(super) canaries: &'a Canaries<'a>,
    /// Each with its number.
    pub(super) places: Mutex<BTreeMap<KnownPlace<K>, u32>>,
    pub(super) counts: Mutex<BTreeMap<K, Count>>,
    pub(super) candidates: Buckets<Candidate>,
    /// Knows the candidates' digests.
    pub(super) noted: Bitmap,
    passes: AtomicU64,
}

impl Canaries<'_> {
    pub(super) fn partition(&self, digest: Digest) -> u64 {
        u128::from_le_bytes(digest) as u64 % (self.searched / MEMOS_PER_PARTITION + 1) as u64
    }
}

impl<'a, K: Copy + Ord + Send + Sync> Search<'a, K> {
    pub fn new(canaries: &'a Canaries<'a>) -> Self {
        Self {
            canaries,
            places: Mutex::default(),
            counts: Mutex::default(),
            candidates: Buckets::new(&canaries.scratch),
            noted: Bitmap::new(sieve_bytes(canaries.trades) / 4),
            passes: AtomicU64::new(0),
        }
    }

    /// Searches every file under `nodes/NAME`, for every `NAME`. The nodes may be running.
    pub fn examine_nodes(&self, kind: K, nodes: &Path) -> io::Result<()> {
        let mut files = Vec::new();
        list_files(nodes, &mut files)?;
        files.par_iter().with_max_len(1).try_for_each(|path| {
            let place = path.strip_prefix(nodes).unwrap_or(path);
            let holder = place.iter().next().filter(|_| !place.ends_with(LOG_FILE));
            let (node, name) =
                (holder.unwrap_or_default().to_string_lossy(), place.to_string_lossy());
            match unless_deleted(fs::File::open(path))? {
                Some(file) => {
                    self.examine(Place { kind, node: &node, name: &name }, file).map(drop)
                }
                None => Ok(()),
            }
        })
    }

    /// Returns how many bytes it read.
    pub fn examine(&self, place: Place<K>, mut source: impl Read) -> io::Result<u64> {
        let (pass, mut number) = (self.passes.fetch_add(1, Relaxed), None);
        let (mut buffer, mut buffer_start) = (Vec::new(), 0);
        let (mut found, mut reached) = (Vec::<Candidate>::new(), 0);
        loop {
            let is_last =
                source.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut buffer)? < CHUNK_BYTES;
            // A memo that starts near the end may not be whole yet, so it waits for the next chunk.
            let starts = if is_last { buffer.len() } else { buffer.len() - MAX_MEMO_BYTES };
            self.canaries.sieve.scan(&buffer, starts, |start, text| {
                let place = *number.get_or_insert_with(|| self.number(place));
                let (start, length) = ((buffer_start + start) as u64, text.len() as u16);
                let is_tangled = start < reached;
                reached = reached.max(reach(start, length));
                found.last_mut().into_iter().for_each(|last| last.is_tangled |= is_tangled);
                let spot = Spot { place, pass, start };
                found.push(Candidate { digest: digest(text), spot, length, is_tangled });
            });
            // The last may yet be tangled with one in the next chunk.
            let settled = found.len().saturating_sub(usize::from(!is_last));
            let noted = found.drain(..settled).inspect(|it| self.noted.insert(it.digest));
            self.candidates
                .extend(noted.map(|it| (self.canaries.partition(it.digest), it)).collect());
            if is_last {
                let bytes = (buffer_start + buffer.len()) as u64;
                self.counts.lock().entry(place.kind).or_default().bytes += bytes;
                return Ok(bytes);
            }
            buffer.drain(..starts);
            buffer_start += starts;
        }
    }

    fn number(&self, Place { kind, node, name }: Place<K>) -> u32 {
        let mut places = self.places.lock();
        let next = places.len() as u32;
        *places.entry((kind, name.to_owned(), self.canaries.host(node))).or_insert(next)
    }
}

pub(crate) fn list_files(folder: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        // Follows links, since a data disk may be mounted elsewhere.
        match unless_deleted(fs::metadata(&path))? {
            Some(kind) if kind.is_dir() => _ = unless_deleted(list_files(&path, files))?,
            Some(kind) if kind.is_file() => files.push(path),
            _ => {}
        }
    }
    Ok(())
}

/// A running store deletes files as it compacts them.
pub(crate) fn unless_deleted<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
