//! The dates and deadlines of instructions: how they follow a [calendar](crate::core::calendar), and what statements must know of them.

use base::version::Feature;
use ledger::{Offset, Party, TradeKey, Until};
use store::StoreError;

use crate::core::Step;
use crate::matching::{MatchState, offer_link};
use crate::state::dates::{Times, keep_first};
use crate::state::schema::{
    ALLEGEMENTS, COORDINATED_UNTIL, DEADLINES, DUE_DATES, EARLY_DEADLINES, INSTRUCTION_RECORDS,
    InstructionKey, InstructionRecord, LATE_DEADLINES, OfferLink, Role, Timer,
};
use crate::state::table::Table;

/// A hostile counterparty could allege one date after another.
const MAX_DUE_DATES: usize = 256;

impl Step<'_> {
    /// For one that no offer has filed. Call it also after a notice has given it a date, which may have crossed a calendar.
    pub(crate) fn retime_instruction(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let Some(life) = life.filter(|it| self.context.is_live() && it.term.retries()) else {
            return Ok(());
        };
        if offer_link(&self.db, case)?.is_some() {
            return Ok(());
        }
        let stored = Times::of_instruction(&self.db, case, &life)?;
        let times = stored.resolved(self.context, now);
        if times.offsets() == stored.offsets() { Ok(()) } else { self.set_times(case, times, now) }
    }

    /// It is no amendment, so the revision stays.
    pub(crate) fn set_times(
        &mut self,
        case: &InstructionKey,
        times: Times,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_open = |it: &InstructionRecord| !it.state.is_final() && now < it.term.end();
        let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)?.filter(is_open) else {
            return Ok(());
        };
        if times.deadline < life.term.end() {
            self.note_shortening(case, life.term.end())?;
        }
        // What a notice has brought along was never in force.
        if let Some(first) = life.overtaken_date(times, now).filter(|_| life.filed_at < now) {
            self.keep_first_due_date(case, first)?;
        }
        let controls = times.apply_to(life.controls());
        self.set_controls(case, life, controls, times.deadline, now)
    }

    pub(crate) fn keep_first_due_date(
        &mut self,
        case: &InstructionKey,
        first: (Offset, Offset),
    ) -> Result<(), StoreError> {
        let mut dates = DUE_DATES.get(&self.db, case)?.unwrap_or_default();
        if keep_first(&mut dates, first) {
            DUE_DATES.put(&mut self.db, case, &dates);
        }
        Ok(())
    }

    /// Each node resolves the dates that were alleged to it, so that none depends on another being up.
    pub(crate) fn retime_allegement(
        &mut self,
        row @ (case, sender): &(InstructionKey, Party),
        now: Offset,
    ) -> Result<(), StoreError> {
        let alleged = ALLEGEMENTS.get(&self.db, row)?;
        let Some(mut alleged) = alleged.filter(|it| self.context.is_live() && it.term.retries())
        else {
            return Ok(());
        };
        let stored = Times::of_allegement(&self.db, row, &alleged)?;
        let times = stored.resolved(self.context, now);
        // An issuer keeps a withdrawal for as long as the release that it revokes.
        if times.offsets() == stored.offsets()
            || alleged.is_withdrawn
                && !MatchState::awaits(&self.db, self.context, case, sender, now)?
        {
            return Ok(());
        }
        if times.deadline != stored.deadline {
            let timer = |at| (at, case.clone(), Timer::AllegementFrom(sender.clone()));
            self.clear_expiry(&timer(stored.deadline));
            self.set_expiry(timer(times.deadline));
        }
        alleged.set_times(times);
        ALLEGEMENTS.put(&mut self.db, row, &alleged);
        self.reconsider(case, now)
    }

    /// A side that has just cancelled ends the trade at its deadline, which goes on following this date.
    pub(super) fn date_withdrawal(
        &mut self,
        row: &(InstructionKey, Party),
        until: Until,
        now: Offset,
    ) -> Result<(), StoreError> {
        let withdrawal =
            until.date().map(|_| ALLEGEMENTS.get(&self.db, row)).transpose()?.flatten();
        let Some(mut withdrawal) = withdrawal.filter(|it| it.at == now) else { return Ok(()) };
        withdrawal.timing.get_or_insert_default().until = until;
        ALLEGEMENTS.put(&mut self.db, row, &withdrawal);
        self.retime_allegement(row, now)
    }

    /// The party has just become the coordinator, with a deadline that it gave so.
    pub(super) fn file_coordinated_until(
        &mut self,
        key: &TradeKey,
        life: &mut InstructionRecord,
        given: Until,
    ) -> Result<(), StoreError> {
        if given == Until::Offset && life.control.is_none() {
            return Ok(());
        }
        let until = self.join_deadlines((&key.submitter, key), life, (Role::Submitter, given))?;
        life.control.get_or_insert_default().controls.until = until;
        // No call repeats the coordination that an offer has filed.
        if given == Until::Offset || OfferLink::is_reserved(&key.id) {
            return self.forget_coordinated_until(key);
        }
        COORDINATED_UNTIL.put(&mut self.db, key, &given);
        Ok(())
    }

    pub(super) fn forget_coordinated_until(&mut self, key: &TradeKey) -> Result<(), StoreError> {
        if !OfferLink::is_reserved(&key.id) && COORDINATED_UNTIL.get(&self.db, key)?.is_some() {
            COORDINATED_UNTIL.delete(&mut self.db, key);
        }
        Ok(())
    }

    /// The party has taken this role, with a deadline that it gave so. In both roles, it has the earlier under any calendar.
    pub(super) fn join_deadlines(
        &mut self,
        (party, key): (&Party, &TradeKey),
        life: &InstructionRecord,
        (role, given): (Role, Until),
    ) -> Result<Until, StoreError> {
        let standing = life.controls().until;
        if !life.has_both_roles() || standing.date().or(given.date()).is_none() {
            return Ok(given.of_date());
        }
        let mut both = [(standing, life.term.end()); 2];
        for (side, it) in both.iter_mut().zip(Role::ALL) {
            let at = DEADLINES
                .get(&self.db, &((party.clone(), key.clone()), it))?
                .map_or(side.1, |it| it.at);
            *side = (if it == role { given } else { standing }, at);
        }
        Ok(Until::earlier(both))
    }

    /// The allegement is about to go. If its time is over, statements must still know when that was.
    pub(super) fn note_lapse(
        &mut self,
        row @ (case, sender): &(InstructionKey, Party),
        now: Offset,
    ) -> Result<(), StoreError> {
        match ALLEGEMENTS.get(&self.db, row)? {
            Some(alleged) => {
                self.note_deadline_of(&EARLY_DEADLINES, (case, sender), alleged.term.end(), now)
            }
            None => Ok(()),
        }
    }

    /// For a deadline that no allegement has shown. It is kept apart once a statement may have gone without it.
    pub(crate) fn note_told_deadline(
        &mut self,
        case: &InstructionKey,
        sender: &Party,
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)? else { return Ok(()) };
        match now <= ledger::last_word_of_expiry(end, &life.attempts) {
            true => self.note_deadline_of(&EARLY_DEADLINES, (case, sender), end, now),
            false if self.context.is_live() => {
                self.note_deadline_of(&LATE_DEADLINES, (case, sender), end, now)
            }
            false => Ok(()),
        }
    }

    fn note_deadline_of(
        &mut self,
        table: &Table<InstructionKey, Offset>,
        (case, sender): (&InstructionKey, &Party),
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.protocol().allows(Feature::BusinessDates)
            && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)?
            && end <= now
            && end < life.term.end()
            && MatchState::awaits(&self.db, self.context, case, sender, end)?
        {
            self.keep_earliest(table, case, end)?;
        }
        Ok(())
    }

    pub(crate) fn keep_earliest(
        &mut self,
        table: &Table<InstructionKey, Offset>,
        case: &InstructionKey,
        at: Offset,
    ) -> Result<(), StoreError> {
        if table.get(&self.db, case)?.is_none_or(|it| at < it) {
            table.put(&mut self.db, case, &at);
        }
        Ok(())
    }

    /// Statements must know which date counted at each close, though allegements come later and are not kept.
    pub(super) fn note_due_date(
        &mut self,
        match_state: &MatchState,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_kept = self.context.protocol().allows(Feature::BusinessDates);
        let Some(date) = match_state.latest_date().filter(|_| is_kept) else { return Ok(()) };
        let mut dates = DUE_DATES.get(&self.db, &match_state.case)?.unwrap_or_default();
        if dates.last().map(|it| it.1).or(match_state.life.controls().settle_from) != Some(date) {
            dates.truncate(MAX_DUE_DATES - 1);
            dates.push((now, date));
            DUE_DATES.put(&mut self.db, &match_state.case, &dates);
        }
        Ok(())
    }
}
