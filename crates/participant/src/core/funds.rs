//! Whether each sender can pay, and with which contracts.
//!
//! The choice depends on committed state and the request's timestamp, and never on locks. Owner and
//! issuer may hold different locks, and must still consume the same contracts.

use std::collections::{BTreeMap, BTreeSet};

use commit::Reason;
use ledger::{Amount, ContractId, Instrument, LegKind, LotLabel, LotName, Offset};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use super::confirm::Objection;
use super::flights::{Flights, Part};
use crate::Context;
use crate::schema::{Account, CONTRACTS, HOLDINGS, Holding, LOT_LABELS, Slot, Stored};

/// Among how many of an account's oldest contracts a payment may start. Always starting at the very
/// oldest would make any two payments from one account collide.
const SPREAD: u64 = 64;

/// What a commit will do to the accounts that this node stores.
#[derive(Default, Serialize, Deserialize)]
pub struct Plan {
    pub claims: BTreeMap<Account, Claim>,
    /// Lots that the trade issues, at the issuer's node.
    pub labels: BTreeSet<(Instrument, LotLabel)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Claim {
    pub inputs: BTreeMap<Slot, Stored>,
    /// Lots that the owner will receive. Their names are locked too.
    pub new_lots: BTreeSet<Slot>,
    /// What the inputs hold beyond the payment, and the first leg that pays.
    pub change: Option<(u8, Amount)>,
    /// The oldest pooled contract that was live, if any was looked at.
    pub oldest: Option<ContractId>,
    /// By how much the balance will rise, if it will.
    pub incoming: u128,
}

/// An account's legs by amount, summed. One leg cannot spend what another brings.
#[derive(Default)]
struct Flow {
    first_paying_leg: Option<u8>,
    paid: u128,
    received: u128,
}

pub fn plan(
    trade: &Part,
    at: Offset,
    context: &Context,
    flights: &Flights,
    db: &dyn Read,
) -> Result<Plan, Objection> {
    let mut plan = Plan::default();
    let mut flows = BTreeMap::<Account, Flow>::new();
    for (index, leg) in &trade.legs {
        if context.stores(&leg.sender, &leg.instrument) {
            let account = (leg.sender.clone(), leg.instrument.clone());
            match (leg.kind, &leg.lot) {
                (LegKind::Issue { .. }, None) => {}
                (LegKind::Issue { .. }, Some(lot)) => {
                    plan.claim_label((account.1, lot.label.clone()), db)?;
                }
                (_, Some(lot)) => {
                    plan.claim_lot(account, Slot::Lot(lot.clone()), leg.amount, db)?
                }
                (_, None) => {
                    let flow = flows.entry(account).or_default();
                    flow.first_paying_leg.get_or_insert(*index);
                    flow.paid += u128::from(leg.amount);
                }
            }
        }
        if leg.kind != LegKind::Redeem && context.stores(&leg.receiver, &leg.instrument) {
            let account = (leg.receiver.clone(), leg.instrument.clone());
            match leg.lot_received() {
                Some(lot) => plan.make_room_for_lot(account, lot, context, db)?,
                None => flows.entry(account).or_default().received += u128::from(leg.amount),
            }
        }
    }

    for (account, flow) in flows {
        let claim = plan.claims.entry(account.clone()).or_default();
        // Only the owner's node, which knows that the owner agreed, may say that a balance is full.
        let guards_balance = flow.received > flow.paid && context.hosts(&account.0);
        if flow.paid == 0 && !guards_balance {
            continue;
        }
        let holding = HOLDINGS.get(db, &account)?.unwrap_or_default();
        let balance = holding.totals.pooled.amount;
        if flow.paid > balance {
            return Err(Reason::InsufficientFunds.into());
        }
        if guards_balance {
            claim.incoming = flow.received - flow.paid;
            if balance + flights.incoming(&account) + claim.incoming > Amount::MAX.into() {
                return Err(Reason::BalanceOverflow.into());
            }
        }
        if let Some(leg) = flow.first_paying_leg {
            let excess = claim.cover(flow.paid, &account, &holding, at, db)?;
            claim.change = Amount::new(excess).ok().map(|change| (leg, change));
        }
    }
    Ok(plan)
}

impl Plan {
    fn claim_label(
        &mut self,
        label: (Instrument, LotLabel),
        db: &dyn Read,
    ) -> Result<(), Objection> {
        if LOT_LABELS.get(db, &label)?.is_some() || !self.labels.insert(label) {
            return Err(Reason::LotLabelTaken.into());
        }
        Ok(())
    }

    fn claim_lot(
        &mut self,
        account: Account,
        slot: Slot,
        amount: Amount,
        db: &dyn Read,
    ) -> Result<(), Objection> {
        let lot = CONTRACTS.get(db, &(account.clone(), slot.clone()))?;
        let lot = lot.filter(|lot| lot.amount == amount).ok_or(Reason::UnknownLot)?;
        match self.claims.entry(account).or_default().inputs.insert(slot, lot) {
            None => Ok(()),
            Some(_named_twice) => Err(Reason::UnknownLot.into()),
        }
    }

    /// An honest issuer never lets a name recur. The owner's node does not rely on that, or a
    /// hostile one could overwrite a lot with another.
    fn make_room_for_lot(
        &mut self,
        account: Account,
        lot: LotName,
        context: &Context,
        db: &dyn Read,
    ) -> Result<(), Objection> {
        let claim = self.claims.entry(account.clone()).or_default();
        if !context.hosts(&account.0) {
            return Ok(());
        }
        let reason = if lot.transfers == 0 { Reason::LotLabelTaken } else { Reason::UnknownLot };
        let key = (account, Slot::Lot(lot));
        if CONTRACTS.get(db, &key)?.is_some() || !claim.new_lots.insert(key.1) {
            return Err(reason.into());
        }
        Ok(())
    }
}

impl Claim {
    pub fn locks(&self) -> impl Iterator<Item = &Slot> {
        self.inputs.keys().chain(&self.new_lots)
    }

    /// Takes whole contracts until they cover `owed`, and returns the excess. It goes by age, from a
    /// start that the timestamp picks, and wraps around.
    fn cover(
        &mut self,
        owed: u128,
        account: &Account,
        holding: &Holding,
        at: Offset,
        db: &dyn Read,
    ) -> Result<u64, StoreError> {
        let live = holding.totals.pooled.contracts;
        // Fibonacci hashing, so that neighbouring timestamps start far apart.
        let start = (at.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) % live.clamp(1, SPREAD);
        let first = (account.clone(), Slot::Pooled(holding.oldest));
        let mut by_age = CONTRACTS
            .between(db, &first, &(account.clone(), Slot::POOLED))
            .take(live as usize)
            .map(|row| row.map(|((_, slot), stored)| (slot, stored)))
            .peekable();
        if let Some(Ok((Slot::Pooled(oldest), _))) = by_age.peek() {
            self.oldest = Some(*oldest);
        }
        let skipped: Vec<_> = by_age.by_ref().take(start as usize).collect::<Result<_, _>>()?;

        let mut covered = 0;
        for contract in by_age.chain(skipped.into_iter().map(Ok)) {
            let (slot, stored) = contract?;
            self.inputs.insert(slot, stored);
            covered += u128::from(stored.amount);
            if let Some(excess) = covered.checked_sub(owed) {
                return Ok(u64::try_from(excess).expect("it is less than the last contract"));
            }
        }
        Err(StoreError::Damaged("a holding's contracts add up to less than its balance".into()))
    }
}
