//! The parties of a directory, or its instruments: an append-only table that is looked up by name or by number.
//!
//! **Invariant:** a section shows exactly the names whose numbers are below its count. An entry never
//! changes, so sections of different offsets can share one [`Source`], however far that has come since.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// How many names of its kind the directory had before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Number(pub u32);

/// Where a section finds the entries that it does not hold in memory.
pub trait Source<K, V>: Send + Sync {
    fn by_name(&self, name: &K) -> Option<(Number, V)>;
    fn by_number(&self, number: Number) -> Option<K>;
}

/// What must be known about all of a section's names, also by one who holds only some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub count: u32,
    /// The length of the longest name.
    pub longest: u32,
}

#[derive(Clone)]
pub struct Section<K, V> {
    extent: Extent,
    /// Before format 5, each reader numbered the names in its own way.
    has_shared_numbers: bool,
    held: Arc<Held<K, V>>,
    source: Option<Arc<dyn Source<K, V>>>,
}

#[derive(Clone)]
struct Held<K, V> {
    /// Only governance chooses the names, so the hash need not withstand an attacker.
    by_name: FxHashMap<K, (Number, V)>,
    by_number: BTreeMap<Number, K>,
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq> Section<K, V> {
    /// It holds nothing yet. Without a `source`, it knows only the entries that it is given to [hold](Self::hold).
    pub fn new(extent: Extent, source: Option<Arc<dyn Source<K, V>>>) -> Self {
        Self { extent, source, ..Self::default() }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    pub fn len(&self) -> usize {
        self.extent.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.extent.count == 0
    }

    /// Before format 5, the number means something only to this reader.
    #[inline]
    pub fn entry(&self, name: &K) -> Option<(Number, V)> {
        if let Some(entry) = self.held.by_name.get(name) {
            return Some(entry.clone());
        }
        self.source.as_ref()?.by_name(name).filter(|(number, _)| number.0 < self.extent.count)
    }

    /// The inverse of [`entry`](Self::entry).
    pub fn name_of_entry(&self, number: Number) -> Option<K> {
        if number.0 >= self.extent.count {
            return None;
        }
        let held = self.held.by_number.get(&number).cloned();
        held.or_else(|| self.source.as_ref()?.by_number(number))
    }

    #[inline]
    pub fn get(&self, name: &K) -> Option<V> {
        self.entry(name).map(|(_, value)| value)
    }

    pub fn contains(&self, name: &K) -> bool {
        self.entry(name).is_some()
    }

    /// Every node and client has the same number for a name. There is none before format 5.
    pub fn number(&self, name: &K) -> Option<Number> {
        self.entry(name).map(|(number, _)| number).filter(|_| self.has_shared_numbers)
    }

    /// The inverse of [`number`](Self::number).
    pub fn name(&self, number: Number) -> Option<K> {
        self.name_of_entry(number).filter(|_| self.has_shared_numbers)
    }

    pub fn has_shared_numbers(&self) -> bool {
        self.has_shared_numbers
    }

    /// Notes that its numbers are from before format 5.
    pub fn unshare_numbers(&mut self) {
        self.has_shared_numbers = false;
    }

    /// Numbers the names from before format 5 alphabetically, which every reader can do alike.
    pub(crate) fn share_numbers(&mut self) {
        if !self.has_shared_numbers {
            *self = BTreeMap::from_iter(self.iter()).into_iter().collect();
        }
    }

    /// Gives a new name the next number. A name that it has already is left as it is.
    pub fn insert(&mut self, name: K, value: V) {
        if !self.contains(&name) {
            self.hold(Number(self.extent.count), name, value);
        }
    }

    /// Keeps an entry in memory.
    pub fn hold(&mut self, number: Number, name: K, value: V) {
        let Extent { count, longest } = &mut self.extent;
        *count = number.0.saturating_add(1).max(*count);
        *longest = (name.as_ref().len() as u32).max(*longest);
        let held = Arc::make_mut(&mut self.held);
        held.by_number.insert(number, name.clone());
        held.by_name.insert(name, (number, value));
    }

    /// The entries in memory from `first` on, in the order of their numbers.
    pub fn held_from(&self, first: Number) -> impl Iterator<Item = (Number, &K, &V)> {
        let Held { by_name, by_number } = &*self.held;
        by_number.range(first..).map(|(number, name)| (*number, name, &by_name[name].1))
    }

    pub fn held_count(&self) -> usize {
        self.held.by_name.len()
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        self.extent.count = self.extent.count.max(other.extent.count);
        self.extent.longest = self.extent.longest.max(other.extent.longest);
        for (number, name, value) in other.held_from(Number(0)) {
            self.hold(number, name.clone(), value.clone());
        }
    }

    /// Frees the entries in memory. Its source must have them by now.
    pub fn release(&mut self) {
        self.held = Self::default().held;
    }

    /// Every entry that it can find, in the order of their numbers. With a source this costs two
    /// look-ups for each, so a node scans its rows instead.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        let first_held = self.held.by_number.keys().next().map_or(self.extent.count, |it| it.0);
        let sourced = self.source.iter().flat_map(move |source| {
            let names = (0..first_held).filter_map(|number| source.by_number(Number(number)));
            names.filter_map(|name| source.by_name(&name).map(|(_, value)| (name, value)))
        });
        sourced.chain(self.held_from(Number(0)).map(|(_, name, it)| (name.clone(), it.clone())))
    }

    pub fn names(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(name, _)| name)
    }
}

impl<K, V> Default for Section<K, V> {
    fn default() -> Self {
        let held = Held { by_name: FxHashMap::default(), by_number: BTreeMap::new() }.into();
        Self { extent: Extent::default(), has_shared_numbers: true, held, source: None }
    }
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq> Extend<(K, V)> for Section<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(name, value)| self.insert(name, value));
    }
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq> FromIterator<(K, V)>
    for Section<K, V>
{
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut section = Self::default();
        section.extend(entries);
        section
    }
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq> PartialEq for Section<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.extent == other.extent && self.iter().eq(other.iter())
    }
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + Eq> Eq for Section<K, V> {}

impl<K: fmt::Debug, V> fmt::Debug for Section<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Section").field(&self.extent).field(&self.held.by_number).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Words = Section<&'static str, u8>;

    impl Source<&'static str, u8> for Words {
        fn by_name(&self, name: &&'static str) -> Option<(Number, u8)> {
            self.entry(name)
        }

        fn by_number(&self, number: Number) -> Option<&'static str> {
            self.name(number)
        }
    }

    #[test]
    fn a_section_shows_no_name_that_its_source_has_gained_since() {
        let earlier = Words::from_iter([("m", 1)]);
        let later = Words::from_iter([("m", 1), ("a", 2)]);
        let section = Words::new(earlier.extent(), Some(Arc::new(later)));
        assert_eq!([section.get(&"m"), section.get(&"a")], [Some(1), None]);
        assert_eq!([0, 1].map(|it| section.name(Number(it))), [Some("m"), None]);
        assert_eq!(section, earlier);
    }

    #[test]
    fn readers_that_numbered_names_differently_agree_once_numbers_are_shared() {
        for names in [["m", "a"], ["a", "m"]] {
            let mut section = Words::from_iter(names.map(|name| (name, 0)));
            section.unshare_numbers();
            assert_eq!((section.number(&"m"), section.name(Number(0))), (None, None));
            section.share_numbers();
            assert_eq!(section.number(&"m"), Some(Number(1)));
        }
    }
}
