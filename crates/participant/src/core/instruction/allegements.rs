//! What this node's parties have heard of others' instructions.
//!
//! **Invariant:** what one member has stored here unasked is at most four times [`ALLOWANCE_BYTES`]. Each
//! row is charged to its sender until it goes. It goes when its instruction is over or expires, by
//! the log's time and never by a sweep, so that every replica has room for the same ones.

use std::collections::BTreeSet;

use base::Bound;
use ledger::{Leg, MAX_LEGS, Obstacle, Offset, Party, Term, TradeKey};
use store::StoreError;
use stream::{Delivery, MemberId};

use crate::core::{Step, Topic};
use crate::matching::MatchState;
use crate::notice::SharedLegs;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::schema::{
    ALLEGED_AT, ALLEGEMENTS, ALLEGERS, Alleged, CHARGES, INSTRUCTION_RECORDS, InstructionKey,
    InstructionRecord, LAST_ALLEGED_AT, TRADES, Timer, Timing, WITHDRAWAL_CHARGES, WITHDRAWALS,
};
use crate::state::table::{self, Table};

/// For some 4,000 allegements that no party here has answered. Withdrawals may take as much again, and
/// those that replace an allegement as much once more. They take no room from allegements.
const ALLOWANCE_BYTES: Bound = Bound::allowance(4 << 20, 1 << 10);
/// What a row and a leg count for, memos aside: more than either takes, on disk or in memory.
const ROW_BYTES: u32 = 512;
const LEG_BYTES: u32 = 256;

/// To whom, about what, and from whom.
type Key = (InstructionKey, Party);

/// What an allegement says of its sender's times.
#[derive(Clone, Copy)]
pub struct AllegedTimes {
    pub term: Term,
    pub timing: Option<Timing>,
    /// The deadline that the sender gave, if an earlier close has taken its place.
    pub given: Option<Offset>,
}

impl Step<'_> {
    /// The first stands, unless a later one has a `timing`. One that finds no room is sent again if its
    /// party here instructs, and asks.
    pub(crate) fn file_allegement(
        &mut self,
        case @ (to, key): &InstructionKey,
        from: &Party,
        AllegedTimes { mut term, mut timing, mut given }: AllegedTimes,
        SharedLegs { legs, names_sides, asks }: &SharedLegs,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let is_between = |leg: &Leg| {
            leg.has_side(from) && leg.has_side(to) && self.context.directory.confirmers(leg).is_ok()
        };
        let has_earlier = ALLEGERS.get(&self.db, case)?.is_some_and(|it| it.contains(from));
        if !self.is_addressed_here(case, term, delivery.timestamp)
            || from == to
            || has_earlier && timing.is_none()
            || legs.len() > MAX_LEGS
            || !legs.iter().all(is_between)
            || (legs.is_empty() && *to != key.submitter)
        {
            return Ok(());
        }
        let bytes = legs.iter().map(|leg| LEG_BYTES + leg.memo.as_str().len() as u32).sum::<u32>();
        let charge =
            self.charge(case, from, ROW_BYTES + bytes, (delivery.sender, delivery.timestamp))?;
        let (row, mut asks) = ((case.clone(), from.clone()), *asks);
        if has_earlier {
            let earlier = self.indexed(&row)?;
            let as_of = |timing: Option<Timing>| timing.map(|it| it.as_of);
            let is_older = as_of(timing) < as_of(earlier.timing);
            // What nobody here has asked for is always replaced, so that no large row is read in vain.
            if earlier.is_withdrawn || charge.1 == 0 && is_older {
                return Ok(());
            }
            if is_older {
                (term, timing) = (earlier.term, earlier.timing);
                given = cut_deadlines::take(&mut self.db, &Subject::Allegement(&row))?;
            }
            // A question is answered once, however often the allegement is revised.
            let answered_at = INSTRUCTION_RECORDS.get(&self.db, case)?.and_then(|it| it.alleged_at);
            asks = earlier.asks && answered_at < Some(earlier.at);
            self.discard(&row, &earlier)?;
        }
        if TRADES.get(&self.db, key)?.is_some_and(|it| it.is_conclusive()) {
            return Ok(());
        }
        if !self.has_room_for_allegement(charge)? {
            if self.has_agreeing_ends() && timing.is_some() && *to == key.submitter {
                self.note_dropped(delivery.sender, term.end())?;
            }
            return Ok(());
        }
        if let Some(given) = given.filter(|it| term.end() < *it) {
            cut_deadlines::put(&mut self.db, &Subject::Allegement(&row), given);
        }
        let (at, mut legs) = (delivery.timestamp, legs.clone());
        legs.sort();
        let (names_sides, is_withdrawn, is_shown) = (*names_sides, false, true);
        let alleged =
            Alleged { at, legs, term, names_sides, asks, is_withdrawn, is_shown, charge, timing };
        if !has_earlier {
            self.repeat_time_limit(case)?;
        }
        self.keep(&row, &alleged)
    }

    pub(super) fn passes_on_cancellations(&self, life: &InstructionRecord) -> bool {
        self.has_standings() && life.coordinates.as_ref().is_some_and(|it| it.len() > 2)
    }

    /// A side that cancels tells only the parties that it names. So a coordinator that has this among its
    /// `obstacles` withdraws the trade from the other sides, without saying whose cancellation it was.
    pub(super) fn pass_on_cancellation(
        &mut self,
        case @ (coordinator, key): &InstructionKey,
        life: &InstructionRecord,
        obstacles: &[Obstacle],
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(sides) = life.coordinates.as_ref().filter(|_| self.passes_on_cancellations(life))
        else {
            return Ok(());
        };
        let has_cancelled = |side: &Party| obstacles.contains(&Obstacle::CancelledBy(side.clone()));
        if !sides.iter().any(has_cancelled) {
            return Ok(());
        }
        let rest =
            sides.iter().filter(|it| *it != coordinator && !has_cancelled(it)).cloned().collect();
        self.owe_cancellation(case, life.term, &rest);
        // The outbox serves other nodes only.
        self.on_side_cancelled(key, life.term, &rest, (self.context.me(), now))
    }

    pub(crate) fn on_side_cancelled(
        &mut self,
        key: &TradeKey,
        term: Term,
        to: &BTreeSet<Party>,
        sent: (MemberId, Offset),
    ) -> Result<(), StoreError> {
        to.iter().try_for_each(|side| {
            self.keep_withdrawal(&(side.clone(), key.clone()), &key.submitter, term, sent, true)
        })
    }

    pub(crate) fn file_withdrawal(
        &mut self,
        case: &InstructionKey,
        from: &Party,
        term: Term,
        sent: (MemberId, Offset),
    ) -> Result<(), StoreError> {
        self.keep_withdrawal(case, from, term, sent, false)
    }

    /// It stays until it expires, whatever is decided meanwhile, as the coordinator's parcels do.
    fn keep_withdrawal(
        &mut self,
        case: &InstructionKey,
        from: &Party,
        term: Term,
        (sender, now): (MemberId, Offset),
        is_passed_on: bool,
    ) -> Result<(), StoreError> {
        if !self.is_addressed_here(case, term, now) || *from == case.0 {
            return Ok(());
        }
        let key = (case.clone(), from.clone());
        let charge = self.charge(case, from, ROW_BYTES, (sender, now))?;
        let replaces = self.has_agreeing_ends()
            && ALLEGERS.get(&self.db, case)?.is_some_and(|it| it.contains(from));
        let allowances = if replaces { 3 } else { 2 };
        let has_room =
            self.has_room(&CHARGES, charge, allowances * ALLOWANCE_BYTES.get() as u64)?;
        if !has_room && !replaces {
            return Ok(());
        }
        // An allegement may be large, so it is read only when it is sure to be replaced.
        let earlier = ALLEGEMENTS.get(&self.db, &key)?;
        if earlier.as_ref().is_some_and(|it| it.is_withdrawn && !it.is_passed_on()) {
            return Ok(());
        }
        earlier.iter().try_for_each(|earlier| self.discard(&key, earlier))?;
        if !has_room {
            return self.reconsider(case, now);
        }
        let (at, legs) = (now, Vec::new());
        let is_shown = earlier.is_some_and(|it| it.is_shown || !it.is_withdrawn);
        let (names_sides, asks, is_withdrawn) = (is_passed_on, false, true);
        let alleged = Alleged {
            at,
            legs,
            term,
            names_sides,
            asks,
            is_withdrawn,
            is_shown,
            charge,
            timing: None,
        };
        self.keep(&key, &alleged)
    }

    /// The id has its outcome.
    pub(crate) fn forget_allegements(&mut self, case: &InstructionKey) -> Result<(), StoreError> {
        for from in ALLEGERS.get(&self.db, case)?.unwrap_or_default() {
            self.forget_allegement(&(case.clone(), from))?;
        }
        Ok(())
    }

    /// A withdrawal stays.
    pub(crate) fn forget_allegement(&mut self, key: &Key) -> Result<(), StoreError> {
        let alleged = ALLEGEMENTS.get(&self.db, key)?.filter(|it| !it.is_withdrawn);
        alleged.map_or(Ok(()), |alleged| self.discard(key, &alleged))
    }

    pub(crate) fn expire_allegement(&mut self, key: &Key, now: Offset) -> Result<(), StoreError> {
        let alleged = self.indexed(key)?;
        // The coordinator may have extended its time since, and says itself when that is over.
        if alleged.is_passed_on() {
            self.discard(key, &alleged)?;
            return match INSTRUCTION_RECORDS.get(&self.db, &key.0)? {
                Some(own) if !own.state.is_final() && now < own.term.end() => {
                    self.keep(key, &Alleged { at: now, term: own.term, is_shown: false, ..alleged })
                }
                _ => Ok(()),
            };
        }
        self.note_lapse(key, now)?;
        self.discard(key, &alleged)?;
        self.note_expiry_of(&key.1, &key.0, now)?;
        let (_, bytes) = alleged.charge;
        let asked_for = (bytes == 0).then(|| key.1.clone());
        self.amend(&key.0, now, |life| life.lapsed.extend(asked_for))
    }

    fn is_addressed_here(&self, (to, key): &InstructionKey, term: Term, now: Offset) -> bool {
        self.context.hosts(to)
            && self.context.directory.host(&key.submitter).is_ok()
            && now <= term.end()
    }

    /// Nothing for what a party here has asked for, by naming the sender in an instruction of its own.
    fn charge(
        &self,
        case: &InstructionKey,
        from: &Party,
        bytes: u32,
        (sender, now): (MemberId, Offset),
    ) -> Result<(MemberId, u32), StoreError> {
        let is_asked_for =
            sender == self.context.me() || MatchState::awaits(&self.db, case, from, now)?;
        Ok((sender, if is_asked_for { 0 } else { bytes }))
    }

    fn has_room_for_allegement(&self, charge: (MemberId, u32)) -> Result<bool, StoreError> {
        if self.has_room(&CHARGES, charge, ALLOWANCE_BYTES.get() as u64)? {
            return Ok(true);
        }
        let withdrawn = WITHDRAWAL_CHARGES.get(&self.db, &charge.0)?.unwrap_or_default();
        self.has_room(&CHARGES, charge, ALLOWANCE_BYTES.get() as u64 + withdrawn)
    }

    /// For the offset of the upgrade.
    pub(crate) fn count_withdrawals(&mut self) -> Result<(), StoreError> {
        let mut charges = Vec::new();
        for row in ALLEGEMENTS.with_prefix(&self.db, &()) {
            let (_, alleged) = row?;
            charges.extend(alleged.is_withdrawn.then_some(alleged.charge));
        }
        charges
            .into_iter()
            .try_for_each(|(member, bytes)| self.add(&WITHDRAWAL_CHARGES, &member, bytes.into()))
    }

    pub(crate) fn has_room(
        &self,
        charges: &Table<MemberId, u64>,
        (member, bytes): (MemberId, u32),
        allowance_bytes: u64,
    ) -> Result<bool, StoreError> {
        let charged = || Ok::<_, StoreError>(charges.get(&self.db, &member)?.unwrap_or_default());
        Ok(bytes == 0 || charged()? + u64::from(bytes) <= allowance_bytes)
    }

    fn indexed(&self, key: &Key) -> Result<Alleged, StoreError> {
        let lost = || StoreError::Damaged("an allegement is gone".into());
        ALLEGEMENTS.get(&self.db, key)?.ok_or_else(lost)
    }

    fn keep(
        &mut self,
        key @ (case @ (to, trade), from): &Key,
        alleged: &Alleged,
    ) -> Result<(), StoreError> {
        ALLEGEMENTS.insert(&mut self.db, key, alleged);
        let mut allegers = ALLEGERS.get(&self.db, case)?.unwrap_or_default();
        allegers.insert(from.clone());
        ALLEGERS.put(&mut self.db, case, &allegers);
        self.set_expiry((alleged.term.end(), case.clone(), Timer::AllegementFrom(from.clone())));
        self.count(key, alleged, 1)?;
        if alleged.is_shown {
            let dated = ((to.clone(), alleged.at), trade.clone(), from.clone());
            ALLEGED_AT.insert(&mut self.db, &dated, &());
            LAST_ALLEGED_AT.put(&mut self.db, to, &alleged.at);
            self.effects.touched.push(Topic::Updates(to.clone()));
        }
        self.reconsider(case, alleged.at)
    }

    fn discard(
        &mut self,
        key @ (case @ (to, trade), from): &Key,
        alleged: &Alleged,
    ) -> Result<(), StoreError> {
        ALLEGEMENTS.delete(&mut self.db, key);
        cut_deadlines::take(&mut self.db, &Subject::Allegement(key))?;
        ALLEGED_AT.delete(&mut self.db, &((to.clone(), alleged.at), trade.clone(), from.clone()));
        let mut allegers = ALLEGERS.get(&self.db, case)?.unwrap_or_default();
        allegers.remove(from);
        if *to == trade.submitter {
            self.change_consent(case, |it| _ = it.opted_in.remove(from))?;
        }
        match allegers.is_empty() {
            true => ALLEGERS.delete(&mut self.db, case),
            false => ALLEGERS.put(&mut self.db, case, &allegers),
        }
        self.clear_expiry(&(alleged.term.end(), case.clone(), Timer::AllegementFrom(from.clone())));
        self.count(key, alleged, -1)
    }

    /// Adds the row to its sender's charge and to the count of withdrawals, or takes it from them.
    fn count(
        &mut self,
        ((_, trade), from): &Key,
        alleged: &Alleged,
        sign: i64,
    ) -> Result<(), StoreError> {
        let (member, bytes) = alleged.charge;
        self.add(&CHARGES, &member, sign * i64::from(bytes))?;
        if alleged.is_withdrawn && self.has_agreeing_ends() {
            self.add(&WITHDRAWAL_CHARGES, &member, sign * i64::from(bytes))?;
        }
        self.add(
            &WITHDRAWALS,
            &(from.clone(), trade.clone()),
            sign * i64::from(alleged.is_withdrawn),
        )
    }

    /// A sum of zero has no row.
    pub(crate) fn add<K: table::Key>(
        &mut self,
        sums: &Table<K, u64>,
        key: &K,
        term: i64,
    ) -> Result<(), StoreError> {
        if term != 0 {
            match sums.get(&self.db, key)?.unwrap_or_default().checked_add_signed(term) {
                None => return Err(StoreError::Damaged("a row was never counted".into())),
                Some(0) => sums.delete(&mut self.db, key),
                Some(sum) => sums.put(&mut self.db, key, &sum),
            }
        }
        Ok(())
    }
}
