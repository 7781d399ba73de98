//! Instant restore: a store begins as the catalog that reaches furthest, whichever replica made it,
//! and its newest tables. The others follow while it is in use.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::future::try_join_all;
use store::{Disk, LsmStore, StoreError, lsm};
use stream::Timestamp;

use crate::catalog::StoredRun;
use crate::names::{Listing, Name};
use crate::parts::Part;
use crate::{BackupError, BackupStore, Damage, Limits};

const PARTS_AT_ONCE: usize = 4;

pub struct Restored<D> {
    /// With the backup's offset. `None` if the object store answered, and has no sound backup that
    /// reaches far enough.
    pub backup: Option<(Arc<D>, Timestamp)>,
    /// What stood in the way of a later backup.
    pub damage: Vec<Damage>,
}

/// Restores the newest sound backup, provided that it reaches `at_least`. It must be under the keys
/// that the backup store has as announced, or have a voucher from them, or else be one that an operator [vouches for](BackupStore::vouching_for).
///
/// Only [`Limits::eager_bytes`] of its parts have been fetched, and the others have been looked for only
/// if they are [few](Limits::listed_parts). If one turns out to be damaged or missing, so is the store,
/// and the caller should restore again, [thoroughly](Limits::thorough).
///
/// It fails if a backup cannot be read, since that may be sound, and an earlier one is no substitute.
///
/// `empty_disk` is called for each backup that is tried.
pub async fn restore<D: Disk + 'static>(
    backup_store: &BackupStore,
    at_least: Timestamp,
    limits: Limits,
    empty_disk: impl FnMut() -> Result<D, StoreError>,
) -> Result<Restored<D>, BackupError> {
    // A replica that restores its own backup need not store the same tables again.
    let order = |name: &Name| Reverse((name.rank(), name.replica == backup_store.replica));
    restore_first(backup_store, at_least, limits, empty_disk, order).await
}

/// The same for the earliest backup that reaches `at_least`, which is the likeliest to be from before a fork.
pub async fn restore_earliest<D: Disk + 'static>(
    backup_store: &BackupStore,
    at_least: Timestamp,
    limits: Limits,
    empty_disk: impl FnMut() -> Result<D, StoreError>,
) -> Result<Restored<D>, BackupError> {
    restore_first(backup_store, at_least, limits, empty_disk, |name| name.offset).await
}

async fn restore_first<D: Disk + 'static, Place: Ord>(
    backup_store: &BackupStore,
    at_least: Timestamp,
    limits: Limits,
    mut empty_disk: impl FnMut() -> Result<D, StoreError>,
    order: impl Fn(&Name) -> Place,
) -> Result<Restored<D>, BackupError> {
    let (mut passed_over, mut damage) = (Vec::new(), Vec::new());
    loop {
        backup_store.check().await?;
        let Listing { catalogs, vouchers, .. } = backup_store.list_without_parts().await?;
        let names = catalogs.into_iter().map(|(name, _)| name);
        backup_store.check_label().await?;
        let names = names.filter(|name| name.offset >= at_least && !passed_over.contains(name));
        let (mut names, unvouched): (Vec<_>, Vec<_>) =
            names.partition(|name| backup_store.trusts(name, &vouchers));
        if names.is_empty() {
            if damage.is_empty() && !unvouched.is_empty() {
                damage.push(Damage::Unvouched);
            }
            return Ok(Restored { backup: None, damage });
        }
        names.sort_by_key(&order);
        let passed_over_before = passed_over.len();
        // Only a backup of the very same state may stand in for one that cannot be read.
        let mut unread: Option<(Timestamp, BackupError)> = None;
        for name in names {
            if unread.as_ref().is_some_and(|(offset, _)| *offset != name.offset) {
                break;
            }
            let found = match try_backup(backup_store, name, &damage, limits, &mut empty_disk).await
            {
                Ok(Ok(disk)) => return Ok(Restored { backup: Some((disk, name.offset)), damage }),
                Ok(Err(found)) => found,
                Err(error @ BackupError::Unreadable(_)) => {
                    unread = Some((name.offset, error));
                    continue;
                }
                Err(error) => return Err(error),
            };
            passed_over.push(name);
            if !damage.contains(&found) {
                backup_store.check_label().await?;
                // An object may be gone because a twin has made a better backup, so it looks again.
                if !name.is_superseded_in(&backup_store.catalogs().await?) {
                    damage.push(found);
                }
                break;
            }
        }
        if let Some((_, error)) = unread.filter(|_| passed_over.len() == passed_over_before) {
            return Err(error);
        }
    }
}

async fn try_backup<D: Disk + 'static>(
    backup_store: &BackupStore,
    name: Name,
    known: &[Damage],
    limits: Limits,
    empty_disk: &mut impl FnMut() -> Result<D, StoreError>,
) -> Result<Result<Arc<D>, Damage>, BackupError> {
    let catalog = match backup_store.catalog(&name).await? {
        Ok(catalog) => catalog,
        Err(damage) => return Ok(Err(damage)),
    };
    let runs = match backup_store.runs_of(&name, catalog.runs, &[]).await? {
        Ok(runs) => runs,
        Err(damage) => return Ok(Err(damage)),
    };
    let tables = || runs.iter().flat_map(StoredRun::tables);
    if tables().count() <= limits.listed_parts {
        let listing = backup_store.list().await?;
        let damage_to = |part: Part| {
            let altered = backup_store.altered(part.name.to_path());
            backup_store.find(&listing, part).err().or(known.contains(&altered).then_some(altered))
        };
        for part in tables() {
            if let Some(damage) = damage_to(part)
                && listing
                    .copies_of(part.name)
                    .all(|name| damage_to(Part { name, ..part }).is_some())
            {
                return Ok(Err(damage));
            }
        }
    }
    let label = backup_store.label_for(name, catalog.earlier).await?;
    let (disk, runs) = (Arc::new(empty_disk()?), Vec::from_iter(runs.into_iter().map(|it| it.run)));
    LsmStore::create_from(disk.clone(), &runs, &label)?;
    let store = LsmStore::open(disk.clone(), lsm::Limits::default(), None)?;
    let mut fetched_bytes = 0;
    while !store.is_whole() && fetched_bytes < limits.eager_bytes {
        match download(backup_store, &store, name, limits).await? {
            Ok(bytes) => fetched_bytes += bytes,
            Err(damage) => return Ok(Err(damage)),
        }
    }
    Ok(Ok(disk))
}

/// Installs a few of the tables that the store lacks, and returns their size.
pub(crate) async fn download(
    backup_store: &BackupStore,
    store: &LsmStore,
    origin: Name,
    limits: Limits,
) -> Result<Result<u64, Damage>, BackupError> {
    let locations = match backup_store.locations(origin).await? {
        Ok(locations) => locations,
        Err(damage) => return Ok(Err(damage)),
    };
    let tables = store.absent(limits.fetched_last, PARTS_AT_ONCE);
    let files = try_join_all(
        tables.iter().map(|table| backup_store.get_any_copy(locations.of(backup_store, table))),
    )
    .await?;
    for (table, file) in tables.iter().zip(files) {
        match file {
            Ok(file) => store.install(table, &file)?,
            Err(damage) => return Ok(Err(damage)),
        }
    }
    Ok(Ok(tables.iter().map(lsm::Table::bytes).sum()))
}
