//! Step 3 of the commit: check a view, and approve or reject it.
//!
//! The order of the checks is a rule. A request that its submitter's host did not send leaves no
//! trace, and nothing is reserved or said about funds until the parties are known to have agreed.

use commit::{Reason, Vouched};
use seal::{Opened, SideTags};
use store::StoreError;
use stream::Delivery;

use super::flights::{LocalTrade, Stance};
use super::instructions::Claims;
use super::needs::{Needs, needs};
use super::{Flight, Step};
use crate::schema::{FLIGHTS, TRADES, TradeRecord};

/// Why a check did not pass.
pub enum Objection {
    Reject(Reason),
    /// The check could not be made, so there must be no vote at all.
    Store(StoreError),
}

impl From<Reason> for Objection {
    fn from(reason: Reason) -> Self {
        Self::Reject(reason)
    }
}

impl From<StoreError> for Objection {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl Step<'_> {
    /// The vote follows from the flight's stance, and goes out at the end of the batch.
    pub(super) fn on_request(&mut self, request: &Delivery) -> Result<(), StoreError> {
        let mut flight = Box::new(Flight {
            requested_at: request.timestamp,
            deadline: self.context.keyring.roster().deadline(request.timestamp),
            tree: None,
            trade: None,
            stray: None,
            stance: Stance::Waiting,
            needs: Needs::default(),
            draws: Vec::new(),
        });
        flight.stance = match self.check(request, &mut flight) {
            Ok(stance) => stance,
            Err(Objection::Reject(reason)) => Stance::Rejected(reason),
            Err(Objection::Store(error)) => return Err(error),
        };
        FLIGHTS.insert(&mut self.db, &flight.requested_at, &flight);
        self.flights.insert(flight);
        Ok(())
    }

    /// Fills in `flight` as far as the checks pass.
    fn check(&mut self, request: &Delivery, flight: &mut Flight) -> Result<Stance, Objection> {
        let part = Vouched::split(&request.part).map_err(Reason::from)?;
        let opened = seal::open(part.sealed, &self.context.keyring, &self.context.directory);
        let view = opened.map_err(Reason::from)?;
        flight.tree = Some((view.root, view.secret));
        let earlier = TRADES.get(&self.db, &view.header.key)?;
        let is_new = self.check_is_new_trade(&view, earlier.as_ref(), &part, request);
        let attempt = view.released_as_of.map_or(0, |_| earlier.map_or(0, |it| it.attempts) + 1);

        let Opened { header, terms, legs, sides: tags, tree_proof, .. } = view;
        let sides = tags.as_ref().and_then(SideTags::digest);
        let trade = LocalTrade {
            key: header.key,
            authority: header.authority,
            terms,
            legs,
            sides,
            tree_proof,
            attempt,
        };
        let place = if is_new.is_ok() { &mut flight.trade } else { &mut flight.stray };
        let trade = place.insert(trade);
        is_new?;
        let claims = self.take_id(trade, request)?;

        if self.context.directory.suspends(&trade.key.submitter, trade.legs()) {
            return Err(Reason::Suspended.into());
        }
        let draws = self.check_authority(trade, &claims, tags.as_ref(), request.timestamp)?;
        let needs = needs(trade, self.context);
        let stance = self.reserve(request.timestamp, &needs)?;
        self.draw(&draws)?;
        (flight.needs, flight.draws) = (needs, draws);
        Ok(stance)
    }

    fn check_is_new_trade(
        &self,
        view: &Opened,
        earlier: Option<&TradeRecord>,
        part: &Vouched,
        request: &Delivery,
    ) -> Result<(), Objection> {
        if !self.context.directory.is_hosted_by(&view.header.key.submitter, request.sender)
            || part.check(view.root, request.sender, &self.context.keyring).is_err()
        {
            return Err(Reason::Malformed.into());
        }
        if request.timestamp > view.expires_at {
            return Err(Reason::Expired.into());
        }
        // Only an attempt that has aborted leaves its id free, and only for one that was released since.
        let makes_way = |it: &TradeRecord| {
            !it.is_taken() && view.released_as_of.is_some_and(|as_of| it.requested_at <= as_of)
        };
        if earlier.is_none_or(makes_way) { Ok(()) } else { Err(Reason::Duplicate.into()) }
    }

    /// From here on the id belongs to this request. That also locks any instruction that names it.
    fn take_id(&mut self, trade: &LocalTrade, request: &Delivery) -> Result<Claims, StoreError> {
        let parties = self.hosted_parties(trade);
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
