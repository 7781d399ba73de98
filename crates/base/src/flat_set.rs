//! A flat set: a sorted vector, for the handful of parties or members that one trade has.
//!
//! A `BTreeSet` allocates a node for eleven entries, and a trade makes dozens of sets at each node.
//! This allocates nothing for up to four. It is ordered, compared and encoded as a `BTreeSet` is.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

type Inline<T> = [T; 4];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlatSet<T>(SmallVec<Inline<T>>);

impl<T: Ord> FlatSet<T> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn contains<Q: Ord>(&self, value: &Q) -> bool
    where
        T: Borrow<Q>,
    {
        self.0.binary_search_by(|it| it.borrow().cmp(value)).is_ok()
    }

    /// It returns whether the value is new. To add many, use [`Extend`].
    pub fn insert(&mut self, value: T) -> bool {
        self.0.binary_search(&value).map_err(|place| self.0.insert(place, value)).is_err()
    }

    pub fn remove(&mut self, value: &T) -> bool {
        self.0.binary_search(value).map(|place| self.0.remove(place)).is_ok()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        !self.iter().any(|it| other.contains(it))
    }

    fn restore_order(&mut self) {
        if !self.0.is_sorted_by(|one, next| one < next) {
            self.0.sort_unstable();
            self.0.dedup();
        }
    }
}

impl<T> Default for FlatSet<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T> Deref for FlatSet<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: Ord> Extend<T> for FlatSet<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, values: I) {
        values.into_iter().for_each(|value| {
            // Repeats would otherwise push a small set out to the heap.
            if self.0.spilled() || !self.0.contains(&value) {
                self.0.push(value);
            }
        });
        self.restore_order();
    }
}

impl<'a, T: Copy + Ord> Extend<&'a T> for FlatSet<T> {
    fn extend<I: IntoIterator<Item = &'a T>>(&mut self, values: I) {
        self.extend(values.into_iter().copied());
    }
}

impl<T: Ord> FromIterator<T> for FlatSet<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut set = Self::new();
        set.extend(values);
        set
    }
}

impl<T: Ord, const COUNT: usize> From<[T; COUNT]> for FlatSet<T> {
    fn from(values: [T; COUNT]) -> Self {
        Self::from_iter(values)
    }
}

impl<T> IntoIterator for FlatSet<T> {
    type Item = T;
    type IntoIter = smallvec::IntoIter<Inline<T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a FlatSet<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl<T: fmt::Debug> fmt::Debug for FlatSet<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self).finish()
    }
}

impl<T: Serialize> Serialize for FlatSet<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

/// Another member may send the values in any order, and more than once.
impl<'de, T: Deserialize<'de> + Ord> Deserialize<'de> for FlatSet<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut set = Self(SmallVec::deserialize(deserializer)?);
        set.restore_order();
        Ok(set)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use postcard::{from_bytes, to_stdvec};

    use super::*;

    #[test]
    fn any_list_makes_the_same_set_and_the_same_bytes_as_in_a_tree() {
        for number in 0..50_000u32 {
            let list = (number * 37).to_string().into_bytes();
            let (tree, mut inserted) = (BTreeSet::from_iter(list.clone()), FlatSet::new());
            assert_eq!(list.iter().filter(|it| inserted.insert(**it)).count(), tree.len());
            let decoded = from_bytes(&to_stdvec(&list).unwrap()).unwrap();
            for set in [inserted, decoded, FlatSet::from_iter(list)] {
                assert_eq!(to_stdvec(&set), to_stdvec(&tree));
            }
        }
    }

    #[test]
    fn a_length_that_the_bytes_do_not_bear_out_is_an_error() {
        assert!(from_bytes::<FlatSet<u64>>(&to_stdvec(&(1u64 << 50)).unwrap()).is_err());
    }
}
