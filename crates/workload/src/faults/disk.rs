//! Losing a node's data disk, or putting back an old copy of it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crate::driver::ReplayError;

/// Leaves in `folder` what is in `source`, or nothing. No process may be using either.
pub async fn replace(folder: PathBuf, source: Option<PathBuf>) -> Result<(), ReplayError> {
    let work = move || {
        let replaced = empty(&folder).and_then(|()| match source {
            Some(source) => copy(&source, &folder),
            None => Ok(()),
        });
        replaced.map_err(ReplayError::io("replace", &folder))
    };
    tokio::task::spawn_blocking(work).await.expect("copying files does not panic")
}

fn empty(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => fs::create_dir_all(folder),
    }
}

fn copy(source: &Path, target: &Path) -> io::Result<()> {
    // A node that keeps nothing need not have made its folder.
    if !source.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&target)?;
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_disk_that_is_put_back_has_nothing_written_since() {
        let root = tempfile::tempdir().unwrap();
        let (disk, old) = (root.path().join("data"), root.path().join("old"));
        fs::create_dir_all(disk.join("store")).unwrap();
        fs::write(disk.join("store/a"), "old").unwrap();
        replace(old.clone(), Some(disk.clone())).await.unwrap();
        fs::write(disk.join("store/a"), "new").unwrap();
        fs::write(disk.join("b"), "new").unwrap();

        replace(disk.clone(), Some(old)).await.unwrap();
        assert_eq!(fs::read_to_string(disk.join("store/a")).unwrap(), "old");
        assert!(!disk.join("b").exists());

        replace(disk.clone(), None).await.unwrap();
        assert_eq!(fs::read_dir(disk).unwrap().count(), 0);
    }
}
