//! A block store in a nameless file, which the system removes however the process ends.
//!
//! A failure is sticky. A block that could not be written or read comes back empty, so that no
//! iterator has to carry errors, and whoever draws a conclusion calls [`Scratch::check`] first.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::{Item, limit, pack};

const IN_MEMORY_BYTES: usize = limit(16 << 20, 256);
/// Until there are this many, blocks stay on this machine. One that is on another costs each reading a round trip.
const AT_HOME_BYTES: usize = limit(8 << 30, 4096);
/// A smaller block is not worth compressing, sending to another machine, or freeing.
const SMALL_BYTES: usize = limit(8 << 10, 64);
const PAGE_BYTES: u64 = 4096;
const COMPRESSION_LEVEL: i32 = 1;

/// Somewhere to keep bytes: the scratch file, or that of another process.
pub(crate) trait Volume: Send + Sync {
    /// Returns where they are.
    fn write(&self, bytes: &[u8]) -> io::Result<u64>;
    fn read(&self, extent: Extent) -> io::Result<Vec<u8>>;
    fn free(&self, extent: Extent);
}

/// Where a block lies on its volume.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    at: u64,
    stored_bytes: u32,
    /// Once it is decompressed.
    bytes: u32,
}

impl Extent {
    fn is_small(self) -> bool {
        (self.bytes as usize) < SMALL_BYTES
    }
}

#[derive(Clone)]
pub struct Scratch(Arc<Shared>);

struct Shared {
    file: Arc<ScratchFile>,
    /// The first is `file`. Once it has its share, large blocks go to each in turn.
    volumes: RwLock<Vec<Arc<dyn Volume>>>,
    turn: AtomicUsize,
    in_memory_bytes: AtomicUsize,
    on_disk_bytes: AtomicU64,
    on_disk_bytes_max: AtomicU64,
    failure: OnceLock<String>,
}

/// In the system's folder for temporary files.
impl Default for Scratch {
    fn default() -> Self {
        Self::in_folder(&std::env::temp_dir())
    }
}

impl Scratch {
    /// The folder is made only once something has to be written.
    pub fn in_folder(folder: &Path) -> Self {
        let file = Arc::new(ScratchFile { folder: folder.to_owned(), ..ScratchFile::default() });
        Self(Arc::new(Shared {
            volumes: RwLock::new(vec![file.clone()]),
            file,
            turn: AtomicUsize::new(0),
            in_memory_bytes: AtomicUsize::new(0),
            on_disk_bytes: AtomicU64::new(0),
            on_disk_bytes_max: AtomicU64::new(0),
            failure: OnceLock::new(),
        }))
    }

    /// Fails if any block has been lost. The message says what to do.
    pub fn check(&self) -> Result<(), String> {
        self.0.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// The most that was ever on all volumes together.
    pub(crate) fn on_disk_bytes_max(&self) -> u64 {
        self.0.on_disk_bytes_max.load(Relaxed)
    }

    /// Has the system start writing what is new. Left alone it would write half a minute's worth at
    /// once, and the syncs of any node on the same disk would wait behind that.
    pub(crate) fn trickle(&self) {
        #[cfg(target_os = "linux")]
        if let Some(file) = self.0.file.file.get() {
            use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
            let _ = posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        }
    }

    /// For another process to keep its blocks in.
    pub(crate) fn own_volume(&self) -> Arc<dyn Volume> {
        self.0.file.clone()
    }

    /// Returns its number.
    pub(crate) fn add_volume(&self, volume: Arc<dyn Volume>) -> u16 {
        let mut volumes = self.0.volumes.write();
        volumes.push(volume);
        volumes.len() as u16 - 1
    }

    pub(crate) fn keep<'a, T: Item + 'a>(&self, items: impl IntoIterator<Item = &'a T>) -> Block {
        let mut bytes = Vec::new();
        items.into_iter().for_each(|item| pack(item, &mut bytes));
        self.keep_packed(&bytes)
    }

    pub(super) fn keep_packed(&self, bytes: &[u8]) -> Block {
        let with_these = |used| Some(used + bytes.len()).filter(|&used| used <= IN_MEMORY_BYTES);
        if self.0.in_memory_bytes.fetch_update(Relaxed, Relaxed, with_these).is_ok() {
            return Block { scratch: self.clone(), place: Place::Memory(bytes.into()) };
        }
        let has_room = self.0.on_disk_bytes.load(Relaxed) < AT_HOME_BYTES as u64;
        let volume = match has_room || bytes.len() < SMALL_BYTES {
            true => 0,
            false => (self.0.turn.fetch_add(1, Relaxed) % self.0.volumes.read().len()) as u16,
        };
        match self.unless_failed(self.write(volume, bytes)) {
            Some(extent) => self.adopt(volume, extent),
            None => Block { scratch: self.clone(), place: Place::Memory(Box::default()) },
        }
    }

    /// Takes over a block that is on that volume already.
    pub(super) fn adopt(&self, volume: u16, extent: Extent) -> Block {
        let added = room(extent.stored_bytes as usize);
        let total = self.0.on_disk_bytes.fetch_add(added, Relaxed) + added;
        self.0.on_disk_bytes_max.fetch_max(total, Relaxed);
        Block { scratch: self.clone(), place: Place::Disk(volume, extent) }
    }

    fn write(&self, volume: u16, bytes: &[u8]) -> io::Result<Extent> {
        let stored = match bytes.len() < SMALL_BYTES {
            true => bytes,
            false => &zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?,
        };
        let at = self.volume(volume).write(stored)?;
        Ok(Extent { at, stored_bytes: stored.len() as u32, bytes: bytes.len() as u32 })
    }

    fn read(&self, volume: u16, extent: Extent) -> io::Result<Vec<u8>> {
        let stored = self.volume(volume).read(extent)?;
        match extent.is_small() {
            true => Ok(stored),
            false => zstd::bulk::decompress(&stored, extent.bytes as usize),
        }
    }

    fn volume(&self, number: u16) -> Arc<dyn Volume> {
        self.0.volumes.read()[usize::from(number)].clone()
    }

    fn unless_failed<T>(&self, result: io::Result<T>) -> Option<T> {
        let describe = |error| {
            let folder = self.0.file.folder.display();
            format!("cannot use a scratch file in {folder}: {error}. Check the free space.")
        };
        result.map_err(|error| self.0.failure.get_or_init(|| describe(error))).ok()
    }
}

/// Some packed items. Dropping it frees their room.
pub(crate) struct Block {
    scratch: Scratch,
    place: Place,
}

enum Place {
    Memory(Box<[u8]>),
    Disk(u16, Extent),
}

impl Block {
    pub fn items<T: Item>(&self) -> Vec<T> {
        let unpack = |mut bytes: &[u8]| {
            let mut items = Vec::new();
            while !bytes.is_empty() {
                let (item, rest) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
                items.push(item);
                bytes = rest;
            }
            Ok(items)
        };
        let items = match &self.place {
            Place::Memory(bytes) => unpack(bytes),
            Place::Disk(volume, at) => self.scratch.read(*volume, *at).and_then(|it| unpack(&it)),
        };
        self.scratch.unless_failed(items).unwrap_or_default()
    }

    /// Leaves it in the scratch file, for another process to adopt.
    pub(super) fn lend(mut self) -> Option<Extent> {
        match &self.place {
            Place::Memory(bytes) => self.scratch.unless_failed(self.scratch.write(0, bytes)),
            &Place::Disk(_, extent) => {
                self.place = Place::Memory(Box::default());
                Some(extent)
            }
        }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let shared = &self.scratch.0;
        match &self.place {
            Place::Memory(bytes) => _ = shared.in_memory_bytes.fetch_sub(bytes.len(), Relaxed),
            Place::Disk(_, extent) if extent.is_small() => {}
            &Place::Disk(volume, extent) => {
                shared.on_disk_bytes.fetch_sub(room(extent.stored_bytes as usize), Relaxed);
                self.scratch.volume(volume).free(extent);
            }
        }
    }
}

/// It is only ever appended to, and a block that is freed leaves a hole.
#[derive(Default)]
struct ScratchFile {
    folder: PathBuf,
    file: OnceLock<File>,
    end: Mutex<u64>,
}

impl ScratchFile {
    fn open(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        fs::create_dir_all(&self.folder)?;
        let file = tempfile::tempfile_in(&self.folder)?;
        Ok(self.file.get_or_init(|| file))
    }
}

impl Volume for ScratchFile {
    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        let at = {
            let mut end = self.end.lock();
            let at = end.next_multiple_of(alignment(bytes.len()));
            *end = at + room(bytes.len());
            at
        };
        self.open()?.write_all_at(bytes, at).map(|()| at)
    }

    fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; extent.stored_bytes as usize];
        self.open()?.read_exact_at(&mut bytes, extent.at).map(|()| bytes)
    }

    /// Where the system cannot make holes, the room comes back when the run is over.
    fn free(&self, extent: Extent) {
        #[cfg(target_os = "linux")]
        if let Some(file) = self.file.get() {
            use nix::fcntl::{FallocateFlags as Flags, fallocate};
            let flags = Flags::FALLOC_FL_PUNCH_HOLE | Flags::FALLOC_FL_KEEP_SIZE;
            let _ =
                fallocate(file, flags, extent.at as i64, room(extent.stored_bytes as usize) as i64);
        }
    }
}

/// A hole frees only whole pages, so a large block has its pages to itself.
fn alignment(stored_bytes: usize) -> u64 {
    if stored_bytes < SMALL_BYTES { 1 } else { PAGE_BYTES }
}

fn room(stored_bytes: usize) -> u64 {
    (stored_bytes as u64).next_multiple_of(alignment(stored_bytes))
}
