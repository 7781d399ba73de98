//! The tags that a stretch of the log holds.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use stream::{ONCE_WINDOW, Timestamp};

use crate::entry::Tagged;

/// A window holds a million tags or more, and one table of them would stop the log while it grew.
const SHARDS: usize = 64;

/// A queue of the tags, with a hash index whose entries take four bytes. The index of a whole window
/// then fits in the processor's cache, and a tag that is absent is seldom compared with any other.
pub struct DedupKeys {
    /// Each tag is there with its hash.
    oldest_first: VecDeque<(Tagged, u64)>,
    /// The serial number of the oldest. Serial numbers wrap around.
    first: u32,
    /// It holds serial numbers, and is never iterated.
    index: [HashTable<u32>; SHARDS],
    /// Members choose the tags, so the hash is a keyed one.
    hasher: RandomState,
}

impl Default for DedupKeys {
    fn default() -> Self {
        let index = std::array::from_fn(|_| HashTable::new());
        Self { oldest_first: VecDeque::new(), first: 0, index, hasher: RandomState::new() }
    }
}

/// The tables use the lowest bits of a hash, and the highest.
fn shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

impl DedupKeys {
    fn hash(&self, tagged: Tagged) -> u64 {
        self.hasher.hash_one((u128::from_le_bytes(tagged.tag.0), tagged.sender))
    }

    pub fn insert(&mut self, tagged: Tagged) {
        let hash = self.hash(tagged);
        let serial = self.first.wrapping_add(self.oldest_first.len() as u32);
        self.oldest_first.push_back((tagged, hash));
        let hash_of = |serial: &u32| self.oldest_first[serial.wrapping_sub(self.first) as usize].1;
        self.index[shard(hash)].insert_unique(hash, serial, hash_of);
    }

    /// Whether sequencing `candidate` would put its tag in one window twice.
    pub fn forbids(&self, candidate: Tagged) -> bool {
        let hash = self.hash(candidate);
        let is_rival = |serial: &u32| {
            let (earlier, _) = self.oldest_first[serial.wrapping_sub(self.first) as usize];
            (earlier.sender, earlier.tag) == (candidate.sender, candidate.tag)
                && candidate.timestamp <= earlier.timestamp.plus(ONCE_WINDOW)
        };
        self.index[shard(hash)].find(hash, is_rival).is_some()
    }

    pub fn forget_through(&mut self, time: Timestamp) {
        while let Some(&(_, hash)) = self.oldest_first.front().filter(|it| it.0.timestamp <= time) {
            self.oldest_first.pop_front();
            let entry = self.index[shard(hash)].find_entry(hash, |serial| *serial == self.first);
            entry.expect("each tag is in the index").remove();
            self.first = self.first.wrapping_add(1);
        }
    }

    pub fn through(&self, time: Timestamp) -> Vec<Tagged> {
        let tags = self.oldest_first.iter().map(|(tagged, _)| *tagged);
        tags.take_while(|tagged| tagged.timestamp <= time).collect()
    }
}

#[cfg(test)]
mod tests {
    use stream::{DedupKey, MemberId};

    use super::*;

    #[test]
    fn a_tag_forbids_its_senders_next_for_one_window_even_as_serial_numbers_wrap_around() {
        let mut keys = DedupKeys { first: u32::MAX - 500, ..DedupKeys::default() };
        let tagged = |number: u64, sender, timestamp| Tagged {
            timestamp,
            sender: MemberId(sender),
            tag: DedupKey(u128::from(number).to_le_bytes()),
        };
        (0..2_000).for_each(|number| keys.insert(tagged(number, 2, Timestamp(number))));
        keys.forget_through(Timestamp(999));
        for number in 0..2_000 {
            let last = Timestamp(number).plus(ONCE_WINDOW);
            assert_eq!(keys.forbids(tagged(number, 2, last)), number >= 1_000);
            assert!(!keys.forbids(tagged(number, 3, last)));
            assert!(!keys.forbids(tagged(number, 2, Timestamp(last.0 + 1))));
        }
    }
}
