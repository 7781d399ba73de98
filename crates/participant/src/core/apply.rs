//! Step 5 of the commit: make an outcome so, at the timestamp that decided it.

use std::collections::BTreeSet;

use ledger::{
    Code, ContractId, ContractRun, Leg, LegKind, LotName, Offset, Outcome, Party, Update,
};
use seal::Authority;
use store::StoreError;

use super::flights::Part;
use super::needs::{Movement, Resource, labels, movements};
use super::{Step, Topic, pool};
use crate::schema::{
    Account, HOLDERS, HOLDINGS, Holding, INSTRUCTIONS, LOT_LABELS, LOTS, Lot, TRADES, TradeRecord,
    UNDO, UPDATES, Undo,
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
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        let mut moves = Moves::default();
        for (account, movement) in movements(trade, self.context) {
            let before = HOLDINGS.get(&self.db, &account)?.unwrap_or_else(|| {
                HOLDERS.put(&mut self.db, &(account.1.clone(), account.0.clone()), &());
                Holding::default()
            });
            let mut holding = Holding { changed_at: at, ..before };
            self.move_pooled(&account, &movement, &mut holding, &mut moves)?;
            let lots = self.move_lots(&account, &movement, &mut holding, &mut moves)?;
            HOLDINGS.put(&mut self.db, &account, &holding);
            UNDO.put(&mut self.db, &(account.clone(), at), &Undo { before, lots });
            self.changed.extend([Resource::Funds(account.clone()), Resource::Room(account)]);
        }
        for label in labels(trade, self.context) {
            LOT_LABELS.put(&mut self.db, &label, &());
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

    fn move_pooled(
        &mut self,
        account: &Account,
        movement: &Movement,
        holding: &mut Holding,
        moves: &mut Moves,
    ) -> Result<(), StoreError> {
        let id = |leg, serial| ContractId { offset: holding.changed_at, leg, serial };
        let by_amount = |(_, leg): &&(u8, &Leg)| leg.lot.is_none();
        let mut outputs =
            Vec::from_iter(movement.receives.iter().filter(by_amount).map(|(index, leg)| {
                let count = if let LegKind::Issue { contracts } = leg.kind { contracts } else { 1 };
                (id(*index, 0), count, leg.amount)
            }));
        if let Some((first_paying_leg, _)) = movement.sends.iter().find(by_amount) {
            let change_id = id(*first_paying_leg, 1);
            let (consumed, change) = pool::consume(&self.db, account, holding, movement.paid())?;
            moves.consumed.extend(consumed);
            outputs.extend(change.map(|change| (change_id, 1, change)));
        }
        outputs.sort();
        for (first, count, amount) in outputs {
            let ids = (first.serial..).map(|serial| ContractId { serial, ..first });
            pool::append(&mut self.db, account, holding, ids.zip(amount.split(count)));
            let ((owner, instrument), amount) = (account.clone(), amount.get());
            moves.created.push(ContractRun { owner, instrument, first, count, amount, lot: None });
        }
        Ok(())
    }

    /// Returns the lots that were consumed.
    fn move_lots(
        &mut self,
        account: &Account,
        movement: &Movement,
        holding: &mut Holding,
        moves: &mut Moves,
    ) -> Result<Vec<(LotName, Lot)>, StoreError> {
        let mut consumed = Vec::new();
        for name in movement.sends.iter().filter_map(|(_, leg)| leg.lot.clone()) {
            let key = (account.clone(), name);
            let lost = || StoreError::Damaged("a reserved lot is gone".into());
            let lot = LOTS.get(&self.db, &key)?.ok_or_else(lost)?;
            LOTS.delete(&mut self.db, &key);
            holding.lots.amount -= u128::from(lot.amount);
            holding.lots.contracts -= 1;
            moves.consumed.push(lot.contract(account, &key.1).into());
            consumed.push((key.1, lot));
        }
        for (index, leg) in &movement.receives {
            let Some(name) = leg.lot_received() else { continue };
            let id = ContractId { offset: holding.changed_at, leg: *index, serial: 0 };
            let lot = Lot { id, amount: leg.amount };
            holding.lots.amount += u128::from(lot.amount);
            holding.lots.contracts += 1;
            moves.created.push(lot.contract(account, &name).into());
            LOTS.put(&mut self.db, &(account.clone(), name), &lot);
        }
        Ok(consumed)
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
