//! The scheduler as a stage of the pipeline: the core posts each batch's [news](News), and any thread acts on them.
//!
//! **Invariant:** the scheduler acts only on rows whose news it has heard, with no later news. It holds because a
//! thread brings the rows of one batch, hears the news up to that batch, and stops once another has heard later ones.
//! The waitlists rest on that, since they cache the heads of tables.
//!
//! A busy core never waits for the scheduler, unless that is [`MAX_UNHEARD`] batches behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::Bound;
use ledger::Offset;
use parking_lot::Mutex;
use rand::CryptoRng;
use store::{Read, StoreError};
use stream::{AdmissionError, Congestion, Submission, Work};

use crate::scheduler::{Looks, News, Scheduler};
use crate::state::earmarks::Earmarks;
use crate::{Context, State};

const MAX_UNHEARD: Bound = Bound::window(16, 1);
/// An idle scheduler hears so many news sooner than a helper wakes.
const FEW_NEWS: Bound = Bound::window(16, 0);
/// One batch is followed by no more than this many sets of looks.
const SETS_PER_BATCH: usize = 128;
/// Longer than between the empty batches that a quiet member gets.
pub const SOON: Duration = Duration::from_millis(250);

/// The core's end.
#[derive(Default)]
pub struct Mailbox {
    unposted: Vec<News>,
    /// It counts the batches that have been posted.
    posted: u64,
    /// Other threads have been given the last of those.
    has_help: bool,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    /// Only a helper waits for this, or a core that does the work itself. The others are held for moments.
    stage: Mutex<Stage>,
    unheard: Mutex<VecDeque<Post>>,
    gauges: Mutex<Gauges>,
    /// What another thread has met, for the core to end with.
    failure: Mutex<Option<StoreError>>,
}

#[derive(Default)]
struct Stage {
    scheduler: Scheduler,
    /// The number of the last post that it has heard, and how many sets of looks have followed that.
    heard: u64,
    sets: usize,
}

struct Post {
    number: u64,
    at: Offset,
    news: Vec<News>,
}

/// What the core knows of the scheduler, as the last thread has left it.
#[derive(Clone, Copy, Default)]
pub struct Gauges {
    /// It has nothing to do [soon](SOON).
    pub is_idle: bool,
    /// See [`Scheduler::lag`].
    pub lag: Duration,
    /// See [`Scheduler::backlog`].
    pub backlog: Duration,
    /// Funded instructions have long been waiting for their turns.
    pub is_behind: bool,
}

/// How things stand after the core's last batch.
pub struct Present<'a> {
    pub state: &'a State,
    pub context: &'a Context,
    pub congestion: &'a Congestion,
    pub now: Offset,
}

/// The same, for another thread to keep.
pub(super) struct Moment {
    post: u64,
    pub db: Box<dyn Read + Send + Sync>,
    pub context: Context,
    pub congestion: Congestion,
    pub now: Offset,
}

/// What follows one batch. Any number of threads may share it, at any time or never.
#[derive(Clone)]
pub struct FollowUps(Arc<Shared>, Arc<Moment>);

impl Mailbox {
    pub fn load(db: &dyn Read) -> Result<Self, StoreError> {
        let this = Self::default();
        this.shared.stage.lock().scheduler = Scheduler::load(db)?;
        Ok(this)
    }

    pub fn follow(&self, scout: Arc<crate::state::scout::Scout>) {
        self.shared.stage.lock().scheduler.scout = scout;
    }

    pub fn earmarks(&self) -> Arc<Earmarks> {
        self.shared.stage.lock().scheduler.waitlists.earmarks.clone()
    }

    pub fn tell(&mut self, news: News) {
        self.unposted.push(news);
    }

    /// A batch that no thread has come to counts as a look that is late.
    pub fn gauges(&self, now: Offset) -> Gauges {
        let oldest = self.shared.unheard.lock().front().map(|it| it.at);
        let gauges = *self.shared.gauges.lock();
        Gauges {
            is_idle: gauges.is_idle && oldest.is_none() && self.unposted.is_empty(),
            lag: gauges.lag + now.since(oldest.unwrap_or(now)),
            ..gauges
        }
    }

    /// Returns how many posts are unheard.
    fn post(&mut self, at: Offset) -> usize {
        self.posted += 1;
        let (mut unheard, count) = (self.shared.unheard.lock(), self.unposted.len());
        if count > 0 {
            let news = std::mem::replace(&mut self.unposted, Vec::with_capacity(count));
            unheard.push_back(Post { number: self.posted, at, news });
        }
        unheard.len()
    }

    /// Returns `None` if [`Self::follow_up`] is to do the work itself.
    pub fn hand_out(&mut self, present: &Present) -> Option<FollowUps> {
        let is_little = self.unposted.len() < FEW_NEWS.get() && self.shared.gauges.lock().is_idle;
        self.has_help = !is_little && self.post(present.now) <= MAX_UNHEARD.get();
        self.has_help.then(|| {
            let moment = Moment {
                post: self.posted,
                db: present.state.snapshot(),
                context: present.context.clone(),
                congestion: present.congestion.clone(),
                now: present.now,
            };
            FollowUps(self.shared.clone(), moment.into())
        })
    }

    /// Call it before a batch, in case the last was not followed up.
    pub fn catch_up(&mut self, present: &Present) -> Result<(), StoreError> {
        if self.unposted.is_empty() { Ok(()) } else { self.work_here(present, |_| Ok(())) }
    }

    /// It does nothing if the batch has been [handed out](Self::hand_out).
    pub fn follow_up(
        &mut self,
        present @ &Present { state, context, now, .. }: &Present,
        may_send: bool,
        rng: &mut impl CryptoRng,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        self.shared.failure.lock().take().map_or(Ok(()), Err)?;
        if std::mem::take(&mut self.has_help) {
            return Ok(());
        }
        self.work_here(present, |scheduler| match may_send && scheduler.is_due(now) {
            true => scheduler.follow_up(&*state.snapshot(), context, rng, send),
            false => Ok(()),
        })
    }

    fn work_here(
        &mut self,
        &Present { state, context, congestion, now }: &Present,
        work: impl FnOnce(&mut Scheduler) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let has_news = self.post(now) > 0;
        let mut stage = self.shared.stage.lock();
        if has_news {
            self.shared.hear(&mut stage.scheduler, self.posted, &*state.snapshot(), context)?;
        }
        stage.heard = self.posted;
        stage.scheduler.on_congestion(congestion, now);
        work(&mut stage.scheduler)?;
        self.shared.publish(&stage.scheduler, now);
        Ok(())
    }
}

impl Shared {
    fn hear(
        &self,
        scheduler: &mut Scheduler,
        through: u64,
        db: &dyn Read,
        context: &Context,
    ) -> Result<(), StoreError> {
        // Until the next is published, it must not pass for idle.
        self.gauges.lock().is_idle = false;
        let posts = std::iter::from_fn(|| {
            let mut unheard = self.unheard.lock();
            unheard.front().filter(|it| it.number <= through)?;
            unheard.pop_front()
        });
        posts.flat_map(|it| it.news).try_for_each(|it| scheduler.hear(it, db, context))
    }

    fn publish(&self, scheduler: &Scheduler, now: Offset) {
        let gauges = Gauges {
            is_idle: !scheduler.is_due(now.plus(SOON)),
            lag: scheduler.lag(now),
            backlog: scheduler.backlog(now),
            is_behind: scheduler.waitlists.is_behind(now),
        };
        *self.gauges.lock() = gauges;
    }
}

impl FollowUps {
    /// Goes on until nothing is left. It calls `for_help` if there seems to be enough for another thread.
    pub fn run(
        &self,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
        for_help: impl FnOnce(),
    ) {
        let mut for_help = Some(for_help);
        while let Some(looks) = self.next_looks(rng, &mut send) {
            for_help.take_if(|_| looks.is_full()).into_iter().for_each(|call| call());
            looks.run(rng, &mut send);
        }
    }

    /// Does the scheduler's own work, and returns a set of the looks that are due.
    pub fn next_looks(
        &self,
        rng: &mut impl CryptoRng,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Option<Looks> {
        let Self(shared, moment) = self;
        let mut stage = shared.stage.lock();
        if stage.heard > moment.post {
            return None;
        }
        let looks = stage.next_looks(shared, moment, rng, send);
        shared.publish(&stage.scheduler, moment.now);
        looks.map_err(|error| *shared.failure.lock() = Some(error)).ok()?
    }
}

impl Stage {
    fn next_looks(
        &mut self,
        shared: &Shared,
        moment: &Arc<Moment>,
        rng: &mut impl CryptoRng,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<Option<Looks>, StoreError> {
        if self.heard < moment.post {
            (self.heard, self.sets) = (moment.post, 0);
            shared.hear(&mut self.scheduler, moment.post, &*moment.db, &moment.context)?;
            self.scheduler.on_congestion(&moment.congestion, moment.now);
        }
        self.sets += 1;
        match self.sets <= SETS_PER_BATCH && self.scheduler.is_due(moment.now) {
            true => self.scheduler.hand_out(moment, rng, send),
            false => Ok(None),
        }
    }
}
