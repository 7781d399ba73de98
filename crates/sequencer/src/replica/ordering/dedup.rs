//! The tags that a stretch of the log holds.
//!
//! A window has a million tags or more, so what counts is how often memory is read that is not in a cache. They are in a queue,
//! which hash chains index as they do the window of an LZ77 compressor. A chain ends where it leaves the queue, so forgetting
//! a tag touches no index. Adding one touches one bucket, and so does looking for one that is absent.
//!
//! Nothing is rebuilt as the load rises. A larger index takes the new tags, and the smaller one stays until its own have left.

mod chunks;

use std::hash::{BuildHasher, RandomState};

use chunks::Chunks;
use stream::{DedupKey, MemberId, ONCE_WINDOW, Timestamp};

use crate::entry::Tagged;

const FEWEST_BUCKETS: usize = 1 << 9;
const GROWTH: usize = 8;
const MOST_BUCKETS: usize = 1 << 21;

struct Link {
    timestamp: Timestamp,
    sender: MemberId,
    tag: DedupKey,
    /// How many places before it the previous one of its bucket is, or zero if there is none.
    distance: u32,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// A serial number. One that has come round again leads into another chain, where nothing matches.
    newest: u32,
    /// Each tag in the chain has set one bit.
    filter: u32,
}

pub struct DedupKeys {
    oldest_first: Chunks<Link>,
    /// The serial number of the oldest. Serial numbers wrap around.
    first: u32,
    buckets: Vec<Bucket>,
    /// Oldest first, each with the number of tags that the queue still has from before it was outgrown.
    outgrown: Vec<(Vec<Bucket>, usize)>,
    /// Members choose the tags, so the hash is a secret one of a strongly universal family: pair-multiply-shift.
    key: [u128; 4],
}

impl Default for DedupKeys {
    fn default() -> Self {
        let random = RandomState::new();
        let half = |word: usize, half: u8| u128::from(random.hash_one((word, half)));
        let key = std::array::from_fn(|word| half(word, 0) << 64 | half(word, 1));
        let buckets = vec![Bucket::default(); FEWEST_BUCKETS];
        Self { oldest_first: Chunks::new(), first: 1, buckets, outgrown: Vec::new(), key }
    }
}

impl DedupKeys {
    /// A tag's bucket in an index of any size, and its bit of the filter there.
    fn locate(&self, sender: MemberId, tag: DedupKey) -> (usize, u32) {
        let ([a, b, c, d], tag) = (self.key, u128::from_le_bytes(tag.0));
        let pair = a.wrapping_add(tag >> 64).wrapping_mul(b.wrapping_add((tag as u64).into()));
        let hash = pair.wrapping_add(c.wrapping_mul(sender.0.into())).wrapping_add(d);
        ((hash >> 91) as usize, 1 << (hash >> 123))
    }

    fn push(&mut self, Tagged { timestamp, sender, tag }: Tagged) {
        let ((index, bit), place) = (self.locate(sender, tag), self.oldest_first.len());
        let index = index & (self.buckets.len() - 1);
        let Bucket { newest, filter } = self.buckets[index];
        let previous = newest.wrapping_sub(self.first) as usize;
        let is_chained = filter != 0 && previous < place;
        let (distance, filter) = if is_chained { (place - previous, filter) } else { (0, 0) };
        self.oldest_first.push(Link { timestamp, sender, tag, distance: distance as u32 });
        let newest = self.first.wrapping_add(place as u32);
        self.buckets[index] = Bucket { newest, filter: filter | bit };
    }

    /// Many at once are cheaper, since the processor then fetches their buckets side by side.
    pub fn extend(&mut self, tags: impl IntoIterator<Item = Tagged, IntoIter: Clone>) {
        let (tags, held) = (tags.into_iter(), self.oldest_first.len());
        let wanted = (held + tags.clone().count()).min(MOST_BUCKETS);
        let mut size = self.buckets.len();
        while size < wanted {
            size *= GROWTH;
        }
        if size > self.buckets.len() {
            let smaller = std::mem::replace(&mut self.buckets, vec![Bucket::default(); size]);
            self.outgrown.push((smaller, held));
        }
        self.prefetch(tags.clone().map(|it| (it.sender, it.tag)));
        tags.for_each(|it| self.push(it));
    }

    /// Brings the buckets of these tags into the cache, side by side.
    pub fn prefetch(&self, tags: impl Iterator<Item = (MemberId, DedupKey)>) {
        let mask = self.buckets.len() - 1;
        let filters =
            tags.map(|(sender, tag)| self.buckets[self.locate(sender, tag).0 & mask].filter);
        std::hint::black_box(filters.fold(0, |all, it| all | it));
    }

    /// Whether sequencing `candidate` would put its tag in one window twice.
    pub fn forbids(&self, candidate: Tagged) -> bool {
        let (index, bit) = self.locate(candidate.sender, candidate.tag);
        let outgrown = self.outgrown.iter().rev().map(|(buckets, _)| buckets);
        for buckets in std::iter::once(&self.buckets).chain(outgrown) {
            let Bucket { newest, filter } = buckets[index & (buckets.len() - 1)];
            let mut next = (filter & bit != 0).then(|| newest.wrapping_sub(self.first) as usize);
            while let Some(place) = next
                && let Some(link) = self.oldest_first.get(place)
            {
                if (link.sender, link.tag) == (candidate.sender, candidate.tag) {
                    return candidate.timestamp <= link.timestamp.plus(ONCE_WINDOW);
                }
                next = place.checked_sub(link.distance as usize).filter(|it| *it < place);
            }
        }
        false
    }

    pub fn forget_through(&mut self, time: Timestamp) {
        let old = self.oldest_first.iter().take_while(|it| it.timestamp <= time).count();
        self.oldest_first.forget_first(old);
        self.first = self.first.wrapping_add(old as u32);
        self.outgrown.retain_mut(|(_, left)| {
            *left = left.saturating_sub(old);
            *left > 0
        });
    }

    pub fn through(&self, time: Timestamp) -> Vec<Tagged> {
        let early = self.oldest_first.iter().take_while(|it| it.timestamp <= time);
        early
            .map(|&Link { timestamp, sender, tag, .. }| Tagged { timestamp, sender, tag })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Tags come again within their window and after it, while the index grows twice and the serial numbers wrap around.
    #[test]
    fn it_answers_as_a_map_of_each_tags_last_time_does() {
        let mut keys = DedupKeys { first: u32::MAX - 20_000, ..DedupKeys::default() };
        let (mut rng, mut last) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), BTreeMap::new());
        for ms in 0..60_000 {
            let (timestamp, sender) = (Timestamp(ms * 1000), MemberId(rng.random_range(2..4)));
            let tag = DedupKey(
                (rng.random_range(0..200u128) << 64 | rng.random_range(0..100u128)).to_le_bytes(),
            );
            let is_recent = |at: &Timestamp| timestamp <= at.plus(ONCE_WINDOW);
            let is_forbidden = last.get(&(sender, tag)).is_some_and(is_recent);
            assert_eq!(keys.forbids(Tagged { timestamp, sender, tag }), is_forbidden);
            if !is_forbidden {
                last.insert((sender, tag), timestamp);
                keys.extend([Tagged { timestamp, sender, tag }]);
            }
            if ms % 3000 == 2999 {
                keys.forget_through(timestamp.minus(ONCE_WINDOW));
            }
        }
    }

    #[test]
    fn a_tag_forbids_its_senders_next_for_one_window_even_as_serial_numbers_wrap_around() {
        let mut keys = DedupKeys { first: u32::MAX - 500, ..DedupKeys::default() };
        let tagged = |number: u64, sender, timestamp| Tagged {
            timestamp,
            sender: MemberId(sender),
            tag: DedupKey(u128::from(number).to_le_bytes()),
        };
        (0..2_000).for_each(|number| keys.extend([tagged(number, 2, Timestamp(number))]));
        keys.forget_through(Timestamp(999));
        for number in 0..2_000 {
            let last = Timestamp(number).plus(ONCE_WINDOW);
            assert_eq!(keys.forbids(tagged(number, 2, last)), number >= 1_000);
            assert!(!keys.forbids(tagged(number, 3, last)));
            assert!(!keys.forbids(tagged(number, 2, Timestamp(last.0 + 1))));
        }
    }
}
