//! Converts between the dates that people write and the offsets that the ledger knows.

use std::ops::Range;
use std::time::Duration;

use jiff::civil::Date;

use crate::{Calendar, Code, Offset, Problem};

pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);
const EPOCH: Date = Date::constant(1970, 1, 1);

pub(super) fn midnight(date: Date) -> Offset {
    Offset::ZERO.plus(date.duration_since(EPOCH).try_into().unwrap_or_default())
}

pub(super) fn date_in_utc(at: Offset) -> Date {
    EPOCH.saturating_add(at.since(Offset::ZERO))
}

impl Calendar {
    /// From the opening of that business day to its close, or the day in UTC if the calendar is empty.
    pub fn hours_of(&self, date: Date) -> Result<Range<Offset>, Problem> {
        if self.days().is_empty() {
            return Ok(midnight(date)..midnight(date).plus(DAY));
        }
        self.booked_hours_of(date)
    }

    fn booked_hours_of(&self, date: Date) -> Result<Range<Offset>, Problem> {
        let (name, days) = (date.to_string(), self.booked());
        let why = match days.get(days.partition_point(|day| day.date < name)) {
            Some(day) if day.date == name => return Ok(day.opens_at..day.closes_at),
            Some(next) => format!("The next is {}", next.date),
            None => "The calendar ends before it".to_owned(),
        };
        Err(Problem::new(Code::InvalidRequest, format!("{date} is no business day. {why}")))
    }

    /// Each date that it lists, as its midnight in UTC, with its hours. If it is empty, these are the dates of `other`.
    pub fn hours_beside(&self, other: &Self) -> Vec<(Offset, Range<Offset>)> {
        let listing = if self.days().is_empty() { other } else { self };
        let dates = listing.days().iter().filter_map(|day| day.date.parse().ok());
        dates.filter_map(|date| Some((midnight(date), self.hours_of(date).ok()?))).collect()
    }

    /// Whether a day in UTC begins at that offset.
    pub fn is_midnight(at: Offset) -> bool {
        midnight(date_in_utc(at)) == at
    }

    /// The opening of the date with that midnight. If it is no business day, this fails with the gap from the
    /// close of the one before to the opening of the next.
    pub fn opening_of(&self, date: Offset) -> Result<Offset, Range<Offset>> {
        let (name, days) = (date_in_utc(date).to_string(), self.days());
        let (before, after) = days.split_at(days.partition_point(|day| day.date < name));
        match (before.last(), after.first()) {
            (None, None) => Ok(date),
            (_, Some(day)) if day.date == name => Ok(day.opens_at),
            (last, next) => Err(Range {
                start: last.map_or(Offset::ZERO, |day| day.closes_at),
                end: next.map_or(Offset::MAX, |day| day.opens_at),
            }),
        }
    }

    /// The close of the date with that midnight, if it is a business day.
    pub fn close_of(&self, date: Offset) -> Option<Offset> {
        self.hours_of(date_in_utc(date)).ok().map(|hours| hours.end)
    }

    /// Whether a date that is no business day may have had that offset, when it was one.
    pub fn may_have_been_on(&self, date: Date, at: Offset) -> bool {
        let gap = self.opening_of(midnight(date)).err();
        // The next business day may have taken over its opening, but not one that comes after the date is over.
        gap.is_some_and(|gap| {
            gap.contains(&at) || at == gap.end && date_in_utc(at) < date || date_in_utc(at) == date
        })
    }

    /// The midnight until which dates are days in UTC: that of the first day's date, or of its opening if that is earlier.
    pub(super) fn start(&self) -> Offset {
        self.0.first().map_or(Offset::MAX, |first| {
            let opens_on = date_in_utc(first.opens_at);
            midnight(first.date.parse().map_or(opens_on, |date| opens_on.min(date)))
        })
    }

    /// A date runs from the close of the business day before it to its own close.
    fn start_of_day_opening(&self, at: Offset) -> Offset {
        self.closed_by(at).last().map_or_else(|| self.start(), |day| day.closes_at)
    }

    /// The last close of a lifted calendar, and the date that follows it. From then on, dates end at midnight in UTC.
    fn lifted_since(&self) -> Option<(Offset, Date)> {
        self.end().filter(|_| self.is_lifted())
    }

    /// The last close, and the first date that can follow it.
    fn end(&self) -> Option<(Offset, Date)> {
        let last = self.booked().last()?;
        let next = last.date.parse::<Date>().ok()?.tomorrow().ok()?;
        Some((last.closes_at, next.max(date_in_utc(last.closes_at))))
    }

    /// The offsets that belong to a date, with the night before its opening.
    pub fn span_of(&self, date: Date) -> Result<Range<Offset>, Problem> {
        if midnight(date) < self.start() {
            return Self::default().hours_of(date);
        }
        if let Some((close, first)) = self.lifted_since().filter(|(_, first)| *first <= date) {
            return Ok(if date == first { close } else { midnight(date) }..midnight(date).plus(DAY));
        }
        self.booked_hours_of(date).map(|hours| self.start_of_day_opening(hours.start)..hours.end)
    }

    /// A date's statement has the commits after the first offset, up to and including the second. The third
    /// value says whether the date is over.
    pub fn statement_period(
        &self,
        date: Date,
        founded_at: Offset,
        present: Offset,
    ) -> Result<(Offset, Offset, bool), Problem> {
        let Range { start, end } = self.span_of(date)?;
        if present < start || end <= founded_at {
            let why =
                if present < start { "has not begun" } else { "is before the ledger was founded" };
            return Err(Problem::new(Code::InvalidRequest, format!("{date} {why}")));
        }
        let opening = Offset(start.0.saturating_sub(1)).max(founded_at);
        Ok((opening, Offset(end.0 - 1).min(present), end <= present))
    }

    /// The date whose statement has a commit at that offset. Outside the calendar, it is the day in UTC, or the
    /// first after that which has not closed.
    pub fn date_at(&self, at: Offset) -> Date {
        if let Some((_, first)) = self.end().filter(|(close, _)| *close <= at) {
            return first.max(date_in_utc(at));
        }
        let day = self.0.get(self.closed_by(at).len());
        let day = day.filter(|day| self.start_of_day_opening(day.opens_at) <= at);
        day.and_then(|it| it.date.parse().ok()).unwrap_or_else(|| date_in_utc(at))
    }

    /// The dates that close after the first offset, and no later than the second.
    pub fn dates_closing(&self, after: Offset, through: Offset) -> Vec<Date> {
        let dates = |first: Date, end: Offset| {
            first.series(jiff::Span::new().days(1)).take_while(move |it| *it < date_in_utc(end))
        };
        let before = dates(date_in_utc(after), through.min(self.start()));
        let closed = self.closed_by(through).iter().skip(self.closed_by(after).len());
        let since = self.lifted_since().map(|(_, it)| dates(it.max(date_in_utc(after)), through));
        let closed = closed.filter_map(|day| day.date.parse().ok());
        before.chain(closed).chain(since.into_iter().flatten()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_follows_the_last_close_has_the_date_that_is_listed_next() {
        let day = |date: Date| {
            let (opens_at, closes_at) = (midnight(date), midnight(date).plus(DAY / 2));
            let date = date.to_string();
            crate::BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at }
        };
        let days = [13, 14].map(|it| day(Date::constant(2031, 3, it)));
        for listed in [&days[..1], &days] {
            let calendar = Calendar::try_from(listed.to_vec()).unwrap();
            assert_eq!(calendar.date_at(days[0].closes_at).to_string(), days[1].date);
        }
    }

    #[test]
    fn without_a_calendar_each_date_closes_once_at_midnight() {
        let (calendar, date) = (Calendar::default(), Date::constant(2031, 3, 14));
        let close = calendar.hours_of(date).unwrap().end;
        let just_before = Offset(close.0 - 1);
        assert_eq!(
            [just_before, close].map(|it| calendar.date_at(it)),
            [date, date.tomorrow().unwrap()]
        );
        assert_eq!(calendar.dates_closing(midnight(date), just_before), []);
        assert_eq!(calendar.dates_closing(just_before, close), [date]);
        assert_eq!(calendar.dates_closing(close, just_before), []);
        assert_eq!(calendar.dates_closing(just_before, close.plus(DAY * 2)).len(), 3);
    }
}
