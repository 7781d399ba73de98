//! The tags that a stretch of the log holds.

use std::collections::{HashMap, VecDeque};

use stream::{DedupKey, MemberId, ONCE_WINDOW, Timestamp};

use crate::entry::Tagged;

/// A window holds some hundred thousand tags, and one table of them would stop the log while it grew.
const SHARDS: usize = 64;

pub struct DedupKeys {
    /// Never iterated. Members choose the keys, so the hash is a keyed one.
    latest: [HashMap<(MemberId, DedupKey), Timestamp>; SHARDS],
    oldest_first: VecDeque<Tagged>,
}

impl Default for DedupKeys {
    fn default() -> Self {
        Self { latest: std::array::from_fn(|_| HashMap::new()), oldest_first: VecDeque::new() }
    }
}

fn shard(tagged: Tagged) -> usize {
    usize::from(tagged.tag.0[0]) % SHARDS
}

impl DedupKeys {
    pub fn insert(&mut self, tagged: Tagged) {
        self.latest[shard(tagged)].insert((tagged.sender, tagged.tag), tagged.timestamp);
        self.oldest_first.push_back(tagged);
    }

    /// Whether sequencing `candidate` would put its tag in one window twice.
    pub fn forbids(&self, candidate: Tagged) -> bool {
        let latest = self.latest[shard(candidate)].get(&(candidate.sender, candidate.tag));
        latest.is_some_and(|latest| candidate.timestamp <= latest.plus(ONCE_WINDOW))
    }

    pub fn forget_through(&mut self, time: Timestamp) {
        while let Some(&old) = self.oldest_first.front().filter(|old| old.timestamp <= time) {
            self.oldest_first.pop_front();
            let latest = &mut self.latest[shard(old)];
            if let Some(later) = latest.remove(&(old.sender, old.tag)).filter(|it| *it > time) {
                latest.insert((old.sender, old.tag), later);
            }
        }
    }

    pub fn through(&self, time: Timestamp) -> Vec<Tagged> {
        self.oldest_first.iter().copied().take_while(|tagged| tagged.timestamp <= time).collect()
    }
}
