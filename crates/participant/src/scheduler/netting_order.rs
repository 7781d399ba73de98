//! The order of turns among the instructions of one waitlist that allow netting.
//!
//! Paying the smallest first leaves the large ones stuck, and sends scarce funds where they never come back from.
//! Within a priority the [preferred](crate::netting::Book::placing) ones go first, and of those the largest that the
//! funds cover. An instruction comes here from its lane on the disk, once it is due and the funds would cover it alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledger::{Offset, Priority};

use crate::state::schema::WaitKey;

/// One call makes no more than this many preferred, since a whole wave may have one deadline.
const MAX_PROMOTIONS: usize = 256;

#[derive(Default)]
pub struct NettingOrder {
    /// It keeps no empty class and no empty map.
    classes: BTreeMap<(Priority, Standing), ByNeed>,
    /// It has when each deferred one becomes preferred.
    promotions: BTreeSet<(Offset, Arc<WaitKey>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Preferred,
    Deferred,
}

/// Each place comes with the offset from which it is preferred.
type ByNeed = BTreeMap<u128, BTreeMap<Arc<WaitKey>, Offset>>;

impl NettingOrder {
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    pub fn insert(&mut self, place: Arc<WaitKey>, preferred_from: Offset, now: Offset) {
        self.remove(&place);
        let mut standing = Standing::Preferred;
        if now < preferred_from {
            standing = Standing::Deferred;
            self.promotions.insert((preferred_from, place.clone()));
        }
        let class = self.classes.entry((place.priority, standing)).or_default();
        class.entry(place.need).or_default().insert(place, preferred_from);
    }

    pub fn remove(&mut self, place: &WaitKey) {
        self.classes.retain(|_, class| {
            let Some(alike) = class.get_mut(&place.need) else { return true };
            if let Some((place, preferred_from)) = alike.remove_entry(place) {
                self.promotions.remove(&(preferred_from, place));
            }
            if alike.is_empty() {
                class.remove(&place.need);
            }
            !class.is_empty()
        });
    }

    /// Removes and returns those that are not preferred yet.
    pub fn take_deferred(&mut self) -> impl Iterator<Item = WaitKey> {
        self.classes.retain(|(_, standing), _| *standing == Standing::Preferred);
        std::mem::take(&mut self.promotions).into_iter().map(|(_, it)| Arc::unwrap_or_clone(it))
    }

    /// Prefers those whose time has come, and returns when it next has to.
    pub fn promote(&mut self, now: Offset) -> Option<Offset> {
        for _ in 0..MAX_PROMOTIONS {
            let (from, place) = self.promotions.first()?.clone();
            if now < from {
                return Some(from);
            }
            self.insert(place, from, now);
        }
        Some(Offset(now.0 + 1))
    }

    /// Returns the first of those that need no more than is available, to any and to a low priority. An account that is saving pays no deferred one.
    pub fn first(&self, (to_any, to_low): (u128, u128), is_saving: bool) -> Option<&WaitKey> {
        let may_go = |standing: &Standing| !is_saving || *standing == Standing::Preferred;
        let mut classes = self.classes.iter().take_while(|((_, standing), _)| may_go(standing));
        let first = classes.find_map(|((priority, _), class)| {
            let available = if *priority == Priority::Low { to_low } else { to_any };
            class.range(..=available).next_back()?.1.keys().next()
        });
        first.map(Arc::as_ref)
    }
}
