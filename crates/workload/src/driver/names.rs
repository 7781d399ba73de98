//! Between a trace's compact ids and the names of the public API, both ways.

use ledger::{Amount, Controls, Offer, OfferDirection, OfferTerms, Offset, Reference, TradeKey};

use crate::check;
use crate::trace::{InstrumentId, Leg, LegKind, LotName, PartyId, Trade, World};

const VALID: &str = "a trace's names, amounts and memos were checked as it was read";

/// Describes something that a node showed, and that the trace has no name for.
pub type Stranger = String;

/// The way out, from ids to names.
pub struct Names {
    parties: Vec<ledger::Party>,
    instruments: Vec<ledger::Instrument>,
}

impl Names {
    pub fn of(world: &World) -> Self {
        let parties = world.parties().iter().map(|party| party.name.parse().expect(VALID));
        let instruments = world.instruments().iter().map(|it| it.name.parse().expect(VALID));
        Self { parties: parties.collect(), instruments: instruments.collect() }
    }

    pub fn party(&self, party: PartyId) -> ledger::Party {
        self.parties[party.index()].clone()
    }

    pub fn instrument(&self, instrument: InstrumentId) -> ledger::Instrument {
        self.instruments[instrument.index()].clone()
    }

    pub fn key(&self, trade: &Trade) -> TradeKey {
        TradeKey { submitter: self.party(trade.submitter), id: trade.id.parse().expect(VALID) }
    }

    /// That of one of the two sides of a trade that is made by offers.
    pub fn offer(
        &self,
        trade: &Trade,
        side: PartyId,
        settle_by: Offset,
        controls: Controls,
    ) -> Offer {
        let amount = |leg: &Leg| Amount::new(leg.amount).expect(VALID);
        let delivery = &trade.legs[0];
        let (direction, counterparty) = match side == delivery.from {
            true => (OfferDirection::Deliver, delivery.to),
            false => (OfferDirection::Receive, delivery.from),
        };
        let terms = OfferTerms {
            party: self.party(side),
            direction,
            counterparty: self.party(counterparty),
            instrument: self.instrument(delivery.instrument),
            quantity: amount(delivery),
            particulars: Default::default(),
            cash: trade.legs.get(1).map(|it| (self.instrument(it.instrument), amount(it))),
        };
        Offer { controls, ..Offer::new(reference(&trade.id), terms, settle_by) }
    }

    /// `contracts` matters only to an issue.
    pub fn leg(&self, leg: &Leg, contracts: u32) -> ledger::Leg {
        ledger::Leg {
            kind: match leg.kind {
                LegKind::Transfer => ledger::LegKind::Transfer,
                LegKind::Issue => ledger::LegKind::Issue { contracts },
                LegKind::Redeem => ledger::LegKind::Redeem,
            },
            sender: self.party(leg.from),
            receiver: self.party(leg.to),
            instrument: self.instrument(leg.instrument),
            amount: Amount::new(leg.amount).expect(VALID),
            lot: leg.lot.as_ref().map(|lot| lot.as_str().parse().expect(VALID)),
            memo: String::from(&*leg.memo).try_into().expect(VALID),
            sub_accounts: ledger::SubAccounts::NONE,
        }
    }
}

/// The way back, from what a node showed to what the checker is told.
#[derive(Clone, Copy)]
pub struct Ids<'a>(pub &'a World);

impl Ids<'_> {
    pub fn party(self, name: &ledger::Party) -> Result<PartyId, Stranger> {
        self.0.party_id(name.as_str()).ok_or_else(|| format!("the party {name}"))
    }

    /// No trace names a sub-account.
    fn owner(self, name: &ledger::AccountName) -> Result<PartyId, Stranger> {
        match name.sub_account {
            None => self.party(&name.party),
            Some(_) => Err(format!("the account {name}")),
        }
    }

    pub fn instrument(self, name: &ledger::Instrument) -> Result<InstrumentId, Stranger> {
        self.0.instrument_id(name.as_str()).ok_or_else(|| format!("the instrument {name}"))
    }

    pub fn leg(self, leg: ledger::Leg) -> Result<Leg, Stranger> {
        Ok(Leg {
            kind: match leg.kind {
                ledger::LegKind::Transfer => LegKind::Transfer,
                ledger::LegKind::Issue { .. } => LegKind::Issue,
                ledger::LegKind::Redeem => LegKind::Redeem,
            },
            from: self.owner(&leg.account_name(ledger::Posting::Debit))?,
            to: self.owner(&leg.account_name(ledger::Posting::Credit))?,
            instrument: self.instrument(&leg.instrument)?,
            amount: leg.amount.get(),
            lot: leg.lot.map(lot),
            memo: String::from(leg.memo).into(),
        })
    }

    pub fn run(self, run: ledger::ContractRun) -> Result<check::Run, Stranger> {
        Ok(check::Run {
            owner: self.owner(&run.owner)?,
            instrument: self.instrument(&run.instrument)?,
            first: contract_id(run.first),
            last: contract_id(run.last),
            count: run.count.try_into().map_err(|_| format!("{} contracts", run.count))?,
            amount: run.amount,
            lot: run.lot.map(lot),
        })
    }

    pub fn contract(self, contract: ledger::Contract) -> Result<check::Contract, Stranger> {
        Ok(check::Contract {
            id: contract_id(contract.id),
            owner: self.owner(&contract.owner)?,
            instrument: self.instrument(&contract.instrument)?,
            amount: contract.amount.get(),
            lot: contract.lot.map(lot),
        })
    }

    pub fn balance(self, balance: ledger::Balance) -> Result<check::Balance, Stranger> {
        let ledger::Balance { owner, instrument, amount, contracts, amount_in_lots, lots } =
            balance;
        let (owner, instrument) = (self.owner(&owner)?, self.instrument(&instrument)?);
        Ok(check::Balance { owner, instrument, amount, contracts, amount_in_lots, lots })
    }
}

/// Converts a list into one allocation of just the right size.
pub fn each<T, U>(
    items: Vec<T>,
    convert: impl Fn(T) -> Result<U, Stranger>,
) -> Result<Box<[U]>, Stranger> {
    let mut converted = Vec::with_capacity(items.len());
    for item in items {
        converted.push(convert(item)?);
    }
    Ok(converted.into())
}

pub fn reference(trade_id: &str) -> Reference {
    trade_id.parse().expect(VALID)
}

pub fn outcome(outcome: ledger::Outcome) -> check::Outcome {
    match outcome {
        ledger::Outcome::Committed => check::Outcome::Committed,
        ledger::Outcome::Aborted(_) => check::Outcome::Aborted,
    }
}

fn lot(name: ledger::LotName) -> LotName {
    name.to_string().as_str().into()
}

fn contract_id(id: ledger::ContractId) -> check::ContractId {
    check::ContractId { offset: id.offset.0, leg: id.leg.into(), serial: id.serial }
}
