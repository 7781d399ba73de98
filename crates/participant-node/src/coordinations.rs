//! The coordinations without a settle-by time that this replica is seeing through.
//!
//! Such a coordination is not in the log while it waits for its sides, so the ledger snapshot cannot compare a repeat
//! with it. A repeat with an earlier expiry would be refused in time, and the first call could still commit.
//! Twins also tell each other through the log, which a replica that is alone is spared.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledger::{Coordination, Deadline, Party, TradeKey};
use parking_lot::Mutex;

type Terms = (TradeKey, BTreeSet<Party>);

#[derive(Clone, Default)]
pub struct OpenCoordinations(Arc<Mutex<BTreeMap<Terms, Vec<Deadline>>>>);

/// One call's entry, which goes when this is dropped.
pub struct OpenCoordination {
    all: OpenCoordinations,
    terms: Terms,
    deadline: Deadline,
}

impl OpenCoordinations {
    /// Also returns the latest deadline of the open calls with these terms, this one included.
    pub fn enter(&self, it: &Coordination, deadline: Deadline) -> (OpenCoordination, Deadline) {
        let (terms, mut all) = ((it.key.clone(), it.sides.clone()), self.0.lock());
        let open = all.entry(terms.clone()).or_default();
        let latest = open.iter().copied().fold(deadline, Deadline::max);
        open.push(deadline);
        (OpenCoordination { all: self.clone(), terms, deadline }, latest)
    }
}

impl Drop for OpenCoordination {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let open = all.get_mut(&self.terms).expect("its entry stays until now");
        open.swap_remove(open.iter().position(|it| *it == self.deadline).expect("it was entered"));
        if open.is_empty() {
            all.remove(&self.terms);
        }
    }
}
