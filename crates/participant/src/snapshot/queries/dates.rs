//! The dates and spans that calls give: what they stand for, and whether they repeat what is on file.
//!
//! A date repeats the same date, and a span the same span, whatever offsets they have come to. An offset repeats
//! whatever has stood at that offset, at first or now.

use ledger::{Amendment, Controls, Offer, Offset, Problem, SettleFrom, Term, Until};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::dates::Times;
use crate::state::schema::{InstructionKey, InstructionRecord, OfferRecord};

impl LedgerSnapshot<'_> {
    /// What a call has given, with the offsets of its dates.
    pub fn resolved(&self, term: Term, controls: Controls) -> (Term, Controls) {
        let calendar = self.context.calendar();
        let term = match term {
            Term::SettleBy(at) => Term::SettleBy(calendar.deadline(controls.until, at)),
            brief => brief,
        };
        (term, calendar.resolved(controls))
    }

    /// For what is no repeat. A repeat may name a date that has since become a holiday, or has moved beyond its deadline.
    pub fn check_new_times(&self, controls: &Controls, deadline: Offset) -> Result<(), Problem> {
        self.context.calendar().check_dates(controls.settle_on, controls.until)?;
        controls.check_settle_by(deadline)
    }

    /// The same for an amendment of something with these controls.
    pub(crate) fn check_new_deadline_of(
        &self,
        controls: Controls,
        amendment: &Amendment,
    ) -> Result<(), Problem> {
        let controls = Controls { settle_on: None, until: amendment.until, ..controls };
        amendment.settle_by.map_or(Ok(()), |at| self.check_new_times(&controls, at))
    }

    /// The offer with its present times, which its row may have yet to get.
    pub(crate) fn retimed(&self, record: &OfferRecord) -> Answer<Offer> {
        let mut times = match record.made_at < self.context.live_dates_since {
            true => Times::of_offer(self.db, record)?,
            false => Times::of(record.offer.controls, record.offer.settle_by),
        };
        if !record.state.is_final() {
            times = times.resolved(self.context, self.offset);
        }
        let controls = times.apply_to(record.offer.controls);
        Ok(Offer { controls, settle_by: times.deadline, ..record.offer.clone() })
    }

    /// The same for an instruction.
    pub(crate) fn times_of(
        &self,
        case: &InstructionKey,
        life: &InstructionRecord,
    ) -> Answer<Times> {
        let times = Times::of_instruction(self.db, case, life)?;
        Ok(if life.state.is_final() { times } else { times.resolved(self.context, self.offset) })
    }

    /// Whether these are the instruction's first controls or its present ones. Deadlines are compared apart.
    pub(crate) fn repeats_controls(
        &self,
        case: &InstructionKey,
        life: &InstructionRecord,
        given: Controls,
    ) -> Answer<bool> {
        let first = life.control.as_ref().map(|it| it.first_controls).unwrap_or_default();
        let starts = |known| repeats_start(given.start(), [known]);
        Ok([first, life.controls()].map(timeless).contains(&timeless(given))
            && (starts(first.start()) || starts(self.times_of(case, life)?.from)))
    }
}

/// The controls without their times and their revision.
pub(crate) fn timeless(controls: Controls) -> Controls {
    Controls { settle_from: None, settle_on: None, until: Until::Offset, revision: 0, ..controls }
}

pub(crate) fn repeats_start<const N: usize>(given: SettleFrom, known: [SettleFrom; N]) -> bool {
    known.iter().any(|it| if given.on.is_some() { it.on == given.on } else { it.at == given.at })
}

/// Each deadline is how it was given, and its offset.
pub(crate) fn repeats_deadline(
    (given, at): (Until, Offset),
    (known, known_at): (Until, Offset),
) -> bool {
    match given.date() {
        Some(date) => known.date() == Some(date),
        None => at == known_at || given == known && given != Until::Offset,
    }
}
