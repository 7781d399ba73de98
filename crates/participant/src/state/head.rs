//! A priority queue on the disk, whose least keys are cached in memory.
//!
//! **Invariant:** every key of the table that is less than `rest_from` is in memory, unless it was
//! [taken](Head::take). So the least key is the same however many are cached, and most calls read nothing.
//! That needs keys which sort as their bytes do, and every scan checks that they have.

use std::collections::BTreeSet;

use base::Bound;
use store::StoreError;

pub struct Head<K, const CACHED: usize> {
    keys: BTreeSet<K>,
    /// `None` if the table has no more.
    rest_from: Option<K>,
}

impl<K: Ord, const CACHED: usize> Head<K, CACHED> {
    const ROOM: Bound = Bound::cache(CACHED, 1);

    /// `least` is the table's least key, if it has any.
    pub fn new(least: Option<K>) -> Self {
        Self { keys: BTreeSet::new(), rest_from: least }
    }

    /// The table has this key.
    pub fn insert(&mut self, key: K) {
        if self.rest_from.as_ref().is_none_or(|rest| key < *rest) {
            self.keys.insert(key);
            if self.keys.len() > Self::ROOM.get() {
                self.rest_from = self.keys.pop_last();
            }
        }
    }

    pub fn remove(&mut self, key: &K) {
        if self.rest_from.as_ref().is_none_or(|rest| key < rest) {
            self.keys.remove(key);
        }
    }

    /// `scan` gives the table's keys from one on.
    pub fn first<I: Iterator<Item = Result<K, StoreError>>>(
        &mut self,
        scan: impl FnOnce(K) -> I,
    ) -> Result<Option<&K>, StoreError> {
        if let Some(from) = self.rest_from.take_if(|_| self.keys.is_empty()) {
            for key in scan(from).take(Self::ROOM.get() + 1) {
                let key = key?;
                assert!(self.keys.last() < Some(&key), "keys sort in memory as on the disk");
                self.insert(key);
            }
        }
        Ok(self.keys.first())
    }

    /// No key of the table is less. It reads nothing.
    pub fn lower_bound(&self) -> Option<&K> {
        self.keys.first().or(self.rest_from.as_ref())
    }

    /// No key is less, but for the one that [`Self::first`] has just given. It reads nothing.
    pub fn second_bound(&self) -> Option<&K> {
        self.keys.iter().nth(1).or(self.rest_from.as_ref())
    }

    /// Gives the keys from this one on again, even those that were taken.
    pub fn rewind(&mut self, from: K) {
        let least = self.keys.pop_first().or(self.rest_from.take());
        *self = Self::new(least.into_iter().chain([from]).min());
    }

    /// Takes all the keys that are less than this one.
    pub fn skip_to(&mut self, key: K) {
        self.keys = self.keys.split_off(&key);
        self.rest_from = self.rest_from.take().map(|rest| rest.max(key));
    }

    /// Passes over the key that [`Self::first`] has just given, although the table keeps it.
    pub fn take(&mut self) -> Option<K> {
        self.keys.pop_first()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    #[should_panic(expected = "as on the disk")]
    fn keys_that_the_disk_gives_in_another_order_are_not_passed_over_in_silence() {
        let _ = Head::<u8, 2>::new(Some(0)).first(|_| [3, 2, 1].map(Ok).into_iter());
    }

    proptest! {
        #[test]
        fn the_first_key_is_the_tables_least_however_few_are_cached(
            steps in prop::collection::vec((0..16u8, any::<bool>()), 0..100),
        ) {
            let (mut table, mut head) = (BTreeSet::new(), Head::<u8, 2>::new(None));
            for (key, is_added) in steps {
                if is_added {
                    table.insert(key);
                    head.insert(key);
                } else {
                    table.remove(&key);
                    head.remove(&key);
                }
                let first = head.first(|from| table.range(from..).copied().map(Ok));
                prop_assert_eq!(first, Ok(table.first()));
                prop_assert!(head.keys.len() <= 2);
            }
        }
    }
}
