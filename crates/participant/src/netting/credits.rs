//! The open instructions that would add to one account, in the order in which they are tried as links.
//!
//! The one that is nearest to the shortfall comes first, and the newest among equals. But each try that does not
//! settle a credit makes it count as further away. So no number of credits that never come can hide one that would.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::book::Serial;

/// A choice looks at no more than this many on either side of the shortfall.
pub const MAX_PASSED: usize = 64;

#[derive(Clone, Copy)]
pub struct Credit {
    pub serial: Serial,
    pub amount: u128,
    pub tries: u16,
}

/// The first is the logarithm of the tries, so that the least tried are found in a few short scans.
type Key = (u32, u128, Reverse<Serial>);

#[derive(Default)]
pub struct Credits(BTreeMap<Key, u16>);

impl Credit {
    fn handicap(self) -> u128 {
        u128::from(self.tries) + 1
    }

    fn key(self) -> Key {
        (self.handicap().ilog2(), self.amount, Reverse(self.serial))
    }

    fn of((&(_, amount, Reverse(serial)), &tries): (&Key, &u16)) -> Self {
        Self { serial, amount, tries }
    }
}

impl Credits {
    pub fn insert(&mut self, credit: Credit) {
        self.0.insert(credit.key(), credit.tries);
    }

    pub fn remove(&mut self, credit: Credit) {
        self.0.remove(&credit.key());
    }

    /// Returns the oldest of the least that cover the shortfall, however often it has been tried.
    pub fn oldest(&self, shortfall: u128) -> Option<Serial> {
        let of_tier = |tier| {
            let at = |amount, serial| (tier, amount, Reverse(serial));
            let (&(_, least, _), _) =
                self.0.range(at(shortfall, Serial::MAX)..at(u128::MAX, 0)).next()?;
            self.0.range(..=at(least, 0)).next_back().map(Credit::of)
        };
        self.tiers().filter_map(of_tier).map(|it| (it.amount, it.serial)).min().map(|it| it.1)
    }

    fn tiers(&self) -> std::ops::Range<u32> {
        0..self.0.last_key_value().map_or(0, |((last, ..), _)| last + 1)
    }

    /// Returns the first of those that cover the shortfall, and the first of those that do not.
    pub fn around(&self, shortfall: u128) -> [Vec<Credit>; 2] {
        let (mut covering, mut smaller) = (Vec::new(), Vec::new());
        for tier in self.tiers() {
            let at = |amount| (tier, amount, Reverse(Serial::MAX));
            let above = self.0.range(at(shortfall)..at(u128::MAX));
            covering.extend(above.take(MAX_PASSED).map(Credit::of));
            let below = self.0.range(at(0)..at(shortfall)).rev();
            smaller.extend(below.take(MAX_PASSED).map(Credit::of));
        }
        covering.sort_by_key(|it| it.amount * it.handicap());
        smaller.sort_by_cached_key(|it| Reverse(it.amount / it.handicap()));
        covering.truncate(MAX_PASSED);
        smaller.truncate(MAX_PASSED);
        [covering, smaller]
    }
}
