//! The pipeline's first stage: helpers open a batch's envelopes, and fetch the rows that those name, while
//! the core takes them in order.
//!
//! **Invariant:** it changes no vote and no state. It holds because opening is a function of the
//! envelope and the registry, and the core uses a result only if the batch has not changed the registry.
//! Rows are fetched as they were before the batch, and the batch's own changes hide them.
//! The core never waits: what is not ready, it opens itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use commit::codec::decode;
use commit::{Decision, Message, Tagged};
use parking_lot::Mutex;
use store::{Prefetched, Read};
use stream::{Batch, Delivery};

use crate::Context;
use crate::core::notices::OpenedNotices;
use crate::core::trade::confirm::OpenedRequest;
use crate::core::trade::prefetch::Prefetch;
use crate::state::schema::PENDING_REQUESTS;

/// A helper leaves this many deliveries to the core, which would reach them before they were open.
const LEAD: usize = 3;

pub enum Opened {
    Request(Box<OpenedRequest>),
    Verdict(Tagged, Decision),
    Notices(OpenedNotices),
}

/// What a helper has made of one delivery.
#[derive(Default)]
pub struct Prepared {
    pub opened: Option<Opened>,
    pub rows: Prefetched,
}

/// The work on one batch, which any number of threads may share, at any time or never.
#[derive(Clone)]
pub struct LookAhead {
    deliveries: Arc<[Delivery]>,
    db: Arc<dyn Read + Send + Sync>,
    results: Arc<Results>,
    /// The core has no time to free the results of the batch before, so a helper does.
    _spent: Option<Arc<Results>>,
}

pub struct Results {
    context: Context,
    /// The first delivery that nobody has begun to open.
    next: AtomicUsize,
    /// There is one for each delivery of the batch.
    slots: Vec<Mutex<Prepared>>,
}

impl LookAhead {
    pub(crate) fn new(
        batch: &Batch,
        db: Box<dyn Read + Send + Sync>,
        context: Context,
        spent: Option<Arc<Results>>,
    ) -> (Self, Arc<Results>) {
        let slots = batch.deliveries.iter().map(|_| Mutex::default()).collect();
        let results = Arc::new(Results { context, next: 0.into(), slots });
        let deliveries = batch.deliveries[..].into();
        (Self { deliveries, db: db.into(), results: results.clone(), _spent: spent }, results)
    }

    pub fn run(self) {
        let Results { context, next, slots } = &*self.results;
        loop {
            let index = next.fetch_add(1, Ordering::Relaxed);
            let Some(delivery) = self.deliveries.get(index) else { return };
            let mut prefetch = Prefetch { db: &*self.db, context, rows: Prefetched::default() };
            let opened = open(delivery, &mut prefetch);
            *slots[index].lock() = Prepared { opened, rows: prefetch.rows };
        }
    }
}

/// Whatever goes wrong here, the core meets again and deals with.
fn open(delivery: &Delivery, prefetch: &mut Prefetch) -> Option<Opened> {
    let context = prefetch.context;
    match decode(&delivery.common).ok()? {
        Message::Request => {
            let request = OpenedRequest::new(delivery, context).ok()?;
            request.trades().iter().try_for_each(|it| prefetch.for_request(it)).ok()?;
            Some(Opened::Request(request.into()))
        }
        Message::Verdict(verdict) => {
            let pending = PENDING_REQUESTS.get(prefetch.db, &verdict.requested_at).ok()??;
            let (tagged, decision) = pending.read_verdict(&verdict, delivery, context)?;
            pending.shown().0.iter().try_for_each(|it| prefetch.for_outcome(it)).ok()?;
            Some(Opened::Verdict(tagged, decision))
        }
        Message::Notice if !delivery.is_copied() => {
            let opened = OpenedNotices::new(delivery, context);
            opened.0.iter().try_for_each(|it| prefetch.for_notice(it)).ok()?;
            Some(Opened::Notices(opened))
        }
        _ => None,
    }
}

impl Results {
    /// `context` is the core's, as of the delivery with this index.
    pub fn take(&self, index: usize, context: &Context) -> Prepared {
        if self.next.load(Ordering::Relaxed) < index + LEAD {
            self.next.fetch_max(index + LEAD, Ordering::Relaxed);
        }
        let is_current = Arc::ptr_eq(&self.context.keyring, &context.keyring)
            && Arc::ptr_eq(&self.context.directory, &context.directory);
        let slot = self.slots[index].try_lock().filter(|_| is_current);
        slot.map(|mut it| std::mem::take(&mut *it)).unwrap_or_default()
    }

    /// Keeps what the core has done with, for a helper to free.
    pub fn give_back(&self, index: usize, spent: Prepared) {
        if let Some(mut slot) = self.slots[index].try_lock() {
            *slot = spent;
        }
    }
}
