//! Losing a node's data disk, putting back an old copy of it, or damaging it.
//! No process may be using the disk meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::driver::ReplayError;

/// Leaves in `folder` what is in `source`, or nothing. Returns by how many bytes its files shrank.
pub async fn replace(folder: PathBuf, source: Option<PathBuf>) -> Result<u64, ReplayError> {
    change(folder, move |folder| {
        let before = lengths(folder)?;
        empty(folder)?;
        source.map_or(Ok(()), |source| copy(&source, folder))?;
        let after = lengths(folder)?;
        let left = |path| after.get(path).copied().unwrap_or(0);
        Ok(before.iter().map(|(path, length)| length.saturating_sub(left(path))).sum())
    })
    .await
}

/// Inverts the byte in the middle of the largest file that is all in use. Returns 1, or 0 if the disk
/// holds nothing.
pub async fn corrupt(folder: PathBuf) -> Result<u64, ReplayError> {
    change(folder, |folder| {
        let largest = in_use(lengths(folder)?).into_iter().max_by_key(|(_, length)| *length);
        let Some((path, length @ 1..)) = largest else { return Ok(0) };
        let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
        file.read_exact_at(&mut byte, length / 2)?;
        file.write_all_at(&[!byte[0]], length / 2)?;
        Ok(1)
    })
    .await
}

/// A sequencer recycles its files. So one that is free holds nothing of the log, and the newest of
/// several may be mostly what an older segment has left in it.
fn in_use(mut files: BTreeMap<PathBuf, u64>) -> BTreeMap<PathBuf, u64> {
    files.retain(|path, _| path.extension().is_none_or(|it| it != "free"));
    let logs = files.keys().filter(|path| path.extension().is_some_and(|it| it == "log"));
    if let Some(newest) = logs.skip(1).last().cloned() {
        files.remove(&newest);
    }
    files
}

async fn change(
    folder: PathBuf,
    work: impl FnOnce(&Path) -> io::Result<u64> + Send + 'static,
) -> Result<u64, ReplayError> {
    let work = move || work(&folder).map_err(ReplayError::io("change", &folder));
    tokio::task::spawn_blocking(work).await.expect("changing files does not panic")
}

fn lengths(folder: &Path) -> io::Result<BTreeMap<PathBuf, u64>> {
    let mut found = BTreeMap::new();
    if !folder.exists() {
        return Ok(found);
    }
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.append(&mut lengths(&entry.path())?);
        } else {
            found.insert(entry.path(), entry.metadata()?.len());
        }
    }
    Ok(found)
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

        assert_eq!(replace(disk.clone(), Some(old)).await.unwrap(), 3);
        assert_eq!(fs::read_to_string(disk.join("store/a")).unwrap(), "old");
        assert!(!disk.join("b").exists());

        replace(disk.clone(), None).await.unwrap();
        assert_eq!(fs::read_dir(disk).unwrap().count(), 0);
    }
}
