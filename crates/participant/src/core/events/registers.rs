//! When an issuer's node logs the next page of a register, or of its [review](super::review).
//!
//! **Invariant:** this decides only *when*. The page is worked out afresh from the store, and the core takes the first
//! with each number. So nothing here is stored, and twins each keep their own.

use std::time::Duration;

use ledger::{EventKey, Offset};
use store::{Read, StoreError};
use stream::{AdmissionError, Submission, Work};

use super::review::Review;
use crate::legacy::arrears::Arrears;
use crate::state::schema::UNFILED_EVENTS;
use crate::{CallError, Context, LedgerSnapshot};

/// Between two pages, and before a page that has not come back is sent again.
const PAUSE: (Duration, Duration) = (Duration::from_millis(25), Duration::from_secs(1));
/// A page waits while the node's other messages are later than this, so that payments leave room for trades.
const TOLERATED_LAG: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Registers {
    looked_at: Offset,
    next_at: Offset,
    /// Events that are due together take turns, so that a large one holds up no other.
    last: Option<(Offset, EventKey)>,
    review: Review,
    arrears: Arrears,
}

impl Registers {
    pub fn review_payments(&mut self) {
        self.review.ask_for();
        self.wake();
    }

    pub fn wake(&mut self) {
        self.next_at = self.next_at.min(self.looked_at.plus(PAUSE.0));
    }

    /// `lag` is the scheduler's. However long that lasts, a page goes out every second.
    pub fn is_due(&self, now: Offset, lag: impl FnOnce() -> Duration) -> bool {
        self.next_at <= now && (self.looked_at.plus(PAUSE.1) <= now || lag() <= TOLERATED_LAG)
    }

    pub fn send_page(
        &mut self,
        db: &dyn Read,
        context: &Context,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let snapshot = match LedgerSnapshot::new(db, context) {
            Ok(snapshot) => snapshot,
            Err(CallError::Problem(_)) => return Ok(()),
            Err(CallError::Store(error)) => return Err(error),
        };
        let (now, mut due) = (snapshot.offset(), Vec::new());
        self.looked_at = now;
        for notice in [self.review.read_page(&snapshot)?, self.arrears.read_page(db, &snapshot)?] {
            let _ = notice.map(|it| send(it, Work::Unpaced));
        }
        self.next_at = self.review.due_at().min(self.arrears.due_at).max(now.plus(PAUSE.0));
        for row in UNFILED_EVENTS.with_prefix(db, &()) {
            match row?.0 {
                (pay_from, _) if now < pay_from => {
                    self.next_at = self.next_at.min(pay_from);
                    break;
                }
                unfiled => due.push(unfiled),
            }
        }
        let served = due.partition_point(|it| Some(it) <= self.last.as_ref());
        due.rotate_left(served);
        for unfiled in due {
            self.next_at = self.next_at.min(now.plus(PAUSE.1));
            match snapshot.next_page_of_register(&unfiled.1) {
                Ok(Some(page)) => {
                    self.last = Some(unfiled);
                    let _ = send(page, Work::Unpaced);
                    break;
                }
                Ok(None) | Err(CallError::Problem(_)) => {}
                Err(CallError::Store(error)) => return Err(error),
            }
        }
        Ok(())
    }
}
