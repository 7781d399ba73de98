//! Reading and writing the small files that describe a cluster.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClusterError;

/// Who may read a file.
#[derive(Clone, Copy)]
pub(crate) enum Readers {
    Anyone = 0o644,
    Owner = 0o600,
}

pub(crate) fn absolute(path: &Path) -> Result<PathBuf, ClusterError> {
    std::path::absolute(path).map_err(ClusterError::io("find", path))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ClusterError> {
    let text = fs::read_to_string(path).map_err(|error| {
        ClusterError::config(format!("cannot read {}: {error}. Check the path.", path.display()))
    })?;
    toml::from_str(&text).map_err(|error| {
        // The parser's own rendering quotes the line, which may hold a secret.
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let (path, reason) = (path.display(), error.message().trim_end());
        ClusterError::config(format!("{path}, line {line}: {reason}. Correct the file."))
    })
}

pub(crate) fn to_toml(value: &impl Serialize) -> Result<String, ClusterError> {
    toml::to_string(value).map_err(|error| ClusterError::config(error.to_string()))
}

/// Never replaces a file, and never lets a secret exist with wider permissions, even briefly.
pub(crate) fn create(path: &Path, content: &str, readers: Readers) -> Result<(), ClusterError> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(readers as u32)
        .open(path)
        .and_then(|mut file| file.write_all(content.as_bytes()))
        .map_err(ClusterError::io("write", path))
}

/// Whole or not at all, for a reader at any moment and after a loss of power.
pub(crate) fn replace(path: &Path, content: &str, readers: Readers) -> Result<(), ClusterError> {
    // A data folder links to its bundle's files, and must go on doing so.
    let path = &fs::canonicalize(path).or_else(|_| absolute(path))?;
    let draft = path.with_added_extension("new");
    let _ = fs::remove_file(&draft);
    create(&draft, content, readers)?;
    sync(&draft)?;
    fs::rename(&draft, path).map_err(ClusterError::io("replace", path))?;
    sync(&path.with_file_name(""))
}

pub(crate) fn create_folder(path: &Path) -> Result<(), ClusterError> {
    fs::create_dir_all(path).map_err(ClusterError::io("create", path))
}

/// Those above it that are missing are private too.
pub(crate) fn create_private_folder(path: &Path) -> Result<(), ClusterError> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(ClusterError::io("create", path))
}

/// Lays the files of one folder over those of another, with their permissions.
pub(crate) fn copy_tree(from: &Path, to: &Path) -> Result<(), ClusterError> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop).map_err(ClusterError::io("copy", from));
    }
    create_private_folder(to)?;
    for entry in fs::read_dir(from).map_err(ClusterError::io("list", from))? {
        let name = entry.map_err(ClusterError::io("list", from))?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))?;
    }
    Ok(())
}

/// Makes a tree survive a loss of power. Syncing once all is written, and from several threads,
/// lets the file system share its journal's flushes between thousands of small files.
pub(crate) fn sync_trees(roots: &[PathBuf]) -> Result<(), ClusterError> {
    const THREADS: usize = 16;
    let mut paths = roots.to_vec();
    let mut next = 0;
    while let Some(path) = paths.get(next).cloned() {
        if path.is_dir() {
            for entry in fs::read_dir(&path).map_err(ClusterError::io("list", &path))? {
                paths.push(entry.map_err(ClusterError::io("list", &path))?.path());
            }
        }
        next += 1;
    }
    std::thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = shares
            .map(|share| scope.spawn(move || share.iter().try_for_each(|path| sync(path))))
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("syncing does not panic"))
    })
}

pub(crate) fn sync(path: &Path) -> Result<(), ClusterError> {
    File::open(path).and_then(|file| file.sync_all()).map_err(ClusterError::io("sync", path))
}
