//! Step 3 of the commit: check a view, and approve or reject it.
//!
//! The order of the checks is a rule. A request that its submitter's host did not send leaves no
//! trace, and nothing is reserved or said about funds until the parties are known to have agreed.

use base::FlatSet;
use commit::{Reason, Root, TradeSecret, Vouched};
use ledger::{Offset, Party};
use seal::SideTags;
use store::StoreError;
use stream::Delivery;

use crate::Context;
use crate::core::Step;
use crate::core::instruction::life_cycle::Claims;
use crate::core::trade::look_ahead::Opened;
use crate::core::trade::needs::needs;
use crate::state::schema::{
    LocalTrade, LocalVerdict, Needs, PENDING_REQUESTS, PendingRequest, TRADES, TradeRecord,
};

/// Why a check did not pass.
pub enum CheckError {
    Reject(Reason),
    /// The check could not be made, so there must be no vote at all.
    Store(StoreError),
}

impl From<Reason> for CheckError {
    fn from(reason: Reason) -> Self {
        Self::Reject(reason)
    }
}

impl From<StoreError> for CheckError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

/// All that can be worked out from a request and the registry alone.
pub struct OpenedRequest {
    tree: (Root, TradeSecret),
    /// Its attempt is not yet known.
    trade: LocalTrade,
    tags: Option<SideTags>,
    expires_at: Offset,
    released_as_of: Option<Offset>,
    is_from_submitter: bool,
    is_suspended: bool,
    parties: FlatSet<Party>,
    needs: Needs,
}

impl OpenedRequest {
    pub fn new(request: &Delivery, context: &Context) -> Result<Self, Reason> {
        let Context { keyring, directory, .. } = context;
        let part = Vouched::of(request)?;
        let view = seal::open(part.sealed, keyring, directory)?;
        let trade = LocalTrade {
            key: view.header.key,
            authority: view.header.authority,
            terms: view.terms,
            legs: view.legs,
            sides: view.sides.as_ref().and_then(SideTags::digest),
            tree_proof: view.tree_proof,
            attempt: 0,
            meets_instruction: false,
        };
        Ok(Self {
            tree: (view.root, view.secret),
            tags: view.sides,
            expires_at: view.expires_at,
            released_as_of: view.released_as_of,
            is_from_submitter: directory.is_hosted_by(&trade.key.submitter, request.sender)
                && part.check(view.root, keyring).is_ok(),
            is_suspended: directory.suspends(&trade.key.submitter, trade.legs()),
            parties: trade.hosted_parties(context),
            needs: needs(&trade, context),
            trade,
        })
    }

    pub fn trade(&self) -> &LocalTrade {
        &self.trade
    }

    fn check_is_new_trade(&self, earlier: Option<&TradeRecord>, at: Offset) -> Result<(), Reason> {
        if !self.is_from_submitter {
            return Err(Reason::Malformed);
        }
        if at > self.expires_at {
            return Err(Reason::Expired);
        }
        // Only an attempt that has aborted leaves its id free, and only for one that was released since.
        let makes_way = |it: &TradeRecord| {
            !it.is_taken() && self.released_as_of.is_some_and(|as_of| it.requested_at <= as_of)
        };
        if earlier.is_none_or(makes_way) { Ok(()) } else { Err(Reason::Duplicate) }
    }
}

impl Step<'_> {
    /// The vote follows from the pending request's local verdict, and goes out at the end of the batch.
    pub(crate) fn on_request(&mut self, request: &Delivery) -> Result<(), StoreError> {
        let mut pending = Box::new(PendingRequest {
            requested_at: request.timestamp,
            deadline: self.context.keyring.roster().deadline(request.timestamp),
            tree: None,
            trade: None,
            stray: None,
            local_verdict: LocalVerdict::Waiting,
            needs: Needs::default(),
            draws: Vec::new(),
        });
        pending.local_verdict = match self.check(request, &mut pending) {
            Ok(local_verdict) => local_verdict,
            Err(CheckError::Reject(reason)) => LocalVerdict::Rejected(reason),
            Err(CheckError::Store(error)) => return Err(error),
        };
        PENDING_REQUESTS.insert(&mut self.db, &pending.requested_at, &pending);
        self.pending_requests.insert(pending);
        Ok(())
    }

    /// Fills in `pending` as far as the checks pass.
    fn check(
        &mut self,
        request: &Delivery,
        pending: &mut PendingRequest,
    ) -> Result<LocalVerdict, CheckError> {
        let opened = match self.opened.take() {
            Some(Opened::Request(opened)) => *opened,
            _ => OpenedRequest::new(request, self.context)?,
        };
        let earlier = TRADES.get(&self.db, &opened.trade.key)?;
        pending.tree = Some(opened.tree);
        let is_new = opened.check_is_new_trade(earlier.as_ref(), request.timestamp);
        // A thief's decoys give the id back however often, and a count of 0 would mean that it does not wait.
        let met = earlier.map_or(0, |it| it.attempts);
        let attempt = opened.released_as_of.map_or(0, |_| met.saturating_add(1));

        let place = if is_new.is_ok() { &mut pending.trade } else { &mut pending.stray };
        let trade = place.insert(LocalTrade { attempt, ..opened.trade });
        is_new?;
        let claims = self.take_id(trade, opened.parties, request)?;
        trade.meets_instruction = claims.is_open;

        if opened.is_suspended {
            return Err(Reason::Suspended.into());
        }
        let draws =
            self.check_authority(trade, &claims, opened.tags.as_ref(), request.timestamp)?;
        let local_verdict = self.reserve(request.timestamp, trade, &opened.needs)?;
        self.draw(&draws)?;
        pending.draws = draws;
        pending.needs = opened.needs;
        Ok(local_verdict)
    }

    /// From here on the id belongs to this request. That also locks any instruction that names it.
    fn take_id(
        &mut self,
        trade: &LocalTrade,
        parties: FlatSet<Party>,
        request: &Delivery,
    ) -> Result<Claims, StoreError> {
        let record = TradeRecord {
            requested_at: request.timestamp,
            decided: None,
            parties: self.numbers(&parties),
            terms: trade.terms,
            attempts: trade.attempt,
        };
        TRADES.put(&mut self.db, &trade.key, &record);
        if trade.authority == seal::Authority::Instructions && request.sender == self.context.me() {
            self.forget_contributions(&trade.key)?;
        }
        self.begin_attempt(trade, parties, request.timestamp)
    }
}
