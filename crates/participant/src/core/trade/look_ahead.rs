//! The pipeline's first stage: helpers open a batch's envelopes and [speculate](crate::core::speculation) on
//! them, while the core takes them in order.
//!
//! **Invariant:** it changes no vote and no state. It holds because opening is a function of the
//! envelope and the registry, and the core uses a result only if the batch has not changed the registry.
//! The core never waits: what is not ready, it does itself.

use std::hash::BuildHasher;
use std::slice;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};

use commit::codec::decode;
use commit::{Decision, Message, Tagged};
use hashbrown::DefaultHashBuilder;
use ledger::{Outcome, Party};
use parking_lot::Mutex;
use store::{Read, StoreError, prefetch};
use stream::{Batch, Delivery, MemberId};

use crate::Context;
use crate::core::Step;
use crate::core::notices::OpenedNotices;
use crate::core::offer::numbering::{self, Numbering};
use crate::core::speculation::{Conclusion, Speculation, with_scratch_step};
use crate::core::trade::apply::code;
use crate::core::trade::confirm::OpenedRequest;
use crate::core::trade::needs::{Posted, postings};
use crate::core::trade::pending_requests::PendingRequests;
use crate::state::schema::PendingRequest;

/// A thread claims this many deliveries at a time.
const CHUNK: usize = 4;
/// A speculation reads through the earlier ones of its trade, so one batch has only so many of those.
const MAX_LINEAGE: usize = 8;
/// The core follows a helper's pointers one at a time, each so many deliveries before the next.
const FETCH_AHEAD: usize = 2;

pub enum Opened {
    Request(Box<OpenedRequest>),
    /// A commit of one trade comes with its postings.
    Verdict(Tagged, Decision, Option<Vec<Posted>>),
    Notices(OpenedNotices),
}

/// The work on one batch, which any number of threads may share, at any time or never.
#[derive(Clone)]
pub struct LookAhead {
    results: Arc<Results>,
    /// The core has no time to free the results of the batch before, so a helper does.
    _spent: Option<Arc<Results>>,
}

pub struct Results {
    pub context: Context,
    /// The rows as they were before the batch. They are let go once the core has applied it.
    db: Mutex<Option<Arc<dyn Read + Send + Sync>>>,
    deliveries: Vec<Delivery>,
    /// The first delivery that nobody has claimed.
    next: AtomicUsize,
    /// For each delivery that looks like a verdict, the request of an earlier batch that it is on.
    decided: Vec<Option<Arc<PendingRequest>>>,
    /// There is one of each of these two for each delivery.
    slots: Vec<OnceLock<Prepared>>,
    /// A hash of the delivery's trade, once that is known. It only guides which draft is laid over which.
    trades: Vec<AtomicU32>,
    hasher: DefaultHashBuilder,
    numbering: Numbering,
}

#[derive(Default)]
struct Prepared {
    opened: Mutex<Option<Opened>>,
    speculation: Option<Speculation>,
}

/// A delivery that a helper has opened.
struct Task<'a> {
    index: usize,
    opened: Opened,
    /// The request that a verdict is on.
    decided: Option<&'a PendingRequest>,
}

impl<'a> Task<'a> {
    fn open(index: usize, ahead: &'a Results) -> Option<Self> {
        let (delivery, context, mut decided) = (&ahead.deliveries[index], &ahead.context, None);
        let opened = match decode(&delivery.common).ok()? {
            Message::Request => Opened::Request(OpenedRequest::new(delivery, context).ok()?.into()),
            Message::Verdict(verdict) => {
                let pending = ahead.decided[index].as_deref();
                let pending = pending.filter(|it| it.requested_at == verdict.requested_at)?;
                let (tagged, decision) = pending.read_verdict(&verdict, delivery, context)?;
                decided = Some(pending);
                let trade = pending.trade.as_ref().filter(|_| decision == Decision::Commit);
                let posted = trade.map(|it| postings(slice::from_ref(it), context));
                Opened::Verdict(tagged, decision, posted)
            }
            Message::Notice if !delivery.is_copied() => {
                let notices = OpenedNotices::new(delivery, context);
                ahead.numbering.note(index, numbering::takers(&notices.0, context));
                Opened::Notices(notices)
            }
            _ => return None,
        };
        Some(Self { index, opened, decided })
    }

    /// It returns `None` if there is nothing to speculate on.
    fn hash_of_trade(&self, hasher: &impl BuildHasher) -> Option<u64> {
        let trade = match &self.opened {
            Opened::Request(request) => match &**request {
                OpenedRequest::Trade(it) => &it.trade,
                OpenedRequest::Batch(_) => return None,
            },
            Opened::Verdict(_, decision, _) => {
                // Any other abort is the trade's outcome, which is the bookkeeper's work.
                self.decided?
                    .trade
                    .as_ref()
                    .filter(|it| *decision == Decision::Commit || it.waits())?
            }
            Opened::Notices(notices) => return notices.hash_of_trade(hasher),
        };
        Some(hasher.hash_one(&trade.key))
    }

    fn work(&mut self, delivery: &Delivery, step: &mut Step) -> Result<Conclusion, StoreError> {
        if let Opened::Notices(notices) = &self.opened {
            step.file_notices(&notices.0, delivery)?;
            step.review_offers(delivery.timestamp)?;
        } else if let Opened::Request(request) = &mut self.opened
            && let OpenedRequest::Trade(trade) = &mut **request
        {
            let judgement = step.judge_request(trade, false, delivery)?;
            let draws = step.clear(&trade.trade, delivery.timestamp);
            let is_cleared = draws.is_ok_and(|it| it.is_empty());
            return Ok(Conclusion::Judged { judgement, is_cleared });
        } else if let Opened::Verdict(_, decision, _) = self.opened
            && let Some(PendingRequest { trade: Some(trade), requested_at, local_verdict, .. }) =
                self.decided
        {
            let (requested_at, at) = (*requested_at, delivery.timestamp);
            if let Decision::Abort(reason) = decision {
                step.abort(trade, *local_verdict, code(reason, trade), requested_at, at)?;
            } else {
                let parties = trade.hosted_parties(step.context);
                step.close_id(trade, &parties, Outcome::Committed, requested_at, at)?;
            }
        }
        Ok(Conclusion::Filed)
    }
}

impl LookAhead {
    pub(crate) fn new(
        batch: &Batch,
        db: Box<dyn Read + Send + Sync>,
        (context, pending): (Context, &PendingRequests),
        spent: Option<Arc<Results>>,
    ) -> (Self, Arc<Results>) {
        let decided = |it: &Delivery| {
            let common = Some(&it.common).filter(|_| it.sender == MemberId::MEDIATOR)?;
            pending.share(Message::request_if_verdict(common)?)
        };
        let results = Arc::new(Results {
            context,
            db: Mutex::new(Some(db.into())),
            deliveries: batch.deliveries.clone(),
            next: 0.into(),
            decided: batch.deliveries.iter().map(decided).collect(),
            slots: batch.deliveries.iter().map(|_| OnceLock::new()).collect(),
            trades: batch.deliveries.iter().map(|_| 0.into()).collect(),
            hasher: DefaultHashBuilder::default(),
            numbering: Numbering::new(batch.deliveries.len()),
        });
        (Self { results: results.clone(), _spent: spent }, results)
    }

    pub fn run(self) {
        self.results.prepare_while(|| true);
    }
}

/// Other threads have used all of it since it was made, so it is fetched ahead here too.
impl Drop for Results {
    fn drop(&mut self) {
        for index in 0..self.slots.len() {
            self.prefetch_slot(index + 3 * FETCH_AHEAD);
            let later = self.slots.get(index + FETCH_AHEAD).and_then(OnceLock::get);
            later.iter().flat_map(|it| &it.speculation).for_each(Speculation::prefetch_for_drop);
            self.slots[index].take();
        }
    }
}

impl Results {
    /// `context` is the core's, as of the delivery with this index.
    pub fn take(&self, index: usize, context: &Context) -> (Option<Opened>, Option<&Speculation>) {
        let slot = &self.slots[index];
        if !context.decides_as(&self.context) {
            self.next.store(self.slots.len(), Relaxed);
            return (None, None);
        }
        self.fetch_after(index);
        // While a helper is at work on this one, the core prepares later ones.
        if slot.get().is_none() && self.next.fetch_max(index + 1, Relaxed) > index {
            self.prepare_while(|| slot.get().is_none());
        }
        slot.get().map_or((None, None), |it| (it.opened.lock().take(), it.speculation.as_ref()))
    }

    fn fetch_after(&self, index: usize) {
        let prepared = |steps: usize| self.slots.get(index + steps * FETCH_AHEAD)?.get();
        self.prefetch_slot(index + 3 * FETCH_AHEAD);
        if let Some(Prepared { opened, speculation }) = prepared(2) {
            prefetch(&self.deliveries[index + 2 * FETCH_AHEAD].common[..]);
            speculation.iter().for_each(Speculation::prefetch);
            match &*opened.lock() {
                Some(Opened::Request(request)) => prefetch(&**request),
                Some(Opened::Verdict(.., Some(posted))) => prefetch(&posted[..]),
                _ => {}
            }
        }
        if let Some(Prepared { opened, speculation }) = prepared(1) {
            speculation.iter().for_each(|it| it.draft.prefetch());
            if let Some(Opened::Request(request)) = &*opened.lock()
                && let OpenedRequest::Trade(trade) = &**request
            {
                trade.prefetch();
            }
        }
    }

    pub fn prefetch_slot(&self, index: usize) {
        self.slots.get(index).into_iter().for_each(prefetch);
    }

    pub fn adopted(&self, index: usize) -> &Speculation {
        let prepared = self.slots[index].get().and_then(|it| it.speculation.as_ref());
        prepared.expect("the core has adopted it")
    }

    /// Keeps what the core has done with, for a helper to free.
    pub fn give_back(&self, index: usize, spent: Option<Opened>) {
        if let Some(prepared) = self.slots[index].get() {
            *prepared.opened.lock() = spent;
        }
    }

    /// The core is done with the batch.
    pub fn close(&self) {
        self.db.lock().take();
    }

    fn prepare_while(&self, goes_on: impl Fn() -> bool) {
        let count = self.slots.len();
        let Some(db) = self.db.lock().clone().filter(|_| self.next.load(Relaxed) < count) else {
            return;
        };
        with_scratch_step(&db, &self.context, |step| {
            let mut tasks = Vec::new();
            while goes_on()
                && let first = self.next.fetch_add(CHUNK, Relaxed)
                && first < count
            {
                tasks.extend((first..count.min(first + CHUNK)).filter_map(|it| self.open(it)));
                // One whose trade another thread is at work on gets a second chance with the next chunk.
                for task in std::mem::take(&mut tasks) {
                    let may_wait = task.index >= first;
                    tasks.extend(self.prepare(task, step, &*db, may_wait));
                }
            }
            tasks.into_iter().for_each(|task| _ = self.prepare(task, step, &*db, false));
        });
    }

    fn open(&self, index: usize) -> Option<Task<'_>> {
        let task = Task::open(index, self);
        match task.as_ref().and_then(|it| it.hash_of_trade(&self.hasher)) {
            Some(trade) => self.trades[index].store(trade as u32, Relaxed),
            None => {
                let opened = task.map(|it| it.opened).into();
                self.slots[index].get_or_init(|| Prepared { opened, speculation: None });
                return None;
            }
        }
        task
    }

    /// For a delivery that no helper has opened. One is probably at it, so the caller does so only if it cannot wait.
    fn takers_of(&self, index: usize, may_wait: bool) -> Option<Vec<Party>> {
        let (delivery, context) = (&self.deliveries[index], &self.context);
        if !matches!(decode(&delivery.common), Ok(Message::Notice)) || delivery.is_copied() {
            return Some(Vec::new());
        }
        (!may_wait).then(|| numbering::takers(&OpenedNotices::new(delivery, context).0, context))
    }

    /// It gives the task back if that `may_wait`, and an earlier delivery that it depends on is not ready.
    fn prepare<'a>(
        &self,
        mut task: Task<'a>,
        step: &mut Step,
        db: &dyn Read,
        may_wait: bool,
    ) -> Option<Task<'a>> {
        let (index, trade) = (task.index, self.trades[task.index].load(Relaxed));
        let before = self.trades[..index].iter().rposition(|it| it.load(Relaxed) == trade);
        let footing = match before.map(|it| self.slots[it].get()) {
            None => Some(None),
            Some(None) if may_wait => return Some(task),
            Some(Some(Prepared { speculation: Some(it), .. }))
                if it.last_draft().lineage().count() < MAX_LINEAGE =>
            {
                Some(Some(it.last_draft().clone()))
            }
            Some(_) => None,
        };
        let numbers = match task.opened {
            Opened::Notices(_) => {
                self.numbering.numbers(index, db, |it| self.takers_of(it, may_wait))
            }
            _ => Some(Vec::new()),
        };
        let (Some(numbers), delivery) = (numbers, &self.deliveries[index]) else {
            return Some(task);
        };
        let speculation = footing.and_then(|earlier| {
            let mut done = step.speculate(&self.context, (index as u32, earlier), |it| {
                it.tallies().expect("it is a helper's step").foreseen = numbers;
                task.work(delivery, it)
            })?;
            let review = ((self.slots.len() + index) as u32, delivery.timestamp);
            step.speculate_on_review(&self.context, review, &mut done);
            Some(done)
        });
        // Notices are freed while this thread has them in its cache. Should the draft not hold, the core opens them again.
        let is_spent = speculation.is_some() && matches!(task.opened, Opened::Notices(_));
        let opened = Some(task.opened).filter(|_| !is_spent).into();
        self.slots[index].get_or_init(|| Prepared { opened, speculation });
        None
    }
}
