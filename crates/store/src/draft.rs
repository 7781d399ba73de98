//! Optimistic concurrency control: other threads draft parts of a transaction, and its owner adopts them in order.
//!
//! **Invariant:** a draft is adopted only if each of its reads would give the same answer in the transaction as it
//! then stands. It holds because a draft notes whose write it saw of each key, and the transaction notes who wrote
//! each key last. Both go by the keys' hashes, so a collision can only turn a sound draft away.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;

use crate::{Measure, Overlay};

/// Whose write of a key is seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Writer {
    /// The key is as the snapshot has it.
    Nobody,
    Owner,
    Draft(u32),
}

/// What some work has read and written, over the transaction's snapshot and perhaps over earlier drafts.
pub struct Draft {
    pub(crate) number: u32,
    pub(crate) changes: Overlay,
    pub(crate) reads: Reads,
    pub(crate) earlier: Option<Arc<Self>>,
}

impl Draft {
    /// This draft, and then those that it lies over.
    pub fn lineage(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |it| it.earlier.as_deref())
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    pub rows: Vec<(u64, Writer)>,
    pub comparisons: Vec<Comparison>,
    /// The keys of those comparisons.
    pub keys: Vec<u8>,
    /// A scan cannot be validated.
    pub has_scanned: bool,
}

/// A call of [`Read::has_at_least`](crate::Read::has_at_least), and its answer.
pub(crate) struct Comparison {
    pub seen: (u64, Writer),
    pub key: Range<usize>,
    pub measure: Measure,
    pub least: u128,
    pub answer: bool,
}

/// Who has last written each key of a transaction.
#[derive(Default)]
pub(crate) struct Writers(HashTable<(u64, Writer)>);

impl Writers {
    pub fn with_capacity(keys: usize) -> Self {
        Self(HashTable::with_capacity(keys))
    }

    pub fn note(&mut self, hash: u64, writer: Writer) {
        self.0.entry(hash, |it| it.0 == hash, |it| it.0).insert((hash, writer));
    }

    pub fn is_current(&self, &(hash, seen): &(u64, Writer)) -> bool {
        seen == self.0.find(hash, |it| it.0 == hash).map_or(Writer::Nobody, |it| it.1)
    }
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
