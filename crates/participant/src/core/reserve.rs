//! Reserving what a trade needs, and waiting for it.
//!
//! A trade that needs more than committed state has is rejected at once. One that is short only of
//! what earlier flights have reserved waits for their outcomes. If it were rejected instead, a trade
//! that is doomed elsewhere would take good ones down with it, and a contested lot could find no
//! winner at all.

use ledger::Offset;
use store::StoreError;

use super::Step;
use super::confirm::Objection;
use super::flights::{Flight, Stance};
use super::needs::Needs;
use crate::schema::FLIGHTS;

impl Step<'_> {
    /// Joins every queue, or none.
    pub(super) fn reserve(&mut self, flight: Offset, needs: &Needs) -> Result<Stance, Objection> {
        let mut supplies = Vec::with_capacity(needs.len());
        for (resource, need) in needs {
            let supply = resource.supply(&self.db, self.cache)?;
            if *need > supply {
                return Err(resource.shortage().into());
            }
            supplies.push(supply);
        }
        for ((resource, need), supply) in needs.iter().zip(supplies) {
            self.queues.join(resource, flight, *need, supply);
        }
        Ok(if self.has_all(flight, needs) { Stance::Approved } else { Stance::Waiting })
    }

    /// Takes a flight out of its queues, which are then due a [`Step::review`].
    pub(super) fn unreserve(&mut self, flight: &mut Flight) {
        for resource in std::mem::take(&mut flight.needs).into_keys() {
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
                if need > supply {
                    self.end_wait(waiter, Stance::Rejected(resource.shortage()));
                } else if self.flights.get(waiter).is_some_and(|it| self.has_all(waiter, &it.needs))
                {
                    self.end_wait(waiter, Stance::Approved);
                }
            }
        }
        Ok(())
    }

    pub(super) fn end_wait(&mut self, requested_at: Offset, stance: Stance) {
        let mut flight = self.flights.remove(requested_at);
        assert!(flight.stance == Stance::Waiting, "a vote never changes");
        flight.stance = stance;
        if stance != Stance::Approved {
            self.unreserve(&mut flight);
        }
        FLIGHTS.put(&mut self.db, &flight.requested_at, &flight);
        self.flights.insert(flight);
    }

    fn has_all(&self, flight: Offset, needs: &Needs) -> bool {
        needs.keys().all(|resource| self.queues.is_granted(resource, flight))
    }
}
