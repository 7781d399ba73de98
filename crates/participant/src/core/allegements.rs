//! What this node's parties have heard of others' instructions.
//!
//! **Invariant:** what one member has stored here unasked is at most twice [`ALLOWANCE_BYTES`]. Each
//! row is charged to its sender until it goes. It goes when its instruction is over or expires, by
//! the log's time and never by a sweep, so that every replica has room for the same ones.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Leg, MAX_LEGS, Offset, Party, Term, TradeKey};
use store::{Read, StoreError};
use stream::{Delivery, MemberId};

use super::{Step, Topic};
use crate::attempts::Attempts;
use crate::notice::SharedLegs;
use crate::schema::{ALLEGED_AT, ALLEGEMENTS, Alleged, Case, LAST_ALLEGED_AT, TRADES};

/// For some 4,000 allegements that no party here has answered. Withdrawals may take as much again.
const ALLOWANCE_BYTES: u64 = 4 << 20;
/// What a row and a leg count for, memos aside: more than either takes, on disk or in memory.
const ROW_BYTES: u32 = 512;
const LEG_BYTES: u32 = 256;

/// To whom, about what, and from whom.
type Key = (Case, Party);

/// An index of the table [`ALLEGEMENTS`], so that no trade has to look there.
#[derive(Default)]
pub struct Allegements {
    senders: BTreeMap<Case, BTreeSet<Party>>,
    by_expiry: BTreeSet<(Offset, Key)>,
    /// Who has cancelled what, and how many rows say so.
    withdrawn: BTreeMap<(TradeKey, Party), u32>,
    charged_bytes: BTreeMap<MemberId, u64>,
}

impl Allegements {
    pub fn load(db: &dyn Read) -> Result<Self, StoreError> {
        let mut index = Self::default();
        for row in ALLEGEMENTS.with_prefix(db, &()) {
            let (key, alleged) = row?;
            index.add(&key, &alleged);
        }
        Ok(index)
    }

    pub fn has_any_withdrawn<'a>(
        &self,
        trade: &TradeKey,
        mut parties: impl Iterator<Item = &'a Party>,
    ) -> bool {
        !self.withdrawn.is_empty()
            && parties.any(|it| self.withdrawn.contains_key(&(trade.instruction(), it.clone())))
    }

    fn has(&self, case: &Case, from: &Party) -> bool {
        self.senders.get(case).is_some_and(|senders| senders.contains(from))
    }

    fn has_room(&self, (member, bytes): (MemberId, u32), allowance_bytes: u64) -> bool {
        let charged = self.charged_bytes.get(&member).copied().unwrap_or_default();
        bytes == 0 || charged + u64::from(bytes) <= allowance_bytes
    }

    fn add(&mut self, key @ (case, from): &Key, alleged: &Alleged) {
        self.senders.entry(case.clone()).or_default().insert(from.clone());
        self.by_expiry.insert((alleged.term.end(), key.clone()));
        if alleged.is_withdrawn {
            *self.withdrawn.entry((case.1.clone(), from.clone())).or_default() += 1;
        }
        *self.charged_bytes.entry(alleged.charge.0).or_default() += u64::from(alleged.charge.1);
    }

    fn remove(&mut self, key @ (case, from): &Key, alleged: &Alleged) {
        const ADDED: &str = "every row has been added";
        let senders = self.senders.get_mut(case).expect(ADDED);
        senders.remove(from);
        if senders.is_empty() {
            self.senders.remove(case);
        }
        self.by_expiry.remove(&(alleged.term.end(), key.clone()));
        if alleged.is_withdrawn {
            let withdrawal = (case.1.clone(), from.clone());
            let rows = self.withdrawn.get_mut(&withdrawal).expect(ADDED);
            *rows -= 1;
            if *rows == 0 {
                self.withdrawn.remove(&withdrawal);
            }
        }
        *self.charged_bytes.get_mut(&alleged.charge.0).expect(ADDED) -= u64::from(alleged.charge.1);
    }
}

impl Step<'_> {
    /// The first stands. One that finds no room is sent again if its party here instructs, and asks.
    pub(super) fn file_allegement(
        &mut self,
        case @ (to, key): &Case,
        from: &Party,
        term: Term,
        SharedLegs { legs, names_sides, asks }: &SharedLegs,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let is_between = |leg: &Leg| {
            leg.has_side(from) && leg.has_side(to) && self.context.directory.confirmers(leg).is_ok()
        };
        if !self.is_addressed_here(case, term, delivery)
            || from == to
            || self.allegements.has(case, from)
            || legs.len() > MAX_LEGS
            || !legs.iter().all(is_between)
            || (legs.is_empty() && *to != key.submitter)
        {
            return Ok(());
        }
        let bytes = legs.iter().map(|leg| LEG_BYTES + leg.memo.as_str().len() as u32).sum::<u32>();
        let charge = self.charge(case, from, ROW_BYTES + bytes, delivery)?;
        if !self.allegements.has_room(charge, ALLOWANCE_BYTES) || self.is_over(case, term)? {
            return Ok(());
        }
        let (at, mut legs) = (delivery.timestamp, legs.clone());
        legs.sort();
        let (names_sides, asks, is_withdrawn, is_shown) = (*names_sides, *asks, false, true);
        let alleged = Alleged { at, legs, term, names_sides, asks, is_withdrawn, is_shown, charge };
        self.keep(&(case.clone(), from.clone()), &alleged);
        Ok(())
    }

    /// It stays until it expires, whatever is decided meanwhile, as the coordinator's parcels do.
    pub(super) fn file_withdrawal(
        &mut self,
        case: &Case,
        from: &Party,
        term: Term,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        if !self.is_addressed_here(case, term, delivery) {
            return Ok(());
        }
        let key = (case.clone(), from.clone());
        let earlier = ALLEGEMENTS.get(&self.db, &key)?;
        let charge = self.charge(case, from, ROW_BYTES, delivery)?;
        if earlier.as_ref().is_some_and(|it| it.is_withdrawn)
            || !self.allegements.has_room(charge, 2 * ALLOWANCE_BYTES)
        {
            return Ok(());
        }
        earlier.iter().for_each(|earlier| self.discard(&key, earlier));
        let (at, legs, is_shown) = (delivery.timestamp, Vec::new(), earlier.is_some());
        let (names_sides, asks, is_withdrawn) = (false, false, true);
        let alleged = Alleged { at, legs, term, names_sides, asks, is_withdrawn, is_shown, charge };
        self.keep(&key, &alleged);
        Ok(())
    }

    /// The instructions of that kind are over.
    pub(super) fn forget_allegements(
        &mut self,
        case: &Case,
        that_retry: bool,
    ) -> Result<(), StoreError> {
        for from in self.allegements.senders.get(case).cloned().unwrap_or_default() {
            let key = (case.clone(), from);
            let alleged = self.indexed(&key)?;
            if !alleged.is_withdrawn && alleged.term.retries() == that_retry {
                self.discard(&key, &alleged);
            }
        }
        Ok(())
    }

    pub(super) fn expire_allegements(
        &mut self,
        has_passed: impl Fn(Offset) -> bool,
    ) -> Result<(), StoreError> {
        while let Some((end, key)) = self.allegements.by_expiry.first()
            && has_passed(*end)
        {
            let key = key.clone();
            self.discard(&key, &self.indexed(&key)?);
        }
        Ok(())
    }

    fn is_addressed_here(&self, (to, key): &Case, term: Term, delivery: &Delivery) -> bool {
        self.context.hosts(to)
            && !key.id.is_attempt()
            && self.context.directory.host(&key.submitter).is_ok()
            && delivery.timestamp <= term.end()
    }

    /// Nothing for what a party here has asked for, by naming the sender in an instruction of its own.
    fn charge(
        &self,
        case: &Case,
        from: &Party,
        bytes: u32,
        delivery: &Delivery,
    ) -> Result<(MemberId, u32), StoreError> {
        let (sender, now) = (delivery.sender, delivery.timestamp);
        let is_asked_for = sender == self.context.me()
            || (self.live_instruction(case, now)?)
                .is_some_and(|it| it.instruction.counterparties().contains(from))
            || self.live_coordination(case, now)?.is_some_and(|it| it.sides.contains(from));
        Ok((sender, if is_asked_for { 0 } else { bytes }))
    }

    fn is_over(&self, (party, key): &Case, term: Term) -> Result<bool, StoreError> {
        Ok(match term {
            Term::Once(_) => TRADES.get(&self.db, key)?.is_some_and(|it| it.is_taken()),
            Term::SettleBy(_) => Attempts::read(&self.db, party, key)?.has_settled(),
        })
    }

    fn indexed(&self, key: &Key) -> Result<Alleged, StoreError> {
        let lost = || StoreError::Damaged("an allegement is gone".into());
        ALLEGEMENTS.get(&self.db, key)?.ok_or_else(lost)
    }

    fn keep(&mut self, key @ (case @ (to, trade), from): &Key, alleged: &Alleged) {
        ALLEGEMENTS.put(&mut self.db, key, alleged);
        self.allegements.add(key, alleged);
        self.diary.wake(case, alleged.at);
        if alleged.is_shown {
            let dated = ((to.clone(), alleged.at), trade.clone(), from.clone());
            ALLEGED_AT.put(&mut self.db, &dated, &());
            LAST_ALLEGED_AT.put(&mut self.db, to, &alleged.at);
            self.effects.touched.push(Topic::Updates(to.clone()));
        }
    }

    fn discard(&mut self, key @ ((to, trade), from): &Key, alleged: &Alleged) {
        ALLEGEMENTS.delete(&mut self.db, key);
        ALLEGED_AT.delete(&mut self.db, &((to.clone(), alleged.at), trade.clone(), from.clone()));
        self.allegements.remove(key, alleged);
    }
}
