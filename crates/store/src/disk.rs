//! One flat folder of files: a real one, and one in memory that can lose and tear its writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

/// A node has other uses for its file descriptors.
const MAX_OPEN_FILES: usize = 128;
/// A store that cannot be read is given up, so an error gets some seconds in which to pass, as when a
/// path to the disk fails over.
const PAUSES_BEFORE_REREADING: [Duration; 5] = [
    Duration::from_millis(10),
    Duration::from_millis(100),
    Duration::from_secs(1),
    Duration::from_secs(2),
    Duration::from_secs(2),
];

/// Whether the disk itself has failed a read. A file system that checks its own blocks may give the second.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// A crash may lose any of the changes since the last [`Disk::sync`], or leave part of a write.
pub trait Disk: Send + Sync {
    /// The length of each file, by name.
    fn list(&self) -> io::Result<BTreeMap<String, u64>>;
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

pub struct Folder {
    path: PathBuf,
    open_files: Mutex<BTreeMap<String, Arc<File>>>,
    max_open_files: usize,
}

impl Folder {
    /// Makes the folder if it is not there.
    pub fn create(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        File::open(path.join(".."))?.sync_all()?;
        Ok(Self { path: path.into(), open_files: Mutex::default(), max_open_files: MAX_OPEN_FILES })
    }

    /// Keeps every file open that it has read, so that it stays readable if its owner removes it.
    pub fn pinning(path: &Path) -> Self {
        Self { path: path.into(), open_files: Mutex::default(), max_open_files: usize::MAX }
    }

    fn open(&self, name: &str) -> io::Result<Arc<File>> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(name) {
            return Ok(file.clone());
        }
        if open_files.len() >= self.max_open_files {
            open_files.clear();
        }
        let file = Arc::new(File::open(self.path.join(name))?);
        open_files.insert(name.to_owned(), file.clone());
        Ok(file)
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        let mut lengths = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match entry.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                found => _ = lengths.insert(entry.file_name().display().to_string(), found?.len()),
            }
        }
        Ok(lengths)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut pauses = PAUSES_BEFORE_REREADING.into_iter();
        loop {
            let read = self.open(name).and_then(|file| file.read_exact_at(&mut bytes, range.start));
            let Err(error) = read else { return Ok(bytes) };
            let Some(pause) = pauses.next().filter(|_| is_unreadable(&error)) else {
                return Err(error);
            };
            self.open_files.lock().remove(name);
            std::thread::sleep(pause);
        }
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = File::create(self.path.join(name))?;
        file.write_all(bytes)?;
        file.sync_data()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.open_files.lock().remove(to);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open_files.lock().remove(name);
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

/// It remembers all that was ever done to it, so that it can be had back as any crash would leave it.
#[derive(Default)]
pub struct MemoryDisk(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    files: BTreeMap<String, Arc<[u8]>>,
    history: Vec<Operation>,
}

#[derive(Clone)]
enum Operation {
    Write(String, Arc<[u8]>),
    Rename(String, String),
    Remove(String),
    Sync,
}

impl MemoryDisk {
    /// How many operations it has seen.
    pub fn age(&self) -> usize {
        self.0.lock().history.len()
    }

    /// The disk after a loss of power at that age. `roll(n)` draws a number below `n`, and decides
    /// which of the operations since the last sync are lost, and where writes are torn.
    pub fn after_crash(&self, age: usize, mut roll: impl FnMut(usize) -> usize) -> Self {
        let (history, disk) = (&self.0.lock().history[..age], Self::default());
        let synced = history.iter().rposition(|it| matches!(it, Operation::Sync)).unwrap_or(0);
        for (index, operation) in history.iter().enumerate() {
            let operation = match (operation, if index < synced { 0 } else { roll(3) }) {
                (Operation::Write(name, bytes), 1) => {
                    Operation::Write(name.clone(), bytes[..roll(bytes.len() + 1)].into())
                }
                // The last sync did happen, and a second crash of this disk must not undo what it saved.
                (Operation::Sync, _) => Operation::Sync,
                (_, 2) => continue,
                _ => operation.clone(),
            };
            // An operation on a file whose making was lost is lost too.
            let _ = disk.apply(operation);
        }
        disk.0.lock().history.push(Operation::Sync);
        disk
    }

    /// Every byte that it has held.
    pub fn all_written(&self) -> Vec<u8> {
        let mut all = Vec::new();
        for operation in &self.0.lock().history {
            if let Operation::Write(_, bytes) = operation {
                all.extend_from_slice(bytes);
            }
        }
        all
    }

    fn apply(&self, operation: Operation) -> io::Result<()> {
        let Contents { files, history } = &mut *self.0.lock();
        match &operation {
            Operation::Write(name, bytes) => _ = files.insert(name.clone(), bytes.clone()),
            Operation::Rename(from, to) => {
                let bytes = files.remove(from).ok_or(ErrorKind::NotFound)?;
                files.insert(to.clone(), bytes);
            }
            Operation::Remove(name) => _ = files.remove(name).ok_or(ErrorKind::NotFound)?,
            Operation::Sync => {}
        }
        history.push(operation);
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        Ok(self.0.lock().files.iter().map(|(name, it)| (name.clone(), it.len() as u64)).collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let file = self.0.lock().files.get(name).cloned().ok_or(ErrorKind::NotFound)?;
        let bytes = file.get(range.start as usize..range.end as usize);
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.into())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.apply(Operation::Write(name.into(), bytes.into()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.apply(Operation::Rename(from.into(), to.into()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.apply(Operation::Remove(name.into()))
    }

    fn sync(&self) -> io::Result<()> {
        self.apply(Operation::Sync)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_synced_outlives_any_number_of_crashes() {
        let disk = MemoryDisk::default();
        disk.write("kept", b"whole").and_then(|()| disk.sync()).unwrap();
        disk.write("later", b"unsynced").unwrap();
        for rolls in 0..27 {
            let mut left = rolls;
            let once = disk.after_crash(disk.age(), |_| {
                let roll = left % 3;
                left /= 3;
                roll
            });
            let twice = once.after_crash(2, |sides| sides - 1);
            assert_eq!(twice.read("kept", 0..5).unwrap(), b"whole");
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn an_error_in_reading_is_reported_only_if_it_lasts() {
        let root = tempfile::tempdir().unwrap();
        let (folder, file) = (Folder::create(root.path()).unwrap(), root.path().join("file"));
        // A process's memory has nothing at its start, and reading there fails as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();
        assert!(is_unreadable(&folder.read("file", 0..5).unwrap_err()));

        // The folder still has the failing one open, so exactly one read fails.
        fs::remove_file(&file).unwrap();
        fs::write(&file, "sound").unwrap();
        assert_eq!(folder.read("file", 0..5).unwrap(), b"sound");
    }
}
