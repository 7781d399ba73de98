//! What a catalog holds, and how that leads to the names of its parts.
//!
//! A short run's parts are listed in the catalog. A long run's list is a part of its own, an *index*, which
//! is stored once. So a catalog does not grow with the number of the store's files.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use base::version::Version;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use store::lsm::{Run, RunHead, Table};
use stream::Timestamp;

use crate::names::{Hash, Name, Nonce, PartName};
use crate::parts::{Contents, Part};
use crate::{BackupError, BackupStore, Damage};

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    pub needs: Needs,
    pub runs: Vec<(RunHead, PartList)>,
    /// Earlier catalogs that the replica had made or adopted. Whoever adopts this one inherits them.
    pub earlier: Vec<Name>,
    pub nonce: Nonce,
}

/// How much of the log a replica needed when it made a backup.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Needs {
    /// Just before the oldest request that was undecided, whatever timeout that was made under.
    pub ceiling: Timestamp,
    /// How far its anchor covered the log.
    pub anchor: Timestamp,
}

/// The names of a run's parts. It leaves out those without a suffix, which follow from their tables.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartList {
    Inline(Vec<PartName>),
    Index { name: PartName, bytes: u64 },
}

impl PartList {
    fn index(&self) -> Option<Part<'static>> {
        let &Self::Index { name, bytes } = self else { return None };
        Some(Part { name, contents: Contents::Index { bytes } })
    }
}

impl Catalog {
    /// The oldest format that can name all of its parts.
    pub fn least_version(&self) -> Version {
        let names = self.runs.iter().flat_map(|(_, list)| match list {
            PartList::Inline(names) => names.as_slice(),
            PartList::Index { name, .. } => std::slice::from_ref(name),
        });
        names.map(|it| it.version).fold(Version::OLDEST, Version::max)
    }
}

/// Says which part holds each table of some runs.
pub struct Locations {
    replica: u8,
    listed: BTreeMap<Hash, PartName>,
}

impl Locations {
    pub fn new(replica: u8, listed: &[PartName]) -> Self {
        Self { replica, listed: listed.iter().map(|it| (it.hash, *it)).collect() }
    }

    pub fn of<'a>(&self, backup_store: &BackupStore, table: &'a Table) -> Part<'a> {
        let hash = backup_store.hash_of(table);
        let name = self.listed.get(&hash).copied();
        let name = name.unwrap_or_else(|| crate::legacy::v4::part_name(self.replica, hash));
        Part { name, contents: Contents::Table(table) }
    }
}

/// The locations of the backup that was last asked for, since a restore needs them for every block.
pub type LocationCache = Mutex<Option<(Name, Arc<Locations>)>>;

/// A run, as a backup holds it.
#[derive(Clone)]
pub struct StoredRun {
    pub run: Run,
    pub list: PartList,
    /// There is one for each of [`Run::files`].
    names: Arc<[PartName]>,
}

impl StoredRun {
    /// `locations` are those that the `list` gives.
    pub fn new(
        backup_store: &BackupStore,
        run: Run,
        list: PartList,
        locations: &Locations,
    ) -> Self {
        let names = run.files().map(|table| locations.of(backup_store, table).name).collect();
        Self { run, list, names }
    }

    /// The parts that hold rows. The others are read along with the catalog.
    pub fn tables(&self) -> impl Iterator<Item = Part<'_>> {
        self.parts().take(self.run.tables.len())
    }

    /// Its tables, its pages and its index.
    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        let files = self.names.iter().zip(self.run.files());
        let files = files.map(|(&name, table)| Part { name, contents: Contents::Table(table) });
        files.chain(self.list.index())
    }

    pub fn entry(&self) -> (RunHead, PartList) {
        (self.run.head(), self.list.clone())
    }
}

pub fn parts_of<'a>(
    runs: impl IntoIterator<Item = &'a StoredRun>,
) -> impl Iterator<Item = Part<'a>> {
    runs.into_iter().flat_map(StoredRun::parts)
}

impl BackupStore {
    /// The runs of a catalog. It fetches the pages and indexes of those that are not `known`. The outer
    /// error says nothing about the catalog: the object store may only be away.
    pub(crate) async fn get(
        &self,
        name: &Name,
        known: &[StoredRun],
    ) -> Result<Result<Vec<StoredRun>, Damage>, BackupError> {
        match self.catalog(name).await? {
            Ok(catalog) => self.runs_of(name, catalog.runs, known).await,
            Err(damage) => Ok(Err(damage)),
        }
    }

    /// The same, for a catalog whose `entries` have been read.
    pub(crate) async fn runs_of(
        &self,
        name: &Name,
        entries: Vec<(RunHead, PartList)>,
        known: &[StoredRun],
    ) -> Result<Result<Vec<StoredRun>, Damage>, BackupError> {
        let known = &Vec::from_iter(known.iter().map(|run| (run.entry(), run)));
        let runs = entries.into_iter().map(|entry| async move {
            if let Some((_, run)) = known.iter().find(|(it, _)| *it == entry) {
                return Ok(Ok(StoredRun::clone(run)));
            }
            let (head, list) = entry;
            let locations = match self.names_in(&list).await? {
                Ok(listed) => Locations::new(name.replica, &listed),
                Err(damage) => return Ok(Err(damage)),
            };
            let pages = head.pages.iter().map(|page| self.get_any_copy(locations.of(self, page)));
            let pages = try_join_all(pages).await?.into_iter().collect::<Result<Vec<_>, _>>();
            let altered = |_| self.altered(name.to_path());
            let run = pages.and_then(|files| head.into_run(&files).map_err(altered));
            Ok::<_, BackupError>(run.map(|run| StoredRun::new(self, run, list, &locations)))
        });
        Ok(try_join_all(runs).await?.into_iter().collect())
    }

    /// Where the tables are of a store that is being restored from the backup `origin`.
    pub(crate) async fn locations(
        &self,
        origin: Name,
    ) -> Result<Result<Arc<Locations>, Damage>, BackupError> {
        let cache = || self.location_cache.lock().expect("no holder of this lock panics");
        if let Some((_, known)) = cache().as_ref().filter(|it| it.0 == origin) {
            return Ok(Ok(known.clone()));
        }
        let runs = match self.catalog(&origin).await? {
            Ok(catalog) => catalog.runs,
            Err(damage) => return Ok(Err(damage)),
        };
        let lists = try_join_all(runs.iter().map(|(_, list)| self.names_in(list))).await?;
        let lists = lists.into_iter().collect::<Result<Vec<_>, _>>();
        let locations = lists.map(|it| Arc::new(Locations::new(origin.replica, &it.concat())));
        Ok(locations.inspect(|it| *cache() = Some((origin, it.clone()))))
    }

    async fn names_in(
        &self,
        list: &PartList,
    ) -> Result<Result<Vec<PartName>, Damage>, BackupError> {
        let index = match *list {
            PartList::Inline(ref names) => return Ok(Ok(names.clone())),
            PartList::Index { name, bytes } => Part { name, contents: Contents::Index { bytes } },
        };
        let altered = |_| self.altered(index.name.to_path());
        Ok(self
            .get_any_copy(index)
            .await?
            .and_then(|it| postcard::from_bytes(&it).map_err(altered)))
    }
}
