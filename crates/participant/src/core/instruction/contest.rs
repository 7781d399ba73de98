//! What the [contenders](super::contenders) for one resource share: the sums of their needs, and each other's chances.
//!
//! Any two instructions that have had to wait would conflict on those rows. So a helper leaves them alone. It lists what it
//! would have added, and supposes that its attempt need not give way.
//!
//! **Invariant:** adopting its work gives the rows and the vote that the core would have come to. It holds because the core
//! first puts each bid to the same rule, and because a draft is dropped if it has read a sum that it was to change.

use ledger::{Offset, Window};
use store::{Draft, StoreError};

use crate::core::Step;
use crate::core::instruction::contenders::Bid;
use crate::state::high_needs;
use crate::state::schema::{DEMANDS, NORMAL_NEEDS, Resource};

/// What a helper has left to the core, in order.
#[derive(Default)]
pub struct Contest {
    /// Each with the timestamp of its attempt.
    bids: Vec<(Bid, Offset)>,
    shares: Vec<Share>,
}

/// A need that is added to a sum, or taken from it if it is negative.
pub struct Share {
    pub resource: Resource,
    pub need: i128,
    pub sum: Sum,
}

pub enum Sum {
    /// What all contenders need.
    Demand,
    /// What those of normal rank keep from the low ones, as of that offset.
    Claims(Window, Offset),
}

impl Contest {
    pub fn has_misled(&self, draft: &Draft) -> bool {
        self.shares.iter().any(|Share { resource, sum, .. }| match sum {
            Sum::Demand => DEMANDS.may_be_read_by(draft, resource),
            Sum::Claims(..) => NORMAL_NEEDS.may_be_read_by(draft, resource),
        })
    }
}

impl Step<'_> {
    pub(super) fn add_share(&mut self, share: Share) -> Result<(), StoreError> {
        let Some(postponed) = &mut self.postponed else { return self.count_share(&share) };
        postponed.contest.shares.push(share);
        Ok(())
    }

    /// Returns whether the bid [would overtake](Self::would_overtake) a contender.
    pub(super) fn make_bid(&mut self, bid: Bid, now: Offset) -> Result<bool, StoreError> {
        let Some(postponed) = &mut self.postponed else { return self.would_overtake(&bid, now) };
        postponed.contest.bids.push((bid, now));
        Ok(false)
    }

    /// Whether the helper has supposed rightly. Ask before its draft is adopted, which takes its own places away.
    pub(crate) fn is_in_turn(&self, contest: &Contest) -> Result<bool, StoreError> {
        for (bid, now) in &contest.bids {
            if self.would_overtake(bid, *now)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a helper's work that has just been adopted.
    pub(crate) fn count_shares(&mut self, contest: &Contest) -> Result<(), StoreError> {
        contest.shares.iter().try_for_each(|it| self.count_share(it))
    }

    fn count_share(&mut self, Share { resource, need, sum }: &Share) -> Result<(), StoreError> {
        match *sum {
            Sum::Demand => {
                let before = DEMANDS.get(&self.db, resource)?.unwrap_or_default();
                match high_needs::changed(before, *need)? {
                    0 => DEMANDS.delete(&mut self.db, resource),
                    demand => DEMANDS.put(&mut self.db, resource, &demand),
                }
            }
            Sum::Claims(window, now) => {
                high_needs::NORMAL.add(&mut self.db, resource, window, *need, now)?;
            }
        }
        Ok(())
    }
}
