//! The trades that have been made of an instruction with a settle-by time.
//!
//! **Invariant:** at most one of them commits. A node approves the attempt `ID~n` only if its party
//! has *released* it, which is an ordinary instruction under that id. It files a release only while
//! every earlier attempt is decided, and none has committed. An id that is decided stays taken for
//! ever, so no earlier attempt can be approved again. None of this trusts the coordinator.

use ledger::{Attempt, MAX_ATTEMPTS, Outcome, Party, TradeKey};
use store::{Read, StoreError};

use crate::schema::{SIDES, TRADES, TradeRecord};

pub struct Attempts {
    /// Those that are the party's. Only a hostile coordinator makes any other.
    pub made: Vec<Attempt>,
    /// The number of the one that may follow, unless one is in flight or has committed, or all are used.
    pub next: Option<u8>,
}

impl Attempts {
    pub fn read(db: &dyn Read, party: &Party, key: &TradeKey) -> Result<Self, StoreError> {
        let mut made = Vec::new();
        for number in 1..=MAX_ATTEMPTS {
            let key = key.attempt(number);
            let Some(record) = TRADES.get(db, &key)? else {
                return Ok(Self { made, next: Some(number) });
            };
            // Under a mandate, or with the party as a mere issuer, something else could commit.
            let is_other_terms = matches!(record.decided, Some((Outcome::Committed, _)))
                && *party != key.submitter
                && SIDES.get(db, &(party.clone(), key.clone()))?.is_none();
            if record.parties.contains(party) && !is_other_terms {
                made.push(attempt(&key, &record));
                if !matches!(record.decided, Some((Outcome::Aborted(_), _))) {
                    break;
                }
            }
        }
        Ok(Self { made, next: None })
    }

    pub fn has_settled(&self) -> bool {
        self.made.last().is_some_and(|it| matches!(it.outcome, Some((Outcome::Committed, _))))
    }
}

pub fn attempt(key: &TradeKey, record: &TradeRecord) -> Attempt {
    Attempt {
        trade_id: key.id.clone(),
        requested_at: record.requested_at,
        outcome: record.outcome(),
    }
}
