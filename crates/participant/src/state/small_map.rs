//! A flat map: a sorted vector, for the handful of accounts or resources that one trade has.
//!
//! A B-tree would allocate a node for eleven entries each time, and bring far more code into a cold
//! cache. A trade has at most [`MAX_LEGS`](ledger::MAX_LEGS) legs, which bounds the cost of an insertion.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct SmallMap<K, V>(Vec<(K, V)>);

impl<K: Ord, V> SmallMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.place(key).ok().map(|place| &self.0[place].1)
    }

    pub fn or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let place = self.place(&key).unwrap_or_else(|place| {
            self.0.insert(place, (key, V::default()));
            place
        });
        &mut self.0[place].1
    }

    pub fn retain(&mut self, is_kept: impl Fn(&V) -> bool) {
        self.0.retain(|(_, value)| is_kept(value));
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.0.iter()
    }

    pub fn as_slice(&self) -> &[(K, V)] {
        &self.0
    }

    fn place(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(it, _)| it.cmp(key))
    }
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K, V> IntoIterator for SmallMap<K, V> {
    type Item = (K, V);
    type IntoIter = std::vec::IntoIter<(K, V)>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use commit::codec::encode;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_and_encodes_what_an_ordered_map_would(additions: Vec<(u8, u8)>, key: u8) {
            let (mut small, mut ordered) = (SmallMap::<_, u32>::default(), BTreeMap::<_, u32>::new());
            for (key, amount) in additions {
                *small.or_default(key) += u32::from(amount);
                *ordered.entry(key).or_default() += u32::from(amount);
            }
            prop_assert_eq!(small.get(&key), ordered.get(&key));
            prop_assert_eq!(encode(&small), encode(&ordered));
        }
    }
}
