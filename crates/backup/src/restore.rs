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
use crate::{BackupError, Damage, Limits, Vault};

const PARTS_AT_ONCE: usize = 4;

pub struct Restored<D> {
    /// With the backup's offset. `None` if the object store answered, and has no sound backup that
    /// reaches far enough.
    pub backup: Option<(Arc<D>, Timestamp)>,
    /// What stood in the way of a later backup.
    pub damage: Vec<Damage>,
}

/// Restores the newest sound backup, provided that it reaches `at_least`. It must be under the keys
/// that the vault has as announced, or have a voucher from them, or else be one that an operator [vouches for](Vault::vouching_for).
///
/// Only [`Limits::eager_bytes`] of its parts have been fetched, and the others have been looked for only
/// if they are [few](Limits::listed_parts). If one turns out to be damaged or missing, so is the store,
/// and the caller should restore again, [thoroughly](Limits::thorough).
///
/// It fails if a backup cannot be read, since that may be sound, and an earlier one is no substitute.
///
/// `empty_disk` is called for each backup that is tried.
pub async fn restore<D: Disk + 'static>(
    vault: &Vault,
    at_least: Timestamp,
    limits: Limits,
    empty_disk: impl FnMut() -> Result<D, StoreError>,
) -> Result<Restored<D>, BackupError> {
    // A replica that restores its own backup need not store the same tables again.
    let order = |name: &Name| Reverse((name.rank(), name.replica == vault.replica));
    restore_first(vault, at_least, limits, empty_disk, order).await
}

/// The same for the earliest backup that reaches `at_least`, which is the likeliest to be from before a fork.
pub async fn restore_earliest<D: Disk + 'static>(
    vault: &Vault,
    at_least: Timestamp,
    limits: Limits,
    empty_disk: impl FnMut() -> Result<D, StoreError>,
) -> Result<Restored<D>, BackupError> {
    restore_first(vault, at_least, limits, empty_disk, |name| name.offset).await
}

async fn restore_first<D: Disk + 'static, Place: Ord>(
    vault: &Vault,
    at_least: Timestamp,
    limits: Limits,
    mut empty_disk: impl FnMut() -> Result<D, StoreError>,
    order: impl Fn(&Name) -> Place,
) -> Result<Restored<D>, BackupError> {
    let (mut passed_over, mut damage) = (Vec::new(), Vec::new());
    loop {
        vault.check().await?;
        let Listing { catalogs, vouchers, .. } = vault.list_without_parts().await?;
        let names = catalogs.into_iter().map(|(name, _)| name);
        vault.check_label().await?;
        let names = names.filter(|name| name.offset >= at_least && !passed_over.contains(name));
        let (mut names, unvouched): (Vec<_>, Vec<_>) =
            names.partition(|name| vault.trusts(name, &vouchers));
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
            let found = match try_backup(vault, name, &damage, limits, &mut empty_disk).await {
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
                vault.check_label().await?;
                // An object may be gone because a twin has made a better backup, so it looks again.
                if !name.is_superseded_in(&vault.catalogs().await?) {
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
    vault: &Vault,
    name: Name,
    known: &[Damage],
    limits: Limits,
    empty_disk: &mut impl FnMut() -> Result<D, StoreError>,
) -> Result<Result<Arc<D>, Damage>, BackupError> {
    let catalog = match vault.catalog(&name).await? {
        Ok(catalog) => catalog,
        Err(damage) => return Ok(Err(damage)),
    };
    let runs = match vault.runs_of(&name, catalog.runs, &[]).await? {
        Ok(runs) => runs,
        Err(damage) => return Ok(Err(damage)),
    };
    let tables = || runs.iter().flat_map(StoredRun::tables);
    if tables().count() <= limits.listed_parts {
        let listing = vault.list().await?;
        let damage_to = |part: Part| {
            let altered = vault.altered(part.name.to_path());
            vault.find(&listing, part).err().or(known.contains(&altered).then_some(altered))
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
    let label = vault.label_for(name, catalog.earlier).await?;
    let (disk, runs) = (Arc::new(empty_disk()?), Vec::from_iter(runs.into_iter().map(|it| it.run)));
    LsmStore::create_from(disk.clone(), &runs, &label)?;
    let store = LsmStore::open(disk.clone(), lsm::Limits::default(), None)?;
    let mut fetched_bytes = 0;
    while !store.is_whole() && fetched_bytes < limits.eager_bytes {
        match download(vault, &store, name, limits).await? {
            Ok(bytes) => fetched_bytes += bytes,
            Err(damage) => return Ok(Err(damage)),
        }
    }
    Ok(Ok(disk))
}

/// Installs a few of the tables that the store lacks, and returns their size.
pub(crate) async fn download(
    vault: &Vault,
    store: &LsmStore,
    origin: Name,
    limits: Limits,
) -> Result<Result<u64, Damage>, BackupError> {
    let locations = match vault.locations(origin).await? {
        Ok(locations) => locations,
        Err(damage) => return Ok(Err(damage)),
    };
    let tables = store.absent(limits.fetched_last, PARTS_AT_ONCE);
    let files =
        try_join_all(tables.iter().map(|table| vault.get_any_copy(locations.of(vault, table))))
            .await?;
    for (table, file) in tables.iter().zip(files) {
        match file {
            Ok(file) => store.install(table, &file)?,
            Err(damage) => return Ok(Err(damage)),
        }
    }
    Ok(Ok(tables.iter().map(lsm::Table::bytes).sum()))
}
