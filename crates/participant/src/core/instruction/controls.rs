//! Dates, holds and priorities in the core: filing them, amending them, and voting by them.
//!
//! **Invariant:** a node approves no attempt that is sequenced before its party's date, outside the
//! calendar's hours or during its party's hold. A release that is already out changes none of that, so it
//! trusts no coordinator.

use base::version::Feature;
use ledger::{Amendment, Controls, Instruction, InstructionState, Offset, Priority, Term};
use store::StoreError;

use crate::Topic;
use crate::core::Step;
use crate::matching::window;
use crate::state::change_log::Changeable;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::schema::{
    INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, MadeChange, Role, Timing,
};
use crate::state::second_role;

impl Step<'_> {
    /// One that an abandoned history had amended goes on from where it stood there.
    pub(super) fn new_record(
        &self,
        (party, key): &InstructionKey,
        term: Term,
    ) -> Result<InstructionRecord, StoreError> {
        let mut life = InstructionRecord::new(term);
        if term.retries()
            && let lost = Changeable::instruction(party, key).lost_changes(&self.db)?
            && lost.revision > 0
        {
            life.control.get_or_insert_default().controls = lost.resume(Controls::default());
        }
        Ok(life)
    }

    /// A hold that the party has put on its coordination stays. So does a priority, unless it gives another.
    pub(crate) fn file_controls(
        &mut self,
        life: &mut InstructionRecord,
        side: &Instruction,
        given: Controls,
    ) -> Result<(), StoreError> {
        let until =
            self.join_deadlines((&side.party, &side.key), life, (Role::Side, given.until))?;
        life.control.iter_mut().for_each(|it| it.controls.until = until);
        if !given.is_default() {
            let control = life.control.get_or_insert_default();
            let Controls { is_held, priority, revision, .. } = control.controls;
            control.controls =
                Controls { is_held: is_held || given.is_held, revision, until, ..given };
            if given.priority == Priority::Unspecified
                && self.context.protocol().allows(Feature::OrderedChanges)
            {
                control.controls.priority = priority;
            }
            control.first_controls = given;
            control.controls.settle_from = self.present_date(given.settle_from)?;
            control.window = window(given.settle_from, side.legs.iter(), self.context);
            self.keep_to_date(control)?;
        }
        Ok(())
    }

    /// The nonce is recorded for good if the amendment takes a revision.
    pub(crate) fn on_amendment_notice(
        &mut self,
        case: &InstructionKey,
        amendment: &Amendment,
        nonce: Option<u64>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let controls = |step: &Self| {
            INSTRUCTION_RECORDS.get(&step.db, case).map(|life| life.map(|it| it.controls()))
        };
        let before = controls(self)?.map(|it| it.revision);
        self.on_controls_amended(case, amendment, now)?;
        self.retime_instruction(case, now)?;
        self.review_deferral(case, now)?;
        if let Some(Controls { revision, is_held, .. }) = controls(self)?
            && Some(revision) != before
        {
            let (holds, sets_deadline) =
                (amendment.hold == Some(true), amendment.settle_by.is_some());
            let change =
                MadeChange { at: now, revision, nonce, holds, sets_deadline, leaves_held: is_held };
            let subject = Changeable::instruction(&case.0, &case.1);
            subject.note_amendment(&mut self.db, self.context, &change)?;
        }
        Ok(())
    }

    /// It does nothing to an instruction that is over, or that has another revision than the amendment
    /// names. An attempt that is in flight goes on.
    pub(crate) fn on_controls_amended(
        &mut self,
        case: &InstructionKey,
        amendment: &Amendment,
        now: Offset,
    ) -> Result<(), StoreError> {
        self.effects.touched.push(Topic::Trade(case.1.clone()));
        let applies = |it: &InstructionRecord| {
            (it.is_waiting(now) || it.state == InstructionState::InFlight && now <= it.term.end())
                && it.term.retries()
        };
        let Some(mut life) = INSTRUCTION_RECORDS.get(&self.db, case)?.filter(applies) else {
            return Ok(());
        };
        second_role::count_revision(&self.db, case, &mut life)?;
        if amendment.if_revision.is_some_and(|named| named != life.controls().revision) {
            return Ok(());
        }
        let (old, old_end) = (life.controls(), life.term.end());
        if amendment.settle_by.is_some() {
            cut_deadlines::take(&mut self.db, &Subject::Instruction(case))?;
        }
        let (new, end) = (amendment.apply(old), amendment.settle_by.unwrap_or(old_end).max(now));
        if end < old_end {
            self.note_shortening(case, old_end)?;
        }
        self.set_controls(case, life, new, end, now)
    }

    /// Whether a hold, a date or the calendar rules out a trade that is sequenced `now`.
    pub(super) fn is_restrained(&self, life: &InstructionRecord, now: Offset) -> bool {
        let calendar = self.context.calendar();
        life.control.iter().any(|it| it.controls.is_held || !calendar.allows(it.window, now))
    }
}

/// The party's own allegement has come back from the log. One that has crossed an amendment is sent again.
pub(crate) fn note_allegement(life: &mut InstructionRecord, term: Term, said: Timing, now: Offset) {
    life.alleged_at = Some(now);
    let Some(control) = &mut life.control else { return };
    let is_untrue = (said.is_held, term) != (control.controls.is_held, life.term);
    if is_untrue {
        control.retimed_at = now;
    }
    control.owes_allegement = is_untrue || said.as_of < control.retimed_at;
}
