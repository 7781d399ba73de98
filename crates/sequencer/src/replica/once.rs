//! The tags that a stretch of the log holds.

use std::collections::{BTreeMap, VecDeque};

use stream::{MemberId, ONCE_WINDOW, OnceTag, Timestamp};

use crate::entry::Tagged;

#[derive(Default)]
pub struct OnceTags {
    latest: BTreeMap<(MemberId, OnceTag), Timestamp>,
    oldest_first: VecDeque<Tagged>,
}

impl OnceTags {
    pub fn insert(&mut self, tagged: Tagged) {
        self.latest.insert((tagged.sender, tagged.tag), tagged.timestamp);
        self.oldest_first.push_back(tagged);
    }

    /// Whether sequencing `candidate` would put its tag in one window twice.
    pub fn forbids(&self, candidate: Tagged) -> bool {
        let latest = self.latest.get(&(candidate.sender, candidate.tag));
        latest.is_some_and(|latest| candidate.timestamp <= latest.plus(ONCE_WINDOW))
    }

    pub fn forget_through(&mut self, time: Timestamp) {
        while let Some(&old) = self.oldest_first.front().filter(|old| old.timestamp <= time) {
            self.oldest_first.pop_front();
            if self.latest.get(&(old.sender, old.tag)) == Some(&old.timestamp) {
                self.latest.remove(&(old.sender, old.tag));
            }
        }
    }

    pub fn through(&self, time: Timestamp) -> Vec<Tagged> {
        self.oldest_first.iter().copied().take_while(|tagged| tagged.timestamp <= time).collect()
    }
}
