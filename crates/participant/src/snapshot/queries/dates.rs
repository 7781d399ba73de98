//! Answers that go by a business date, under whichever calendar its opening or its close was given.

use ledger::{Controls, Offer, Offset};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::openings;
use crate::state::schema::{InstructionRecord, OPENING_DATES, OfferRecord};

impl LedgerSnapshot<'_> {
    /// Each offset that stands for a date which no longer opens at it, with that date's midnight in UTC.
    pub fn former_openings(&self) -> Answer<Vec<(Offset, Offset)>> {
        let mut all = OPENING_DATES.with_prefix(self.db, &()).collect::<Result<Vec<_>, _>>()?;
        all.retain(|(opening, date)| self.context.calendar().opening_of(*date) != Ok(*opening));
        Ok(all)
    }

    /// An offer that is over keeps the opening that its date had then.
    pub(super) fn due_at(&self, settle_from: Option<Offset>, made_at: Offset) -> Answer<Offset> {
        let Some(from) = settle_from else { return Ok(made_at) };
        let calendar = self.context.calendar();
        Ok(openings::earliest(self.db, calendar, openings::present(self.db, calendar, from)?)?)
    }

    /// The offer that is `given`, with the record's offsets for the dates that the two have in common.
    pub(crate) fn with_dates_of(&self, record: &OfferRecord, given: &Offer) -> Answer<Offer> {
        let (mut given, (first_deadline, first)) = (given.clone(), record.made_with);
        let settle_from = record.offer.controls.settle_from;
        if self.is_same_date([first.settle_from, settle_from], given.controls.settle_from)? {
            given.controls.settle_from = settle_from;
        }
        let has_first_controls = given.controls == Controls { settle_from, ..first };
        let first_deadline = has_first_controls.then_some(first_deadline);
        let same = self.same_deadline(first_deadline, record.offer.settle_by, given.settle_by)?;
        given.settle_by = same.unwrap_or(given.settle_by);
        Ok(given)
    }

    /// Whether these are the instruction's first controls or its present ones.
    pub(crate) fn repeats_controls(
        &self,
        life: &InstructionRecord,
        given: Controls,
    ) -> Answer<bool> {
        let first = life.control.as_ref().map(|it| it.first_controls).unwrap_or_default();
        let known = [first, Controls { revision: 0, ..life.controls() }];
        Ok(known.map(|it| Controls { settle_from: given.settle_from, ..it }).contains(&given)
            && self.is_same_date(known.map(|it| it.settle_from), given.settle_from)?)
    }

    /// The first of these deadlines that means the same as the one that is `given`. An earlier close of the same
    /// date counts only if nothing can settle after it.
    pub(crate) fn same_deadline(
        &self,
        former: impl IntoIterator<Item = Offset>,
        in_force: Offset,
        given: Offset,
    ) -> Answer<Option<Offset>> {
        for deadline in former.into_iter().chain([in_force]) {
            if deadline.min(in_force) <= given
                && openings::is_same_deadline(self.db, deadline, given)?
            {
                return Ok(Some(deadline));
            }
        }
        Ok(None)
    }

    fn is_same_date(
        &self,
        [first, present]: [Option<Offset>; 2],
        given: Option<Offset>,
    ) -> Answer<bool> {
        Ok(given == first || openings::equivalents(self.db, present)?.contains(&given))
    }
}
