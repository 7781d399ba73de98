//! A trade of any kind as ISO sees it: movements of securities, each free or against payment, and of cash.
//!
//! **Invariant: the payments of a party's deliveries add up to no more than the cash that has moved.** Cash pays for
//! the securities that move the other way between the same two parties. If those are several, the first has all of it.

use std::collections::HashMap;
use std::sync::Arc;

use client::UpdateBatch;
use ledger::{
    AccountName, Amount, Calendar, InstructionState, InstructionStatus, Instrument, InstrumentKind,
    Leg, Obstacle, OfferDirection, OfferStatus, OfferTerms, Outcome, Particulars, Party, Problem,
    TradeKey,
};

use crate::directory::Asset;
use crate::requests::own_accounts;
use crate::session::Session;
use crate::write::offers::Described;
use crate::write::statements::{NO_REFERENCE, Posting};

/// What one leg takes from a party's holdings, or adds to them.
struct Movement<'a> {
    leg: &'a Leg,
    is_credit: bool,
    account: AccountName,
    counterparty: AccountName,
    asset: Asset,
}

impl Movement<'_> {
    fn is_cash(&self) -> bool {
        self.asset.kind == InstrumentKind::Cash
    }

    /// Whether one of the two pays for the other.
    fn is_against(&self, other: &Self) -> bool {
        self.is_cash() != other.is_cash()
            && self.is_credit != other.is_credit
            && self.counterparty.party == other.counterparty.party
            && self.leg.sender != self.leg.receiver
    }
}

/// The cash that the securities at this place move against. Of several currencies, it gives the first.
fn payment(movements: &[Movement], place: usize) -> Option<(Asset, u64)> {
    let own = Some(&movements[place]).filter(|it| !it.is_cash())?;
    let first = movements.iter().find(|it| it.is_against(own))?;
    let is_paid_with_another = movements[..place].iter().any(|it| it.is_against(first));
    let cash = movements.iter().filter(|it| {
        !is_paid_with_another && it.is_against(own) && it.leg.instrument == first.leg.instrument
    });
    Some((
        first.asset.clone(),
        cash.fold(0, |sum: u64, it| sum.saturating_add(it.leg.amount.get())),
    ))
}

impl Session {
    async fn movements<'a>(
        &self,
        party: &Party,
        legs: &'a [Leg],
    ) -> Result<Vec<Movement<'a>>, Problem> {
        let mut movements = Vec::new();
        for leg in legs {
            for (is_credit, account, counterparty) in leg.postings_of(party) {
                let asset = self.asset(&leg.instrument).await?;
                movements.push(Movement { leg, is_credit, account, counterparty, asset });
            }
        }
        Ok(movements)
    }

    /// A debit for each committed leg that takes from the party's holdings, and a credit for each that adds to them.
    pub async fn postings(
        &self,
        party: &Party,
        batch: &UpdateBatch,
        calendar: &Calendar,
    ) -> Result<Vec<Posting>, Problem> {
        let settled = batch.offers.iter().filter_map(|it| Some((it.settlements.last()?, it)));
        let (settled, mut postings) = (HashMap::<_, _>::from_iter(settled), Vec::new());
        for update in batch.updates.iter().filter(|it| it.outcome == Outcome::Committed) {
            let trade =
                TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
            let (offer, movements) =
                (settled.get(&trade), self.movements(party, &update.legs).await?);
            let event = self.event_paid(party, update).await?;
            // An offer may be paid for with any instrument.
            let currency = offer.and_then(|it| it.terms.currency());
            let price = movements.iter().find(|it| Some(&it.leg.instrument) == currency);
            let price = price.map(|it| (it.asset.clone(), it.leg.amount.get()));
            for (place, it) in movements.iter().enumerate() {
                let of_move = || own_accounts::reference_of(party, &trade, it.leg);
                postings.push(Posting {
                    owner: self.holder_of(it.account.clone()).await?,
                    at: update.offset,
                    date: calendar.date_at(update.offset),
                    trade: trade.clone(),
                    place: place as u32,
                    reference: offer.and_then(|it| it.reference.clone()).or_else(of_move),
                    is_of_offer: offer.is_some(),
                    asset: it.asset.clone(),
                    units: it.leg.amount.get(),
                    is_credit: it.is_credit,
                    counterparty: self.holder_of(it.counterparty.clone()).await?,
                    payment: price.clone().or_else(|| payment(&movements, place)),
                    is_settlement: offer.is_some()
                        || movements.iter().any(|other| other.is_against(it)),
                    kind: it.leg.kind,
                    memo: it.leg.memo.clone(),
                    event: event.clone(),
                });
            }
        }
        Ok(postings)
    }

    /// The securities that an open instruction is to move. One that an offer has filed is reported as that offer.
    pub async fn pending_legs(
        &self,
        instruction: InstructionStatus,
        calendar: &Arc<Calendar>,
    ) -> Result<Vec<Described>, Problem> {
        let is_of_offer = instruction.obligation.unmatched_until.is_some();
        if is_of_offer || instruction.state == InstructionState::Alleged {
            return Ok(Vec::new());
        }
        let (movements, mut legs) =
            (self.movements(&instruction.party, &instruction.legs).await?, Vec::new());
        for (place, own) in movements.iter().enumerate().filter(|(_, it)| !it.is_cash()) {
            let (payment, mut offer) = (payment(&movements, place), as_offer(&instruction, own));
            offer.terms.cash = (payment.as_ref()).and_then(|(currency, units)| {
                Some((currency.instrument.clone(), Amount::new(*units).ok()?))
            });
            // ISO has no reason for a shortage of another leg's securities.
            let is_foreign = |short: &Instrument| {
                *short != own.leg.instrument
                    && movements.iter().any(|it| it.leg.instrument == *short && !it.is_cash())
            };
            offer
                .waiting_for
                .retain(|it| !matches!(it, Obstacle::Funds(short) if is_foreign(short)));
            legs.push(Described {
                currency: payment.map(|(currency, _)| currency),
                trade: Some(instruction.key.id.clone()),
                ..self.describe(offer, calendar).await?
            });
        }
        Ok(legs)
    }
}

/// An offer, free of payment, that has the instruction's state.
fn as_offer(instruction: &InstructionStatus, movement: &Movement) -> OfferStatus {
    OfferStatus {
        offset: instruction.offset,
        number: 0,
        reference: NO_REFERENCE.parse().ok(),
        note: Default::default(),
        terms: OfferTerms {
            party: instruction.party.clone(),
            direction: if movement.is_credit {
                OfferDirection::Receive
            } else {
                OfferDirection::Deliver
            },
            counterparty: movement.counterparty.party.clone(),
            instrument: movement.leg.instrument.clone(),
            quantity: movement.leg.amount,
            cash: None,
            particulars: Particulars {
                account: movement.account.sub_account.clone(),
                counterparty_account: movement.counterparty.sub_account.clone(),
                ..Particulars::NONE
            },
        },
        tolerance: 0,
        min_partial: None,
        settle_by: instruction.term.map(|it| it.end()).unwrap_or_default(),
        controls: instruction.controls,
        state: instruction.state,
        waiting_for: instruction.waiting_for.clone(),
        is_failing: instruction.is_failing,
        is_cancel_requested: false,
        is_withdrawn: false,
        settled_quantity: 0,
        settled_cash: 0,
        settlements: Vec::new(),
        near_misses: Vec::new(),
        counterparty_settle_by: None,
    }
}
