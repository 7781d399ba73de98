//! Reserving what a trade needs, and waiting for it.
//!
//! A trade that needs more than committed state has is rejected at once. One that is short only of
//! what earlier pending requests have reserved waits for their outcomes. If it were rejected instead, a trade
//! that is doomed elsewhere would take good ones down with it, and a contested lot could find no
//! winner at all.
//!
//! A receiver's node does not tell a grantee what the receiver has room for: it abstains. The issuer's node
//! says it instead, once it has found that the senders can pay. A pending request on which the node abstains at once
//! still joins the queues, or the wait of a later trade would show whether it fits.

use std::sync::Arc;

use commit::Reason;
use ledger::{Account, MandateTerms, Offset, Party, Right};
use store::{Read, StoreError};

use crate::core::Step;
use crate::core::trade::bookkeeper::Entry;
use crate::core::trade::books::Books;
use crate::core::trade::confirm::CheckError;
use crate::core::trade::needs::NeedElsewhere;
use crate::core::trade::pending_requests::PendingRequests;
use crate::state::schema::{LocalTrade, LocalVerdict, Needs, PendingRequest, Resource};

/// The queues are a function of the pending requests and of committed state.
pub fn queue_up(pending_requests: &PendingRequests, db: &dyn Read) -> Result<Books, StoreError> {
    let mut books = Books::default();
    for pending in pending_requests.iter() {
        for (resource, need) in pending.needs.iter() {
            books.join(db, resource, pending.requested_at, *need)?;
        }
    }
    Ok(books)
}

impl Step<'_> {
    /// Joins every queue, or none. A batch gives no `trade`, since nothing in it is under mandates.
    pub(crate) fn reserve(
        &mut self,
        pending: Offset,
        trade: Option<(&LocalTrade, &[NeedElsewhere])>,
        needs: &Needs,
    ) -> Result<LocalVerdict, CheckError> {
        let mut abstains = false;
        for (resource, need) in needs.iter() {
            let is_short = *need > self.funds.books.supply(&self.db, resource)?;
            if is_short && !trade.is_some_and(|it| resource.is_confidential(it.0, self.context)) {
                return Err(resource.shortage().into());
            }
            abstains |= is_short;
        }
        trade.map_or(Ok(()), |it| self.check_receivers_elsewhere(it, pending))?;
        let mut has_all = true;
        for (resource, need) in needs.iter() {
            has_all &= self.funds.books.join(&self.db, resource, pending, *need)?;
        }
        Ok(match (abstains, has_all) {
            (true, _) => LocalVerdict::Abstained,
            (false, true) => LocalVerdict::Approved,
            (false, false) => LocalVerdict::Waiting,
        })
    }

    /// As the issuer's node, for a trade whose senders can pay. It reserves nothing, as the receiver's node
    /// does that, and says nothing unless the receiver's mandate covers the trade.
    fn check_receivers_elsewhere(
        &mut self,
        (trade, needs): (&LocalTrade, &[NeedElsewhere]),
        at: Offset,
    ) -> Result<(), CheckError> {
        for NeedElsewhere { resource, need, received } in needs {
            if *need > self.funds.books.supply(&self.db, resource)?
                && let Some(account) = resource.account()
                && self.may_give(&trade.key.submitter, account, *received, at)?
            {
                return Err(resource.shortage().into());
            }
        }
        Ok(())
    }

    fn may_give(
        &mut self,
        giver: &Party,
        Account { owner, instrument, .. }: &Account,
        sum: u128,
        at: Offset,
    ) -> Result<bool, StoreError> {
        let key = (owner.clone(), giver.clone(), instrument.clone());
        let covers = |terms: MandateTerms| {
            terms.cover(Right::Receive.into(), sum, at)
                && terms.total_limit.is_none_or(|total| sum <= total.into())
        };
        Ok(giver == owner || self.funds.mandates.get(&self.db, &key)?.is_some_and(covers))
    }

    /// For a pending request that has waited as long as it may.
    pub(crate) fn stop_waiting(&mut self, requested_at: Offset) -> Result<(), StoreError> {
        let pending =
            self.funds.pending_requests.get(requested_at).expect("the caller has just seen it");
        let is_unspoken = |(resource, _): &(Resource, u128)| {
            self.funds.books.queue(resource).is_granted(requested_at)
                || self.is_confidential(pending, resource)
        };
        let local_verdict = match pending.needs.iter().all(is_unspoken) {
            true => LocalVerdict::Abstained,
            false => LocalVerdict::Rejected(Reason::Contended),
        };
        self.change_local_verdict(requested_at, local_verdict)
    }

    /// The local verdict of a waiting pending request for which there is no longer enough of a resource.
    fn refusal(&self, requested_at: Offset, resource: &Resource) -> LocalVerdict {
        match self
            .funds
            .pending_requests
            .get(requested_at)
            .is_some_and(|it| self.is_confidential(it, resource))
        {
            true => LocalVerdict::Abstained,
            false => LocalVerdict::Rejected(resource.shortage()),
        }
    }

    fn is_confidential(&self, pending: &PendingRequest, resource: &Resource) -> bool {
        let trade = pending.trade.as_ref().or(pending.stray.as_ref());
        trade.is_some_and(|trade| resource.is_confidential(trade, self.context))
    }

    /// Takes a pending request out of its queues, which are then due a [`Step::review`].
    pub(crate) fn unreserve(&mut self, pending: &PendingRequest) {
        for (resource, _) in pending.needs.iter() {
            if self.funds.books.leave(resource, pending.requested_at) {
                self.changed.insert(resource.clone());
            }
        }
    }

    /// Looks again at whoever waits for a resource whose queue or supply has changed.
    pub(crate) fn review(&mut self) -> Result<(), StoreError> {
        while let Some(resource) = self.changed.pop_first() {
            if !self.funds.books.queue(&resource).has_waiters() {
                continue;
            }
            let supply = self.funds.books.supply(&self.db, &resource)?;
            for waiter in self.funds.books.review(&resource, supply) {
                let pending = self
                    .funds
                    .pending_requests
                    .get(waiter)
                    .filter(|it| it.local_verdict == LocalVerdict::Waiting);
                let Some(PendingRequest { needs, .. }) = pending else { continue };
                if needs.iter().any(|(it, need)| *it == resource && *need > supply) {
                    self.change_local_verdict(waiter, self.refusal(waiter, &resource))?;
                } else if self.has_all(waiter, needs) {
                    self.change_local_verdict(waiter, LocalVerdict::Approved)?;
                }
            }
        }
        Ok(())
    }

    /// After a commit that took what it had not reserved, any grant may be gone. So the queues are made afresh,
    /// as they are at a start. An approval cannot be taken back, and its pending request keeps its place.
    pub(crate) fn requeue(&mut self) -> Result<(), StoreError> {
        self.funds.books = queue_up(&self.funds.pending_requests, &self.db)?;
        for requested_at in
            Vec::from_iter(self.funds.pending_requests.iter().map(|it| it.requested_at))
        {
            let pending =
                self.funds.pending_requests.get(requested_at).expect("none lands meanwhile");
            let (verdict, needs, mut shortage) =
                (pending.local_verdict, pending.needs.clone(), None);
            for (resource, need) in needs.iter() {
                if *need > self.funds.books.supply(&self.db, resource)? {
                    shortage.get_or_insert(self.refusal(requested_at, resource));
                }
            }
            let local_verdict = match (verdict, shortage, self.has_all(requested_at, &needs)) {
                (LocalVerdict::Waiting, Some(refusal), _) => refusal,
                (LocalVerdict::Waiting, None, true) => LocalVerdict::Approved,
                (LocalVerdict::Approved, _, false) => LocalVerdict::Overtaken,
                _ => continue,
            };
            self.change_local_verdict(requested_at, local_verdict)?;
        }
        Ok(())
    }

    pub(crate) fn change_local_verdict(
        &mut self,
        requested_at: Offset,
        local_verdict: LocalVerdict,
    ) -> Result<(), StoreError> {
        let mut pending = Arc::unwrap_or_clone(self.funds.pending_requests.remove(requested_at));
        let is_same_vote = pending.local_verdict.has_approved() && local_verdict.has_approved();
        assert!(
            pending.local_verdict == LocalVerdict::Waiting || is_same_vote,
            "a vote never changes"
        );
        pending.local_verdict = local_verdict;
        if !local_verdict.has_approved() {
            self.unreserve(&pending);
            pending.needs = Needs::default();
        }
        self.keep_pending(pending.into(), Entry::Revised)
    }

    pub(crate) fn keep_pending(
        &mut self,
        pending: Arc<PendingRequest>,
        entry: fn(Arc<PendingRequest>) -> Entry,
    ) -> Result<(), StoreError> {
        self.funds.pending_requests.insert(pending.clone());
        self.book(entry(pending))
    }

    fn has_all(&self, pending: Offset, needs: &Needs) -> bool {
        needs.iter().all(|(resource, _)| self.funds.books.queue(resource).is_granted(pending))
    }
}
