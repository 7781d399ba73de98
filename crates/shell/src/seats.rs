//! A bound on one caller's connections, by which the least recently used makes way.
//!
//! If the newest were refused, connections whose other end has gone would shut the caller out.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Visit;

pub struct Seats {
    limit: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    calls: u64,
    /// By the number of each one's last call.
    visits: BTreeMap<u64, Weak<Visit>>,
}

/// A connection keeps it among its notes.
struct Seat {
    taken: Arc<Mutex<Taken>>,
    call: u64,
}

impl Seats {
    pub fn new(limit: usize) -> Self {
        Self { limit, taken: Arc::default() }
    }

    pub fn visits(&self) -> Vec<Arc<Visit>> {
        self.taken.lock().visits.values().filter_map(Weak::upgrade).collect()
    }

    /// For each call. A connection counts for the last caller that it was used by.
    pub fn take(&self, visit: &Arc<Visit>) {
        visit.notes.lock().remove::<Arc<Seat>>();
        let mut taken = self.taken.lock();
        taken.calls += 1;
        let call = taken.calls;
        taken.visits.insert(call, Arc::downgrade(visit));
        let idlest = if taken.visits.len() > self.limit { taken.visits.pop_first() } else { None };
        drop(taken);
        idlest.and_then(|(_, visit)| visit.upgrade()).inspect(|visit| visit.dismiss());
        visit.notes.lock().insert(Arc::new(Seat { taken: self.taken.clone(), call }));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.taken.lock().visits.remove(&self.call);
    }
}
