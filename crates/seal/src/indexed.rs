//! An ordered map that is looked up by hash.
//!
//! A trade asks the directory about some hundred names over all of its recipients. On cold caches,
//! walking a tree for each cost more than the cryptography.

use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::hash::Hash;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// It is iterated, compared and encoded as the ordered map, so nothing can depend on a hash's order.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Indexed<K: Ord, V> {
    ordered: BTreeMap<K, V>,
    /// Built by the first look-up after any change. Only governance chooses the keys, so the hash
    /// need not withstand an attacker.
    #[serde(skip, default = "OnceLock::new")]
    index: OnceLock<FxHashMap<K, V>>,
    #[serde(skip)]
    longest: OnceLock<usize>,
}

impl<K: Clone + Hash + Ord, V: Clone> Indexed<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.index.get_or_init(|| self.ordered.clone().into_iter().collect()).get(key)
    }

    /// The greatest `length` of any key. It is remembered, so always give the same function.
    pub(crate) fn longest(&self, length: fn(&K) -> usize) -> usize {
        *self.longest.get_or_init(|| self.ordered.keys().map(length).max().unwrap_or(0))
    }
}

impl<K: Ord, V> Deref for Indexed<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.ordered
    }
}

impl<K: Ord, V> DerefMut for Indexed<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.index.take();
        self.longest.take();
        &mut self.ordered
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Indexed<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self {
            ordered: entries.into_iter().collect(),
            index: OnceLock::new(),
            longest: OnceLock::new(),
        }
    }
}

impl<'a, K: Ord, V> IntoIterator for &'a Indexed<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = btree_map::Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.ordered.iter()
    }
}

impl<K: Ord, V> Default for Indexed<K, V> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<K: Ord, V: PartialEq> PartialEq for Indexed<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.ordered == other.ordered
    }
}

impl<K: Ord, V: Eq> Eq for Indexed<K, V> {}

impl<K: Ord + fmt::Debug, V: fmt::Debug> fmt::Debug for Indexed<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ordered.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use commit::codec::encode;

    use super::*;

    #[test]
    fn a_look_up_sees_every_change_and_leaves_the_encoding_alone() {
        let mut map = Indexed::from_iter([(2, 20), (1, 10)]);
        assert_eq!(map.get(&2), Some(&20));
        map.remove(&2);
        map.insert(3, 30);
        assert_eq!([map.get(&2), map.get(&3)], [None, Some(&30)]);
        assert_eq!(encode(&map), encode(&BTreeMap::from([(1, 10), (3, 30)])));
    }
}
