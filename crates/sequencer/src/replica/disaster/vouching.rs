//! The governors' order that vouches for a log, where too few witnesses can. It gives nothing up and freezes nothing.
//!
//! It ends a leader's [hearing](super::audit) after a cold start, or a voucher's [appeal](super::corroboration) for a replica that starts.
//!
//! **Invariant.** An order only stands in for the witnesses that are absent, and only once. It names a number that was drawn for
//! one wait and is kept in memory alone, so copies of the same disks need another. And it counts only after a look at the
//! object store that began later, so that the store, and every member that is heard, can still object.

use stream::wire::{Reply, Vouching};
use stream::{Approval, Order};

use crate::Now;
use crate::replica::{Replica, UNHEALTHY_AFTER};

/// So that the number is short to type, and exact in JSON.
const HEARING_BITS: u32 = 48;

/// What the governors have said in one wait.
#[derive(Default)]
pub struct Word {
    /// It is drawn when they first ask.
    hearing: Option<u64>,
    is_given: bool,
}

impl Word {
    pub fn is_given(&self) -> bool {
        self.is_given
    }
}

impl Replica {
    /// Without an `order` it only says whether one is wanted, which takes no approval.
    pub(crate) fn vouch(&mut self, now: Now, order: Option<Order>, approval: &Approval) -> Reply {
        if self.consensus.halt().is_some() {
            return Reply::Vouching(Vouching::Lost);
        } else if self.consensus.doubt.is_assured()
            && self.has_committed(now.monotonic, UNHEALTHY_AFTER)
        {
            return Reply::Vouching(Vouching::Running);
        }
        let (through, policy) = (self.consensus.last_stamp().position.offset, self.latest_policy());
        let authority = order.map(|order| self.authorise(now, order, approval));
        let waiting_for = match self.audit.archive_end() {
            Some(Ok(_)) => None,
            Some(Err(problem)) => Some(format!("the object store ({problem})")),
            None => Some("the object store".to_owned()),
        };
        let otherwise = self.health(now).waiting_for.unwrap_or_default();
        let appeal =
            self.appeal.as_mut().and_then(|it| it.unvouched(now.monotonic, &self.consensus));
        let Some((shown, word)) = self.audit.unvouched().or(appeal) else {
            return Reply::Vouching(Vouching::Waiting(otherwise));
        };
        let hearing = *word
            .hearing
            .get_or_insert_with(|| self.consensus.fresh() >> (u64::BITS - HEARING_BITS));
        let is_for_this_wait = order == Some(Order::VouchForLog { through, hearing });
        Reply::Vouching(match (authority.filter(|_| is_for_this_wait), waiting_for) {
            (Some(Err(refusal)), _) => return *refusal,
            (Some(Ok(())), _) if word.is_given => Vouching::Taken,
            (_, Some(what)) => Vouching::Waiting(what),
            (None, None) => {
                Vouching::Wanted { through, hearing, unheard: shown.silent(&policy).collect() }
            }
            (Some(Ok(())), None) => {
                word.is_given = true;
                self.audit.look_afresh(now.monotonic);
                Vouching::Taken
            }
        })
    }
}
