//! Reading and writing the small files that describe a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown, lchown};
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
    let text = input::read_text(path).map_err(|error| {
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
    write_new(path, content, readers).map(drop).map_err(ClusterError::io("write", path))
}

fn write_new(path: &Path, content: &str, readers: Readers) -> io::Result<File> {
    let mut file =
        OpenOptions::new().write(true).create_new(true).mode(readers as u32).open(path)?;
    file.write_all(content.as_bytes()).map(|()| file)
}

/// Whole or not at all, for a reader at any moment and after a loss of power. Whoever could read the
/// old file can read the new one, so that a command under `sudo` does not shut a node out.
pub(crate) fn replace(path: &Path, content: &str, readers: Readers) -> Result<(), ClusterError> {
    // A data folder links to its bundle's files, and must go on doing so.
    let path = &fs::canonicalize(path).or_else(|_| absolute(path))?;
    let draft = path.with_added_extension("new");
    let _ = fs::remove_file(&draft);
    let file = write_new(&draft, content, readers).map_err(ClusterError::io("write", &draft))?;
    // A file that anybody may read can do without its owner.
    if let (Err(error), Readers::Owner) = (inherit_access(&file, path), readers) {
        let _ = fs::remove_file(&draft);
        return Err(ClusterError::io("keep the owner of", path)(error));
    }
    file.sync_all().map_err(ClusterError::io("sync", &draft))?;
    fs::rename(&draft, path).map_err(ClusterError::io("replace", path))?;
    sync(&path.with_file_name(""))
}

/// Only root can bring that about, and what anybody else has made stays theirs.
pub(crate) fn give_to_folders_owner(path: &Path) {
    if let Ok(folder) = path.with_file_name("").metadata() {
        let _ = lchown(path, Some(folder.uid()), Some(folder.gid()));
    }
}

/// Gives `draft` the owner, group, mode and access control list of the file at `path`. If there is none, it goes to the
/// folder's owner, which only root can bring about.
fn inherit_access(draft: &File, path: &Path) -> io::Result<()> {
    let Ok(old) = path.metadata() else {
        let folder = path.with_file_name("").metadata()?;
        let _ = fchown(draft, Some(folder.uid()), Some(folder.gid()));
        return Ok(());
    };
    let new = draft.metadata()?;
    let group = (new.gid() != old.gid()).then_some(old.gid());
    if new.uid() != old.uid() {
        fchown(draft, Some(old.uid()), group)?;
    } else if let Some(Err(error)) = group.map(|_| fchown(draft, None, group))
        && old.mode() & 0o070 != 0
    {
        return Err(error);
    }
    // The mode of a file with a list has the list's mask in place of the group's rights.
    #[cfg(target_os = "linux")]
    inherit_access_control_list(draft, path)?;
    draft.set_permissions(old.permissions())
}

#[cfg(target_os = "linux")]
fn inherit_access_control_list(draft: &File, path: &Path) -> io::Result<()> {
    use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
    use rustix::io::Errno;

    const NAME: &str = "system.posix_acl_access";
    const LARGEST_ATTRIBUTE_BYTES: usize = 64 << 10;
    let mut list = vec![0; LARGEST_ATTRIBUTE_BYTES];
    match getxattr(path, NAME, &mut list[..]) {
        Err(Errno::NOTSUP) => Ok(()),
        // The draft may have been given its folder's default list.
        Err(Errno::NODATA) => match fremovexattr(draft, NAME) {
            Err(Errno::NODATA) => Ok(()),
            removed => Ok(removed?),
        },
        length => Ok(fsetxattr(draft, NAME, &list[..length?], XattrFlags::empty())?),
    }
}

/// Waits until no other command is rewriting a file in the folders of `files`, and keeps them out
/// for as long as the result lives. All take their locks in one order, so none waits for ever.
pub(crate) fn lock_folders_of<'a>(
    files: impl IntoIterator<Item = &'a PathBuf>,
) -> Result<Vec<File>, ClusterError> {
    let mut folders = BTreeMap::new();
    for file in files {
        let failed = ClusterError::io("lock the folder of", file);
        let folder = fs::canonicalize(file).and_then(|it| File::open(it.with_file_name("")));
        let folder = folder.map_err(failed)?;
        let id = folder.metadata().map(|it| (it.dev(), it.ino())).map_err(failed)?;
        folders.insert(id, (folder, failed));
    }
    folders
        .into_values()
        .map(|(folder, failed)| folder.lock().map(|()| folder).map_err(failed))
        .collect()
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

/// What [`copy_tree`] does with a file that is there already.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Existing {
    Keep,
    Replace,
}

/// Lays the files of one folder over those of another, each whole or not at all. It deletes nothing.
pub(crate) fn copy_tree(from: &Path, to: &Path, existing: Existing) -> Result<(), ClusterError> {
    let failed = ClusterError::io("copy", from);
    let metadata = from.metadata().map_err(failed)?;
    let is_private = metadata.mode() & 0o077 == 0;
    if !metadata.is_dir() {
        if existing == Existing::Keep && to.exists() {
            return Ok(());
        }
        let readers = if is_private { Readers::Owner } else { Readers::Anyone };
        return replace(to, &input::read_text(from).map_err(failed)?, readers);
    }
    if is_private { create_private_folder(to) } else { create_folder(to) }?;
    for entry in fs::read_dir(from).map_err(failed)? {
        let name = entry.map_err(failed)?.file_name();
        copy_tree(&from.join(&name), &to.join(&name), existing)?;
    }
    sync(to).and_then(|()| sync_folders_above(to))
}

/// Only for a folder that holds nothing but drafts and copies.
pub(crate) fn remove_tree(path: &Path) -> Result<(), ClusterError> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(ClusterError::io("delete", path)),
    }
}

/// Makes trees, and the way to each, survive a loss of power. Syncing once all is written, and from several threads,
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
    })?;
    let mut parents = BTreeSet::new();
    roots
        .iter()
        .filter(|root| parents.insert(root.parent()))
        .try_for_each(|root| sync_folders_above(root))
}

fn sync_folders_above(path: &Path) -> Result<(), ClusterError> {
    shell::sync_folders_above(path).map_err(ClusterError::io("sync the folders above", path))
}

pub(crate) fn sync(path: &Path) -> Result<(), ClusterError> {
    File::open(path).and_then(|file| file.sync_all()).map_err(ClusterError::io("sync", path))
}
