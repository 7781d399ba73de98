//! Listings of an object store in a directory, which fail rather than leave anything out.
//!
//! The library's own pass over a file whose metadata cannot be read, as happens on a share that stutters.
//! A node would take that object for missing.

use std::fs::{DirEntry, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use futures::stream::{BoxStream, iter, try_unfold};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ListResult, ObjectMeta, Result};

const OBJECTS_AT_ONCE: usize = 1024;

pub enum Entry {
    Object(ObjectMeta),
    Folder(Path),
}

/// What `folder` holds, which lies at `on_disk`. It blocks.
pub fn entries(
    folder: Path,
    on_disk: &std::path::Path,
) -> impl Iterator<Item = Result<Entry>> + Send + use<> {
    let (opened, failure) = match unless_gone(on_disk.read_dir()) {
        Ok(opened) => (opened, None),
        Err(error) => (None, Some(Err(error))),
    };
    let all = opened.into_iter().flatten().chain(failure);
    all.filter_map(move |found| found.and_then(|it| entry(&folder, &it)).transpose())
        .map(|it| it.map_err(|error| Error::Generic { store: "directory", source: error.into() }))
}

/// Returns `None` for a file that has just been deleted, or whose name is no object's.
fn entry(folder: &Path, found: &DirEntry) -> io::Result<Option<Entry>> {
    let name = found.file_name().into_string().ok().filter(|name| !is_unfinished(name));
    let Some(location) = name.and_then(|name| Path::parse(format!("{folder}/{name}")).ok()) else {
        return Ok(None);
    };
    match unless_gone(found.path().metadata())? {
        Some(file) if file.is_dir() => Ok(Some(Entry::Folder(location))),
        Some(file) if file.is_file() => Ok(Some(Entry::Object(describe(location, &file)?))),
        _ => Ok(None),
    }
}

/// The tag is the one that a put or a get of the same file returns.
fn describe(location: Path, file: &Metadata) -> io::Result<ObjectMeta> {
    let (modified, size) = (file.modified()?, file.len());
    let modified_us = modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    let e_tag = Some(format!("\"{:x}-{modified_us:x}-{size:x}\"", file.ino()));
    Ok(ObjectMeta { location, last_modified: modified.into(), size, e_tag, version: None })
}

pub(super) async fn of_one_level(folder: Path, on_disk: PathBuf) -> Result<ListResult> {
    unblock(move || {
        let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
        for entry in entries(folder, &on_disk) {
            match entry? {
                Entry::Object(object) => objects.push(object),
                Entry::Folder(folder) => common_prefixes.push(folder),
            }
        }
        Ok(ListResult { objects, common_prefixes, extensions: Default::default() })
    })
    .await
}

pub(super) fn of_all_levels(
    folder: Path,
    on_disk: PathBuf,
) -> BoxStream<'static, Result<ObjectMeta>> {
    let objects = std::iter::once_with(move || walk(folder, on_disk)).flatten();
    let batches = try_unfold(objects, |mut objects| {
        unblock(move || {
            let batch = objects.by_ref().take(OBJECTS_AT_ONCE).collect::<Result<Vec<_>>>()?;
            Ok((!batch.is_empty()).then(|| (iter(batch).map(Ok), objects)))
        })
    });
    batches.try_flatten().boxed()
}

fn walk(folder: Path, on_disk: PathBuf) -> Box<dyn Iterator<Item = Result<ObjectMeta>> + Send> {
    Box::new(entries(folder, &on_disk).flat_map(move |entry| match entry {
        Ok(Entry::Folder(inner)) => {
            let on_disk = on_disk.join(inner.filename().unwrap_or_default());
            walk(inner, on_disk)
        }
        Ok(Entry::Object(object)) => Box::new(std::iter::once(Ok(object))),
        Err(error) => Box::new(std::iter::once(Err(error))),
    }))
}

/// Does work that blocks on a thread for that, if there is a runtime.
pub(super) async fn unblock<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match tokio::runtime::Handle::try_current() {
        Ok(runtime) => runtime.spawn_blocking(work).await?,
        Err(_) => work(),
    }
}

fn unless_gone<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        found => found.map(Some),
    }
}

/// An upload is written as `NAME#NUMBER`, and then renamed.
fn is_unfinished(name: &str) -> bool {
    let is_number = |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    name.split_once('#').is_some_and(|(_, suffix)| is_number(suffix))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use object_store::ObjectStoreExt;

    use super::*;
    use crate::ObjectStoreConfig;

    #[tokio::test]
    async fn a_listing_describes_an_object_as_a_read_of_it_does() {
        let root = tempfile::tempdir().unwrap();
        let store = ObjectStoreConfig::Directory { path: root.path().into() }.open().unwrap();
        let name = Path::from("outer/inner/an object?");
        store.put(&name, "bytes".into()).await.unwrap();
        let listed: Vec<_> = store.list(None).try_collect().await.unwrap();
        assert_eq!(listed, [store.head(&name).await.unwrap()]);
        let level = store.list_with_delimiter(Some(&"outer".into())).await.unwrap();
        assert_eq!((level.common_prefixes, level.objects), (vec!["outer/inner".into()], vec![]));
    }

    /// The folder can be read, but the file's path is longer than the kernel takes. That fails for root too.
    #[tokio::test]
    async fn a_listing_fails_rather_than_leave_out_a_file_that_cannot_be_examined() {
        let root = tempfile::tempdir().unwrap();
        let store = ObjectStoreConfig::Directory { path: root.path().into() }.open().unwrap();
        store.put(&format!("short/{}", "n".repeat(250)).into(), "note".into()).await.unwrap();
        let depth = (4000 - root.path().canonicalize().unwrap().as_os_str().len()) / 100;
        let folder = vec!["f".repeat(99); depth].join("/");
        fs::create_dir_all(root.path().join(&folder)).unwrap();
        fs::rename(root.path().join("short"), root.path().join(&folder)).unwrap();
        assert!(store.list(None).try_collect::<Vec<_>>().await.is_err());
        assert!(store.list_with_delimiter(Some(&folder.into())).await.is_err());
    }
}
