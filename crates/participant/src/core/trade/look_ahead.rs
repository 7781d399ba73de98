//! Speculative pipelining: another thread opens a batch's envelopes while the core takes them in order.
//!
//! **Invariant:** it changes no vote and no state. It holds because opening is a function of the
//! envelope, the registry and the store before the batch, and the core uses a result only if the
//! batch has not changed what that rests on. The core never waits: what is not ready, it opens itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use commit::Message;
use commit::codec::decode;
use parking_lot::Mutex;
use store::Read;
use stream::{Batch, Delivery, Timestamp};

use crate::core::trade::confirm::OpenedRequest;
use crate::state::schema::{TRADES, TradeRecord};
use crate::{Context, Notice};

pub enum Opened {
    /// With what the store had under the trade's id before the batch.
    Request(Box<OpenedRequest>, Option<TradeRecord>),
    Notices(Vec<Notice>),
}

/// The work on one batch that any thread may do, at any time or never.
pub struct LookAhead {
    deliveries: Vec<Delivery>,
    db: Box<dyn Read + Send>,
    results: Arc<Results>,
}

pub struct Results {
    context: Context,
    /// The timestamp of the last delivery that the core has asked for.
    taken_through: AtomicU64,
    /// One for each delivery of the batch.
    slots: Vec<(Timestamp, Mutex<Option<Opened>>)>,
}

impl LookAhead {
    pub(crate) fn new(
        batch: &Batch,
        db: Box<dyn Read + Send>,
        context: Context,
    ) -> (Self, Arc<Results>) {
        let slots = batch.deliveries.iter().map(|it| (it.timestamp, Mutex::default())).collect();
        let results = Arc::new(Results { context, taken_through: 0.into(), slots });
        (Self { deliveries: batch.deliveries.clone(), db, results: results.clone() }, results)
    }

    pub fn run(self) {
        for (delivery, (timestamp, slot)) in self.deliveries.iter().zip(&self.results.slots) {
            if timestamp.0 > self.results.taken_through.load(Ordering::Relaxed) {
                let opened = self.open(delivery);
                *slot.lock() = opened;
            }
        }
    }

    /// Whatever goes wrong here, the core meets again and deals with.
    fn open(&self, delivery: &Delivery) -> Option<Opened> {
        let context = &self.results.context;
        match decode(&delivery.common).ok()? {
            Message::Request => {
                let request = OpenedRequest::new(delivery, context).ok()?;
                let earlier = TRADES.get(&*self.db, request.key()).ok()?;
                Some(Opened::Request(request.into(), earlier))
            }
            Message::Notice if !delivery.is_copied() => {
                Some(Opened::Notices(Notice::open(delivery, &context.keyring).unwrap_or_default()))
            }
            _ => None,
        }
    }
}

impl Results {
    /// `context` is the core's, as of this delivery.
    pub fn take(&self, delivery: &Delivery, context: &Context) -> Option<Opened> {
        self.taken_through.store(delivery.timestamp.0, Ordering::Relaxed);
        let index = self.slots.binary_search_by_key(&delivery.timestamp, |it| it.0).ok()?;
        let is_current = Arc::ptr_eq(&self.context.keyring, &context.keyring)
            && Arc::ptr_eq(&self.context.directory, &context.directory);
        self.slots[index].1.try_lock()?.take().filter(|_| is_current)
    }
}
