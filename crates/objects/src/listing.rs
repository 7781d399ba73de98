//! Keyset pagination: a listing is answered in pages of bounded size, however many files a tenant has.
//!
//! A folder gives its names in no order. So each page reads all of them, and keeps the least of those
//! that follow the page before it. An object that is there throughout is on exactly one page.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::SystemTime;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, Result};
use s3s::dto::{CommonPrefix, ListObjectsV2Output, Object};
use shell::objects::{Entry, entries};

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
            self.add_object(object);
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
            for entry in entries(folder, &on_disk) {
                match entry? {
                    Entry::Folder(folder) => self.add(format!("{folder}/"), None),
                    Entry::Object(object) => self.add_object(object),
                }
            }
            Ok(self.into_output())
        };
        tokio::task::spawn_blocking(reading).await?
    }

    fn add_object(&mut self, object: ObjectMeta) {
        self.add(object.location.into(), Some((object.size, object.last_modified.into())));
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
