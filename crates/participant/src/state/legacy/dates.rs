//! What the times of a row from before format 7 mean. It has only offsets, and one stood for any date that had opened or closed at it.
//!
//! **Invariant:** the tables that say so stay as they were at the upgrade. A row is given its dates when it first moves.

use ledger::{Calendar, Date, Offset, SettleFrom, Until};
use store::{Read, StoreError, Transaction};

use crate::state::dates::Times;
use crate::state::schema::{CLOSES_AT_UPGRADE, CLOSING_DATES, LIVE_DATES_SINCE, OPENING_DATES};

pub struct Format6<'a> {
    db: &'a dyn Read,
    /// Every midnight in UTC ended one date and began the next.
    had_no_calendar: bool,
}

/// For the offset of the upgrade, with the calendar of that time.
pub fn freeze(db: &mut Transaction, calendar: &Calendar, now: Offset) {
    LIVE_DATES_SINCE.put(db, &(), &(now, calendar.days().is_empty()));
    for (date, hours) in calendar.hours_beside(calendar).into_iter().filter(|(_, it)| now < it.end)
    {
        CLOSES_AT_UPGRADE.put(db, &hours.end, &date);
    }
}

fn date_of(midnight: Offset) -> Date {
    Calendar::default().date_at(midnight)
}

impl<'a> Format6<'a> {
    pub fn if_filed_at(db: &'a dyn Read, at: Offset) -> Result<Option<Self>, StoreError> {
        let upgrade = LIVE_DATES_SINCE.get(db, &())?.filter(|(since, _)| at < *since);
        Ok(upgrade.map(|(_, had_no_calendar)| Self { db, had_no_calendar }))
    }

    /// `given` is the deadline that its party gave, if an earlier close has cut that.
    pub fn meaning(&self, stored: Times, given: Option<Offset>) -> Result<Times, StoreError> {
        let until = match stored.until {
            Until::Offset => self.until(stored.deadline, given)?,
            known => known,
        };
        Ok(Times { from: self.start(stored.from)?, until, ..stored })
    }

    pub fn start(&self, stored: SettleFrom) -> Result<SettleFrom, StoreError> {
        let SettleFrom { at: Some(at), on: None } = stored else { return Ok(stored) };
        let date = OPENING_DATES.get(self.db, &at)?.or(self.midnight(at));
        Ok(SettleFrom { on: date.map(date_of), ..stored })
    }

    /// A deadline at a close follows that, but never beyond the time that its party gave.
    pub fn until(&self, at: Offset, given: Option<Offset>) -> Result<Until, StoreError> {
        let date = match CLOSES_AT_UPGRADE.get(self.db, &at)? {
            None => {
                CLOSING_DATES.with_prefix(self.db, &at).last().transpose()?.map(|(key, ())| key.1)
            }
            listed => listed,
        };
        let date = date.or(self.midnight(at).map(|it| Offset(it.0.saturating_sub(1))));
        Ok(date.map_or(Until::Offset, |it| Until::CloseBy(date_of(it), given.unwrap_or(at))))
    }

    fn midnight(&self, at: Offset) -> Option<Offset> {
        (self.had_no_calendar && Calendar::is_midnight(at)).then_some(at)
    }
}

#[cfg(test)]
mod tests {
    use ledger::BusinessDay;
    use store::{MemoryStore, Store};

    use super::*;
    use crate::state::openings;

    const DATE: Date = Date::constant(2031, 3, 14);

    fn closing_at(close: u64) -> Calendar {
        let (opens_at, closes_at) = (Offset(20), Offset(close));
        let day =
            BusinessDay { date: DATE.to_string(), opens_at, cash_cut_off: closes_at, closes_at };
        vec![day].try_into().unwrap()
    }

    fn meaning(
        db: &Transaction,
        (from, deadline): (u64, u64),
        given: Option<u64>,
    ) -> (Option<Date>, Until) {
        let stored = Times {
            from: Some(Offset(from)).into(),
            until: Until::Offset,
            deadline: Offset(deadline),
        };
        let old = Format6::if_filed_at(db, Offset(4)).unwrap().unwrap();
        let times = old.meaning(stored, given.map(Offset)).unwrap();
        (times.from.on, times.until)
    }

    #[test]
    fn an_old_row_follows_its_day_no_further_than_its_party_gave_and_a_new_one_has_no_guess() {
        let store = MemoryStore::default();
        let (mut db, calendars) = (Transaction::new(store.snapshot()), [30, 24].map(closing_at));
        openings::note(&mut db, &calendars[0], &calendars[1]).unwrap();
        openings::note_closes(&mut db, &calendars[0], &calendars[1]).unwrap();
        freeze(&mut db, &calendars[1], Offset(5));
        let up_to = |latest| Until::CloseBy(DATE, Offset(latest));
        assert_eq!(meaning(&db, (20, 24), None), (Some(DATE), up_to(24)));
        assert_eq!(meaning(&db, (20, 24), Some(30)), (Some(DATE), up_to(30)));
        assert_eq!(meaning(&db, (21, 30), None), (None, up_to(30)));
        assert_eq!(meaning(&db, (21, 29), None), (None, Until::Offset));
        assert!(Format6::if_filed_at(&db, Offset(5)).unwrap().is_none());
    }

    #[test]
    fn without_a_calendar_a_midnight_began_one_date_and_ended_the_one_before() {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        freeze(&mut db, &Calendar::default(), Offset(5));
        let hours = Calendar::default().resolve(DATE);
        let meant = meaning(&db, (hours.start.0, hours.end.0), None);
        assert_eq!(meant, (Some(DATE), Until::CloseBy(DATE, hours.end)));
    }
}
