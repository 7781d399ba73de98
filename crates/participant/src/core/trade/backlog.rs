//! The pipeline's last stage: a busy core only lists a batch's [entries](Entry), and another thread books them.
//!
//! **Invariant:** it changes no vote and no row. It holds because the same bookkeeper gets the same entries in the same
//! order, and because a rule that reads one of its tables first has it catch up.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use store::{Overlay, Read, Rows, StoreError, Transaction, prefetch};

use crate::core::Step;
use crate::core::trade::bookkeeper::{Bookkeeper, Desk, Entry};
use crate::core::trade::look_ahead::Results;
use crate::state::unfinished::Unfinished;
use crate::{Context, State, Topic};

const ROWS_PER_PAGE: usize = 64;
const CHANGES_PER_ENTRY: usize = 3;
/// So many entries ahead of the one that is booked, the next are fetched.
const FETCH_AHEAD: usize = 4;

/// The entries of one batch.
#[derive(Clone)]
pub struct Backlog(Arc<Mutex<Work>>);

struct Work {
    entries: Vec<Entry>,
    /// It is let go with the batch's last entry.
    means: Option<Means>,
    touched: Vec<Topic>,
    outcome: Result<(), StoreError>,
}

struct Means {
    bookkeeper: Arc<Mutex<Bookkeeper>>,
    earlier: Option<Arc<Unfinished>>,
    /// It lies over the rows as they were before the batch.
    db: Transaction<'static>,
    flushed: Box<dyn Read + Send>,
    context: Context,
    ahead: Option<Arc<Results>>,
}

/// A batch that [`State::view`] does not show yet.
pub struct Unbooked {
    pub(crate) batch: Arc<Unfinished>,
    pub(crate) backlog: Backlog,
}

impl Unbooked {
    /// Any thread may call it. It returns the topics that the batch has touched beside those of its effects.
    pub fn finish(self) -> Result<Vec<Topic>, StoreError> {
        self.batch.finish()?;
        Ok(std::mem::take(&mut self.backlog.0.lock().touched))
    }
}

impl Backlog {
    /// For a batch that leaves the registry as it is.
    pub fn new(
        state: &State,
        bookkeeper: Arc<Mutex<Bookkeeper>>,
        context: Context,
        ahead: Option<Arc<Results>>,
        deliveries: usize,
    ) -> Self {
        let (db, flushed) = (Transaction::new(state.snapshot()), state.flushed());
        let earlier = state.last_unfinished();
        let means = Some(Means { bookkeeper, earlier, db, flushed, context, ahead });
        let entries = Vec::with_capacity(2 * deliveries);
        Self(Arc::new(Work { entries, means, touched: Vec::new(), outcome: Ok(()) }.into()))
    }

    /// Books what is left, and returns all the changes.
    pub fn close(&self) -> Result<Overlay, StoreError> {
        let mut work = self.0.lock();
        let outcome = work.catch_up().map(drop);
        let means = work.means.take().expect("a batch is finished once");
        outcome.map(|()| means.db.into_changes())
    }
}

impl Work {
    fn catch_up(&mut self) -> Result<&Transaction<'static>, StoreError> {
        let means = self.means.as_mut().expect("only an open batch is read through its backlog");
        self.outcome.clone()?;
        self.outcome = means.book(&self.entries, &mut self.touched);
        self.entries.clear();
        self.outcome.clone().map(|()| &means.db)
    }
}

impl Means {
    fn book(&mut self, entries: &[Entry], touched: &mut Vec<Topic>) -> Result<(), StoreError> {
        let Self { bookkeeper, earlier, db, flushed, context, ahead } = self;
        earlier.take().map_or(Ok(()), |it| it.finish().map(drop))?;
        db.reserve(CHANGES_PER_ENTRY * entries.len());
        let mut desk = Desk { db, flushed: &**flushed, context, ahead: ahead.as_deref(), touched };
        let mut bookkeeper = bookkeeper.lock();
        for (index, entry) in entries.iter().enumerate() {
            let later = |steps: usize| entries.get(index + steps * FETCH_AHEAD);
            later(3).into_iter().for_each(prefetch);
            later(2).into_iter().for_each(|it| it.prefetch(desk.ahead));
            later(1).into_iter().for_each(|it| it.prefetch_contents(desk.ahead));
            bookkeeper.book(entry, &mut desk)?;
        }
        context.check_directory()
    }
}

impl Read for Backlog {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Ok(self.0.lock().catch_up()?.get(key)?.map(|row| row.into_owned().into()))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let mut rest = Some(keys);
        let pages = std::iter::from_fn(move || {
            let (keys, mut work) = (rest.take()?, self.0.lock());
            let page = match work.catch_up() {
                Ok(db) => Vec::from_iter(db.scan(keys.clone()).take(ROWS_PER_PAGE)),
                Err(error) => vec![Err(error)],
            };
            if let Some(Ok((last, _))) = page.get(ROWS_PER_PAGE - 1) {
                rest = Some([last, &[0][..]].concat()..keys.end);
            }
            Some(page)
        });
        Box::new(pages.flatten())
    }
}

impl Step<'_> {
    pub(crate) fn book(&mut self, entry: Entry) -> Result<(), StoreError> {
        // A helper's step has no backlog, and is dropped for having looked at the funds.
        if let Some(Backlog(work)) = self.backlog {
            work.lock().entries.push(entry);
            return Ok(());
        }
        let Self { db, flushed, context, ahead, effects, .. } = self;
        let touched = &mut effects.touched;
        let mut desk = Desk { db, flushed: &**flushed, context, ahead: *ahead, touched };
        self.funds.bookkeeper.lock().book(&entry, &mut desk)
    }
}
