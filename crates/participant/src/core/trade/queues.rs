//! For one resource, the pending requests that need some of it, in the order of their timestamps.
//!
//! **Invariant:** a pending request is *granted* a resource exactly when the committed supply covers its
//! need and those of all before it. A commit takes as much from the queue as from the supply, so a
//! grant is never lost, and granted pending requests can commit in any order.
//!
//! A pending request that is not yet granted waits only for earlier ones, at every node alike. So there is
//! no cycle of waits, as in Calvin.
//!
//! Needs and supplies count only up to their resource's [cap](crate::state::schema::Resource::capped). A need beyond that is
//! granted alone, and the caller must see for itself that the supply covers it.

use std::collections::VecDeque;

use ledger::Offset;

#[derive(Default)]
pub struct Queue {
    /// Most leave near the front.
    needs: VecDeque<(Offset, u128)>,
    /// The sum of the needs that are granted.
    granted: u128,
    /// The supply at the last look.
    supply: u128,
    /// The first pending request that is not granted, if there is one. None after it is granted either.
    blocked_from: Option<Offset>,
}

impl Queue {
    pub const EMPTY: Self =
        Self { needs: VecDeque::new(), granted: 0, supply: 0, blocked_from: None };

    /// Returns whether it is granted.
    pub fn join(&mut self, pending: Offset, need: u128, supply: u128) -> bool {
        assert!(
            self.needs.back().is_none_or(|(last, _)| *last < pending),
            "requests join in order"
        );
        self.needs.push_back((pending, need));
        if self.blocked_from.is_none() && self.granted + need <= supply {
            self.granted += need;
        } else {
            self.blocked_from.get_or_insert(pending);
        }
        self.supply = supply;
        self.blocked_from.is_none()
    }

    pub fn leave(&mut self, pending: Offset) {
        let is_first = self.needs.front().is_some_and(|(first, _)| *first == pending);
        let left = self.needs.remove(if is_first { 0 } else { self.place_of(pending) });
        let (_, need) = left.filter(|it| it.0 == pending).expect("a request leaves only once");
        if self.is_granted(pending) {
            self.granted -= need;
        }
        if self.needs.is_empty() {
            self.blocked_from = None;
            self.needs.shrink_to(4);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.needs.is_empty()
    }

    pub fn is_granted(&self, pending: Offset) -> bool {
        self.blocked_from.is_none_or(|blocked| pending < blocked)
    }

    /// The sum of the needs that are granted.
    pub fn granted(&self) -> u128 {
        self.granted
    }

    /// Each pending request with its need, whether or not that is granted.
    pub fn needs(&self) -> impl Iterator<Item = (Offset, u128)> {
        self.needs.iter().copied()
    }

    pub fn has_waiters(&self) -> bool {
        self.blocked_from.is_some()
    }

    /// Grants what `supply` now covers. Returns the pending requests that are newly granted
    /// and those that `supply` could not cover even alone. Only a supply that has fallen costs a look
    /// at every waiter, so a long queue of pending requests that abort drains in linear time.
    pub fn review(&mut self, supply: u128) -> Vec<Offset> {
        let mut moved = Vec::new();
        let has_fallen = supply < std::mem::replace(&mut self.supply, supply);
        let Some(first_waiter) = self.blocked_from.take() else { return moved };
        for (pending, need) in self.needs.range(self.place_of(first_waiter)..) {
            if self.blocked_from.is_none() && self.granted + need <= supply {
                self.granted += need;
                moved.push(*pending);
                continue;
            }
            self.blocked_from.get_or_insert(*pending);
            if !has_fallen {
                break;
            } else if *need > supply {
                moved.push(*pending);
            }
        }
        moved
    }

    fn place_of(&self, pending: Offset) -> usize {
        self.needs.partition_point(|(at, _)| *at < pending)
    }
}
