//! Confirming and ending a netting batch: several trades with one vote, one reservation and one verdict.
//!
//! **Invariant:** an id is in at most one undecided request that this node may approve. A batch is
//! rejected if one of its ids is taken or *held* by another batch. A batch that passes holds its ids
//! until its verdict, and the node rejects every other request for them meanwhile.
//!
//! **Invariant:** a batch that aborts leaves gross settlement as it found it. It is no attempt, takes no
//! id, and uses up only the releases that were made for batches. So the nodes of a trade stay in step
//! even if the agent shows a batch to only some of them.
//!
//! **Invariant:** no batch makes a trade give up waiting for funds. The mediator reads every batch, and aborts it
//! at its [cutoff](commit::Roster::batch_cutoff) if a vote is missing.

use commit::{Reason, Root, TradeSecret, Vouched};
use ledger::Offset;
use seal::BatchView;
use store::StoreError;

use crate::Context;
use crate::core::Step;
use crate::core::trade::confirm::{CheckError, Conditions};
use crate::core::trade::needs::needs;
use crate::state::schema::{
    LAST_BATCH, LocalBatch, LocalTrade, LocalVerdict, Needs, PendingRequest, TRADES,
};

/// All that can be worked out from a batch and the registry alone.
pub struct OpenedBatch {
    tree: (Root, TradeSecret),
    batch: LocalBatch,
    /// There is one for each trade.
    conditions: Vec<Conditions>,
    is_from_agent: bool,
    needs: Needs,
}

impl OpenedBatch {
    pub fn new(part: &Vouched, context: &Context) -> Result<Self, Reason> {
        let Context { keyring, directory, .. } = context;
        let view = BatchView::decrypt(part.sealed, keyring, directory)?.open(keyring, directory)?;
        let (mut batch, mut conditions) = (LocalBatch::default(), Vec::new());
        for (opened, place) in view.trades {
            let (mut trade, of_trade) = Conditions::split(opened, context);
            trade.legs.iter_mut().for_each(|(index, _)| *index += place.legs_before);
            batch.trades.push(trade);
            batch.places.push(place);
            conditions.push(of_trade);
        }
        if part.sealed.sender == context.me() {
            batch.listed = view.listed;
        }
        Ok(Self {
            tree: (view.root, view.secret),
            conditions,
            is_from_agent: keyring.roster().netting_agent == Some(part.sealed.sender)
                && part.check(view.root, keyring).is_ok(),
            needs: needs(&batch.trades, |_| true, context),
            batch,
        })
    }
}

impl Step<'_> {
    /// Fills in `pending` as far as the checks pass. Unless they all do, no instruction is touched.
    pub(super) fn check_batch(
        &mut self,
        opened: OpenedBatch,
        pending: &mut PendingRequest,
    ) -> Result<LocalVerdict, CheckError> {
        let now = pending.requested_at;
        pending.tree = Some(opened.tree);
        let batch = pending.batch.insert(opened.batch.into());
        if !opened.is_from_agent {
            return Err(Reason::Malformed.into());
        }
        let mut are_all_new = true;
        for (trade, conditions) in batch.trades.iter_mut().zip(&opened.conditions) {
            are_all_new &= self.use_up_releases(trade, conditions, now)?;
        }
        if !are_all_new {
            return Err(Reason::Duplicate.into());
        }

        let mut sides = Vec::new();
        for (trade, conditions) in batch.trades.iter().zip(opened.conditions) {
            if now > conditions.expires_at {
                return Err(Reason::Expired.into());
            }
            let claims = self.judge_in_batch(trade, &conditions.parties, &mut sides, now)?;
            self.check_authority(trade, &claims, &conditions, now)?;
            self.check_accounts(trade)?;
        }
        if self.must_postpone_batch(&batch.trades, &sides, &opened.needs, now)? {
            return Err(Reason::Postponed.into());
        }
        let local_verdict = self.reserve(now, None, &opened.needs)?;
        (batch.holds_ids, pending.needs) = (true, opened.needs);
        self.enter_batch(sides, now)?;
        Ok(local_verdict)
    }

    /// Returns whether the trade's id is free, and its releases are later than any batch that had it.
    fn use_up_releases(
        &mut self,
        trade: &mut LocalTrade,
        conditions: &Conditions,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let earlier = TRADES.get(&self.db, &trade.key)?;
        if earlier.as_ref().is_some_and(|it| it.decided.is_some()) {
            return Ok(false);
        }
        let is_fresh = LAST_BATCH.get(&self.db, &trade.key)? <= conditions.released_as_of;
        LAST_BATCH.put(&mut self.db, &trade.key, &now);
        trade.attempt = earlier.as_ref().map_or(0, |it| it.attempts).saturating_add(1);
        Ok(is_fresh
            && earlier.is_none_or(|it| !it.is_taken())
            && !self.funds.pending_requests.is_held_by_batch(&trade.key))
    }

    /// Any request ends with this, once its outcome has been applied. Only a batch has anything left to do.
    pub(crate) fn end_batch(
        &mut self,
        pending: &PendingRequest,
        now: Offset,
    ) -> Result<(), StoreError> {
        for trade in pending.held() {
            for party in trade.hosted_parties(self.context) {
                self.leave_batch(&(party, trade.key.clone()), pending.requested_at, now)?;
            }
        }
        Ok(())
    }
}
