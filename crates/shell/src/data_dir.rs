//! The lock that keeps two processes from sharing a data directory.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use base::NodeError;

/// A directory that no other process is using. The lock ends with this value or with the process,
/// so a crash leaves nothing to clean up.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Creates the directory if it is missing, for its owner alone: a store is not encrypted.
    pub fn lock(path: impl AsRef<Path>) -> Result<Self, NodeError> {
        let path = path.as_ref();
        let shown = path.display();
        let unusable = |error: io::Error| {
            let message = format!("cannot use {shown} ({error}); check its path and permissions");
            NodeError::permanent("DATA_DIR_UNUSABLE", message)
        };
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(unusable)?;
        // Also if it was there, since whoever made it may not have got this far.
        sync_folders_above(path).map_err(unusable)?;
        let directory = File::open(path).map_err(unusable)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), _lock: directory }),
            Err(TryLockError::WouldBlock) => Err(NodeError::transient(
                "DATA_DIR_IN_USE",
                format!("another process is using {shown}; stop it, or choose another directory"),
            )),
            Err(TryLockError::Error(error)) => Err(unusable(error)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Makes the way to `path` survive a loss of power. POSIX keeps a name only once the folder that holds
/// it has been synced, and any of the folders on the way may be new.
pub fn sync_folders_above(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    for folder in path.ancestors().skip(1) {
        if folder.metadata()?.dev() != device {
            break;
        }
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        match File::open(folder).and_then(|it| it.sync_all()) {
            // Such a folder is the system's, and holds no name that was made here.
            Err(error)
                if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput) => {
            }
            synced => synced?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_user_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let first = DataDir::lock(directory.path()).unwrap();
        assert_eq!(DataDir::lock(directory.path()).unwrap_err().code, "DATA_DIR_IN_USE");
        drop(first);
        DataDir::lock(directory.path()).unwrap();
    }

    #[test]
    fn a_directory_that_is_made_anew_is_for_its_owner_alone() {
        let parent = tempfile::tempdir().unwrap();
        let made = DataDir::lock(parent.path().join("data")).unwrap();
        assert_eq!(made.path().metadata().unwrap().mode() & 0o077, 0);
    }
}
