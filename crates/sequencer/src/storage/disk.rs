use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::direct::SectorWriter;

/// So that an error has time to pass before the next attempt.
const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_millis(200);

/// One flat directory of files. A loss of power may lose or tear whatever has not been synced, and
/// a call that fails may have done part of its work.
pub trait Disk {
    fn list(&mut self) -> io::Result<Vec<String>>;
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>>;
    /// Creates the file if it is missing.
    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// Writes over whatever the file has from `offset` on, which is not beyond its end, and creates it
    /// if it is missing. What comes after `bytes` may stay, or be replaced by zeros.
    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()>;
    /// Makes the file's length and contents durable, but not its name.
    fn sync(&mut self, name: &str) -> io::Result<()>;
    /// Replaces `to` atomically.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    /// Succeeds if the file is missing.
    fn remove(&mut self, name: &str) -> io::Result<()>;
    /// Makes creations, renamings and removals durable.
    fn sync_directory(&mut self) -> io::Result<()>;
}

/// The real thing.
pub struct Directory {
    path: PathBuf,
    /// Kept open, so that an append and its sync are two system calls.
    current: Option<(String, File)>,
    /// The same for the file that was last written over, until anything else changes it.
    writer: Option<(String, SectorWriter)>,
}

impl Directory {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), current: None, writer: None }
    }

    fn open(&mut self, name: &str) -> io::Result<&mut File> {
        self.writer.take_if(|writer| writer.0 == name);
        let current = match self.current.take() {
            Some(current) if current.0 == name => current,
            _ => {
                let file = OpenOptions::new().append(true).create(true).open(self.path.join(name));
                (name.to_owned(), file?)
            }
        };
        Ok(&mut self.current.insert(current).1)
    }
}

impl Disk for Directory {
    fn list(&mut self) -> io::Result<Vec<String>> {
        let files = fs::read_dir(&self.path)?;
        files.map(|file| Ok(file?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(name)).inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                std::thread::sleep(PAUSE_AFTER_FAILED_READ);
            }
        })
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.open(name)?.write_all(bytes)
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut writer = match self.writer.take() {
            Some(writer) if writer.0 == name => writer,
            _ => (name.to_owned(), SectorWriter::open(self.path.join(name))?),
        };
        writer.1.write_at(offset, bytes)?;
        self.writer = Some(writer);
        Ok(())
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.open(name)?.set_len(length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        match &self.writer {
            Some((written, writer)) if written == name => writer.file.sync_data(),
            _ => self.open(name)?.sync_data(),
        }
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.current = None;
        self.writer.take_if(|writer| writer.0 == from || writer.0 == to);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.current.take_if(|current| current.0 == name);
        self.writer.take_if(|writer| writer.0 == name);
        let path = self.path.join(name);
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        fs::remove_file(path)?;
        // A file's blocks are freed at its last close, which for a segment takes as long as thirty
        // syncs. If no thread is to be had, it is closed here after all.
        let _ = std::thread::Builder::new().spawn(move || drop(file));
        Ok(())
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}
