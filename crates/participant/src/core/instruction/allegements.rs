//! The rows in which this node's parties keep what they have heard of others' instructions, with their indexes.
//!
//! **Invariant:** a row goes when its instruction is over or expires, by the log's time and never by a sweep. So
//! every replica has the same ones, and has room for the legs of the same ones.

use ledger::{Offset, Party, Term};
use store::StoreError;
use stream::MemberId;

use crate::core::{Step, Topic};
use crate::matching::MatchState;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::schema::{
    ALLEGED_AT, ALLEGED_LEGS, ALLEGEMENTS, ALLEGERS, Alleged, CHARGES, INSTRUCTION_RECORDS,
    InstructionKey, LAST_ALLEGED_AT, ShownLegs, Timer, WITHDRAWALS,
};
use crate::state::table::{self, Table};

/// To whom, about what, and from whom.
pub(crate) type Key = (InstructionKey, Party);

impl Step<'_> {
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
                Some(own) if !own.state.is_final() && now < own.term.end() => self.keep(
                    key,
                    &Alleged { at: now, term: own.term, is_shown: false, ..alleged },
                    now,
                ),
                _ => Ok(()),
            };
        }
        // The side may have extended its time unseen. It answers this node's next record or recall if it has not.
        if !alleged.is_withdrawn && self.may_have_missed_changes(now)? {
            self.discard(key, &alleged)?;
            return self.reconsider(&key.0, now);
        }
        self.note_lapse(key, now)?;
        self.discard(key, &alleged)?;
        self.note_expiry_of(&key.1, &key.0, now)?;
        let (_, bytes) = alleged.charge;
        let asked_for = (bytes == 0).then(|| key.1.clone());
        self.amend(&key.0, now, |life| life.lapsed.extend(asked_for))?;
        self.outlast_release(key, alleged, now)
    }

    pub(crate) fn is_addressed_here(
        &self,
        (to, key): &InstructionKey,
        term: Term,
        now: Offset,
    ) -> bool {
        self.context.hosts(to)
            && self.context.directory.host(&key.submitter).is_ok()
            && now <= term.end()
    }

    /// Nothing for what a party here has asked for, by naming the sender in an instruction of its own.
    pub(crate) fn charge(
        &self,
        case: &InstructionKey,
        from: &Party,
        bytes: u32,
        (sender, now): (MemberId, Offset),
    ) -> Result<(MemberId, u32), StoreError> {
        let is_asked_for = sender == self.context.me()
            || MatchState::awaits(&self.db, self.context, case, from, now)?;
        Ok((sender, if is_asked_for { 0 } else { bytes }))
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

    pub(crate) fn indexed(&self, key: &Key) -> Result<Alleged, StoreError> {
        let lost = || StoreError::Damaged("an allegement is gone".into());
        ALLEGEMENTS.get(&self.db, key)?.ok_or_else(lost)
    }

    pub(crate) fn keep(
        &mut self,
        key @ (case @ (to, trade), from): &Key,
        alleged: &Alleged,
        now: Offset,
    ) -> Result<(), StoreError> {
        ALLEGEMENTS.insert(&mut self.db, key, alleged);
        let mut allegers = ALLEGERS.get(&self.db, case)?.unwrap_or_default();
        let is_first = allegers.is_empty();
        allegers.insert(from.clone());
        match is_first {
            true => ALLEGERS.insert(&mut self.db, case, &allegers),
            false => ALLEGERS.put(&mut self.db, case, &allegers),
        }
        self.set_expiry((alleged.term.end(), case.clone(), Timer::AllegementFrom(from.clone())));
        self.count(key, alleged, 1)?;
        if alleged.is_shown {
            let dated = ((to.clone(), alleged.at), trade.clone(), from.clone());
            ALLEGED_AT.insert(&mut self.db, &dated, &());
        }
        if alleged.is_shown && alleged.at == now {
            LAST_ALLEGED_AT.put(&mut self.db, to, &now);
            self.effects.touched.push(Topic::Updates(to.clone()));
        }
        self.reconsider(case, now)
    }

    /// The case's attempt has aborted, so the withdrawals that were not shown during it have withdrawn something.
    pub(super) fn show_withdrawals(
        &mut self,
        case @ (to, trade): &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        for from in ALLEGERS.get(&self.db, case)?.unwrap_or_default() {
            let key = (case.clone(), from.clone());
            let alleged = self.indexed(&key)?;
            if alleged.is_withdrawn && alleged.is_shown {
                let dated = |at| ((to.clone(), at), trade.clone(), from.clone());
                ALLEGED_AT.delete(&mut self.db, &dated(alleged.at));
                ALLEGED_AT.put(&mut self.db, &dated(now), &());
                ALLEGEMENTS.put(&mut self.db, &key, &Alleged { at: now, ..alleged });
                LAST_ALLEGED_AT.put(&mut self.db, to, &now);
                self.effects.touched.push(Topic::Updates(to.clone()));
            }
        }
        Ok(())
    }

    pub(crate) fn discard(
        &mut self,
        key @ (case @ (to, trade), from): &Key,
        alleged: &Alleged,
    ) -> Result<(), StoreError> {
        ALLEGEMENTS.delete(&mut self.db, key);
        if alleged.shown_legs() == ShownLegs::Kept {
            ALLEGED_LEGS.delete(&mut self.db, key);
        }
        cut_deadlines::take(&mut self.db, &Subject::Allegement(key))?;
        ALLEGED_AT.delete(&mut self.db, &((to.clone(), alleged.at), trade.clone(), from.clone()));
        let mut allegers = ALLEGERS.get(&self.db, case)?.unwrap_or_default();
        allegers.remove(from);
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
        key @ ((_, trade), from): &Key,
        alleged: &Alleged,
        sign: i64,
    ) -> Result<(), StoreError> {
        let (member, bytes) = alleged.charge;
        self.add(&CHARGES, &member, sign * i64::from(bytes))?;
        if alleged.recorded.is_none() {
            self.count_earlier_row(key, alleged, sign)?;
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
