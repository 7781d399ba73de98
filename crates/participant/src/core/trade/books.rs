//! All that votes need of the accounts: their balances, and the [queues](Queue) of the requests that draw on them.
//!
//! Which contracts make up a balance is the [bookkeeper's](super::bookkeeper) concern.
//!
//! **Invariant:** an account's book has the amounts of its early row. It holds because every commit changes both.
//! So a book without a queue can be forgotten, and that changes no vote.

use base::Bound;
use base::version::Feature;
use hashbrown::HashMap;
use hashbrown::hash_map::EntryRef;
use ledger::{Account, Offset};
use store::{Read, StoreError};

use crate::Context;
use crate::core::trade::queues::Queue;
use crate::state::schema::{HOLDINGS, Holding, Resource, Total};

/// At twice this, the books that have not been used lately are forgotten.
const REMEMBERED: Bound = Bound::cache(14_000, 1);

/// The order of neither map decides anything.
#[derive(Default)]
pub struct Books {
    accounts: HashMap<Account, Book>,
    /// The queues for lots and their names.
    others: HashMap<Resource, Queue>,
    /// How many books were left when some were last forgotten.
    kept: usize,
}

#[derive(Default)]
pub struct Book {
    pub pooled: u128,
    pub lots: Total,
    /// The account has had a commit.
    pub exists: bool,
    is_recent: bool,
    pub funds: Queue,
    pub room: Queue,
}

impl Book {
    /// It has only the amounts.
    pub fn stand_in(&self) -> Holding {
        let pooled = Total { amount: self.pooled, contracts: 0 };
        Holding { pooled, lots: self.lots, ..Holding::default() }
    }
}

/// How an account meets its debits by amount in one request.
#[derive(Clone, Copy)]
pub struct Payment {
    /// By its contracts.
    pub owed: u128,
    /// By its credits in the same request.
    pub netted: u128,
    /// Only stolen keys leave any.
    pub unpaid: u128,
}

impl Payment {
    /// How the request was funded plays no part, since a hostile submitter could tell the owner's node and
    /// the issuer's different things.
    pub fn new(balance: u128, debits: u128, credits: u128, context: &Context) -> Self {
        let (owed, short) = (debits.min(balance), debits.saturating_sub(balance));
        let nets = short > 0 && context.protocol().allows(Feature::Netting);
        let netted = if nets { short.min(credits) } else { 0 };
        Self { owed, netted, unpaid: short - netted }
    }
}

impl Books {
    pub fn open(&mut self, db: &dyn Read, account: &Account) -> Result<&mut Book, StoreError> {
        let book = match self.accounts.entry_ref(account) {
            EntryRef::Occupied(known) => known.into_mut(),
            EntryRef::Vacant(place) => {
                let row = HOLDINGS.get_early(db, account)?;
                let (exists, Holding { pooled, lots, .. }) =
                    (row.is_some(), row.unwrap_or_default());
                let book = Book { pooled: pooled.amount, lots, exists, ..Book::default() };
                place.insert_with_key(account.clone(), book)
            }
        };
        book.is_recent = true;
        Ok(book)
    }

    pub fn supply(&mut self, db: &dyn Read, resource: &Resource) -> Result<u128, StoreError> {
        resource.supply_given(db, |account| Ok(Some(self.open(db, account)?.stand_in())))
    }

    /// Pending requests join in the order of their timestamps. Returns whether this one is granted.
    pub fn join(
        &mut self,
        db: &dyn Read,
        resource: &Resource,
        pending: Offset,
        need: u128,
    ) -> Result<bool, StoreError> {
        let (need, supply) = (resource.capped(need), resource.capped(self.supply(db, resource)?));
        if !matches!(resource, Resource::Funds(_) | Resource::Room(_)) {
            self.others.entry(resource.clone()).or_default();
        }
        Ok(self.queue_mut(resource).expect("it has just been opened").join(pending, need, supply))
    }

    /// Returns whether any pending request is waiting. Those move up at the next [`Self::review`].
    pub fn leave(&mut self, resource: &Resource, pending: Offset) -> bool {
        let queue = self.queue_mut(resource).expect("a request leaves only what it has joined");
        queue.leave(pending);
        let has_waiters = queue.has_waiters();
        if queue.is_empty() && !self.others.is_empty() {
            self.others.remove(resource);
        }
        has_waiters
    }

    /// See [`Queue::review`].
    pub fn review(&mut self, resource: &Resource, supply: u128) -> Vec<Offset> {
        let queue = self.queue_mut(resource);
        queue.map(|it| it.review(resource.capped(supply))).unwrap_or_default()
    }

    pub fn queue(&self, resource: &Resource) -> &Queue {
        static EMPTY: Queue = Queue::EMPTY;
        let found = match resource {
            Resource::Funds(account) => self.accounts.get(account).map(|it| &it.funds),
            Resource::Room(account) => self.accounts.get(account).map(|it| &it.room),
            _ => self.others.get(resource),
        };
        found.unwrap_or(&EMPTY)
    }

    fn queue_mut(&mut self, resource: &Resource) -> Option<&mut Queue> {
        match resource {
            Resource::Funds(account) => self.accounts.get_mut(account).map(|it| &mut it.funds),
            Resource::Room(account) => self.accounts.get_mut(account).map(|it| &mut it.room),
            _ => self.others.get_mut(resource),
        }
    }

    /// For the end of each batch.
    pub fn trim(&mut self) {
        if self.accounts.len() < self.kept + REMEMBERED.get() {
            return;
        }
        let mut room = REMEMBERED.get();
        self.accounts.retain(|_, book| {
            let has_room = std::mem::take(&mut book.is_recent) && room > 0;
            room -= usize::from(has_room);
            has_room || !book.funds.is_empty() || !book.room.is_empty()
        });
        self.kept = self.accounts.len().max(REMEMBERED.get());
    }
}
