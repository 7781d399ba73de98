//! For each resource, the pending requests that need some of it, in the order of their timestamps.
//!
//! **Invariant:** a pending request is *granted* a resource exactly when the committed supply covers its
//! need and those of all before it. A commit takes as much from the queue as from the supply, so a
//! grant is never lost, and granted pending requests can commit in any order.
//!
//! A pending request that is not yet granted waits only for earlier ones, at every node alike. So there is
//! no cycle of waits, as in Calvin.
//!
//! Needs and supplies count only up to their resource's [cap](Resource::capped). A need beyond that is
//! granted alone, and the caller must see for itself that the supply covers it.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use hashbrown::hash_map::EntryRef;
use ledger::Offset;

use crate::state::schema::Resource;

/// Never iterated.
#[derive(Default)]
pub struct Queues(HashMap<Resource, Queue>);

#[derive(Default)]
struct Queue {
    needs: BTreeMap<Offset, u128>,
    /// The sum of the needs that are granted.
    granted: u128,
    /// The supply at the last look.
    supply: u128,
    /// The first pending request that is not granted, if there is one. None after it is granted either.
    blocked_from: Option<Offset>,
}

impl Queues {
    /// Pending requests join in the order of their timestamps. Returns whether this one is granted.
    pub fn join(&mut self, resource: &Resource, pending: Offset, need: u128, supply: u128) -> bool {
        let (need, supply) = (resource.capped(need), resource.capped(supply));
        let queue = self.0.entry(resource.clone()).or_default();
        queue.needs.insert(pending, need);
        if queue.blocked_from.is_none() && queue.granted + need <= supply {
            queue.granted += need;
        } else {
            queue.blocked_from.get_or_insert(pending);
        }
        queue.supply = supply;
        queue.blocked_from.is_none()
    }

    /// Returns whether any pending request is waiting. Those move up at the next [`Queues::review`].
    pub fn leave(&mut self, resource: &Resource, pending: Offset) -> bool {
        let EntryRef::Occupied(mut entry) = self.0.entry_ref(resource) else {
            unreachable!("a flight leaves only what it has joined");
        };
        let queue = entry.get_mut();
        let need = queue.needs.remove(&pending).expect("a flight leaves only once");
        if queue.blocked_from.is_none_or(|blocked| pending < blocked) {
            queue.granted -= need;
        }
        if queue.needs.is_empty() {
            entry.remove();
            return false;
        }
        queue.blocked_from.is_some()
    }

    pub fn is_granted(&self, resource: &Resource, pending: Offset) -> bool {
        self.blocked_from(resource).is_none_or(|blocked| pending < blocked)
    }

    /// The sum of the needs that are granted.
    pub fn granted(&self, resource: &Resource) -> u128 {
        self.0.get(resource).map_or(0, |queue| queue.granted)
    }

    /// Each pending request with its need, whether or not that is granted.
    pub fn needs(&self, resource: &Resource) -> impl Iterator<Item = (Offset, u128)> {
        self.0.get(resource).into_iter().flat_map(|it| &it.needs).map(|(at, need)| (*at, *need))
    }

    pub fn has_waiters(&self, resource: &Resource) -> bool {
        self.blocked_from(resource).is_some()
    }

    /// Grants what `supply` now covers. Returns the pending requests that are newly granted
    /// and those that `supply` could not cover even alone. Only a supply that has fallen costs a look
    /// at every waiter, so a long queue of pending requests that abort drains in linear time.
    pub fn review(&mut self, resource: &Resource, supply: u128) -> Vec<Offset> {
        let (mut moved, supply) = (Vec::new(), resource.capped(supply));
        let Some(queue) = self.0.get_mut(resource) else { return moved };
        let has_fallen = supply < std::mem::replace(&mut queue.supply, supply);
        let Some(first_waiter) = queue.blocked_from.take() else { return moved };
        for (pending, need) in queue.needs.range(first_waiter..) {
            if queue.blocked_from.is_none() && queue.granted + need <= supply {
                queue.granted += need;
                moved.push(*pending);
                continue;
            }
            queue.blocked_from.get_or_insert(*pending);
            if !has_fallen {
                break;
            } else if *need > supply {
                moved.push(*pending);
            }
        }
        moved
    }

    fn blocked_from(&self, resource: &Resource) -> Option<Offset> {
        self.0.get(resource)?.blocked_from
    }
}
