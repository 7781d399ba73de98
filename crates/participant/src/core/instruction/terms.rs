//! The one place where the terms of an open instruction change: by an amendment, by a calendar, or by its party's second role.
//!
//! **Invariant:** the timer is at the row's deadline, the others are owed a record whenever theirs is outdated, and
//! whatever a party changes takes a revision. So no amendment that was decided earlier can undo it.

use ledger::{Controls, Offset, Term};
use store::StoreError;

use crate::core::Step;
use crate::state::change_log::Changeable;
use crate::state::schema::{INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, Timer};

#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub controls: Controls,
    pub term: Term,
}

impl Terms {
    pub fn of(life: &InstructionRecord) -> Self {
        Self { controls: life.controls(), term: life.term }
    }

    /// It is the same under every calendar.
    fn deadline_as_given(self) -> impl PartialEq {
        let until = self.controls.until;
        (until.of_date(), until.date().is_none().then_some(self.term.end()))
    }

    /// What others must be told of. They resolve dates for themselves.
    fn as_alleged(self) -> impl PartialEq {
        (self.controls.is_held, self.controls.settle_on, self.deadline_as_given())
    }

    fn as_amendable(self) -> impl PartialEq {
        (self.controls.is_held, self.controls.priority, self.deadline_as_given())
    }
}

#[derive(Clone, Copy)]
pub(super) enum Cause {
    /// An amendment, which brings its revision along, or a calendar, which takes none.
    Rewriting,
    /// One that `holds` takes a revision even if the row was held, as a hold by itself does.
    SecondRole { holds: bool },
}

impl Step<'_> {
    /// Gives an open instruction these controls and this deadline.
    pub(crate) fn set_controls(
        &mut self,
        case: &InstructionKey,
        mut life: InstructionRecord,
        new: Controls,
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let old = Terms::of(&life);
        (life.term, life.control.get_or_insert_default().controls) = (Term::SettleBy(end), new);
        self.change_terms(case, old, &mut life, Cause::Rewriting, now)?;
        self.go_on_with(case, life, now)
    }

    /// Does all that follows from the terms which `life` has in the place of the `old`. The caller saves it.
    pub(super) fn change_terms(
        &mut self,
        case: &InstructionKey,
        old: Terms,
        life: &mut InstructionRecord,
        cause: Cause,
        now: Offset,
    ) -> Result<(), StoreError> {
        let new = Terms::of(life);
        let (old_end, end) = (old.term.end(), new.term.end());
        if end != old_end {
            self.clear_expiry(&(old_end, case.clone(), Timer::InstructionRecord));
            self.set_expiry((end, case.clone(), Timer::InstructionRecord));
        }
        match cause {
            // Nothing can amend it, and its expiry is told if the others go by a later one.
            Cause::SecondRole { .. } if !new.term.retries() => return Ok(()),
            Cause::SecondRole { holds } if !self.context.is_revised() => {
                if self.revises_as_second_role(old, holds) {
                    self.take_revision(case, life, now);
                }
                return Ok(());
            }
            Cause::SecondRole { holds } if holds || new.as_amendable() != old.as_amendable() => {
                self.take_revision(case, life, now)
            }
            // Its revision is [counted](crate::state::second_role) without a write.
            Cause::SecondRole { .. } => return Ok(()),
            Cause::Rewriting => {
                let control = life.control.get_or_insert_default();
                if end != old_end {
                    control.first_deadline.get_or_insert(old_end);
                }
                if new.controls.settle_from != old.controls.settle_from {
                    control.window.from = new.controls.settle_from.unwrap_or_default();
                }
            }
        }
        if end < old_end {
            self.retell_if_under_way(case, life, now)?;
        }
        if let Some(sides) = life.coordinates.as_ref().filter(|_| old_end < end) {
            self.extend_contributions(&case.1, sides, end)?;
            self.pass_on_cancellation(case, life, &life.waiting_for, now)?;
        }
        let control = life.control.get_or_insert_default();
        if old_end < end {
            (life.released, life.is_held_back, control.extended_at) = (None, false, now);
        }
        if new.as_alleged() != old.as_alleged() {
            control.retimed_at = now;
            // A second role hurries no first record. One that is on its way is found outdated when it is back.
            control.owes_allegement |=
                life.alleged_at.is_some() || matches!(cause, Cause::Rewriting);
        }
        Ok(())
    }

    fn take_revision(&mut self, case: &InstructionKey, life: &mut InstructionRecord, now: Offset) {
        let controls = &mut life.control.get_or_insert_default().controls;
        controls.revision = controls.revision.saturating_add(1);
        Changeable::instruction(&case.0, &case.1).note_change(
            &mut self.db,
            self.context,
            None,
            now,
        );
    }

    /// For the end of an envelope that has filed a role, when any release that came with it has been filed too. Its
    /// dates may have crossed a calendar, and its timer may have moved behind the walk that follows one.
    pub(crate) fn retime_filing(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        match INSTRUCTION_RECORDS.get(&self.db, case)?.and_then(|it| it.control) {
            Some(_) => self.retime_instruction(case, now),
            None => Ok(()),
        }
    }
}
