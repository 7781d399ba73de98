//! Optimistic concurrency control: other threads draft parts of a transaction, and its owner adopts them in order.
//!
//! **Invariant:** a draft is adopted only if each of its reads would give the same answer in the transaction as it
//! then stands. It holds because a draft notes whose write it saw of each key, and the transaction notes who wrote
//! each key last. Both go by the keys' hashes, so a collision can only turn a sound draft away.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use crate::filter::hash;
use crate::overlay::Change;
use crate::{Measure, prefetch};

/// Whose write of a key is seen. Any other value is the number of a draft.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Writer(pub u32);

impl Writer {
    /// The key is as the snapshot has it.
    pub const NOBODY: Self = Self(u32::MAX);
    pub const OWNER: Self = Self(u32::MAX - 1);
}

/// What some work has read and written, over the transaction's snapshot and perhaps over earlier drafts.
pub struct Draft {
    pub(crate) writer: Writer,
    pub(crate) changes: Vec<Change>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) reads: Reads,
    pub(crate) earlier: Option<Arc<Self>>,
}

impl Draft {
    /// This draft, and then those that it lies over.
    pub fn lineage(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |it| it.earlier.as_deref())
    }

    /// Whether its work may have depended on that key's row as it was before the draft.
    pub fn may_have_read(&self, key: &[u8]) -> bool {
        let (hash, Reads { rows, comparisons, are_unchecked, .. }) = (hash(key), &self.reads);
        *are_unchecked
            || rows.iter().chain(comparisons.iter().map(|it| &it.seen)).any(|it| it.0 == hash)
    }

    /// Fetches what adopting it will read.
    pub fn prefetch(&self) {
        prefetch(&self.reads.rows[..]);
        prefetch(&self.reads.comparisons[..]);
        prefetch(&self.reads.keys[..]);
        prefetch(&self.changes[..]);
        prefetch(&self.bytes[..]);
    }

    /// The value that it gives a key, if it changes it.
    pub(crate) fn find(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        let change = self.changes.iter().find(|it| it.is_of(key, hash, &self.bytes))?;
        Some(change.value(&self.bytes))
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    pub rows: Vec<(u64, Writer)>,
    pub comparisons: Vec<Comparison>,
    /// The keys of those comparisons.
    pub keys: Vec<u8>,
    /// A scan cannot be validated, and nor can a row whose writes are deferred.
    pub are_unchecked: bool,
}

/// A call of [`Read::has_at_least`](crate::Read::has_at_least), and its answer.
pub(crate) struct Comparison {
    pub seen: (u64, Writer),
    pub key: Range<usize>,
    pub measure: Measure,
    pub least: u128,
    pub answer: bool,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{MemoryStore, Read, Store, Transaction};

    /// What it writes depends on what it reads.
    fn work(db: &mut Transaction, (kind, from, to): (u8, u8, u8)) {
        let value = match kind {
            0 => return db.delete(&[to]),
            1 => db.scan(vec![from]..vec![9]).count() as u8,
            2..5 => 3 * u8::from(!db.has_at_least(&[from], |it| Some(it[0].into()), 2).unwrap()),
            _ => db.get(&[from]).unwrap().map_or(1, |it| it[0] + 1),
        };
        db.put(&[to], &[value]);
    }

    #[test]
    fn a_deferred_table_is_read_where_it_is_written_and_spoils_a_draft_unless_it_is_read_early() {
        let store = MemoryStore::default();
        let [mut late, mut owner, mut helper] =
            [(); 3].map(|()| Transaction::new(store.snapshot()));
        let tables = crate::Tags::of(&[1]);
        late.put(&[1], b"whole");
        owner.expect_drafts();
        owner.defer(tables, Box::new(late));
        helper.defer(tables, store.snapshot());
        let mut is_adopted = |owner: &mut Transaction, read: fn(&Transaction)| {
            helper.begin_draft(None);
            read(&helper);
            owner.adopt(&helper.end_draft(0))
        };
        assert!(!is_adopted(&mut owner, |db| drop(db.get(&[1]))));
        assert!(is_adopted(&mut owner, |db| drop(db.get_early(&[1]))));
        owner.put_stand_in(&[1], b"part");
        assert!(!is_adopted(&mut owner, |db| drop(db.get_early(&[1]))));
        assert_eq!(owner.get(&[1]).unwrap().as_deref(), Some(&b"whole"[..]));
        assert_eq!(owner.get_early(&[1]).unwrap().as_deref(), Some(&b"part"[..]));
    }

    proptest! {
        #[test]
        fn adopting_drafts_gives_what_doing_their_work_in_order_would(
            steps in prop::collection::vec(((0..9u8, 0..4u8, 0..4u8), 0..30usize), 1..30),
        ) {
            let store = MemoryStore::default();
            let [mut serial, mut owner, mut helper] = [(); 3].map(|()| Transaction::new(store.snapshot()));
            owner.expect_drafts();
            let mut drafts = Vec::new();
            for (index, (step, earlier)) in (0..).zip(steps) {
                helper.begin_draft(drafts.get(earlier).cloned());
                work(&mut helper, step);
                let draft = Arc::new(helper.end_draft(index));
                if !owner.adopt(&draft) {
                    prop_assert!(index > 0 || step.0 == 1, "nothing has changed yet");
                    work(&mut owner, step);
                }
                drafts.push(draft);
                work(&mut serial, step);
                prop_assert!(owner.scan(vec![]..vec![9]).eq(serial.scan(vec![]..vec![9])));
            }
        }
    }
}
