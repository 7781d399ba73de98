//! Reserving what a trade needs, and waiting for it.
//!
//! A trade that needs more than committed state has is rejected at once. One that is short only of
//! what earlier flights have reserved waits for their outcomes. If it were rejected instead, a trade
//! that is doomed elsewhere would take good ones down with it, and a contested lot could find no
//! winner at all.

use ledger::Offset;
use store::{Read, StoreError};

use super::Step;
use super::cache::Cache;
use super::confirm::Objection;
use super::flights::{Flight, Flights, Stance};
use super::needs::Needs;
use super::queues::Queues;
use crate::schema::FLIGHTS;

/// The queues are a function of the flights and of committed state.
pub fn queue_up(flights: &Flights, db: &dyn Read, cache: &mut Cache) -> Result<Queues, StoreError> {
    let mut queues = Queues::default();
    for flight in flights.iter() {
        for (resource, need) in flight.needs.iter() {
            queues.join(resource, flight.requested_at, *need, resource.supply(db, cache)?);
        }
    }
    Ok(queues)
}

impl Step<'_> {
    /// Joins every queue, or none.
    pub(super) fn reserve(&mut self, flight: Offset, needs: &Needs) -> Result<Stance, Objection> {
        let mut supplies = Vec::new();
        for (resource, need) in needs.iter() {
            let supply = resource.supply(&self.db, self.cache)?;
            if *need > supply {
                return Err(resource.shortage().into());
            }
            supplies.push(supply);
        }
        let mut has_all = true;
        for ((resource, need), supply) in needs.iter().zip(supplies) {
            has_all &= self.queues.join(resource, flight, *need, supply);
        }
        Ok(if has_all { Stance::Approved } else { Stance::Waiting })
    }

    /// Takes a flight out of its queues, which are then due a [`Step::review`].
    pub(super) fn unreserve(&mut self, flight: &mut Flight) {
        for (resource, _) in std::mem::take(&mut flight.needs) {
            if self.queues.leave(&resource, flight.requested_at) {
                self.changed.insert(resource);
            }
        }
    }

    /// Looks again at whoever waits for a resource whose queue or supply has changed.
    pub(super) fn review(&mut self) -> Result<(), StoreError> {
        while let Some(resource) = self.changed.pop_first() {
            if !self.queues.has_waiters(&resource) {
                continue;
            }
            let supply = resource.supply(&self.db, self.cache)?;
            for (waiter, need) in self.queues.review(&resource, supply) {
                if self.flights.get(waiter).is_some_and(|it| it.stance == Stance::Overtaken) {
                    continue;
                }
                if need > supply {
                    self.change_stance(waiter, Stance::Rejected(resource.shortage()));
                } else if self.flights.get(waiter).is_some_and(|it| self.has_all(waiter, &it.needs))
                {
                    self.change_stance(waiter, Stance::Approved);
                }
            }
        }
        Ok(())
    }

    /// After a commit that took what it had not reserved, any grant may be gone. So the queues are made afresh,
    /// as they are at a start. An approval cannot be taken back, and its flight keeps its place.
    pub(super) fn requeue(&mut self) -> Result<(), StoreError> {
        *self.queues = queue_up(self.flights, &self.db, self.cache)?;
        for requested_at in Vec::from_iter(self.flights.iter().map(|it| it.requested_at)) {
            let flight = self.flights.get(requested_at).expect("none lands meanwhile");
            let mut shortage = None;
            for (resource, need) in flight.needs.iter() {
                if *need > resource.supply(&self.db, self.cache)? {
                    shortage.get_or_insert(resource.shortage());
                }
            }
            let stance = match (flight.stance, shortage, self.has_all(requested_at, &flight.needs))
            {
                (Stance::Waiting, Some(reason), _) => Stance::Rejected(reason),
                (Stance::Waiting, None, true) => Stance::Approved,
                (Stance::Approved, _, false) => Stance::Overtaken,
                _ => continue,
            };
            self.change_stance(requested_at, stance);
        }
        Ok(())
    }

    pub(super) fn change_stance(&mut self, requested_at: Offset, stance: Stance) {
        let mut flight = self.flights.remove(requested_at);
        let is_same_vote = flight.stance.has_approved() && stance.has_approved();
        assert!(flight.stance == Stance::Waiting || is_same_vote, "a vote never changes");
        flight.stance = stance;
        if !stance.has_approved() {
            self.unreserve(&mut flight);
        }
        FLIGHTS.put(&mut self.db, &flight.requested_at, &flight);
        self.flights.insert(flight);
    }

    fn has_all(&self, flight: Offset, needs: &Needs) -> bool {
        needs.iter().all(|(resource, _)| self.queues.is_granted(resource, flight))
    }
}
