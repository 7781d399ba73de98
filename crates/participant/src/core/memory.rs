//! What the core keeps in memory from one batch to the next, by the rules that it serves.
//!
//! **Invariant:** all of it can be made again from the rows, so a node that restarts votes as one that did not.

use ledger::Offset;
use store::{Read, StoreError};

use crate::core::instruction::expiries::{self, Expiries};
use crate::core::instruction::reminders::Reminders;
use crate::core::offer::outbox::AdviceOutbox;
use crate::core::trade::pending_requests::PendingRequests;
use crate::core::trade::queues::Queues;
use crate::core::trade::reserve::queue_up;
use crate::scheduler::Scheduler;
use crate::state::cache::Cache;
use crate::state::schema::{PENDING_REQUESTS, RETIMING, oldest_possible};

/// The requests in flight, what they have reserved, and the accounts that they draw on.
#[derive(Default)]
pub struct Funds {
    pub pending_requests: PendingRequests,
    pub queues: Queues,
    pub cache: Cache,
}

/// When instructions end, and what they have yet to send.
pub struct Instructions {
    pub expiries: Expiries,
    /// When the next rows catch up with a new [calendar](crate::core::calendar).
    pub retiming_at: Option<Offset>,
    pub scheduler: Scheduler,
    pub reminders: Reminders,
}

/// What offers have yet to tell their counterparties.
#[derive(Default)]
pub struct Offers {
    pub outbox: AdviceOutbox,
}

impl Funds {
    pub fn load(db: &dyn Read, position: Offset) -> Result<Self, StoreError> {
        let (mut pending_requests, mut cache) = (PendingRequests::default(), Cache::default());
        for row in PENDING_REQUESTS.resume(db, &(), Some(&oldest_possible(db, position)?)) {
            pending_requests.insert(row?.1.into());
        }
        let queues = queue_up(&pending_requests, db, &mut cache)?;
        Ok(Self { pending_requests, queues, cache })
    }
}

impl Instructions {
    pub fn load(db: &dyn Read, position: Offset) -> Result<Self, StoreError> {
        let (expiries, scheduler) = (expiries::load(db, position)?, Scheduler::load(db)?);
        let retiming_at = RETIMING.get(db, &())?.map(|it| it.next_at);
        Ok(Self { expiries, retiming_at, scheduler, reminders: Reminders::default() })
    }
}

impl Default for Instructions {
    fn default() -> Self {
        let (scheduler, reminders) = Default::default();
        Self { expiries: Expiries::new(None), retiming_at: None, scheduler, reminders }
    }
}
