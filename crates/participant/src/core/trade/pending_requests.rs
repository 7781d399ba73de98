//! The requests in flight, by their timestamps and by when time alone will change them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledger::{Offset, TradeKey};

use crate::state::schema::PendingRequest;

#[derive(Default)]
pub struct PendingRequests {
    /// The bookkeeper shares each until it has written it.
    by_request: BTreeMap<Offset, Arc<PendingRequest>>,
    alarms: BTreeSet<(Offset, Offset)>,
    /// Those that have changed since their votes were last handed to the link.
    unsent: BTreeSet<Offset>,
    held_by_batches: BTreeSet<TradeKey>,
}

impl PendingRequests {
    pub fn insert(&mut self, pending: Arc<PendingRequest>) {
        self.alarms.insert(pending.alarm());
        self.unsent.insert(pending.requested_at);
        self.held_by_batches.extend(pending.held().iter().map(|it| it.key.clone()));
        self.by_request.insert(pending.requested_at, pending);
    }

    pub fn remove(&mut self, requested_at: Offset) -> Arc<PendingRequest> {
        let pending = self.by_request.remove(&requested_at).expect("the caller has just seen it");
        self.alarms.remove(&pending.alarm());
        self.unsent.remove(&requested_at);
        for trade in pending.held() {
            self.held_by_batches.remove(&trade.key);
        }
        pending
    }

    pub fn get(&self, requested_at: Offset) -> Option<&PendingRequest> {
        self.by_request.get(&requested_at).map(Arc::as_ref)
    }

    /// For a helper. Unless keys have been stolen, only the local verdict can go stale. Only an abort that ends its
    /// trade reads that, and no draft of one is kept.
    pub fn share(&self, requested_at: Offset) -> Option<Arc<PendingRequest>> {
        self.by_request.get(&requested_at).cloned()
    }

    /// In the order of their timestamps.
    pub fn iter(&self) -> impl Iterator<Item = &PendingRequest> {
        self.by_request.values().map(Arc::as_ref)
    }

    pub fn is_held_by_batch(&self, key: &TradeKey) -> bool {
        self.held_by_batches.contains(key)
    }

    pub fn count(&self) -> usize {
        self.by_request.len()
    }

    /// The pending request that time will change first, and when.
    pub fn next_alarm(&self) -> Option<(Offset, &PendingRequest)> {
        self.alarms.first().map(|(at, requested_at)| (*at, &*self.by_request[requested_at]))
    }

    pub fn mark_all_unsent(&mut self) {
        self.unsent.extend(self.by_request.keys());
    }

    pub fn take_unsent(&mut self) -> impl Iterator<Item = &PendingRequest> {
        std::mem::take(&mut self.unsent).into_iter().map(|at| &*self.by_request[&at])
    }
}
