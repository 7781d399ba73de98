//! A log-structured merge tree whose files are also its backup.
//!
//! Writes gather in memory. A sync turns them into a *run* of immutable *tables*, and merges keep the
//! runs few. There is no write-ahead file, since the sequencer's log is one.
//!
//! **Invariant:** after any crash the disk holds the store as of some sync, and at least as of the
//! last one that returned. It holds because a table is durable before a manifest names it, a manifest
//! is replaced in one step, and a table is removed only once a durable manifest does without it.
//!
//! **Why a restore takes no longer with age:** a store can begin as a manifest alone. It reads the
//! blocks that it needs from a [`Remote`], while its owner [installs](LsmStore::install) the tables.
//!
//! Nothing here has a clock or a thread. The owner calls [`LsmStore::maintain`].

mod block;
mod buffer;
mod checkpoints;
mod cursor;
mod discard;
mod files;
mod listing;
mod manifest;
mod merge;
mod patrol;
mod prefetch;
mod resident;
mod run;
mod table;
mod view;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use self::buffer::Buffer;
pub use self::checkpoints::Checkpoints;
use self::cursor::Cursor;
use self::files::{Absent, Cache, Files};
pub use self::files::{Remote, TableRange};
pub use self::listing::RunHead;
use self::manifest::Manifest;
use self::merge::Merge;
pub use self::patrol::Patrol;
use self::prefetch::Lookup;
use self::resident::FilterBuilder;
use self::run::RunWriter;
pub use self::run::{Mark, Run};
pub use self::table::Table;
pub use self::view::View;
use crate::{Change, Disk, Read, Store, StoreError};

const DOWNLOAD: &str = "download";
const LATEST_RUNS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A sync is due once writes take this much memory. At twice that, a write syncs by itself.
    pub buffer_bytes: usize,
    /// Indexes and filters count against it too. A busy store may use a multiple of it for [more](Self::filter_bytes).
    pub cache_bytes: usize,
    pub table_bytes: usize,
    pub block_bytes: usize,
    /// How many runs of one size are merged into one. At least two.
    pub fan_in: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            buffer_bytes: 24 << 20,
            cache_bytes: 48 << 20,
            table_bytes: 4 << 20,
            block_bytes: 4 << 10,
            fan_in: 8,
        }
    }
}

impl Limits {
    /// For the large filters that stay in memory, at two bytes a key. Beyond it, some reads take longer.
    fn filter_bytes(&self) -> usize {
        8 * self.cache_bytes
    }

    /// A series of this size gets tables of its own.
    fn series_bytes(&self) -> usize {
        self.table_bytes / 16
    }
}

pub struct LsmStore {
    limits: Limits,
    files: Arc<Files>,
    view: Mutex<Arc<View>>,
    /// Held by whoever changes the view's fresh buffers.
    writing: Mutex<()>,
    syncing: Mutex<()>,
    /// Held by whoever changes the manifest.
    retired: Mutex<VecDeque<Retired>>,
    merging: Mutex<Merging>,
    filtering: Mutex<Option<FilterBuilder>>,
}

/// What one merge or discarding replaced. A reader may still have the runs.
struct Retired {
    runs: Vec<Weak<Run>>,
    needless_serials: Vec<u64>,
}

#[derive(Default)]
struct Merging {
    merges: Vec<Merge>,
    /// The start of the run from which rows are being [discarded](LsmStore::discard).
    trimmed: Weak<Mark>,
}

impl Merging {
    fn has(&self, run: &Run) -> bool {
        self.merges.iter().any(|merge| merge.has(run))
            || self.trimmed.upgrade().is_some_and(|from| *from == run.from)
    }
}

impl LsmStore {
    /// Creates the store if the disk has none, and removes what a crash has left over.
    pub fn open(
        disk: Arc<dyn Disk>,
        limits: Limits,
        remote: Option<Arc<dyn Remote>>,
    ) -> Result<Self, StoreError> {
        let listing = disk.list()?;
        let is_table = |name: &&String| name.ends_with(".table");
        if !listing.keys().any(|name| name == manifest::NAME || is_table(&name)) {
            Manifest::empty().write(&*disk)?;
        }
        let store = Self::load(disk.clone(), limits, remote)?;
        // The last owner may have died before the manifest that was just read was durable.
        disk.sync()?;
        let named =
            BTreeSet::from_iter(store.view().manifest.files().map(|it| files::name(it.serial)));
        for name in listing.keys().filter(is_table).filter(|name| !named.contains(*name)) {
            disk.remove(name)?;
        }
        Ok(store)
    }

    /// The store as of its last sync, which another process may have open. It changes nothing.
    pub fn inspect(disk: Arc<dyn Disk>) -> Result<View, StoreError> {
        let view = Self::load(disk.clone(), Limits::default(), None)?.synced();
        // A disk that keeps its files open then has them all.
        for table in view.manifest.tables().filter(|it| !view.files.is_absent(it)) {
            disk.read(&files::name(table.serial), 0..0)?;
        }
        Ok(view)
    }

    /// The label of a store that another process may have open. It changes nothing.
    pub fn label_on(disk: Arc<dyn Disk>) -> Result<Vec<u8>, StoreError> {
        Ok(Self::load(disk, Limits::default(), None)?.label())
    }

    /// Makes a store of these runs on an empty disk, without any of their tables.
    pub fn create_from(disk: Arc<dyn Disk>, runs: &[Run], label: &[u8]) -> Result<(), StoreError> {
        let files = Files::new(disk);
        // Runs from different moments of another store's life may have used one number twice.
        let renumber = |table: &Table| Table {
            serial: files.next_serial.fetch_add(1, Relaxed),
            ..table.clone()
        };
        let adopt = |run: &Run| {
            let tables = run.tables.iter().map(renumber).collect();
            Run::new(&files, &Limits::default(), (run.from, run.to), tables).map(Arc::new)
        };
        let runs = runs.iter().map(adopt).collect::<Result<_, _>>()?;
        Manifest { runs, is_partial: true, label: label.into() }.write(&*files.disk)
    }

    fn load(
        disk: Arc<dyn Disk>,
        limits: Limits,
        remote: Option<Arc<dyn Remote>>,
    ) -> Result<Self, StoreError> {
        let listing = disk.list()?;
        let lost = |name: &str| StoreError::Damaged(format!("{name} is missing or cut short"));
        let bytes = listing.get(manifest::NAME).ok_or_else(|| lost(manifest::NAME))?;
        let (manifest, mut absent) = (Manifest::read(&*disk, *bytes)?, BTreeSet::new());
        for table in manifest.tables() {
            let name = files::name(table.serial);
            match listing.get(&name) {
                None if manifest.is_partial => _ = absent.insert(table.serial),
                found if found == Some(&table.bytes()) => {}
                _ => return Err(lost(&name)),
            }
        }
        let files = Arc::new(Files {
            disk,
            remote,
            origin: manifest.label.clone(),
            next_serial: manifest.files().map(|it| it.serial + 1).max().unwrap_or(0).into(),
            // A block that the cache loses would have to come from the backup again.
            cache: Cache::new(limits.cache_bytes * if absent.is_empty() { 1 } else { 2 }),
            absent: Absent::new(&absent),
        });
        let (manifest, syncing, fresh) = (manifest.into(), Vec::new(), Vec::new());
        let view = View { files: files.clone(), manifest, syncing, fresh, fills_cache: true };
        Ok(Self {
            limits,
            files,
            view: Arc::new(view).into(),
            writing: Mutex::default(),
            syncing: Mutex::default(),
            retired: Mutex::default(),
            merging: Mutex::default(),
            filtering: Mutex::default(),
        })
    }

    /// The store as of its last sync, which is its runs alone. Its scans push nothing out of the cache.
    pub fn synced(&self) -> View {
        View {
            syncing: Vec::new(),
            fresh: Vec::new(),
            fills_cache: false,
            ..View::clone(&self.view())
        }
    }

    /// Whether every table is on the disk.
    pub fn is_whole(&self) -> bool {
        self.files.absent.is_empty()
    }

    /// Some of the latest writes: those of the last two runs that are on the disk.
    pub fn latest(&self) -> View {
        let mut view = self.synced();
        let on_disk = |run: &Arc<Run>| {
            let tables = run.tables.iter().filter(|table| !self.files.is_absent(table));
            Arc::new(Run {
                tables: tables.cloned().collect(),
                filters: Arc::default(),
                ..Run::clone(run)
            })
        };
        let runs = &mut Arc::make_mut(&mut view.manifest).runs;
        *runs = runs[runs.len().saturating_sub(LATEST_RUNS)..].iter().map(on_disk).collect();
        view
    }

    /// Fetches in parallel whatever reading these keys would need of the backup.
    pub fn prefetch(&self, keys: &[Vec<u8>]) -> Result<(), StoreError> {
        let lookups = Vec::from_iter(keys.iter().map(|key| Lookup::of_row(key)));
        self.files.prefetch(self.view().runs(), &lookups)
    }

    /// The next tables to install. Those are the newest, but a table whose keys all begin with the same
    /// one of the bytes of `later` comes after the others, in the order of those bytes. Of the
    /// [latest](Self::latest) writes, only those under the last of the bytes are put off.
    pub fn absent(&self, later: &[u8], most: usize) -> Vec<Table> {
        let view = self.view();
        let rank = |table: &Table, age| {
            let first = table.first_key.first().filter(|it| table.last_key.first() == Some(it))?;
            let rank = later.iter().position(|it| it == first)?;
            (age >= LATEST_RUNS || rank + 1 == later.len()).then_some(rank)
        };
        let of_rank = |wanted| {
            view.runs().iter().rev().enumerate().flat_map(move |(age, run)| {
                run.tables.iter().rev().filter(move |table| rank(table, age) == wanted)
            })
        };
        let ranked = [None].into_iter().chain((0..later.len()).map(Some)).flat_map(of_rank);
        ranked.filter(|table| self.files.is_absent(table)).take(most).cloned().collect()
    }

    /// A few bytes of the owner's, which describe this disk and are in no run.
    pub fn label(&self) -> Vec<u8> {
        self.view().manifest.label.clone()
    }

    /// It is durable when this returns.
    pub fn set_label(&self, label: &[u8]) -> Result<(), StoreError> {
        self.commit(|manifest| manifest.label = label.into(), None)
    }

    /// `file` is an absent table's, and [intact](Table::is_intact).
    pub fn install(&self, table: &Table, file: &[u8]) -> Result<(), StoreError> {
        self.files.disk.write(DOWNLOAD, file)?;
        self.files.disk.sync()?;
        self.files.disk.rename(DOWNLOAD, &files::name(table.serial))?;
        // Once the store is whole, its backup may be deleted.
        self.files.disk.sync()?;
        self.files.absent.remove(table.serial);
        if self.is_whole() {
            self.files.cache.reset(self.limits.cache_bytes);
        }
        Ok(())
    }

    /// Does a bounded piece of syncing, merging or tidying. Returns whether there may be more to do.
    pub fn maintain(&self) -> Result<bool, StoreError> {
        if self.buffered_bytes() >= self.limits.buffer_bytes {
            self.sync()?;
        }
        self.remove_needless_tables()?;
        Ok(self.filter_a_step()? | self.merge_a_step()?)
    }

    fn filter_a_step(&self) -> Result<bool, StoreError> {
        let (mut filtering, files) = (self.filtering.lock(), &*self.files);
        if filtering.is_none() {
            *filtering =
                FilterBuilder::next(self.view().runs(), files, self.limits.filter_bytes())?;
        }
        let Some(builder) = filtering.take() else { return Ok(false) };
        *filtering = builder.step(files)?;
        Ok(true)
    }

    fn merge_a_step(&self) -> Result<bool, StoreError> {
        let merging = &mut *self.merging.lock();
        // A discarding may end at any moment. Its claim must outlast a list that still has its old run.
        let _claim = merging.trimmed.upgrade();
        let (manifest, files) = (self.view().manifest.clone(), &*self.files);
        let (runs, is_whole) = (&manifest.runs, self.is_whole());
        let is_busy = |run: &Run| {
            merging.has(run) || (!is_whole && run.tables.iter().any(|it| files.is_absent(it)))
        };
        let is_bloated = merge::is_bloated(runs, self.limits.fan_in);
        let due = match is_bloated && !runs.iter().any(|run| is_busy(run)) {
            true => Some(0..runs.len()),
            false => merge::due(runs, self.limits.fan_in, is_busy),
        };
        let merges = &mut merging.merges;
        if let Some(due) = due {
            merges.push(Merge::new(files, &runs[due])?);
        }
        let Some(smallest) = (0..merges.len()).min_by_key(|it| merges[*it].bytes) else {
            return Ok(false);
        };
        // A merge that fails is dropped, since it may have lost a row on the way.
        let mut merge = merges.remove(smallest);
        match merge.step(files, &self.limits)? {
            None => merges.push(merge),
            Some(run) => self.replace(&merge.inputs, run)?,
        }
        Ok(true)
    }

    fn replace(&self, inputs: &[Arc<Run>], run: Run) -> Result<(), StoreError> {
        let kept = BTreeSet::from_iter(run.tables.iter().map(|table| table.serial));
        let serials = inputs.iter().flat_map(|input| input.files()).map(|table| table.serial);
        let needless_serials = serials.filter(|serial| !kept.contains(serial)).collect();
        let retired =
            Retired { runs: inputs.iter().map(Arc::downgrade).collect(), needless_serials };
        let change = |manifest: &mut Manifest| {
            let first = manifest.runs.iter().position(|it| it.from == run.from);
            let first = first.expect("only a merge removes its inputs");
            manifest.runs.splice(first..first + inputs.len(), [run.into()]);
        };
        self.commit(change, Some(retired))
    }

    /// Removes the files that neither the store nor a reader has any more, and writes nothing.
    ///
    /// In order, since a table that one merge made needless may also be in a run that an earlier retired.
    pub fn remove_needless_tables(&self) -> Result<(), StoreError> {
        let is_unread = |it: &Retired| it.runs.iter().all(|run| run.strong_count() == 0);
        loop {
            let mut queue = self.retired.lock();
            let due = queue.front().is_some_and(is_unread).then(|| queue.pop_front());
            drop(queue);
            let Some(retired) = due.flatten() else { return Ok(()) };
            for serial in retired.needless_serials {
                self.files.disk.remove(&files::name(serial))?;
            }
        }
    }

    fn commit(
        &self,
        change: impl FnOnce(&mut Manifest),
        retired: Option<Retired>,
    ) -> Result<(), StoreError> {
        let mut queue = self.retired.lock();
        let mut manifest = Manifest::clone(&self.view().manifest);
        change(&mut manifest);
        manifest.is_partial = !self.is_whole();
        manifest.write(&*self.files.disk)?;
        self.change_view(|view| view.manifest = manifest.into());
        queue.extend(retired);
        Ok(())
    }

    fn buffered_bytes(&self) -> usize {
        self.view().buffers().map(|buffer| buffer.weight()).sum()
    }

    fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    fn change_view(&self, change: impl FnOnce(&mut View)) {
        let mut view = self.view.lock();
        let mut changed = View::clone(&view);
        change(&mut changed);
        let old = std::mem::replace(&mut *view, changed.into());
        // Its buffers are freed outside the lock.
        drop(view);
        drop(old);
    }
}

impl Store for LsmStore {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(View::clone(&self.view()))
    }

    fn uncached_snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(View { fills_cache: false, ..View::clone(&self.view()) })
    }

    fn write_sorted(&self, changes: &[Change]) -> Result<(), StoreError> {
        if self.buffered_bytes() >= 2 * self.limits.buffer_bytes {
            self.sync()?;
        }
        if changes.is_empty() {
            return Ok(());
        }
        let _writing = self.writing.lock();
        let (mut fresh, mut newest) = (self.view().fresh.clone(), Buffer::new(changes));
        // Each buffer is over twice the next, so there are few to search. Large ones are left alone.
        let most = self.limits.buffer_bytes / 8;
        while let Some(older) = fresh.pop_if(|it| it.weight() <= most.min(2 * newest.weight())) {
            newest = Buffer::merge(&older, &newest);
        }
        fresh.push(newest.into());
        self.change_view(|view| view.fresh = fresh);
        Ok(())
    }

    fn sync(&self) -> Result<(), StoreError> {
        let (_syncing, files) = (self.syncing.lock(), &*self.files);
        let writing = self.writing.lock();
        self.change_view(|view| view.syncing.append(&mut view.fresh));
        drop(writing);
        let buffers = self.view().syncing.clone();
        if buffers.is_empty() {
            return Ok(());
        }
        let mut cursor = Cursor::seek(files, &[], buffers.iter(), &[], false)?;
        let mut writer = RunWriter::default();
        while let Some((key, value)) = cursor.change(files)? {
            writer.push(files, &self.limits, key, value)?;
            cursor.advance(files)?;
        }
        let tables = writer.finish(files, &self.limits)?;
        // Only a sync changes where the last run ends.
        let from = self.view().runs().last().map(|run| run.to).unwrap_or_default();
        let run = Run::new(files, &self.limits, (from, from.after(&tables)), tables)?;
        self.commit(|manifest| manifest.runs.push(run.into()), None)?;
        self.change_view(|view| view.syncing.clear());
        Ok(())
    }
}
