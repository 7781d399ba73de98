//! How far the log has got with each outbox, so that what a member sends again after a change of
//! leader is not sequenced again. An outbox sends each lane in order, so one number says it all.

use hashbrown::HashMap;
use stream::wire::Lane;
use stream::{Class, MemberId, ONCE_WINDOW, Timestamp};

use crate::entry::{Origin, Reached};

#[derive(Clone, Default)]
pub struct Resends {
    /// Whatever is taken from it as a whole is sorted first.
    reached: HashMap<(MemberId, u64, usize), Reached>,
}

fn key(origin: Origin, class: Class) -> (MemberId, u64, usize) {
    (origin.sender, origin.outbox, Lane::from(class) as usize)
}

impl Resends {
    pub fn insert(&mut self, reached: Reached) {
        self.reached.insert(key(reached.origin, reached.class), reached);
    }

    /// If so, an earlier copy was sequenced, or was passed over for a reason that still holds.
    pub fn is_repeat(&self, origin: Origin, class: Class) -> bool {
        self.reached.get(&key(origin, class)).is_some_and(|it| origin.number <= it.origin.number)
    }

    pub fn forget_idle(&mut self, time: Timestamp) {
        self.reached.retain(|_, reached| time <= reached.timestamp.plus(ONCE_WINDOW));
    }

    /// Those that no entry after `time` would restore.
    pub fn through(&self, time: Timestamp) -> Vec<Reached> {
        let reached = self.reached.values().copied().filter(|reached| reached.timestamp <= time);
        let mut reached: Vec<_> = reached.collect();
        reached.sort_unstable_by_key(|it| key(it.origin, it.class));
        reached
    }
}
