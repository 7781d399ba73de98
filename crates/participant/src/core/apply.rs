//! Step 5 of the commit: make an outcome so, at the timestamp that decided it.

use std::collections::BTreeSet;

use ledger::{Amount, Code, ContractId, ContractRun, Leg, LegKind, Offset, Outcome, Party, Update};
use seal::Authority;
use store::StoreError;

use super::flights::Part;
use super::funds::{Claim, Plan};
use super::{Step, Topic};
use crate::schema::{
    Account, CONTRACTS, HOLDERS, HOLDINGS, Holding, INSTRUCTIONS, LOT_LABELS, Slot, Stored, TRADES,
    TradeRecord, UNDO, UPDATES, Undo,
};

/// The contracts of a trade that this node stores.
#[derive(Default)]
struct Moves {
    consumed: Vec<ContractRun>,
    created: Vec<ContractRun>,
}

impl Step<'_> {
    pub(super) fn commit(
        &mut self,
        trade: &Part,
        plan: Plan,
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        let mut moves = Moves::default();
        for (account, claim) in plan.claims {
            self.move_contracts(trade, &account, claim, at, &mut moves)?;
        }
        for label in &plan.labels {
            LOT_LABELS.put(&mut self.db, label, &());
        }
        if trade.authority == Authority::Instructions {
            for party in self.hosted_parties(trade) {
                INSTRUCTIONS.delete(&mut self.db, &(trade.key.clone(), party));
            }
        }
        self.publish(trade, Outcome::Committed, &moves, requested_at, at);
        Ok(())
    }

    pub(super) fn abort(&mut self, trade: &Part, code: Code, requested_at: Offset, at: Offset) {
        self.publish(trade, Outcome::Aborted(code), &Moves::default(), requested_at, at);
    }

    fn move_contracts(
        &mut self,
        trade: &Part,
        account: &Account,
        claim: Claim,
        at: Offset,
        moves: &mut Moves,
    ) -> Result<(), StoreError> {
        let mut holding = HOLDINGS.get(&self.db, account)?.unwrap_or_else(|| {
            HOLDERS.put(&mut self.db, &(account.1.clone(), account.0.clone()), &());
            Holding::default()
        });
        let undo = Undo { before: holding.totals, consumed: claim.inputs.into_iter().collect() };
        for (slot, stored) in &undo.consumed {
            CONTRACTS.delete(&mut self.db, &(account.clone(), slot.clone()));
            let total = holding.totals.of(slot);
            total.amount -= u128::from(stored.amount);
            total.contracts -= 1;
            add_to_runs(&mut moves.consumed, account, slot, stored);
        }

        let received = trade.legs.iter().filter(|(_, leg)| {
            leg.kind != LegKind::Redeem && leg.receiver == account.0 && leg.instrument == account.1
        });
        let change = claim.change.map(|(leg, amount)| {
            (Slot::Pooled(ContractId { offset: at, leg, serial: 1 }), Stored { amount, id: None })
        });
        for (slot, stored) in
            received.flat_map(|(index, leg)| outputs(*index, leg, at)).chain(change)
        {
            CONTRACTS.put(&mut self.db, &(account.clone(), slot.clone()), &stored);
            let total = holding.totals.of(&slot);
            total.amount += u128::from(stored.amount);
            total.contracts += 1;
            add_to_runs(&mut moves.created, account, &slot, &stored);
        }

        holding.changed_at = at;
        holding.oldest = holding.oldest.max(claim.oldest.unwrap_or_default());
        HOLDINGS.put(&mut self.db, account, &holding);
        UNDO.put(&mut self.db, &(account.clone(), at), &undo);
        Ok(())
    }

    /// Gives each party its own update. Sharing a node shows a party nothing of its neighbours.
    fn publish(
        &mut self,
        trade: &Part,
        outcome: Outcome,
        moves: &Moves,
        requested_at: Offset,
        at: Offset,
    ) {
        let parties = self.hosted_parties(trade);
        for party in &parties {
            let context = &*self.context;
            let concerns_party = |leg: &&Leg| context.stakeholders(leg).any(|it| it == party);
            let own = |runs: &[ContractRun]| {
                let is_own = |run: &&ContractRun| {
                    run.owner == *party || context.is_issuer(party, &run.instrument)
                };
                runs.iter().filter(is_own).cloned().collect()
            };
            let update = Update {
                offset: at,
                requested_at,
                submitter: trade.key.submitter.clone(),
                trade_id: trade.key.id.clone(),
                outcome,
                legs: trade.legs().filter(concerns_party).cloned().collect(),
                consumed: own(&moves.consumed),
                created: own(&moves.created),
            };
            UPDATES.put(&mut self.db, &(party.clone(), at, requested_at), &update);
            self.touched.push(Topic::Updates(party.clone()));
        }
        let record =
            TradeRecord { requested_at, decided_at: Some(at), parties, terms: trade.terms };
        TRADES.put(&mut self.db, &trade.key, &record);
        self.touched.push(Topic::Trade(trade.key.clone()));
    }

    /// A trade's parties are its legs' stakeholders and its submitter.
    pub(super) fn hosted_parties(&self, trade: &Part) -> BTreeSet<Party> {
        let stakeholders = trade.legs().flat_map(|leg| self.context.stakeholders(leg));
        let parties = stakeholders.chain([&trade.key.submitter]);
        parties.filter(|party| self.context.hosts(party)).cloned().collect()
    }
}

/// The contracts that a leg gives its receiver.
fn outputs(index: u8, leg: &Leg, at: Offset) -> impl Iterator<Item = (Slot, Stored)> {
    let count = if let LegKind::Issue { contracts } = leg.kind { contracts } else { 1 };
    let lot = leg.lot_received();
    (0..).zip(leg.amount.split(count)).map(move |(serial, amount): (u32, Amount)| {
        let id = ContractId { offset: at, leg: index, serial };
        match &lot {
            Some(name) => (Slot::Lot(name.clone()), Stored { amount, id: Some(id) }),
            None => (Slot::Pooled(id), Stored { amount, id: None }),
        }
    })
}

/// Extends the last run if this contract is the next of the same issue.
fn add_to_runs(runs: &mut Vec<ContractRun>, account: &Account, slot: &Slot, stored: &Stored) {
    let id = stored.id(slot);
    if let Some(run) = runs.last_mut()
        && id == (ContractId { serial: run.first.serial + run.count, ..run.first })
        && (&run.owner, &run.instrument) == (&account.0, &account.1)
        && let Some(amount) = run.amount.checked_add(stored.amount.get())
    {
        run.count += 1;
        run.amount = amount;
    } else {
        let (owner, instrument) = account.clone();
        let (amount, lot) = (stored.amount.get(), slot.lot());
        runs.push(ContractRun { owner, instrument, first: id, count: 1, amount, lot });
    }
}
