//! Mark and sweep over one replica's folder: which older backups stay, and so which parts.
//!
//! An older backup is what a node falls back on if the newest is damaged, or holds a history that has
//! been abandoned. So they stay for as long as they take little space that the newest does not.
//! The [anchor](crate::anchor) stays in any case.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use object_store::Error;
use stream::Timestamp;

use crate::catalog::{StoredRun, parts_of};
use crate::names::{Listing, Name, PartName};
use crate::{BackupError, BackupStore, Damage, Limits, if_readable};

/// This many stay unless they take more than the newest does, or the store has shrunk since.
pub const LEAST_KEPT: usize = 6;
const MOST_KEPT: usize = 256;
/// Older backups may add this share to the size of the newest.
const SPARE_SHARE: u64 = 16;

/// The older backups that stay, whatever they take.
#[derive(Default)]
pub struct Exemptions {
    /// By offset.
    pub pinned: Vec<Timestamp>,
    /// The one of those that is known to be the anchor.
    pub anchor: Option<Timestamp>,
    /// For each of those whose catalog is damaged, and for any catalog that is unreadable, the parts that it
    /// may name: all that there were when that was found.
    held: BTreeMap<Timestamp, BTreeSet<PartName>>,
    /// Every backup at these offsets is pinned too, as any may be the anchor from before a start.
    pub inherited: Option<RangeInclusive<Timestamp>>,
    /// Its catalog may be missing, so all the parts stay that the first tidying met, but for those of earlier backups.
    inherited_parts: Option<BTreeSet<PartName>>,
    /// The catalogs whose deletion has failed. The store may still carry it out.
    pub doomed: Vec<Name>,
    /// The offsets of those that it kept only because they were pinned.
    spared: Vec<Timestamp>,
    /// The node has been at the head of the log, so no catalog of its own is under keys that it lacks.
    pub has_all_keys: bool,
}

impl Exemptions {
    /// Whether a tidying would now delete a backup that the last one had to keep. An idle replica takes
    /// no more backups, so nothing else would make one due.
    pub fn have_lapsed(&self) -> bool {
        self.spared.iter().any(|offset| !self.is_pinned(*offset))
            || (self.inherited_parts.is_some() && self.inherited.is_none())
    }

    fn is_pinned(&self, offset: Timestamp) -> bool {
        self.pinned.contains(&offset)
            || self.inherited.as_ref().is_some_and(|it| it.contains(&offset))
    }
}

pub fn bytes(runs: &[StoredRun]) -> u64 {
    runs.iter().map(|it| it.run.bytes()).sum()
}

/// Those of `runs` that are not among `others`.
pub fn without<'a>(
    runs: &'a [StoredRun],
    others: &[StoredRun],
) -> impl Iterator<Item = &'a StoredRun> + use<'a> {
    let entries = Vec::from_iter(others.iter().map(StoredRun::entry));
    runs.iter().filter(move |run| !entries.contains(&run.entry()))
}

pub fn has_shrunk(before: u64, now: u64, limits: Limits) -> bool {
    before > now + now / 2 + limits.spare_bytes
}

/// Deletes what `tip` has made needless, but none of the parts that are `wanted`.
///
/// An older catalog that cannot be read stays, with every part that it may name, until it is so old that
/// it would go unread.
/// One that is pinned stays however it is damaged, since an operator may put the object back.
pub async fn tidy(
    backup_store: &BackupStore,
    listing: &Listing,
    tip: Name,
    runs: &[StoredRun],
    mut wanted: BTreeSet<PartName>,
    exemptions: &mut Exemptions,
    limits: Limits,
) -> Result<(), BackupError> {
    let in_use = BTreeSet::from_iter(parts_of(runs).map(|it| it.name.hash));
    let all_parts = || listing.parts.keys().copied().collect();
    let inherited_from = exemptions.inherited.as_ref().map(|it| *it.start());
    let known = exemptions.inherited_parts.take();
    exemptions.inherited_parts = inherited_from.map(|_| known.unwrap_or_else(all_parts));
    let offsets = listing.catalogs.iter().map(|(name, _)| name.offset);
    let pinned = BTreeSet::from_iter(offsets.filter(|it| exemptions.is_pinned(*it)));
    let Exemptions { anchor, held, inherited_parts, doomed, spared, has_all_keys, .. } = exemptions;
    spared.clear();
    let own = listing.catalogs.iter().filter(|(name, _)| name.replica == tip.replica);
    let mut others = Vec::from_iter(own.filter(|(name, _)| *name != tip));
    others.sort_by_key(|(name, _)| Reverse(name.rank()));
    // An old disk may be behind what the replica has promised.
    // But whoever can write to the store can plant a name, so one that does not open is treated as any damaged catalog is.
    for (newer, _) in others.iter().take_while(|(it, _)| it.rank() > tip.rank()) {
        if !*has_all_keys
            || !matches!(
                if_readable(backup_store.open(newer).await)?,
                Some(Err(Damage::Altered(_)))
            )
        {
            return Ok(());
        }
    }
    // Nothing goes before there is a backup of the log as it has gone on.
    if listing.abandoned.iter().any(|it| it.replica == tip.replica && it.offset > tip.offset) {
        return Ok(());
    }
    let (newest_bytes, mut extra_bytes) = (bytes(runs), 0);
    // The runs whose parts are all wanted.
    let (mut kept, mut is_full) = (runs.to_vec(), false);
    let planted = others.iter().filter(|(it, _)| it.rank() > tip.rank()).count();
    doomed.retain(|name| others.iter().any(|it| it.0 == *name));
    let is_missing = |it: &Timestamp| others.iter().all(|(name, _)| name.offset != *it);
    let mut unknown = Vec::from_iter(anchor.filter(|it| *it < tip.offset && is_missing(it)));
    for (place, (name, catalog_bytes)) in (1usize..).zip(others) {
        let age = place.saturating_sub(planted);
        let is_pinned = name.offset < tip.offset && pinned.contains(&name.offset);
        let released = inherited_parts.as_mut().filter(|_| Some(name.offset) < inherited_from);
        let is_read = !is_full || is_pinned || released.is_some();
        let older = if is_read { if_readable(backup_store.get(name, &kept).await)? } else { None };
        if let (Some(parts), Some(Ok(older))) = (released, &older) {
            for part in parts_of(older) {
                parts.remove(&part.name);
            }
        }
        // It goes only if it has failed to open twice.
        if name.rank() > tip.rank() && !matches!(older, Some(Err(Damage::Altered(_)))) {
            return Ok(());
        }
        let is_unreadable = is_read && older.is_none();
        if is_unreadable || (is_pinned && matches!(older, Some(Err(_)))) {
            unknown.push(name.offset);
            continue;
        }
        if let Some(Ok(older)) = older {
            let others = Vec::from_iter(without(&older, &kept).cloned());
            let parts = parts_of(&others).map(|part| (part.name, part.bytes()));
            let extra = Vec::from_iter(parts.filter(|(part, _)| !wanted.contains(part)));
            extra_bytes += catalog_bytes + extra.iter().map(|(_, bytes)| bytes).sum::<u64>();
            let is_cheap = extra_bytes <= limits.spare_bytes + newest_bytes / SPARE_SHARE;
            let is_recent = age < LEAST_KEPT
                && extra_bytes <= limits.spare_bytes + newest_bytes
                && !has_shrunk(bytes(&older), newest_bytes, limits);
            is_full |= age >= MOST_KEPT || !(is_cheap || is_recent);
            if !is_full || is_pinned {
                spared.extend(is_full.then_some(name.offset));
                wanted.extend(extra.into_iter().map(|(part, _)| part));
                kept.extend(others);
                continue;
            }
        }
        if let Err(error) = backup_store.remove(&backup_store.path(name.to_path())).await {
            doomed.extend((!doomed.contains(name)).then_some(*name));
            return Err(error.into());
        }
    }
    held.retain(|offset, _| unknown.contains(offset));
    for offset in unknown {
        wanted.extend(&*held.entry(offset).or_insert_with(all_parts));
        spared.extend((pinned.contains(&offset) || *anchor == Some(offset)).then_some(offset));
    }
    wanted.extend(inherited_parts.iter().flatten());
    // Nothing mends a table that only older backups have, so any copy of it may be the one that they rest on.
    let only_older = wanted.iter().filter(|it| !in_use.contains(&it.hash));
    wanted.extend(Vec::from_iter(only_older.flat_map(|it| listing.copies_of(*it))));
    remove_leftovers(backup_store, listing, exemptions).await?;
    Ok(remove_parts(backup_store, listing, &wanted).await?)
}

/// Deletes the replica's catalogs of abandoned histories, and its vouchers for catalogs that have gone.
/// Those for a pinned one stay, since an operator may put it back.
pub async fn remove_leftovers(
    backup_store: &BackupStore,
    listing: &Listing,
    exemptions: &Exemptions,
) -> Result<(), Error> {
    let own = listing.catalogs.iter().filter(|(name, _)| name.replica == backup_store.replica);
    let offsets = BTreeSet::from_iter(own.map(|(name, _)| name.offset));
    let abandoned = listing.abandoned.iter().filter(|it| it.replica == backup_store.replica);
    let vouchers = listing.vouchers.iter().filter(|it| it.replica == backup_store.replica);
    let is_void = |offset| !offsets.contains(&offset) && !exemptions.is_pinned(offset);
    let void = vouchers.filter(|it| is_void(it.offset)).map(|it| it.to_path());
    for name in Vec::from_iter(abandoned.map(|it| it.to_path()).chain(void)) {
        backup_store.remove(&backup_store.path(name)).await?;
    }
    Ok(())
}

/// Deletes those of the `candidates` whose contents no catalog of the replica's has. It deletes nothing unless
/// it can read them all.
pub async fn remove_orphans(
    backup_store: &BackupStore,
    listing: &Listing,
    mut candidates: Vec<PartName>,
) -> Result<(), BackupError> {
    let names = listing.catalogs.iter().map(|it| it.0).chain(listing.abandoned.iter().copied());
    let mut known = Vec::new();
    for name in names.filter(|it| it.replica == backup_store.replica) {
        if candidates.is_empty() {
            break;
        }
        let Some(Ok(runs)) = if_readable(backup_store.get(&name, &known).await)? else {
            return Ok(());
        };
        let named = BTreeSet::from_iter(parts_of(without(&runs, &known)).map(|it| it.name.hash));
        candidates.retain(|it| !named.contains(&it.hash));
        known = runs;
    }
    for orphan in candidates {
        backup_store.remove(&backup_store.path(orphan.to_path())).await?;
    }
    Ok(())
}

/// Deletes the replica's parts, but for those that are `wanted` and their spares.
pub async fn remove_parts(
    backup_store: &BackupStore,
    listing: &Listing,
    wanted: &BTreeSet<PartName>,
) -> Result<(), Error> {
    let is_wanted =
        |it: &PartName| wanted.contains(it) || it.spare_of().is_some_and(|it| wanted.contains(&it));
    for part in
        listing.parts.keys().filter(|it| it.replica == backup_store.replica && !is_wanted(it))
    {
        backup_store.remove(&backup_store.path(part.to_path())).await?;
    }
    Ok(())
}
