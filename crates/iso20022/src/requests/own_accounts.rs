//! An instruction of type `OWNI` between two accounts of one party. Nobody has to match it, so it is a `submit`.
//!
//! **Invariant: a `TxId` moves securities once.** The trade's id follows from it, so the node knows every repeat.

use client::Order;
use ledger::{
    Code, Leg, Offer, Outcome, Party, Problem, Reference, Trade, TradeId, TradeKey, TradeState,
};

use super::{Case, Stop};
use crate::directory::Holder;
use crate::read::{Instruction, Reason};
use crate::session::Session;
use crate::write::answers::settled;

pub(super) fn is_move(offer: &Offer, instruction: &Instruction) -> bool {
    instruction.particulars.transaction_type == "OWNI"
        && offer.terms.party == offer.terms.counterparty
}

/// A `TxId` may have letters that a trade's id may not.
fn trade_id(reference: &Reference) -> TradeId {
    let hash = blake3::hash(reference.as_str().as_bytes()).to_hex();
    format!("owni-{:.30}", hash.as_str()).parse().expect("it has a trade id's letters")
}

/// The `TxId` of the party's instruction, if this is a leg of such a move. It travels in the memo.
pub(crate) fn reference_of(party: &Party, trade: &TradeKey, leg: &Leg) -> Option<Reference> {
    let is_own = trade.submitter == *party && trade.id.as_str().starts_with("owni-");
    let reference = is_own.then(|| leg.memo.as_str().parse().ok()).flatten();
    reference.filter(|it| trade_id(it) == trade.id)
}

impl Session {
    /// The stream confirms it, once for each account.
    pub(super) async fn move_between_accounts(
        &self,
        case: &Case,
        owner: &Holder,
        offer: Offer,
    ) -> Result<(), Stop> {
        self.check_move(case, owner, &offer).await?;
        let Offer { reference, terms, .. } = offer;
        let (own, other) = (terms.account_name(), terms.counterparty_account());
        let (from, to) = if terms.delivers() { (own, other) } else { (other, own) };
        let leg = Leg {
            memo: reference.to_string().try_into()?,
            ..Leg::between(from, to, terms.instrument, terms.quantity)
        };
        let key = TradeKey { submitter: terms.party, id: trade_id(&reference) };
        let (order, client) = (Order::Plain(Trade { key, legs: vec![leg] }), self.client_for(case));
        let (code, at) = match self.persist(|| client.settle(order.clone())).await?.state {
            TradeState::Decided(update) => match update.outcome {
                Outcome::Committed => (None, update.offset),
                Outcome::Aborted(code) => (Some(code), update.offset),
            },
            _ => (Some(Code::Expired), self.now().await?),
        };
        if let Some(code) = code {
            let why = format!("{code}: Nothing has moved. To try again, give a new TxId");
            return Err(Reason::new("OTHR", why).into());
        }
        let answer = case.answer(at, Some(owner), settled(reference.as_str()));
        Ok(self.finish(case.number, move |tables| tables.send(&answer)).await?)
    }

    async fn check_move(&self, case: &Case, owner: &Holder, offer: &Offer) -> Result<(), Stop> {
        let refuse = |code, why: &str| {
            Err(Reason::new(code, format!("A move between own accounts {why}")).into())
        };
        if offer.terms.account_name() == offer.terms.counterparty_account() {
            return refuse("SAFE", "needs two different SfkpgAcct");
        }
        if offer.terms.cash.is_some() {
            return refuse("DMON", "is FREE");
        }
        if offer.controls.is_held {
            return refuse("OTHR", "settles at once, and takes no hold");
        }
        let now = self.now().await?;
        if offer.controls.settle_from.is_some_and(|it| now < it) {
            return refuse("DDAT", "settles at once, so send it once its SttlmDt has come");
        }
        match self.latest(&case.request, owner).await {
            Err(Problem { code: Code::UnknownOffer, .. }) => Ok(()),
            Err(problem) => Err(problem.into()),
            Ok(_) => refuse("REFE", "needs a TxId that no other instruction has"),
        }
    }
}
