//! Changes that are not yet staged, and that their maker's reads already see.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use crate::draft::{Comparison, Reads, Writer};
use crate::filter::hash;
use crate::{Draft, Measure, Overlay, Read, Rows, ScanLimits, StoreError, Tags, reaches};

pub struct Transaction<'a> {
    base: Box<dyn Read + Send + 'a>,
    changes: Overlay,
    /// Its own writes are signed once it [expects drafts](Self::expect_drafts).
    signature: Writer,
    /// The tables whose writes are [deferred](Self::defer), and where they are read.
    deferred: Option<(Tags, Box<dyn Read + Send + 'a>)>,
    /// It has these while it makes a draft.
    reads: Option<RefCell<Reads>>,
    /// The draft over which it makes that one.
    earlier: Option<Arc<Draft>>,
}

type Found<'a> = Result<Option<Cow<'a, [u8]>>, StoreError>;

impl<'a> Transaction<'a> {
    pub fn new(base: Box<dyn Read + Send + 'a>) -> Self {
        let (changes, signature) = (Overlay::small(), Writer::NOBODY);
        Self { base, changes, signature, deferred: None, reads: None, earlier: None }
    }

    /// Another transaction writes these tables, and will be laid over this one. `rows` has them as it will leave them.
    pub fn defer(&mut self, tables: Tags, rows: Box<dyn Read + Send + 'a>) {
        self.deferred = Some((tables, rows));
    }

    /// What an [early](Read::get_early) read finds in place of a row whose write is deferred.
    pub fn put_stand_in(&mut self, key: &[u8], value: &[u8]) {
        self.changes.set((hash(key), key), Some(value), false, self.signature);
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
        assert!(
            !matches!(self.find(key, hash(key), |base| base.get(key)).1, Ok(Some(_))),
            "there is such a row"
        );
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
        self.changes.clear();
        (self.reads, self.earlier) = (Some(reads.into()), earlier);
    }

    /// No two drafts for one transaction may have the same `number`.
    pub fn end_draft(&mut self, number: u32) -> Draft {
        let reads = self.reads.take().expect("a draft has begun").into_inner();
        let (changes, bytes) = self.changes.to_flat();
        self.changes.clear();
        Draft { writer: Writer(number), changes, bytes, reads, earlier: self.earlier.take() }
    }

    /// Call it before the first write.
    pub fn expect_drafts(&mut self) {
        assert_eq!(self.changes.count(), 0, "every write must have its writer");
        self.signature = Writer::OWNER;
    }

    /// Makes the draft's writes, unless something that it has read has changed. The draft must have been
    /// made over the same snapshot.
    pub fn adopt(&mut self, Draft { writer, changes, bytes, reads, .. }: &Draft) -> bool {
        let is_current = |&(hash, seen): &(u64, Writer)| self.changes.was_written_by(hash, seen);
        let still_holds = |it: &Comparison| {
            is_current(&it.seen)
                || self.has_at_least(&reads.keys[it.key.clone()], it.measure, it.least)
                    == Ok(it.answer)
        };
        let is_sound = self.signature == Writer::OWNER
            && !reads.are_unchecked
            && reads.rows.iter().all(is_current)
            && reads.comparisons.iter().all(still_holds);
        if is_sound {
            self.changes.absorb_flat(changes.iter(), bytes, *writer);
        }
        is_sound
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>, is_new: bool) {
        let is_own = self.deferred_rows(|it| it.may_have(key)).is_none() || self.reads.is_some();
        assert!(is_own, "a table has one writer");
        self.changes.set((hash(key), key), value, is_new, self.signature);
    }

    fn deferred_rows(&self, are_needed: impl Fn(&Tags) -> bool) -> Option<&dyn Read> {
        let (_, rows) = self.deferred.as_ref().filter(|(tables, _)| are_needed(tables))?;
        self.reads.iter().for_each(|it| it.borrow_mut().are_unchecked = true);
        Some(&**rows)
    }

    fn read<'s>(
        &'s self,
        key: &[u8],
        beneath: impl FnOnce(&'s dyn Read) -> Found<'s>,
    ) -> Found<'s> {
        let hash = hash(key);
        let (writer, row) = self.find(key, hash, beneath);
        if let Some(reads) = self.reads.as_ref().filter(|_| writer != Writer::OWNER) {
            reads.borrow_mut().rows.push((hash, writer));
        }
        row
    }

    fn find<'s>(
        &'s self,
        key: &[u8],
        hash: u64,
        beneath: impl FnOnce(&'s dyn Read) -> Found<'s>,
    ) -> (Writer, Found<'s>) {
        let drafts = self.earlier.iter().flat_map(|it| it.lineage());
        let mut drafted = drafts.filter_map(|it| Some((it.writer, it.find(key, hash)?)));
        match self.changes.find(key, hash).map(|it| (Writer::OWNER, it)).or_else(|| drafted.next())
        {
            Some((writer, value)) => (writer, Ok(value.map(Cow::Borrowed))),
            None => (Writer::NOBODY, beneath(&*self.base)),
        }
    }
}

impl Read for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Found<'_> {
        match self.deferred_rows(|it| it.may_have(key)) {
            Some(rows) => rows.get(key),
            None => self.read(key, |base| base.get(key)),
        }
    }

    fn get_early(&self, key: &[u8]) -> Found<'_> {
        self.read(key, |base| base.get_early(key))
    }

    fn has_at_least(&self, key: &[u8], measure: Measure, least: u128) -> Result<bool, StoreError> {
        let hash = hash(key);
        let (writer, row) = self.find(key, hash, |base| base.get_early(key));
        let answer = reaches(row?, measure, least)?;
        if let Some(reads) = self.reads.as_ref().filter(|_| writer != Writer::OWNER) {
            let Reads { comparisons, keys, .. } = &mut *reads.borrow_mut();
            keys.extend_from_slice(key);
            let key = keys.len() - key.len()..keys.len();
            comparisons.push(Comparison { seen: (hash, writer), key, measure, least, answer });
        }
        Ok(answer)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        if let Some(rows) = self.deferred_rows(|it| it.may_have(&keys.start)) {
            return rows.scan(keys);
        }
        self.reads.iter().for_each(|it| it.borrow_mut().are_unchecked = true);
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
