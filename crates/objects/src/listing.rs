//! Keyset pagination: a listing is answered in pages of bounded size, however many files a tenant has.
//!
//! A folder gives its names in no order. So each page reads all of them, and keeps the least of those
//! that follow the page before it. An object that is there throughout is on exactly one page.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::SystemTime;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, Result};
use s3s::dto::{CommonPrefix, ListObjectsV2Output, Object};

/// About what one page takes while it is made and written. That is some 50,000 of a node's names.
pub(crate) const PAGE_BYTES: usize = 32 << 20;
/// What an entry takes beside its name.
const ENTRY_BYTES: usize = 400;

pub(crate) struct Page {
    after: String,
    /// An object's size and time, or `None` for a folder.
    entries: BTreeMap<String, Option<(u64, SystemTime)>>,
    bytes: usize,
    /// The least name that has been left for the next page.
    left_from: Option<String>,
}

impl Page {
    /// `after` is the last name of the page before, or empty.
    pub(crate) fn after(after: String) -> Self {
        Self { after, entries: BTreeMap::new(), bytes: 0, left_from: None }
    }

    pub(crate) async fn of_all_levels(
        mut self,
        store: &dyn ObjectStore,
        folder: &Path,
    ) -> Result<ListObjectsV2Output> {
        let mut objects = store.list(Some(folder));
        while let Some(object) = objects.try_next().await? {
            self.add(object.location.into(), Some((object.size, object.last_modified.into())));
        }
        Ok(self.into_output())
    }

    /// It reads the disk itself, since a store collects the whole level.
    pub(crate) async fn of_one_level(
        mut self,
        folder: Path,
        on_disk: PathBuf,
    ) -> Result<ListObjectsV2Output> {
        let reading = move || {
            for entry in unless_gone(on_disk.read_dir())?.into_iter().flatten() {
                let entry = entry?;
                let Some(found) = unless_gone(entry.path().metadata())? else { continue };
                let Ok(name) = entry.file_name().into_string() else { continue };
                if found.is_dir() {
                    self.add(format!("{folder}/{name}/"), None);
                } else if !is_unfinished(&name) {
                    self.add(format!("{folder}/{name}"), Some((found.len(), found.modified()?)));
                }
            }
            Ok::<_, io::Error>(self.into_output())
        };
        let read = tokio::task::spawn_blocking(reading).await?;
        read.map_err(|it| object_store::Error::Generic { store: "directory", source: it.into() })
    }

    fn add(&mut self, name: String, object: Option<(u64, SystemTime)>) {
        if name <= self.after || self.left_from.as_ref().is_some_and(|left| name >= *left) {
            return;
        }
        let bytes = bytes_of(&name);
        self.bytes += if self.entries.insert(name, object).is_none() { bytes } else { 0 };
        while self.bytes > PAGE_BYTES
            && let Some((greatest, _)) = self.entries.pop_last()
        {
            self.bytes -= bytes_of(&greatest);
            self.left_from = Some(greatest);
        }
    }

    fn into_output(self) -> ListObjectsV2Output {
        let next = self.left_from.and(self.entries.keys().next_back().cloned());
        let (mut objects, mut folders) = (Vec::new(), Vec::new());
        for (name, object) in self.entries {
            match object {
                None => folders.push(CommonPrefix { prefix: Some(name) }),
                Some((size, stored_at)) => objects.push(Object {
                    key: Some(name),
                    size: Some(size as i64),
                    last_modified: Some(stored_at.into()),
                    ..Object::default()
                }),
            }
        }
        ListObjectsV2Output {
            contents: Some(objects),
            common_prefixes: Some(folders),
            is_truncated: Some(next.is_some()),
            next_continuation_token: next,
            ..ListObjectsV2Output::default()
        }
    }
}

/// The name is held once by itself and once in XML, which has up to six bytes for these signs.
fn bytes_of(name: &str) -> usize {
    ENTRY_BYTES + 2 * name.len() + 5 * name.matches(['&', '<', '>', '"', '\'']).count()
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
