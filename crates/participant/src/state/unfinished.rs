//! Batches that the core has decided, and whose [books](crate::core::trade::bookkeeper) have yet to be written.
//!
//! Such a batch is in two parts. The *early* one has all that a vote can depend on. The *late* one has the
//! [`LATE_TABLES`], and is made by the first thread that needs it, which then stages both.
//!
//! **Invariant:** the staged store has only whole batches, in order. A [`Latest`] reads as if all were staged. Both hold
//! because finishing a batch finishes the one before it first, and reading a late table finishes all.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use store::{Overlay, Read, Rows, ScanLimits, StoreError, Tags};

use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, CONTRACTS, FIRST_USES, HOLDERS, HOLDINGS, LATEST_UPDATES,
    PENDING_REQUESTS, UNDO, UPDATES,
};

/// Only the bookkeeper writes these. The early part has a stand-in for each holding that changes, with its amounts.
pub const LATE_TABLES: Tags = Tags::of(&[
    PENDING_REQUESTS.tag(),
    HOLDINGS.tag(),
    HOLDERS.tag(),
    FIRST_USES.tag(),
    CONTRACTS.tag(),
    UNDO.tag(),
    UPDATES.tag(),
    LATEST_UPDATES.tag(),
    CHANGES.tag(),
    CHANGE_COUNTS.tag(),
]);

type Late = Result<Arc<Overlay>, StoreError>;

pub struct Unfinished {
    early: Arc<Overlay>,
    late: OnceLock<Late>,
    work: Mutex<Option<Box<dyn FnOnce() -> Late + Send>>>,
}

impl Unfinished {
    pub(super) fn new(early: Arc<Overlay>, work: impl FnOnce() -> Late + Send + 'static) -> Self {
        Self { early, late: OnceLock::new(), work: Mutex::new(Some(Box::new(work))) }
    }

    /// It waits for a thread that has begun. After a failure, neither this batch nor any later one is ever staged.
    pub fn finish(&self) -> Result<&Overlay, StoreError> {
        let late = self.late.get_or_init(|| self.work.lock().take().expect("it runs once")());
        late.as_deref().map_err(StoreError::clone)
    }

    pub(super) fn is_staged(&self) -> bool {
        matches!(self.late.get(), Some(Ok(_)))
    }
}

/// The rows after the last batch that was decided.
pub(super) struct Latest {
    /// Oldest first. The staged rows may have some of these already.
    pub unfinished: Vec<Arc<Unfinished>>,
    pub staged: Box<dyn Read + Send + Sync>,
}

impl Latest {
    /// Oldest first.
    fn parts(&self, needs_late: bool) -> Result<Vec<&Overlay>, StoreError> {
        let mut parts = Vec::new();
        for batch in &self.unfinished {
            parts.push(&*batch.early);
            parts.extend(needs_late.then(|| batch.finish()).transpose()?);
        }
        Ok(parts)
    }
}

impl Read for Latest {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        if !LATE_TABLES.may_have(key) {
            return self.get_early(key);
        }
        Overlay::get(self.parts(true)?.into_iter().rev(), |key| self.staged.get(key), key)
    }

    fn get_early(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let parts = self.unfinished.iter().rev().map(|it| &*it.early);
        Overlay::get(parts, |key| self.staged.get(key), key)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        match self.parts(LATE_TABLES.meet(&keys)) {
            Ok(parts) => parts
                .into_iter()
                .fold(self.staged.scan(keys.clone()), |rows, part| part.scan_staged(rows, &keys)),
            Err(error) => Box::new([Err(error)].into_iter()),
        }
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        limits: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.staged.scan_limit(keys, limits)
    }
}
