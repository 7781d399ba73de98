//! Which date each offset belongs to, for statements.

use std::ops::Range;
use std::time::Duration;

use crate::{Calendar, Code, Date, Offset, Problem};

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
        let hours = self.booked_hours_of(date).filter(|it| !it.is_empty());
        hours.ok_or_else(|| self.no_business_day(date))
    }

    fn booked_hours_of(&self, date: Date) -> Option<Range<Offset>> {
        let (name, days) = (date.to_string(), self.booked());
        let day = days.get(days.partition_point(|day| day.date < name))?;
        (day.date == name).then_some(day.opens_at..day.closes_at)
    }

    fn no_business_day(&self, date: Date) -> Problem {
        let name = date.to_string();
        let why = match self.booked().iter().find(|day| name < day.date && !day.is_holiday()) {
            Some(next) => format!("The next is {}", next.date),
            None => "The calendar ends before it".to_owned(),
        };
        Problem::new(Code::InvalidRequest, format!("{date} is no business day. {why}"))
    }

    /// The midnight until which dates are days in UTC: that of the first day's date, or of its opening if that is earlier.
    pub(super) fn start(&self) -> Offset {
        self.0.first().map_or(Offset::MAX, |first| {
            let opens_on = date_in_utc(first.opens_at);
            midnight(first.date.parse().map_or(opens_on, |date| opens_on.min(date)))
        })
    }

    /// A date runs from the close of the day before it to its own close.
    fn start_of_day_closing(&self, at: Offset) -> Offset {
        let before = self.closed_by(Offset(at.0.saturating_sub(1)));
        before.last().map_or_else(|| self.start(), |day| day.closes_at)
    }

    /// The last close, and the date that begins then. From there on, dates end at midnight in UTC.
    pub(super) fn end(&self) -> Option<(Offset, Date)> {
        let last = self.booked().last()?;
        let next = last.date.parse::<Date>().ok()?.tomorrow().ok()?;
        Some((last.closes_at, next.max(date_in_utc(last.closes_at))))
    }

    /// The offsets that belong to a date, with the night before its opening.
    pub fn span_of(&self, date: Date) -> Result<Range<Offset>, Problem> {
        if midnight(date) < self.start() {
            return Self::default().hours_of(date);
        }
        if let Some((close, first)) = self.end().filter(|(_, first)| *first <= date) {
            return Ok(if date == first { close } else { midnight(date) }..midnight(date).plus(DAY));
        }
        let close = self.booked_hours_of(date).ok_or_else(|| self.no_business_day(date))?.end;
        Ok(self.start_of_day_closing(close)..close)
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
        let day = day.filter(|day| self.start_of_day_closing(day.closes_at) <= at);
        day.and_then(|it| it.date.parse().ok()).unwrap_or_else(|| date_in_utc(at))
    }

    /// The dates that close after the first offset, and no later than the second.
    pub fn dates_closing(&self, after: Offset, through: Offset) -> Vec<Date> {
        let dates = |first: Date, end: Offset| {
            first.series(jiff::Span::new().days(1)).take_while(move |it| *it < date_in_utc(end))
        };
        let before = dates(date_in_utc(after), through.min(self.start()));
        let closed = self.closed_by(through).iter().skip(self.closed_by(after).len());
        let since = self.end().map(|(_, it)| dates(it.max(date_in_utc(after)), through));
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
