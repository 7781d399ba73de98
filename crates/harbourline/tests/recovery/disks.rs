//! Looking at disks, and doing harm to them.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Resource, Rlimit, prlimit};

/// In order of name. Files may come and go meanwhile.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn bytes_in(folder: &Path) -> u64 {
    files(folder).iter().filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum()
}

pub fn wipe(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
}

pub fn copy(source: &Path, target: &Path) {
    for file in files(source) {
        let copy = target.join(file.strip_prefix(source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

/// Flips the bit at that share of the file's length. Doing it again undoes it. A kill can leave a file
/// that had just been created, which has no bit to flip.
pub fn flip_a_bit(file: &Path, share: f64) {
    let mut bytes = fs::read(file).unwrap();
    if bytes.is_empty() {
        return;
    }
    let index = (bytes.len() as f64 * share) as usize;
    bytes[index] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// Flips a bit wherever the file shows these words.
pub fn spoil_each(file: &Path, words: &str) {
    let mut bytes = fs::read(file).unwrap();
    for index in 0..bytes.len() {
        if bytes[index..].starts_with(words.as_bytes()) {
            bytes[index] ^= 1;
        }
    }
    fs::write(file, bytes).unwrap();
}

/// Fails the process's writes beyond that size of file, as a full disk would. It needs no privileges.
pub fn limit_files(pid: u32, bytes: Option<u64>) {
    let limit = Rlimit { current: bytes, maximum: None };
    prlimit(Pid::from_raw(pid as i32), Resource::Fsize, limit).unwrap();
}
