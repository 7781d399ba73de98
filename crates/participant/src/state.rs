//! Where a participant's rows are: the latest in memory, and the rest on its disk.
//!
//! The log is the node's write-ahead log, so nothing waits for a flush. A crash loses what came
//! after the last sync of its disk, and the node reads that from the log again.
//!
//! **Invariant:** the rows and the registry that [`State::view`] gives agree. It holds because a
//! batch that changes the registry is never left [unfinished], and changes both under one lock.

pub(crate) mod alleged_books;
pub(crate) mod announcements;
pub(crate) mod book;
pub(crate) mod cache;
pub(crate) mod change_log;
pub(crate) mod change_rule;
pub(crate) mod changes;
pub(crate) mod collectors;
pub(crate) mod context;
pub(crate) mod contract_prefetch;
pub(crate) mod cut_deadlines;
pub(crate) mod dates;
pub(crate) mod directory;
pub(crate) mod earmarks;
pub(crate) mod head;
pub(crate) mod high_needs;
pub(crate) mod legacy;
pub(crate) mod openings;
pub(crate) mod pool;
pub(crate) mod rewind;
pub(crate) mod rivals;
pub mod schema;
pub(crate) mod scout;
pub(crate) mod second_role;
pub(crate) mod side_history;
pub(crate) mod small_map;
pub(crate) mod table;
pub(crate) mod unfinished;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use base::Bound;
use ledger::Offset;
use parking_lot::{Mutex, MutexGuard, RwLock};
use store::{Overlay, Read, StagedStore, Store, StoreError, progress};

use crate::Context;
use crate::state::directory::Backing;
use crate::state::schema::{
    CHANGES, CONTRACTS, INSTRUCTION_RECORDS, OFFER_CHANGES, OFFER_LINKS, OFFERS, POSITION,
    REFERENCES, TRADES, UNDO, UPDATES,
};
use crate::state::unfinished::{Latest, Unfinished};

/// Beyond this many, the core finishes the oldest batch itself.
const MAX_UNFINISHED: Bound = Bound::window(4, 1);

/// The first bytes of the keys of the tables that grow with every trade, with those that no vote reads
/// last. A restore fetches the small tables before them, since every vote reads those.
pub const GROWING_TABLES: &[u8] = &[
    schema::INSTRUCTIONS.tag(),
    schema::CONTRIBUTIONS.tag(),
    schema::ALLEGED_LEGS.tag(),
    TRADES.tag(),
    CONTRACTS.tag(),
    INSTRUCTION_RECORDS.tag(),
    OFFER_LINKS.tag(),
    REFERENCES.tag(),
    OFFERS.tag(),
    schema::OFFER_NOTES.tag(),
    CHANGES.tag(),
    schema::EARLIER_OFFER_CHANGES.tag(),
    OFFER_CHANGES.tag(),
    UNDO.tag(),
    UPDATES.tag(),
];

pub struct State {
    store: Arc<StagedStore>,
    /// It is there from when the core has opened the store.
    context: RwLock<Option<Arc<Context>>>,
    /// Oldest first. It is locked while a snapshot is taken, so no later batch is staged meanwhile.
    unfinished: Mutex<VecDeque<Arc<Unfinished>>>,
    shown: Arc<Mutex<Shown>>,
    changed_at: AtomicU64,
    pub scout: Arc<scout::Scout>,
}

/// What every [view](State::view) from now on has at the least. The core's own figures can be batches ahead of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shown {
    pub through: Offset,
    /// Every request up to here has its outcome in the next flush. A backup of that may let the log be
    /// pruned this far and no further, since a later request may yet need its votes read back.
    pub decided_through: Offset,
    /// Since the store was opened.
    pub accounts_opened: usize,
}

impl State {
    pub(crate) fn new(disk: Arc<dyn Store>) -> Self {
        Self {
            store: StagedStore::new(disk).into(),
            context: RwLock::default(),
            unfinished: Mutex::default(),
            shown: Arc::default(),
            changed_at: 0.into(),
            scout: Arc::default(),
        }
    }

    /// Leaves no more than that many batches unfinished.
    fn finish_all_but(&self, most: usize) -> Result<(), StoreError> {
        let due = self.unfinished.lock().iter().nth_back(most).cloned();
        due.map_or(Ok(()), |it| it.finish().map(drop))?;
        drop(self.still_unfinished());
        Ok(())
    }

    /// Call it before a batch, with whether that is to be [left unfinished](Self::stage_later).
    pub(crate) fn make_way(&self, is_left: bool) -> Result<(), StoreError> {
        self.finish_all_but(if is_left { MAX_UNFINISHED.get() - 1 } else { 0 })
    }

    fn still_unfinished(&self) -> MutexGuard<'_, VecDeque<Arc<Unfinished>>> {
        let mut unfinished = self.unfinished.lock();
        while unfinished.front().is_some_and(|it| it.is_staged()) {
            unfinished.pop_front();
        }
        unfinished
    }

    pub(crate) fn last_unfinished(&self) -> Option<Arc<Unfinished>> {
        self.still_unfinished().back().cloned()
    }

    /// For a batch that leaves the registry as it is. `late` must finish the batch before.
    pub(crate) fn stage_later(
        &self,
        (early, late): (Overlay, impl FnOnce() -> Result<Overlay, StoreError> + Send + 'static),
        context: &Context,
        through: Offset,
        decided_through: Offset,
    ) -> Arc<Unfinished> {
        self.changed_at.store(through.0, Ordering::Relaxed);
        self.set_context(context);
        let (early, store) = (Arc::new(early), self.store.clone());
        let (shown, accounts_opened) = (self.shown.clone(), context.accounts_opened);
        let batch = Arc::new(Unfinished::new(early.clone(), move || {
            let late = Arc::new(late()?);
            store.stage_shared([early, late.clone()]);
            *shown.lock() = Shown { through, decided_through, accounts_opened };
            Ok(late)
        }));
        self.unfinished.lock().push_back(batch.clone());
        batch
    }

    pub(crate) fn stage(
        &self,
        changes: Overlay,
        context: &Context,
        through: Offset,
        decided_through: Offset,
    ) {
        if changes.count() > 1 {
            self.changed_at.store(through.0, Ordering::Relaxed);
        }
        let mut published = self.context.write();
        self.store.stage(changes);
        *published = Some(context.clone().into());
        drop(published);
        let accounts_opened = context.accounts_opened;
        *self.shown.lock() = Shown { through, decided_through, accounts_opened };
    }

    /// For a store that has just been opened at this offset.
    pub(crate) fn begin(&self, context: &Context, through: Offset) {
        self.set_context(context);
        self.shown.lock().through = through;
    }

    pub fn shown(&self) -> Shown {
        *self.shown.lock()
    }

    /// The end of the last batch that changed more than the position, since the store was opened.
    pub fn changed_at(&self) -> Offset {
        Offset(self.changed_at.load(Ordering::Relaxed))
    }

    /// As of the last batch that was decided. A read may have to finish that.
    pub fn snapshot(&self) -> Box<dyn Read + Send + Sync> {
        let unfinished = self.still_unfinished();
        let staged = self.store.snapshot();
        if unfinished.is_empty() {
            return staged;
        }
        Box::new(Latest { unfinished: unfinished.iter().cloned().collect(), staged })
    }

    /// It does not keep the store open, since a context may outlive its node's reading of the log.
    pub(crate) fn backing(&self) -> Backing {
        let store = Arc::downgrade(&self.store);
        Backing::new(move || match store.upgrade() {
            Some(store) => Ok(store.snapshot()),
            None => Err(StoreError::Unavailable("it has been closed".into())),
        })
    }

    /// For a change to the context that leaves the registry as the last batch made it.
    pub(crate) fn set_context(&self, context: &Context) {
        *self.context.write() = Some(context.clone().into());
    }

    /// As of the last whole batch. To read rows by it, take a [view](Self::view).
    pub fn context(&self) -> Arc<Context> {
        self.context.read().clone().expect("the core sets it when it opens the store")
    }

    /// The rows and the context as of the last finished batch, which is what a [`LedgerSnapshot`](crate::LedgerSnapshot) needs.
    pub fn view(&self) -> (Box<dyn Read + Send>, Arc<Context>) {
        let context = self.context.read();
        (self.store.snapshot(), context.clone().expect("the core sets it when it opens the store"))
    }

    /// As of the last flush.
    pub(crate) fn flushed(&self) -> Box<dyn Read + Send> {
        self.store.flushed()
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.store.weight()
    }

    /// See [`StagedStore::layers_due`].
    pub fn layers_due(&self) -> usize {
        self.store.layers_due()
    }

    pub fn merge_layers(&self) {
        self.store.merge_layers();
    }

    /// One write to the store, which notes for the backups how far it reaches.
    pub fn flush(&self) -> Result<(), StoreError> {
        self.finish_all_but(0)?;
        self.store.flush(|changes, added| {
            let position = POSITION.among(changes, &()).expect("every batch stages it").1;
            // The mere passing of time is not worth a backup.
            if changes.len() == 1 {
                return progress::record_idle(added, position.offset.0);
            }
            // Without pages, no rewind passes this flush. Whoever needs a row that cannot be read deals with that.
            let context = self.context();
            if context.is_live()
                && let Ok(pages) =
                    rewind::pages(&*self.flushed(), changes, position, !context.is_revised())
            {
                added.extend(pages);
            }
            progress::record(added, position.offset.0);
        })
    }
}
