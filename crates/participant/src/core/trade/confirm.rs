//! Step 3 of the commit: check a view, and approve or reject it.
//!
//! The order of the checks is a rule. A request that its submitter's host did not send leaves no
//! trace, and nothing is reserved or said about funds until the parties are known to have agreed.

use std::slice;
use std::sync::Arc;

use base::FlatSet;
use commit::{Reason, Root, TradeSecret, Vouched};
use ledger::{Offset, Party};
use seal::{Authority, SideTags};
use store::{StoreError, prefetch};
use stream::Delivery;

use crate::Context;
use crate::core::Step;
use crate::core::instruction::life_cycle::Claims;
use crate::core::speculation::Conclusion;
use crate::core::trade::batch::OpenedBatch;
use crate::core::trade::bookkeeper::Entry;
use crate::core::trade::look_ahead::Opened;
use crate::core::trade::needs::{NeedElsewhere, needs, needs_elsewhere};
use crate::state::schema::{
    Draw, LocalTrade, LocalVerdict, Needs, PendingRequest, TRADES, TradeRecord,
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
#[expect(clippy::large_enum_variant, reason = "the larger variant is the usual one")]
pub enum OpenedRequest {
    Trade(OpenedTrade),
    Batch(OpenedBatch),
}

impl OpenedRequest {
    pub fn new(request: &Delivery, context: &Context) -> Result<Self, Reason> {
        let part = Vouched::of(request)?;
        match part.sealed.is_of_batch(&context.keyring) {
            true => OpenedBatch::new(&part, context).map(Self::Batch),
            false => OpenedTrade::new(&part, context).map(Self::Trade),
        }
    }
}

/// What a trade is judged by beside its legs, whether it comes alone or in a batch.
pub struct Conditions {
    pub tags: Option<SideTags>,
    pub expires_at: Offset,
    pub released_as_of: Option<Offset>,
    pub is_suspended: bool,
    pub parties: FlatSet<Party>,
    net_senders: FlatSet<Party>,
}

impl Conditions {
    /// Parts a view into what the node keeps and what it only checks. The trade's attempt is not yet known.
    pub fn split(view: seal::Opened, context: &Context) -> (LocalTrade, Self) {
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
        let conditions = Self {
            tags: view.sides,
            expires_at: view.expires_at,
            released_as_of: view.released_as_of,
            is_suspended: context.directory.suspends(&trade.key.submitter, trade.legs()),
            parties: trade.hosted_parties(context),
            net_senders: view.net_senders,
        };
        (trade, conditions)
    }
}

/// What a request's id and its parties' instructions say to it, before any account is looked at.
#[derive(Clone, Copy)]
pub struct Judgement {
    has_taken_id: bool,
    consent: Result<(), Reason>,
}

pub struct OpenedTrade {
    tree: (Root, TradeSecret),
    pub trade: LocalTrade,
    conditions: Conditions,
    is_from_submitter: bool,
    needs: Needs,
    needs_elsewhere: Vec<NeedElsewhere>,
}

impl OpenedTrade {
    /// Fetches what reserving it will read.
    pub fn prefetch(&self) {
        prefetch(self.needs.as_slice());
        prefetch(&self.needs_elsewhere[..]);
    }

    fn new(part: &Vouched, context: &Context) -> Result<Self, Reason> {
        let Context { keyring, directory, .. } = context;
        let view = seal::open(part.sealed, keyring, directory)?;
        let (root, secret) = (view.root, view.secret);
        let (trade, conditions) = Conditions::split(view, context);
        let is_funded_net = |party: &Party| conditions.net_senders.contains(party);
        Ok(Self {
            tree: (root, secret),
            is_from_submitter: directory.is_hosted_by(&trade.key.submitter, part.sealed.sender)
                && part.check(root, keyring).is_ok(),
            needs: needs(slice::from_ref(&trade), is_funded_net, context),
            needs_elsewhere: needs_elsewhere(&trade, context),
            conditions,
            trade,
        })
    }

    fn check_is_new_trade(
        &self,
        earlier: Option<&TradeRecord>,
        is_held: bool,
        at: Offset,
    ) -> Result<(), Reason> {
        if !self.is_from_submitter {
            return Err(Reason::Malformed);
        }
        if at > self.conditions.expires_at {
            return Err(Reason::Expired);
        }
        // Only an attempt that has aborted leaves its id free, and only for one that was released since.
        let makes_way = |it: &TradeRecord| {
            !it.is_taken()
                && self.conditions.released_as_of.is_some_and(|as_of| it.requested_at <= as_of)
        };
        let is_attempt = self.conditions.released_as_of.is_some();
        if earlier.is_none_or(makes_way) && (is_attempt || !is_held) {
            Ok(())
        } else {
            Err(Reason::Duplicate)
        }
    }
}

impl Step<'_> {
    /// The vote follows from the pending request's local verdict, and goes out at the end of the batch.
    pub(crate) fn on_request(&mut self, request: &Delivery) -> Result<(), StoreError> {
        let mut shared = Arc::new(PendingRequest {
            requested_at: request.timestamp,
            deadline: self.context.keyring.roster().deadline(request.timestamp),
            tree: None,
            trade: None,
            stray: None,
            local_verdict: LocalVerdict::Waiting,
            needs: Needs::default(),
            draws: Vec::new(),
            batch: None,
        });
        let pending = Arc::get_mut(&mut shared).expect("it is new");
        pending.local_verdict = match self.check(request, pending) {
            Ok(local_verdict) => local_verdict,
            Err(CheckError::Reject(reason)) => LocalVerdict::Rejected(reason),
            Err(CheckError::Store(error)) => return Err(error),
        };
        self.keep_pending(shared, Entry::Requested)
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
        let mut opened = match opened {
            OpenedRequest::Trade(trade) => trade,
            OpenedRequest::Batch(batch) => return self.check_batch(batch, pending),
        };
        let is_held = self.funds.pending_requests.is_held_by_batch(&opened.trade.key);
        let adopted = if is_held { None } else { self.adopt()? };
        let (judgement, is_cleared) = match adopted {
            Some(Conclusion::Judged { judgement, is_cleared }) => (*judgement, *is_cleared),
            _ => (self.judge_request(&mut opened, is_held, request)?, false),
        };
        pending.tree = Some(opened.tree);
        let place = if judgement.has_taken_id { &mut pending.trade } else { &mut pending.stray };
        let trade = place.insert(opened.trade);
        judgement.consent?;
        let draws = if is_cleared { Vec::new() } else { self.clear(trade, request.timestamp)? };
        let trade = Some((&*trade, &opened.needs_elsewhere[..]));
        let local_verdict = self.reserve(request.timestamp, trade, &opened.needs)?;
        self.draw(&draws)?;
        pending.draws = draws;
        pending.needs = opened.needs;
        Ok(local_verdict)
    }

    /// The checks between consent and funds. It returns what the trade must draw on its mandates.
    pub(crate) fn clear(
        &mut self,
        trade: &LocalTrade,
        at: Offset,
    ) -> Result<Vec<Draw>, CheckError> {
        let draws = match trade.authority {
            Authority::Mandates => self.check_mandates(trade, at)?,
            Authority::Instructions => Vec::new(),
        };
        self.check_accounts(trade).map(|()| draws)
    }

    /// These checks read only the rows of the request's own id. They fill in which attempt it is.
    pub(crate) fn judge_request(
        &mut self,
        opened: &mut OpenedTrade,
        is_held: bool,
        request: &Delivery,
    ) -> Result<Judgement, StoreError> {
        let earlier = TRADES.get(&self.db, &opened.trade.key)?;
        let is_new = opened.check_is_new_trade(earlier.as_ref(), is_held, request.timestamp);
        let OpenedTrade { trade, conditions, .. } = opened;
        // A thief's decoys give the id back however often, and a count of 0 would mean that it does not wait.
        let met = earlier.map_or(0, |it| it.attempts);
        trade.attempt = conditions.released_as_of.map_or(0, |_| met.saturating_add(1));
        trade.meets_instruction = false;
        if is_new.is_err() {
            return Ok(Judgement { has_taken_id: false, consent: is_new });
        }
        let claims = self.take_id(trade, &conditions.parties, request)?;
        trade.meets_instruction = claims.is_open;
        let consent = match self.check_authority(trade, &claims, conditions, request.timestamp) {
            Err(CheckError::Store(error)) => return Err(error),
            // An attempt that crosses a batch still counts, as it does at any node that has rejected that batch.
            _ if is_held => Err(Reason::Postponed),
            Err(CheckError::Reject(reason)) => Err(reason),
            Ok(()) => Ok(()),
        };
        Ok(Judgement { has_taken_id: true, consent })
    }

    /// From here on the id belongs to this request. That also locks any instruction that names it.
    fn take_id(
        &mut self,
        trade: &LocalTrade,
        parties: &FlatSet<Party>,
        request: &Delivery,
    ) -> Result<Claims, StoreError> {
        let record = TradeRecord {
            requested_at: request.timestamp,
            decided: None,
            parties: self.numbers(parties),
            terms: trade.terms,
            attempts: trade.attempt,
            sides: None,
        };
        TRADES.put(&mut self.db, &trade.key, &record);
        if trade.authority == Authority::Instructions && request.sender == self.context.me() {
            self.forget_contributions(&trade.key)?;
        }
        self.begin_attempt(trade, parties, request.timestamp)
    }
}
