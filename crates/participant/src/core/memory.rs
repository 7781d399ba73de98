//! What the core keeps in memory from one batch to the next, by the rules that it serves.
//!
//! **Invariant:** all of it can be made again from the rows, so a node that restarts votes as one that did not.

use std::sync::Arc;

use ledger::{MandateTerms, Offset};
use parking_lot::Mutex;
use store::{Read, StoreError};

use crate::core::events::registers::Registers;
use crate::core::instruction::expiries::{self, Expiries};
use crate::core::instruction::reminders::Reminders;
use crate::core::offer::outbox::AdviceOutbox;
use crate::core::trade::bookkeeper::Bookkeeper;
use crate::core::trade::books::Books;
use crate::core::trade::pending_requests::PendingRequests;
use crate::core::trade::reserve::queue_up;
use crate::overload::Reporter;
use crate::scheduler::Mailbox;
use crate::state::cache::Cached;
use crate::state::rivals::Rivals;
use crate::state::schema::{MANDATES, MandateKey, PENDING_REQUESTS, RETIMING, oldest_possible};

/// The requests in flight, what they have reserved, and the accounts that they draw on.
pub struct Funds {
    pub pending_requests: PendingRequests,
    pub books: Books,
    pub mandates: Cached<MandateKey, MandateTerms>,
    /// A [backlog](crate::core::trade::backlog) borrows it.
    pub bookkeeper: Arc<Mutex<Bookkeeper>>,
}

/// When instructions end, and what they have yet to send.
pub struct Instructions {
    pub expiries: Expiries,
    /// When the next rows catch up with a new [calendar](crate::core::calendar).
    pub retiming_at: Option<Offset>,
    pub rivals: Mutex<Rivals>,
    pub scheduler: Mailbox,
    pub reporter: Reporter,
    pub reminders: Reminders,
    pub registers: Registers,
}

/// What offers have yet to tell their counterparties.
#[derive(Default)]
pub struct Offers {
    pub outbox: AdviceOutbox,
}

impl Funds {
    pub fn load(db: &dyn Read, position: Offset) -> Result<Self, StoreError> {
        let mut pending_requests = PendingRequests::default();
        for row in PENDING_REQUESTS.resume(db, &(), Some(&oldest_possible(db, position)?)) {
            pending_requests.insert(row?.1.into());
        }
        let books = queue_up(&pending_requests, db)?;
        Ok(Self { pending_requests, books, ..Self::default() })
    }
}

impl Default for Funds {
    fn default() -> Self {
        let (pending_requests, books, bookkeeper) = Default::default();
        // A cash issuer has a mandate for each pair of parties that trade.
        Self { pending_requests, books, mandates: Cached::of(MANDATES, 4), bookkeeper }
    }
}

impl Instructions {
    pub fn load(db: &dyn Read, position: Offset) -> Result<Self, StoreError> {
        let (expiries, scheduler) = (expiries::load(db, position)?, Mailbox::load(db)?);
        let retiming_at = RETIMING.get(db, &())?.map(|it| it.next_at);
        Ok(Self {
            expiries,
            retiming_at,
            rivals: Mutex::default(),
            scheduler,
            reporter: Reporter::default(),
            registers: Registers::default(),
            reminders: Reminders::default(),
        })
    }
}

impl Default for Instructions {
    fn default() -> Self {
        let (scheduler, reminders) = Default::default();
        Self {
            expiries: Expiries::new(None),
            retiming_at: None,
            rivals: Mutex::default(),
            scheduler,
            reporter: Reporter::default(),
            registers: Registers::default(),
            reminders,
        }
    }
}
