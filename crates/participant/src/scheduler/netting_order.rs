//! The order of turns among the instructions of one waitlist that allow netting.
//!
//! Paying the smallest first leaves the large ones stuck, and sends scarce funds where they never come back from.
//! Within a priority these go by [usefulness](crate::netting::Book::placing), and then the largest that the funds cover
//! goes first. An instruction comes here from its lane on the disk, once it is due and the funds would cover it alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ledger::Priority;

use crate::netting::Usefulness;
use crate::state::schema::WaitKey;

/// It keeps no empty class and no empty set.
#[derive(Default)]
pub struct NettingOrder(BTreeMap<(Priority, Reverse<Usefulness>), ByNeed>);

/// A place is boxed since most sets have only one, and a set takes room for eleven.
type ByNeed = BTreeMap<u128, BTreeSet<Box<WaitKey>>>;

impl NettingOrder {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, place: WaitKey, usefulness: Usefulness) {
        self.remove(&place);
        let class = self.0.entry((place.priority, Reverse(usefulness))).or_default();
        class.entry(place.need).or_default().insert(place.into());
    }

    pub fn remove(&mut self, place: &WaitKey) {
        self.0.retain(|_, class| {
            if class.get_mut(&place.need).is_some_and(|it| it.remove(place) && it.is_empty()) {
                class.remove(&place.need);
            }
            !class.is_empty()
        });
    }

    /// Returns the first of those that need no more than `available`, and are at least so `useful`.
    pub fn first(&self, available: u128, useful: Usefulness) -> Option<&WaitKey> {
        let mut classes = self.0.iter().take_while(|((_, Reverse(it)), _)| useful <= *it);
        let first = classes.find_map(|(_, it)| it.range(..=available).next_back()?.1.first());
        first.map(Box::as_ref)
    }
}
