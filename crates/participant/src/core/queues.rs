//! For each resource, the flights that need some of it, in the order of their timestamps.
//!
//! **Invariant:** a flight is *granted* a resource exactly when the committed supply covers its
//! need and those of all before it. A commit takes as much from the queue as from the supply, so a
//! grant is never lost, and granted flights can commit in any order.
//!
//! A flight that is not yet granted waits only for earlier ones, at every node alike. So there is
//! no cycle of waits, as in Calvin.

use std::collections::BTreeMap;

use ledger::Offset;

use super::needs::Resource;

#[derive(Default)]
pub struct Queues(BTreeMap<Resource, Queue>);

#[derive(Default)]
struct Queue {
    needs: BTreeMap<Offset, u128>,
    total: u128,
    /// The first flight that is not granted, if there is one. None after it is granted either.
    blocked_from: Option<Offset>,
}

impl Queues {
    /// Flights join in the order of their timestamps.
    pub fn join(&mut self, resource: &Resource, flight: Offset, need: u128, supply: u128) {
        let queue = self.0.entry(resource.clone()).or_default();
        queue.needs.insert(flight, need);
        queue.total += need;
        if queue.total > supply {
            queue.blocked_from.get_or_insert(flight);
        }
    }

    /// Those behind move up at the next [`Queues::review`].
    pub fn leave(&mut self, resource: &Resource, flight: Offset) {
        let queue = self.0.get_mut(resource).expect("a flight leaves only what it has joined");
        queue.total -= queue.needs.remove(&flight).expect("a flight leaves only once");
        if queue.needs.is_empty() {
            self.0.remove(resource);
        }
    }

    pub fn is_granted(&self, resource: &Resource, flight: Offset) -> bool {
        self.blocked_from(resource).is_none_or(|blocked| flight < blocked)
    }

    pub fn has_waiters(&self, resource: &Resource) -> bool {
        self.blocked_from(resource).is_some()
    }

    /// Grants what `supply` now covers. Returns the flights that were waiting, with their needs.
    pub fn review(&mut self, resource: &Resource, supply: u128) -> Vec<(Offset, u128)> {
        let Some(queue) = self.0.get_mut(resource) else { return Vec::new() };
        let waiting = queue.blocked_from.into_iter().flat_map(|from| queue.needs.range(from..));
        let waiting: Vec<_> = waiting.map(|(flight, need)| (*flight, *need)).collect();
        let mut asked = queue.total - waiting.iter().map(|(_, need)| need).sum::<u128>();
        queue.blocked_from = waiting.iter().find_map(|(flight, need)| {
            asked += need;
            (asked > supply).then_some(*flight)
        });
        waiting
    }

    fn blocked_from(&self, resource: &Resource) -> Option<Offset> {
        self.0.get(resource)?.blocked_from
    }
}
