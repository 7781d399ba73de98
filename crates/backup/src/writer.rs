//! Takes one replica's backups: stores the tables that are new and a catalog, scrubs, and tidies up.
//!
//! **Why a merge delays no backup:** a catalog may go on naming the runs that a merge has replaced.
//! The merged run takes their place once it has been stored, a little with each backup. A small one
//! is not worth storing until it replaces many.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use store::lsm::{Run, RunHead, Table, View};
use store::{LsmStore, Store, StoreError};
use stream::Timestamp;

use crate::catalog::{Catalog, Locations, Needs, PartList, StoredRun, parts_of};
use crate::names::{Hash, Listing, Name, PartName, Voucher};
use crate::parts::Contents;
use crate::uploads::Uploads;
use crate::{BackupError, BackupStore, Damage, if_readable, progress, restore, retention};

/// Beyond this many of its own catalogs, a writer forgets those that have been deleted.
const MOST_REMEMBERED: usize = 1024;
/// A catalog names every earlier one from the anchor on, and this many of those before it.
const NAMED_BEFORE_THE_ANCHOR: usize = 16;
/// A run with more parts has an index.
const MOST_LISTED_INLINE: usize = 16;
/// If so many of the newest catalogs do not open, every table is stored again.
const MOST_TRIED_AS_NEWEST: usize = 4;
/// A merged run is stored whatever its size, if it replaces this many.
const MANY_RUNS: usize = 24;
/// Objects read back for each backup, beside those that it has stored.
const CHECKED_AT_ONCE: usize = 2;
/// For each [`Limits::listed_parts`].
const BACKUPS_PER_TIDYING: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A restore fetches this much before the store is used.
    pub eager_bytes: u64,
    /// The first bytes of the keys whose tables are fetched last, in this order.
    pub fetched_last: &'static [u8],
    /// A backup stores up to this much of merged runs, and twice what it had to store anyway.
    pub merged_bytes: u64,
    /// What older backups may take, beside a share of the newest.
    pub spare_bytes: u64,
    /// How many parts are quick to list. A restore lists no more, and a store that has more is tidied
    /// that much less often, so that neither a restore nor a backup costs more with age.
    pub listed_parts: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            eager_bytes: 64 << 20,
            fetched_last: &[],
            merged_bytes: 32 << 20,
            spare_bytes: 4 << 20,
            listed_parts: 8192,
        }
    }
}

impl Limits {
    /// For a restore that checks every byte before the store is used.
    pub fn thorough(self) -> Self {
        Self { eager_bytes: u64::MAX, listed_parts: usize::MAX, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advanced {
    /// Advance again without waiting.
    Partly,
    /// Every write up to here is in a fully stored backup, and no later one that is worth a backup had
    /// been made when it began. This is what the sequencer may be told.
    BackedUp(Timestamp),
    /// The last backup is no good. Advance again without waiting, to replace what is damaged.
    Found(Damage),
}

pub struct Writer {
    limits: Limits,
    /// The runs of the store's last backup. `None` when it is time for a listing.
    catalog: Option<Vec<StoredRun>>,
    uploads: Uploads,
    pub(crate) exemptions: retention::Exemptions,
    /// Those of the last backup's runs whose parts are known to be sound, which saves looking for each.
    sound_runs: Vec<RunHead>,
    under_way: Option<Attempt>,
    is_restoring: bool,
    /// The place of the part that the scrub read last, counted from one.
    checked: usize,
    /// Since the last tidying: how many backups there have been, and the size of the parts that they gave up.
    untidied: (usize, u64),
    /// A twin may be restoring from one of them.
    pub(crate) keeps_old_backups: bool,
    /// The backup that is under way needs the log after this.
    pub(crate) ceiling: Timestamp,
    /// How far the anchor covers the log. Each catalog records it, for the replica's next start.
    pub(crate) anchor: Timestamp,
    /// It stays set if an upload fails.
    pub(crate) is_uploading: bool,
    /// Those that it has stored for the last backup.
    vouchers: Vec<Voucher>,
    /// The last backup for which it has stored all that were due. Whoever adds keys after that vouches for it.
    vouched: Option<Name>,
    /// The catalogs that it knows to be the replica's own, each with the latest keys under which it counts.
    /// The store's label has their names too.
    own_catalogs: Vec<(Name, u32)>,
}

/// One backup in the making.
struct Attempt {
    view: View,
    /// The tables that it has yet to store, last first.
    due: Vec<Table>,
}

impl Writer {
    /// A writer serves one store, from one opening of it until it is closed.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            catalog: None,
            uploads: Uploads::default(),
            exemptions: Default::default(),
            sound_runs: Vec::new(),
            under_way: None,
            is_restoring: false,
            checked: 0,
            untidied: (usize::MAX, 0),
            keeps_old_backups: false,
            ceiling: Timestamp::ZERO,
            anchor: Timestamp::ZERO,
            is_uploading: false,
            vouchers: Vec::new(),
            vouched: None,
            own_catalogs: Vec::new(),
        }
    }

    /// Syncs the store if a backup is to begin, and moves a few tables at most. A store that is being
    /// restored is completed first. Its owner may go on writing meanwhile.
    pub async fn advance(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
    ) -> Result<Advanced, BackupError> {
        if self.under_way.is_none() && !std::mem::take(&mut self.is_restoring) {
            store.sync()?;
        }
        let advanced = self.try_to_advance(backup_store, store).await;
        match &advanced {
            Ok(Advanced::Found(damage)) => self.note(backup_store, damage),
            Ok(_) => {}
            Err(error) => {
                self.note_failure(backup_store, error);
                self.forget();
            }
        }
        self.is_uploading &= advanced.is_err();
        advanced
    }

    /// Those of the last backup, or if it has yet to read that, those of the store.
    pub(crate) fn runs_in_use(
        &self,
        backup_store: &BackupStore,
        store: &LsmStore,
    ) -> Vec<StoredRun> {
        let unlisted = |run: &Arc<Run>| {
            let (list, locations) =
                (PartList::Inline(Vec::new()), Locations::new(backup_store.replica, &[]));
            StoredRun::new(backup_store, Run::clone(run), list, &locations)
        };
        let local = || store.synced().runs().iter().map(unlisted).collect();
        self.catalog.clone().unwrap_or_else(local)
    }

    /// For after an upload has failed, as it does for want of room. It deletes what is needless, and makes
    /// as sure of the last backup as a turn without changes would. Returns its name and its ceiling.
    pub(crate) async fn fall_back(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        archived_through: Timestamp,
    ) -> Result<Option<(Name, Timestamp)>, BackupError> {
        self.remove_orphans(backup_store, store).await?;
        let Some(tip) = progress::tip(store)? else { return Ok(None) };
        if tip.replica != backup_store.replica {
            self.give_way_to(backup_store, store, tip, archived_through).await?;
            return Ok(None);
        }
        let mut checked = self.look(backup_store, store, Some(tip)).await?;
        let is_sound = self.catalog.as_ref().is_some_and(|runs| self.can_restore(runs));
        let stands = is_sound
            && tip.key_epoch == backup_store.key_epoch
            && progress::tip(store)?.is_some()
            && !self.lacks_voucher(backup_store, store, tip).await?;
        if checked.is_ok() && stands {
            checked = self.scrub(backup_store, store, tip).await?;
        }
        if let Err(damage) = checked {
            self.note(backup_store, &damage);
            return Ok(None);
        }
        Ok(if stands { Some((tip, backup_store.needs(&tip).await?.ceiling)) } else { None })
    }

    /// An earlier writer may have ended between its uploads and their catalog. Those parts cannot be used,
    /// and hold the room that their tables need.
    async fn remove_orphans(
        &self,
        backup_store: &BackupStore,
        store: &LsmStore,
    ) -> Result<(), BackupError> {
        backup_store.check().await?;
        let (listing, local) =
            (backup_store.list().await?, hashes_in(backup_store, &store.synced()));
        backup_store.check_label().await?;
        let own = listing.parts.keys().filter(|it| it.replica == backup_store.replica);
        let is_usable = |it: PartName| !backup_store.has_unique_names() || self.uploads.knows(it);
        let unused = own.filter(|it| local.contains(&it.hash) && !is_usable(**it));
        retention::remove_orphans(backup_store, &listing, unused.copied().collect()).await
    }

    /// A replica that has restored its twin's backup `origin` has no room for a first one of its own. So it
    /// deletes those from before the restore, for whose sake the twin has stopped keeping the log.
    async fn give_way_to(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        origin: Name,
        archived_through: Timestamp,
    ) -> Result<(), BackupError> {
        backup_store.check().await?;
        let listing = backup_store.list().await?;
        let of = |replica| {
            listing.catalogs.iter().map(|it| it.0).filter(move |it| it.replica == replica)
        };
        // One that is beyond the archive would be given up if the sequencers lost their disks.
        let lasting = of(origin.replica).filter(|it| it.offset <= archived_through);
        let lasting = lasting.filter(|it| *it == origin || !backup_store.doubts(it));
        let replaced_through = lasting.map(|it| it.rank().min(origin.rank())).max();
        let is_needless = |it: Name| Some(it.rank()) <= replaced_through;
        if self.keeps_old_backups || !of(backup_store.replica).all(is_needless) {
            return Ok(());
        }
        let wanted = self.uploads.keep_only(&hashes_in(backup_store, &store.synced()));
        for name in of(backup_store.replica) {
            backup_store.remove(&backup_store.path(name.to_path())).await?;
        }
        retention::remove_leftovers(backup_store, &listing, &self.exemptions).await?;
        Ok(retention::remove_parts(backup_store, &listing, &wanted).await?)
    }

    /// The next backup then stores the part again, or does without it.
    fn note(&mut self, backup_store: &BackupStore, damage: &Damage) {
        let (Damage::Missing(path) | Damage::Altered(path)) = damage else { return };
        self.doubt(backup_store.part_at(path));
    }

    /// No backup is promised on a part that cannot be read, so the next one stores that table again.
    pub(crate) fn note_failure(&mut self, backup_store: &BackupStore, error: &BackupError) {
        if let BackupError::Unreadable(unreadable) = error {
            self.doubt(backup_store.part_at(unreadable.path.as_ref()));
        }
    }

    fn doubt(&mut self, part: Option<PartName>) {
        let Some(part) = part else { return };
        self.uploads.doubt(part);
        self.sound_runs.clear();
    }

    /// Takes the place of [`Self::advance`] while the object store cannot even be opened.
    pub fn wait(&mut self, store: &LsmStore) -> Result<(), StoreError> {
        self.forget();
        store.sync()
    }

    /// The object store that comes back may not be the one that went away. And one that is full takes no
    /// backup until it has been tidied, so that cannot wait for more backups.
    fn forget(&mut self) {
        (self.catalog, self.under_way, self.untidied.0) = (None, None, usize::MAX);
        self.vouchers.clear();
    }

    async fn try_to_advance(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
    ) -> Result<Advanced, BackupError> {
        let tip = progress::tip(store)?;
        if let Some(origin) = tip.filter(|_| !store.is_whole()) {
            let fetched = restore::download(backup_store, store, origin, self.limits).await?;
            backup_store.or_store_damaged(fetched).await?;
            self.is_restoring = !store.is_whole();
            return Ok(Advanced::Partly);
        }
        // A twin may delete its backups at any time, so nothing is built on one of those.
        let own = |tip: Option<Name>| tip.filter(|tip| tip.replica == backup_store.replica);
        let mut tip = own(tip);
        // One that the store was restored from, and has not adopted, may have been a forgery.
        if self.own_catalogs.is_empty() {
            let made = progress::all_made(&store.label()).into_iter();
            self.own_catalogs.extend(made.map(|it| (it, it.key_epoch)));
        }
        let mut attempt = self.under_way.take();
        if attempt.is_none() {
            if let Err(damage) = self.look(backup_store, store, tip).await? {
                return Ok(Advanced::Found(damage));
            }
            tip = own(progress::tip(store)?);
            // The store may by now be past a rotation that this backup store lacks, so the next one stores it.
            self.under_way = self.plan(backup_store, store.synced(), tip)?;
            if self.under_way.is_some() {
                return Ok(Advanced::Partly);
            }
        }
        if let Some(Attempt { view, due }) = &mut attempt {
            self.is_uploading = true;
            if !due.is_empty() {
                if let Err(damage) = self.uploads.store_some(backup_store, view, due).await? {
                    backup_store.check().await?;
                    return Ok(Advanced::Found(damage));
                }
                self.under_way = attempt;
                return Ok(Advanced::Partly);
            }
            match self.store_catalog(backup_store, store, view, tip).await? {
                Ok(stored) => tip = Some(stored),
                Err(damage) => {
                    self.forget();
                    return Ok(Advanced::Found(damage));
                }
            }
        }
        let Some(tip) = tip else { return Ok(Advanced::BackedUp(Timestamp::ZERO)) };
        self.is_uploading = true;
        if progress::last_made(&store.label()) == Some(tip) {
            self.vouch(backup_store, tip).await?;
        }
        self.vouch_for_earlier(backup_store).await?;
        self.is_uploading = false;
        let scrubbed = self.scrub(backup_store, store, tip).await?;
        if scrubbed.is_err() {
            // Whatever took one object may have taken others.
            self.take_stock(backup_store, &backup_store.list().await?);
        }
        Ok(scrubbed.map_or_else(Advanced::Found, |()| Advanced::BackedUp(tip.offset)))
    }

    /// Lets the backup be restored after a rotation that this replica does not live to read.
    async fn vouch(&mut self, backup_store: &BackupStore, tip: Name) -> Result<(), BackupError> {
        let vouchers = backup_store.vouchers_for(&tip);
        for voucher in vouchers.iter().filter(|it| !self.vouchers.contains(it)) {
            backup_store.touch(&backup_store.path(voucher.to_path())).await?;
        }
        (self.vouchers, self.vouched) = (vouchers, Some(tip));
        Ok(())
    }

    /// Whether it has made this backup as a seed was added, and has had no room for the voucher since.
    async fn lacks_voucher(
        &self,
        backup_store: &BackupStore,
        store: &LsmStore,
        tip: Name,
    ) -> Result<bool, BackupError> {
        let is_open = self.vouched != Some(tip) && progress::last_made(&store.label()) == Some(tip);
        let due = if is_open { backup_store.vouchers_for(&tip) } else { Vec::new() };
        if due.is_empty() {
            return Ok(false);
        }
        let stored = backup_store.list_without_parts().await?.vouchers;
        Ok(due.iter().any(|it| !stored.contains(it)))
    }

    /// Lets its backups from before a rotation be restored after it. It needs one if the history that has
    /// the later ones is abandoned, and the rotation is made again.
    async fn vouch_for_earlier(&mut self, backup_store: &BackupStore) -> Result<(), BackupError> {
        let is_due = |it: &(Name, u32)| it.1 < backup_store.key_epoch;
        if self.own_catalogs.len() > MOST_REMEMBERED || self.own_catalogs.iter().any(is_due) {
            let listed = backup_store.catalogs().await?;
            self.own_catalogs.retain(|it| listed.contains(&it.0));
        }
        for own in self.own_catalogs.iter_mut().filter(|it| is_due(it)) {
            backup_store
                .touch(&backup_store.path(backup_store.voucher_for(&own.0).to_path()))
                .await?;
            own.1 = backup_store.key_epoch;
        }
        Ok(())
    }

    /// Makes sure of the last backup before the next is built on it, and deletes what that has replaced.
    async fn look(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        tip: Option<Name>,
    ) -> Result<Result<(), Damage>, BackupError> {
        let mut lost_through = Timestamp::ZERO;
        if let Some(tip) = tip {
            match if_readable(backup_store.read(&backup_store.path(tip.to_path()), None).await)? {
                Some(Ok(_)) => {}
                Some(Err(_missing)) => (self.catalog, lost_through) = (None, tip.offset),
                None => self.catalog = None,
            }
        }
        // A backup that is gone may betray an older copy of the store.
        backup_store.check_against(lost_through, progress::reach(&store.synced())?).await?;
        if self.catalog.is_none()
            && let Err(damage) = self.survey(backup_store, store, tip).await?
        {
            return Ok(Err(damage));
        }
        // The survey may have found that it has been superseded.
        let tip = progress::tip(store)?.and(tip);
        let (Some(tip), Some(runs)) = (tip, &self.catalog) else { return Ok(Ok(())) };
        let ((backups, given_up), bytes) = (self.untidied, retention::bytes(runs));
        let listings = parts_of(runs).count().div_ceil(self.limits.listed_parts).max(1);
        let is_due = backups >= BACKUPS_PER_TIDYING * listings
            || self.exemptions.have_lapsed()
            || retention::has_shrunk(bytes + given_up, bytes, self.limits);
        if is_due && !self.keeps_old_backups && self.can_restore(runs) {
            let (local, listing) = (store.synced(), backup_store.list().await?);
            let is_there = |part| backup_store.find(&listing, self.uploads.best_copy(part));
            let found = parts_of(runs).try_for_each(is_there);
            if let Err(damage) = found {
                self.take_stock(backup_store, &listing);
                backup_store.check().await?;
                return Ok(Err(damage));
            }
            let mut wanted = hashes_in(backup_store, &local);
            wanted.extend(parts_of(runs).map(|it| it.name.hash));
            let mut wanted = self.uploads.keep_only(&wanted);
            wanted.extend(parts_of(runs).map(|it| it.name));
            self.own_catalogs.retain(|own| listing.catalogs.iter().any(|it| it.0 == own.0));
            let exemptions = &mut self.exemptions;
            retention::tidy(backup_store, &listing, tip, runs, wanted, exemptions, self.limits)
                .await?;
            self.untidied = (0, 0);
        }
        Ok(Ok(()))
    }

    async fn survey(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        tip: Option<Name>,
    ) -> Result<Result<(), Damage>, BackupError> {
        // Also before a first backup, which must not be stored beside one of another version.
        let listing = backup_store.list().await?;
        self.take_stock(backup_store, &listing);
        let mut own = Vec::from_iter(listing.catalogs.iter().map(|(name, _)| *name));
        own.retain(|it| it.replica == backup_store.replica);
        let read = match tip {
            Some(tip) => read_tip(backup_store, store, tip, &[]).await?,
            None => Ok(Vec::new()),
        };
        // An old disk may name a backup whose parts have been found damaged since.
        let is_newest =
            read.is_ok() && tip.is_some_and(|tip| own.iter().all(|it| it.rank() <= tip.rank()));
        if !is_newest {
            self.uploads.may_repeat |= !own.is_empty() || !store.label().is_empty();
            self.inherit_from_newest(backup_store, &listing, own.clone()).await?;
        }
        let (runs, mut found) = match read {
            Ok(runs) => (runs, Ok(())),
            // An old disk may name a backup that its replica has since tidied away.
            Err(_) if tip.is_some_and(|tip| tip.is_superseded_in(&own)) => (Vec::new(), Ok(())),
            Err(damage) => (Vec::new(), Err(damage)),
        };
        for part in parts_of(&runs) {
            let part = self.uploads.best_copy(part);
            let is_there = backup_store.find(&listing, part);
            if is_there.is_ok() && is_newest {
                self.uploads.inherit(part.name, true);
            }
            found = found.and(is_there);
        }
        self.catalog = Some(runs);
        Ok(found)
    }

    /// Takes note of the parts of the newest of these catalogs that opens, so that their tables need no upload.
    async fn inherit_from_newest(
        &mut self,
        backup_store: &BackupStore,
        listing: &Listing,
        mut names: Vec<Name>,
    ) -> Result<(), BackupError> {
        names.sort_by_key(Name::rank);
        for name in names.iter().rev().take(MOST_TRIED_AS_NEWEST) {
            if let Some(Ok(runs)) = if_readable(backup_store.get(name, &[]).await)? {
                let listed =
                    parts_of(&runs).filter(|part| backup_store.find(listing, *part).is_ok());
                listed.for_each(|part| self.uploads.inherit(part.name, false));
                break;
            }
        }
        Ok(())
    }

    /// No part is sound that the listing lacks, or that the last backup needs at another size.
    fn take_stock(&mut self, backup_store: &BackupStore, listing: &Listing) {
        self.sound_runs.clear();
        self.uploads.forget_unlisted(listing);
        for part in parts_of(self.catalog.iter().flatten()) {
            let part = self.uploads.best_copy(part);
            if matches!(backup_store.find(listing, part), Err(Damage::Altered(_))) {
                self.uploads.doubt(part.name);
            }
        }
        // An upload would only write the same name again.
        if !backup_store.has_unique_names() {
            let same = listing.parts.keys().filter(|it| **it == backup_store.new_part(it.hash));
            same.for_each(|name| self.uploads.inherit(*name, false));
            let mut own = listing.parts.keys().filter(|it| it.replica == backup_store.replica);
            self.uploads.may_repeat |= own.any(|it| it.spare_of().is_some());
        }
    }

    /// `None` if no backup is due.
    fn plan(
        &self,
        backup_store: &BackupStore,
        view: View,
        tip: Option<Name>,
    ) -> Result<Option<Attempt>, StoreError> {
        let catalog = self.catalog.as_deref().unwrap_or_default();
        let local_bytes = view.runs().iter().map(|run| run.bytes()).sum();
        let is_due = progress::last_change(&view)? > tip.map_or(Timestamp::ZERO, |tip| tip.offset)
            // A catalog under the new keys vouches for the parts under the old.
            || tip.is_some_and(|tip| tip.key_epoch < backup_store.key_epoch)
            || !catalog.iter().all(|run| self.is_sound(run))
            || retention::has_shrunk(retention::bytes(catalog), local_bytes, self.limits);
        if !is_due {
            return Ok(None);
        }
        let (mut due, mut merged) = (Vec::new(), Vec::new());
        for run in view.runs().iter().rev().filter(|run| !self.is_stored(backup_store, run)) {
            let unstored =
                run.files().filter(|it| self.uploads.sound(backup_store.hash_of(it)).is_none());
            match self.stand_in(backup_store, run) {
                None => due.extend(unstored.cloned()),
                Some(old) => {
                    let is_worth_storing = old.len() >= MANY_RUNS
                        || run.bytes() >= self.limits.merged_bytes
                        || retention::bytes(old)
                            > run.bytes() + run.bytes() / 4 + self.limits.spare_bytes;
                    merged.extend(unstored.filter(|_| is_worth_storing));
                }
            }
        }
        let mut budget = self.limits.merged_bytes + 2 * due.iter().map(Table::bytes).sum::<u64>();
        let is_allowed = |table: &&Table| {
            let left = budget;
            budget = budget.saturating_sub(table.bytes());
            left > 0
        };
        due.extend(merged.into_iter().take_while(is_allowed).cloned());
        Ok(Some(Attempt { view, due }))
    }

    /// The runs of the last backup that hold the same writes as `run`, if they are sound.
    fn stand_in(&self, backup_store: &BackupStore, run: &Run) -> Option<&[StoredRun]> {
        let catalog = self.catalog.as_deref()?;
        let first = catalog.iter().position(|old| old.run.from == run.from)?;
        let last = catalog.iter().position(|old| old.run.to == run.to)?;
        catalog
            .get(first..=last)
            .filter(|old| old.iter().all(|it| self.is_stored(backup_store, &it.run)))
    }

    /// Whether each of its files has a sound part.
    fn is_stored(&self, backup_store: &BackupStore, run: &Run) -> bool {
        self.sound_runs.contains(&run.head())
            || run.files().all(|table| self.uploads.sound(backup_store.hash_of(table)).is_some())
    }

    /// Whether the very parts that a run of the last backup names are sound.
    fn is_sound(&self, stored: &StoredRun) -> bool {
        self.sound_runs.contains(&stored.run.head())
            || stored.parts().all(|part| self.uploads.sound(part.name.hash) == Some(part.name))
    }

    /// Whether each part of the last backup is sound, or has a copy that is.
    fn can_restore(&self, runs: &[StoredRun]) -> bool {
        let doubtful = runs.iter().filter(|it| !self.sound_runs.contains(&it.run.head()));
        parts_of(doubtful).all(|part| self.uploads.sound(part.name.hash).is_some())
    }

    /// Lists the parts of a run that [is stored](Self::is_stored), in an index if it is long.
    async fn list_parts(
        &mut self,
        backup_store: &BackupStore,
        run: Run,
    ) -> Result<Result<StoredRun, Damage>, BackupError> {
        let (head, mut before) = (run.head(), self.catalog.iter().flatten());
        if let Some(same) = before.find(|it| it.run.head() == head && self.is_sound(it)) {
            return Ok(Ok(same.clone()));
        }
        let part_of =
            |table| self.uploads.sound(backup_store.hash_of(table)).expect("the run is stored");
        let names = Vec::from_iter(run.files().map(part_of).filter(|it| it.suffix.is_some()));
        let locations = Locations::new(backup_store.replica, &names);
        // An index without a suffix would pass for a part of format 4, which has none.
        let list = if names.len() <= MOST_LISTED_INLINE || !backup_store.has_unique_names() {
            PartList::Inline(names)
        } else {
            let index = postcard::to_stdvec(&names).expect("a name is plain data");
            let bytes = index.len() as u64;
            let contents = (backup_store.hash_of_index(&index), Contents::Index { bytes });
            match self.uploads.store(backup_store, contents, || Ok(index)).await? {
                Ok(name) => PartList::Index { name, bytes },
                Err(damage) => return Ok(backup_store.check().await.map(|_| Err(damage))?),
            }
        };
        Ok(Ok(StoredRun::new(backup_store, run, list, &locations)))
    }

    async fn store_catalog(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        view: &View,
        last: Option<Name>,
    ) -> Result<Result<Name, Damage>, BackupError> {
        let mut runs = Vec::new();
        for run in view.runs() {
            let stored = if self.is_stored(backup_store, run) {
                vec![Run::clone(run)]
            } else {
                let old =
                    self.stand_in(backup_store, run).expect("the plan has stored all the others");
                old.iter().map(|it| it.run.clone()).collect()
            };
            for run in stored {
                match self.list_parts(backup_store, run).await? {
                    Ok(stored) => runs.push(stored),
                    Err(damage) => return Ok(Err(damage)),
                }
            }
        }
        let before = self.catalog.as_deref().unwrap_or_default();
        let files_only_in = |one, other| {
            let parts = parts_of(retention::without(one, other));
            BTreeMap::from_iter(parts.map(|it| (it.name, it.bytes())))
        };
        let (old, new) = (files_only_in(before, &runs), files_only_in(&runs, before));
        let given_up =
            old.iter().filter(|(part, _)| !new.contains_key(part)).map(|it| it.1).sum::<u64>();
        let new = new.into_keys().filter(|part| !old.contains_key(part)).map(PartName::to_path);
        let needed = new.chain(last.map(Name::to_path)).collect();
        // A node that has just started has none yet, but needs no more of the log than the backup that
        // its store was last at, which may be a twin's.
        let ceiling = match progress::tip(store)?.filter(|_| self.ceiling == Timestamp::ZERO) {
            Some(origin) => backup_store.needs(&origin).await?.ceiling,
            None => self.ceiling,
        };
        let offset = progress::reach(view)?;
        let mut earlier = Vec::from_iter(self.own_catalogs.iter().map(|it| it.0));
        let outdated = earlier.iter().take_while(|it| it.offset < self.anchor).count();
        let catalog = Catalog {
            needs: Needs { ceiling: ceiling.min(offset), anchor: self.anchor },
            runs: runs.iter().map(StoredRun::entry).collect(),
            earlier: earlier[outdated.saturating_sub(NAMED_BEFORE_THE_ANCHOR)..].to_vec(),
            nonce: backup_store.nonce(),
        };
        let tip = match backup_store.put(offset, &catalog, needed).await? {
            Ok(tip) => tip,
            Err(damage) => return Ok(Err(damage)),
        };
        self.own_catalogs.retain(|it| it.0 != tip);
        earlier.retain(|it| *it != tip);
        store.set_label(&progress::label_as_made(tip, &earlier))?;
        self.own_catalogs.push((tip, tip.key_epoch));
        self.untidied = (self.untidied.0.saturating_add(1), self.untidied.1 + given_up);
        self.sound_runs = runs.iter().map(|it| it.run.head()).collect();
        self.catalog = Some(runs);
        Ok(Ok(tip))
    }

    /// Reads back the catalog and the next of its parts, so that rot is met while the disk can mend it.
    async fn scrub(
        &mut self,
        backup_store: &BackupStore,
        store: &LsmStore,
        tip: Name,
    ) -> Result<Result<(), Damage>, BackupError> {
        let runs = self.catalog.clone().unwrap_or_default();
        if let Err(damage) = read_tip(backup_store, store, tip, &runs).await? {
            return Ok(Err(damage));
        }
        let count = parts_of(&runs).count();
        for _ in 0..CHECKED_AT_ONCE.min(count) {
            // Backwards, or a round would never end while each backup adds more parts than this reads.
            self.checked = if self.checked > 1 { count.min(self.checked - 1) } else { count };
            let part = parts_of(&runs).nth(self.checked - 1).expect("it is among those counted");
            let part = self.uploads.best_copy(part);
            if let Err(damage) = backup_store.get_part(part).await? {
                backup_store.check().await?;
                self.note(backup_store, &damage);
                if matches!(damage, Damage::Altered(_)) {
                    discard_altered(backup_store, &mut self.uploads, &store.synced(), part.name)
                        .await?;
                }
                return Ok(Err(damage));
            }
        }
        Ok(Ok(()))
    }
}

/// The runs of the store's last backup. If they cannot be had, the next backup is made without it.
async fn read_tip(
    backup_store: &BackupStore,
    store: &LsmStore,
    tip: Name,
    known: &[StoredRun],
) -> Result<Result<Vec<StoredRun>, Damage>, BackupError> {
    let runs = backup_store.get(&tip, known).await;
    if matches!(runs, Ok(Err(_)) | Err(BackupError::Unreadable(_))) {
        // A share that has just gone away is no reason to give up a backup.
        backup_store.check().await?;
        progress::give_up_tip(store)?;
    }
    runs
}

/// Deletes a part, or a listing after a restart would take it for sound. Its copy may need the room too.
///
/// Where the copy would have the same name, the deletion could land after it. The part is then written
/// over, unless the disk no longer has the table, or the object store answers and yet does not take it.
async fn discard_altered(
    backup_store: &BackupStore,
    uploads: &mut Uploads,
    view: &View,
    name: PartName,
) -> Result<(), BackupError> {
    let mut local = view.runs().iter().flat_map(|run| run.files());
    if !backup_store.has_unique_names()
        && let Some(table) = local.find(|it| backup_store.hash_of(it) == name.hash)
    {
        let (contents, file) = ((name.hash, Contents::Table(table)), view.file(table)?);
        if let Ok(Ok(_)) = uploads.store(backup_store, contents, || Ok(file)).await {
            return Ok(());
        }
        backup_store.check().await?;
    }
    Ok(backup_store.remove(&backup_store.path(name.to_path())).await?)
}

fn hashes_in(backup_store: &BackupStore, view: &View) -> BTreeSet<Hash> {
    view.runs()
        .iter()
        .flat_map(|run| run.files())
        .map(|table| backup_store.hash_of(table))
        .collect()
}
