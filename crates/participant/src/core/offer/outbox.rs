//! A transactional outbox for the advices that offers owe to their counterparties.
//!
//! **Invariant:** an offer has a row in the store until the log shows that its advice has gone out. So
//! memory decides only when one is sent. A new row is sent at once, and a slow rescan finds the rest:
//! those that were lost, were turned away, or found the queue full.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use base::Bound;
use ledger::{Offset, Party};
use store::{Read, ScanLimits, StoreError};
use stream::{AdmissionError, Submission, Work};

use crate::state::schema::{OfferKey, Serial, UNTOLD_OFFERS};
use crate::{CallError, Context, LedgerSnapshot};

const MAX_QUEUED: Bound = Bound::window(4096, 2);
const SENDS_PER_BATCH: Bound = Bound::window(64, 1);
const RESCAN_AFTER: Duration = Duration::from_secs(1);
const RESCAN_LIMITS: ScanLimits = ScanLimits { rows: 1024, tombstones: 32_768 };

pub struct AdviceOutbox {
    /// Each party's oldest goes first.
    queue: BTreeSet<(Party, Reverse<Serial>)>,
    /// When the next rescan begins, unless the last found nothing.
    rescan_at: Option<Offset>,
    /// Where the rescan that is under way goes on.
    rescan_from: Option<Vec<u8>>,
}

impl Default for AdviceOutbox {
    fn default() -> Self {
        Self { queue: BTreeSet::new(), rescan_at: Some(Offset::ZERO), rescan_from: None }
    }
}

impl AdviceOutbox {
    pub fn push(&mut self, key: &OfferKey, now: Offset) {
        if self.queue.len() < MAX_QUEUED.get() {
            self.queue.insert((key.0.clone(), Reverse(key.1)));
        }
        self.rescan_at.get_or_insert(now.plus(RESCAN_AFTER));
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.queue.is_empty()
            || self.rescan_from.is_some()
            || self.rescan_at.is_some_and(|at| at <= now)
    }

    pub fn send_due(
        &mut self,
        db: &dyn Read,
        context: &Context,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let sent = LedgerSnapshot::new(db, context).and_then(|snapshot| {
            if self.queue.len() < SENDS_PER_BATCH.get() {
                self.rescan(db, snapshot.offset())?;
            }
            for (party, Reverse(serial)) in
                std::iter::from_fn(|| self.queue.pop_first()).take(SENDS_PER_BATCH.get())
            {
                let advice = snapshot.owed_advice(&(party, serial))?;
                advice.into_iter().for_each(|it| _ = send(it, Work::Preparing));
            }
            Ok(())
        });
        match sent {
            Ok(()) | Err(CallError::Problem(_)) => Ok(()),
            Err(CallError::Store(error)) => Err(error),
        }
    }

    fn rescan(&mut self, db: &dyn Read, now: Offset) -> Result<(), StoreError> {
        if self.rescan_from.is_none() && self.rescan_at.take_if(|at| *at <= now).is_none() {
            return Ok(());
        }
        let mut keys = UNTOLD_OFFERS.keys(&(), &());
        keys.start = keys.start.max(self.rescan_from.take().unwrap_or_default());
        self.rescan_from = db.scan_limit(keys.clone(), RESCAN_LIMITS)?;
        keys.end = self.rescan_from.clone().unwrap_or(keys.end);
        for row in UNTOLD_OFFERS.scan(db, keys) {
            let (key, ()) = row?;
            if self.queue.len() == MAX_QUEUED.get() {
                self.rescan_from = Some(UNTOLD_OFFERS.encode(&key));
                break;
            }
            self.push(&key, now);
        }
        Ok(())
    }
}
