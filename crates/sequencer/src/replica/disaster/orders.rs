//! Authorising the orders that governors give a replica directly, since the log may be halted.
//!
//! An order counts if a quorum of the governors has signed it, whoever brings it. A halted replica
//! cannot tell how much of its log is committed, so it counts the governors as of its last entry,
//! and of any changes in the archive that follow from that. Each had a quorum's approval, committed or not.
//! An order to resume the log is judged after the lost changes have been [collected](super::salvage), and by those too.
//!
//! **Invariant.** A replica is retired or reinstated only by the governors of the latest log that any
//! other replica has. It holds because whoever takes the order first asks all the rest, and gives way
//! to any objection from a log that is not behind its own. The log is resumed only by the best replica.

use std::time::Duration;

use stream::wire::Reply;
use stream::{Approval, Charter, Class, Order, Policy, Ticket, Timestamp};

use crate::Now;
use crate::consensus::Consultation;
use crate::replica::Replica;

/// The governors may have changed since an older answer was given.
const ANSWERS_LAPSE_AFTER: Duration = Duration::from_secs(2);

/// An order to retire or reinstate a replica, on which the others are being consulted.
pub struct PendingOrder {
    order: Order,
    approval: Approval,
    nonce: u64,
    lapses_at: Duration,
    unanswered: Vec<u8>,
    /// How many must sign, according to a replica that has refused it and is not behind this one.
    objection: Option<usize>,
}

impl Replica {
    /// The error is the reply to give.
    pub(crate) fn authorise(
        &self,
        now: Now,
        order: Order,
        approval: &Approval,
    ) -> Result<(), Box<Reply>> {
        self.judge(now, order, approval).map_err(|threshold| self.not_approved(threshold).into())
    }

    /// The error is how many governors must sign, if it knows of any.
    fn judge(&self, now: Now, order: Order, approval: &Approval) -> Result<(), Option<usize>> {
        let Policy { charter, voidings, .. } = self.policy_for_orders().ok_or(None)?;
        let Charter { council, ledger, .. } = match order {
            Order::ResumeLog { lost_after } => charter.succeeded(&self.succession(), lost_after),
            _ => charter,
        };
        let is_void = matches!(order, Order::RetireSequencer { serial, .. } if Order::split_serial(serial).1 != voidings);
        match council {
            Some(it) if is_void || !it.approves(order.digest(ledger), approval, now.wall) => {
                Err(Some(it.threshold))
            }
            _ => Ok(()),
        }
    }

    fn not_approved(&self, threshold: Option<usize>) -> Reply {
        Reply::NotApproved { threshold, serial: self.next_serial() }
    }

    fn next_serial(&self) -> u64 {
        let voidings = self.policy_for_orders().map_or(0, |it| it.voidings);
        Order::serial(self.consensus.retirement_serial(), voidings)
    }

    /// One that has nothing to do for the order only says who is retired, which takes no approval.
    pub(crate) fn retire(
        &mut self,
        now: Now,
        (replica, is_retired): (u8, bool),
        approval: &Approval,
    ) -> Reply {
        if self.consensus.can_set_retired(replica, is_retired) {
            let serial = self.next_serial();
            let order = Order::RetireSequencer { replica, is_retired, serial };
            if let Err(refusal) = self.authorise(now, order, approval) {
                return *refusal;
            }
            if self.policy_for_orders().is_some_and(|it| it.charter.council.is_some()) {
                return self.consult(now, replica, order, approval);
            }
            self.consensus.set_retired(now.monotonic, replica, is_retired);
        }
        match self.consensus.is_retirement_synced() {
            true => Reply::Retired(self.consensus.retired()),
            false => Reply::Pending("its disk".to_owned()),
        }
    }

    /// Asks all but the `subject` of the order, again each time that it is repeated.
    fn consult(&mut self, now: Now, subject: u8, order: Order, approval: &Approval) -> Reply {
        self.pending_order.take_if(|it| {
            now.monotonic >= it.lapses_at || (it.order, &it.approval) != (order, approval)
        });
        let pending = self.pending_order.get_or_insert_with(|| PendingOrder {
            order,
            approval: approval.clone(),
            nonce: self.consensus.fresh(),
            lapses_at: now.monotonic + ANSWERS_LAPSE_AFTER,
            unanswered: self.consensus.seat().others().filter(|it| *it != subject).collect(),
            objection: None,
        });
        if let threshold @ Some(_) = pending.objection {
            return self.not_approved(threshold);
        }
        let question =
            Consultation::Question { nonce: pending.nonce, order, approval: approval.clone() };
        for peer in &pending.unanswered {
            self.consensus.consult(now, *peer, question.clone());
        }
        Reply::Pending("the other replicas to say who the governors are".to_owned())
    }

    pub(crate) fn on_consultation(&mut self, now: Now, from: u8, consultation: Consultation) {
        let (last, _) = self.consensus.stamped_at(u64::MAX);
        let (nonce, objection) = match consultation {
            Consultation::Replay { at, changes } => return self.on_replay(now, at, changes),
            Consultation::Seekers(members) => {
                return self.seekers.hear(now.monotonic, from, members);
            }
            Consultation::Signs(report) => return self.hear_signs(now, from, report),
            Consultation::Branches(shown) => {
                return shown.into_iter().for_each(|epochs| self.note_epochs(epochs));
            }
            Consultation::Answer { nonce, objection } => (nonce, objection),
            Consultation::Question { nonce, order, approval } => {
                let objection = self.judge(now, order, &approval).err().flatten();
                let objection = objection.map(|threshold| (last, threshold));
                return self.consensus.consult(
                    now,
                    from,
                    Consultation::Answer { nonce, objection },
                );
            }
        };
        let is_open = |it: &&mut PendingOrder| it.nonce == nonce && now.monotonic < it.lapses_at;
        let Some(pending) = self.pending_order.as_mut().filter(is_open) else { return };
        pending.unanswered.retain(|peer| *peer != from);
        let objection = objection.filter(|(theirs, _)| *theirs >= last);
        pending.objection = pending.objection.or(objection.map(|(_, threshold)| threshold));
        let agreed =
            self.pending_order.take_if(|it| it.unanswered.is_empty() && it.objection.is_none());
        // Its own log may have caught up meanwhile, and so have overtaken an objection.
        if let Some(PendingOrder { order, approval, .. }) = agreed
            && let Order::RetireSequencer { replica, is_retired, serial } = order
            && serial == self.next_serial()
            && self.judge(now, order, &approval).is_ok()
        {
            self.consensus.set_retired(now.monotonic, replica, is_retired);
        }
    }

    /// `None` if neither this replica nor the archive has any of the log.
    pub(super) fn policy_for_orders(&self) -> Option<Policy> {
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
            if policy.charter.admits_whole(&change.submission, change.position.offset)
                || Ticket::in_record(&change.submission.common).is_some()
            {
                policy.amend(&change.submission);
            }
        }
        let has_log = self.consensus.last_stamp().position.offset > Timestamp::ZERO;
        (has_log || archived.is_some()).then_some(policy)
    }
}
