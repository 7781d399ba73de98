//! The coordinations without a settle-by time that this replica is seeing through.
//!
//! Such a coordination is not in the log while it waits for its sides, so the ledger snapshot cannot compare a repeat
//! with it. Of two calls with different expiries, one would be refused in time while the other could still commit.
//! Twins also tell each other through the log, which a replica that is alone is spared.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{Deadline, Offset, TradeKey};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct OpenCoordinations(Arc<Mutex<BTreeMap<TradeKey, Vec<Deadline>>>>);

/// One call's entry, which goes when this is dropped.
pub struct OpenCoordination {
    all: OpenCoordinations,
    key: TradeKey,
    /// That of the first call which is still open.
    deadline: Deadline,
}

fn first_open(entered: &[Deadline], read_through: Offset) -> Option<Deadline> {
    entered.iter().copied().find(|it| read_through < it.at)
}

impl OpenCoordinations {
    pub fn standing(&self, key: &TradeKey, read_through: Offset) -> Option<Deadline> {
        first_open(self.0.lock().get(key)?, read_through)
    }

    /// For a call with the `given` deadline, at a node that has read through that offset.
    pub fn enter(&self, key: &TradeKey, given: Deadline, read_through: Offset) -> OpenCoordination {
        let mut all = self.0.lock();
        let open = all.entry(key.clone()).or_default();
        let deadline = first_open(open, read_through).unwrap_or(given);
        open.push(deadline);
        OpenCoordination { all: self.clone(), key: key.clone(), deadline }
    }
}

impl Drop for OpenCoordination {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let open = all.get_mut(&self.key).expect("its entry stays until now");
        open.swap_remove(open.iter().position(|it| *it == self.deadline).expect("it was entered"));
        if open.is_empty() {
            all.remove(&self.key);
        }
    }
}
