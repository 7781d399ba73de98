//! Changes that are not yet staged, and that their maker's reads already see.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use crate::draft::{Comparison, Reads, Writer, Writers};
use crate::overlay::hash;
use crate::{Draft, Measure, Overlay, Read, Rows, ScanLimits, StoreError, reaches};

pub struct Transaction<'a> {
    base: Box<dyn Read + Send + 'a>,
    changes: Overlay,
    /// It has these once it [expects drafts](Self::expect_drafts).
    writers: Option<Writers>,
    /// It has these while it makes a draft.
    reads: Option<RefCell<Reads>>,
    /// The draft over which it makes that one.
    earlier: Option<Arc<Draft>>,
}

type Found<'a> = Result<Option<Cow<'a, [u8]>>, StoreError>;

impl<'a> Transaction<'a> {
    pub fn new(base: Box<dyn Read + Send + 'a>) -> Self {
        Self { base, changes: Overlay::small(), writers: None, reads: None, earlier: None }
    }

    /// Makes room for about this many more changes.
    pub fn reserve(&mut self, changes: usize) {
        self.changes.reserve(changes, 160 * changes);
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.set(key, Some(value), false);
    }

    /// For a key that is known to have no row. If it is deleted before the next flush, the disk
    /// never hears of it.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) {
        assert!(!matches!(self.find(key, hash(key)).1, Ok(Some(_))), "there is such a row");
        self.set(key, Some(value), true);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.set(key, None, false);
    }

    pub fn into_changes(self) -> Overlay {
        self.changes
    }

    /// It forgets its changes, and notes its reads from here on. They see the `earlier` draft.
    pub fn begin_draft(&mut self, earlier: Option<Arc<Draft>>) {
        let reads = Reads { rows: Vec::with_capacity(24), ..Reads::default() };
        (self.changes, self.reads, self.earlier) =
            (Overlay::default(), Some(reads.into()), earlier);
        self.changes.reserve(7, 1024);
    }

    /// No two drafts for one transaction may have the same `number`.
    pub fn end_draft(&mut self, number: u32) -> Draft {
        let reads = self.reads.take().expect("a draft has begun").into_inner();
        Draft {
            number,
            changes: std::mem::take(&mut self.changes),
            reads,
            earlier: self.earlier.take(),
        }
    }

    /// Call it before the first write.
    pub fn expect_drafts(&mut self) {
        assert_eq!(self.changes.count(), 0, "every write must have its writer");
        self.writers = Some(Writers::with_capacity(self.changes.capacity()));
    }

    /// Makes the draft's writes, unless something that it has read has changed. The draft must have been
    /// made over the same snapshot.
    pub fn adopt(&mut self, Draft { number, changes, reads, .. }: &Draft) -> bool {
        let Some(writers) = &self.writers else { return false };
        let still_holds = |it: &Comparison| {
            writers.is_current(&it.seen)
                || self.has_at_least(&reads.keys[it.key.clone()], it.measure, it.least)
                    == Ok(it.answer)
        };
        let is_sound = !reads.has_scanned
            && reads.rows.iter().all(|it| writers.is_current(it))
            && reads.comparisons.iter().all(still_holds);
        if is_sound && let Some(writers) = &mut self.writers {
            changes.hashes().for_each(|hash| writers.note(hash, Writer::Draft(*number)));
            self.changes.absorb(changes);
        }
        is_sound
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>, is_new: bool) {
        let hash = hash(key);
        self.writers.iter_mut().for_each(|it| it.note(hash, Writer::Owner));
        self.changes.set(hash, key, value, is_new);
    }

    fn find(&self, key: &[u8], hash: u64) -> (Writer, Found<'_>) {
        let drafts = self.earlier.iter().flat_map(|it| it.lineage());
        let mut drafted =
            drafts.filter_map(|it| Some((Writer::Draft(it.number), it.changes.find(key, hash)?)));
        match self.changes.find(key, hash).map(|it| (Writer::Owner, it)).or_else(|| drafted.next())
        {
            Some((writer, value)) => (writer, Ok(value.map(Cow::Borrowed))),
            None => (Writer::Nobody, self.base.get(key)),
        }
    }
}

impl Read for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Found<'_> {
        let hash = hash(key);
        let (writer, row) = self.find(key, hash);
        if let Some(reads) = self.reads.as_ref().filter(|_| writer != Writer::Owner) {
            reads.borrow_mut().rows.push((hash, writer));
        }
        row
    }

    fn has_at_least(&self, key: &[u8], measure: Measure, least: u128) -> Result<bool, StoreError> {
        let hash = hash(key);
        let (writer, row) = self.find(key, hash);
        let answer = reaches(row?, measure, least)?;
        if let Some(reads) = self.reads.as_ref().filter(|_| writer != Writer::Owner) {
            let Reads { comparisons, keys, .. } = &mut *reads.borrow_mut();
            keys.extend_from_slice(key);
            let key = keys.len() - key.len()..keys.len();
            comparisons.push(Comparison { seen: (hash, writer), key, measure, least, answer });
        }
        Ok(answer)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        self.reads.iter().for_each(|it| it.borrow_mut().has_scanned = true);
        self.changes.scan(self.base.scan(keys.clone()), &keys)
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        limits: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.base.scan_limit(keys, limits)
    }
}
