//! Authorising the orders that governors give a replica directly, since the log may be halted.
//!
//! An order counts if a quorum of the governors has signed it, whoever brings it. A halted replica
//! cannot tell how much of its log is committed, so it counts the governors as of its last entry,
//! and of any changes in the archive that follow from that. Each had a quorum's approval, committed or not.

use stream::wire::Reply;
use stream::{Approval, Charter, Class, Order, Timestamp};

use super::Replica;
use crate::Now;

impl Replica {
    /// The error is the reply to give.
    pub(super) fn authorise(
        &self,
        now: Now,
        order: Order,
        approval: &Approval,
    ) -> Result<(), Box<Reply>> {
        let threshold = match self.latest_charter() {
            None => None,
            Some(Charter { council: None, .. }) => return Ok(()),
            Some(Charter { council: Some(council), ledger, .. }) => {
                if council.approves(order.digest(ledger), approval, now.wall) {
                    return Ok(());
                }
                Some(council.threshold)
            }
        };
        Err(Reply::NotApproved { threshold, serial: self.consensus.retirement_serial() }.into())
    }

    /// One that has nothing to do for the order only says who is retired, which takes no approval.
    pub(super) fn retire(
        &mut self,
        now: Now,
        (replica, is_retired): (u8, bool),
        approval: &Approval,
    ) -> Reply {
        if self.consensus.retired() == (!is_retired).then_some(replica) {
            let serial = self.consensus.retirement_serial();
            let order = Order::RetireSequencer { replica, is_retired, serial };
            if let Err(refusal) = self.authorise(now, order, approval) {
                return *refusal;
            }
            self.consensus.set_retired(now.monotonic, replica, is_retired);
        }
        Reply::Retired(self.consensus.retired())
    }

    /// `None` if neither this replica nor the archive has any of the log.
    fn latest_charter(&self) -> Option<Charter> {
        let (mut policy, mut count) =
            (self.history.policy.clone(), self.history.head.registry_count);
        for entry in self.consensus.entries_after(self.history.applied_index) {
            let Some(stamp) = entry.stamp().filter(|it| it.registry_count > count) else {
                continue;
            };
            count = stamp.registry_count;
            let changes =
                entry.records().into_iter().flatten().filter(|it| it.class == Class::Registry);
            changes.for_each(|change| policy.amend(&change.submission()));
        }
        let end = self.audit.archive_end().and_then(|end| end.as_ref().ok());
        let archived = end.and_then(|end| end.base.as_ref());
        for change in archived.iter().flat_map(|base| &base.registry) {
            if policy.charter.admits_whole(&change.submission, change.position.offset) {
                policy.amend(&change.submission);
            }
        }
        let has_log = self.consensus.last_stamp().position.offset > Timestamp::ZERO;
        (has_log || archived.is_some()).then_some(policy.charter)
    }
}
