//! The times of what is open, as the calendar has them.
//!
//! **Invariant:** a row has the dates that its party gave, and their offsets as of when it was last written.
//! [`Times::resolved`] gives the present ones. The two differ only for times that are still to come, until the core
//! has [caught up](crate::core::calendar) with a new calendar.

use ledger::{Controls, Deadline, Offset, SettleFrom, Until};
use store::{Read, StoreError};

use crate::state::context::Context;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::legacy::dates::Format6;
use crate::state::schema::{
    Alleged, AllegedOffer, DEADLINES, InstructionKey, InstructionRecord, OfferRecord, Role,
    UPGRADED_AT,
};

/// The time that a party gave in one role, while it has both and is open. It is `None` too if an earlier build filed them.
pub fn given_in_role(
    db: &dyn Read,
    context: &Context,
    row: &(InstructionKey, Role),
    life: &InstructionRecord,
) -> Result<Option<Deadline>, StoreError> {
    if !life.has_both_roles() || life.state.is_final() {
        return Ok(None);
    }
    let stored = DEADLINES.get(db, row)?;
    if stored.is_some() || !context.is_live() || Some(life.filed_at) < UPGRADED_AT.get(db, &())? {
        return Ok(stored);
    }
    // One notice gave both, with one time.
    let first = life.control.as_ref().and_then(|it| it.first_deadline);
    Ok(Some(Deadline { at: first.unwrap_or(life.term.end()), given_at: life.filed_at }))
}

/// A settlement date and a deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Times {
    pub from: SettleFrom,
    pub until: Until,
    pub deadline: Offset,
}

impl Times {
    pub fn of(controls: Controls, deadline: Offset) -> Self {
        Self { from: controls.start(), until: controls.until, deadline }
    }

    pub fn apply_to(self, controls: Controls) -> Controls {
        Controls {
            settle_from: self.from.at,
            settle_on: self.from.on,
            until: self.until,
            ..controls
        }
    }

    pub fn offsets(self) -> (Option<Offset>, Offset) {
        (self.from.at, self.deadline)
    }

    /// A date stands for its opening, wherever that was when it was given. A deadline that has passed stays over.
    pub fn resolved(mut self, context: &Context, now: Offset) -> Self {
        let calendar = context.calendar();
        if let Some(date) = self.from.on {
            self.from.at = Some(calendar.resolve(date).start);
        }
        if now < self.deadline {
            self.deadline = calendar.deadline(self.until, self.deadline).max(now);
        }
        self
    }

    /// For an instruction that no offer has filed.
    pub fn of_instruction(
        db: &dyn Read,
        case: &InstructionKey,
        life: &InstructionRecord,
    ) -> Result<Self, StoreError> {
        let stored = Self::of(life.controls(), life.term.end());
        let Some(old) = Format6::if_filed_at(db, life.filed_at)?.filter(|_| life.term.retries())
        else {
            return Ok(stored);
        };
        let mut times =
            old.meaning(stored, cut_deadlines::get(db, &Subject::Instruction(case))?)?;
        // It has the earlier of its two deadlines, which a new close may make of the later one.
        let is_as_given = life.control.as_ref().is_none_or(|it| it.first_deadline.is_none());
        for role in Role::ALL.into_iter().filter(|_| is_as_given && life.has_both_roles()) {
            if let Some(given) = DEADLINES.get(db, &(case.clone(), role))? {
                let other = (old.until(given.at, None)?, given.at);
                times.until = Until::earlier([(times.until, times.deadline), other]);
            }
        }
        Ok(times)
    }

    pub fn of_allegement(
        db: &dyn Read,
        row: &(InstructionKey, ledger::Party),
        alleged: &Alleged,
    ) -> Result<Self, StoreError> {
        let stored = alleged.times();
        match Format6::if_filed_at(db, alleged.at)?.filter(|_| alleged.term.retries()) {
            Some(old) => old.meaning(stored, cut_deadlines::get(db, &Subject::Allegement(row))?),
            None => Ok(stored),
        }
    }

    pub fn of_offer(
        db: &dyn Read,
        OfferRecord { offer, made_at, .. }: &OfferRecord,
    ) -> Result<Self, StoreError> {
        let stored = Self::of(offer.controls, offer.settle_by);
        match Format6::if_filed_at(db, *made_at)? {
            Some(old) => old.meaning(stored, cut_deadlines::get(db, &Subject::Offer(offer))?),
            None => Ok(stored),
        }
    }

    /// Its sender tells of each new deadline.
    pub fn of_alleged_offer(db: &dyn Read, alleged: &AllegedOffer) -> Result<Self, StoreError> {
        let mut from = alleged.advice.settle_from;
        if let Some(old) = Format6::if_filed_at(db, alleged.alleged_at)? {
            from = old.start(from)?;
        }
        Ok(Self { from, until: Until::Offset, deadline: alleged.advice.settle_by() })
    }
}

/// Statements take the party's own date until the first of its `due_dates`. So before that moves, the `first` is kept,
/// as of the filing. Returns whether that has added it.
pub fn keep_first(due_dates: &mut Vec<(Offset, Offset)>, first: (Offset, Offset)) -> bool {
    let is_lacking = due_dates.first().is_none_or(|(since, _)| first.0 < *since);
    due_dates.splice(..0, is_lacking.then_some(first));
    is_lacking
}

impl InstructionRecord {
    /// Its filing and its date, if that has come by `now` and is to give way to these times.
    pub(crate) fn overtaken_date(&self, by: Times, now: Offset) -> Option<(Offset, Offset)> {
        let old = self.controls().settle_from.filter(|it| *it <= now && Some(*it) != by.from.at);
        Some((self.filed_at, old?))
    }
}

impl Alleged {
    fn times(&self) -> Times {
        let timing = self.timing.unwrap_or_default();
        let from = SettleFrom { at: timing.settle_from, on: timing.settle_on };
        Times { from, until: timing.until, deadline: self.term.end() }
    }

    pub(crate) fn set_times(&mut self, Times { from, until, deadline }: Times) {
        self.term = ledger::Term::SettleBy(deadline);
        let timing = self.timing.get_or_insert_default();
        (timing.settle_from, timing.settle_on, timing.until) = (from.at, from.on, until);
    }
}
