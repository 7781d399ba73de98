//! A transactional outbox for the advices that offers owe to their counterparties.
//!
//! **Invariant:** an offer has a row in the store until the log shows that its advice has gone out. So
//! memory decides only when one is sent. A new row is sent at once, and a slow rescan finds the rest:
//! those that were lost, were turned away, or found the queue full.
//!
//! Those for a silent member only trickle out, and the rest of them are passed over. So they hold up no others.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use base::Bound;
use ledger::{Offset, Party};
use store::{Read, ScanLimits, StoreError};
use stream::{AdmissionError, Congestion, Submission, Work};

use crate::state::schema::{OFFERS, OfferKey, Serial, UNTOLD_OFFERS};
use crate::{CallError, Context, LedgerSnapshot};

const MAX_QUEUED: Bound = Bound::window(4096, 2);
const SENDS_PER_BATCH: Bound = Bound::window(64, 1);
/// The sequencer takes 512 a second for a member that reads nothing, and the scheduler uses 200.
const TRICKLE_PER_SECOND: usize = 100;
const RESCAN_AFTER: Duration = Duration::from_secs(1);
const RESCAN_LIMITS: ScanLimits = ScanLimits { rows: 1024, tombstones: 32_768 };

pub struct AdviceOutbox {
    /// Each party's oldest goes first.
    queue: BTreeSet<(Party, Reverse<Serial>)>,
    /// When the next rescan begins, unless the last found nothing.
    rescan_at: Option<Offset>,
    /// Where the rescan that is under way goes on.
    rescan_from: Option<Vec<u8>>,
    /// A second of the log's time, and how many have gone to silent members in it.
    trickled: (u64, usize),
}

impl Default for AdviceOutbox {
    fn default() -> Self {
        Self {
            queue: BTreeSet::new(),
            rescan_at: Some(Offset::ZERO),
            rescan_from: None,
            trickled: (0, 0),
        }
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
        congestion: &Congestion,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let sent = LedgerSnapshot::new(db, context).and_then(|snapshot| {
            let mut sends = 0;
            while sends < SENDS_PER_BATCH.get()
                && let Some((party, Reverse(serial))) = self.queue.pop_first()
            {
                let key = (party, serial);
                let to = OFFERS.get(db, &key)?.map(|it| it.offer.terms.counterparty);
                let host = to.and_then(|it| context.directory.host(&it).ok());
                if !host.is_some_and(|it| congestion.is_silent(it))
                    || self.may_trickle(snapshot.offset())
                {
                    snapshot
                        .owed_advice(&key)?
                        .into_iter()
                        .for_each(|it| _ = send(it, Work::Preparing));
                    sends += 1;
                }
            }
            if self.queue.is_empty() {
                self.rescan(db, snapshot.offset())?;
            }
            Ok(())
        });
        match sent {
            Ok(()) | Err(CallError::Problem(_)) => Ok(()),
            Err(CallError::Store(error)) => Err(error),
        }
    }

    fn may_trickle(&mut self, now: Offset) -> bool {
        let second = now.since(Offset::ZERO).as_secs();
        self.trickled = (second, if self.trickled.0 == second { self.trickled.1 + 1 } else { 1 });
        self.trickled.1 <= TRICKLE_PER_SECOND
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
