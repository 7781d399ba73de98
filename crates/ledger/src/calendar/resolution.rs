//! What the dates that callers give stand for. Nodes work that out, and no client does.

use std::ops::Range;

use crate::calendar::dates::{DAY, midnight};
use crate::{Calendar, Controls, Date, Offset, Problem, SettleFrom, Until};

impl Calendar {
    /// From the opening of a date to its close. One that is not listed is the day in UTC, as far as that lies between
    /// the listed days around it. So nothing settles on an earlier date than it was given for, or on a later one than its deadline.
    ///
    /// A date after the last listed day opens as it closes, like the holiday as which the next list books it. So no list
    /// moves an opening into or out of a date that is over, and whatever gave a date can always follow it.
    pub fn resolve(&self, date: Date) -> Range<Offset> {
        let (name, days) = (date.to_string(), self.booked());
        let (before, after) = days.split_at(days.partition_point(|day| day.date < name));
        let (earliest, latest) = match (before.last(), after.first()) {
            (_, Some(day)) if day.date == name => return day.opens_at..day.closes_at,
            (last, next) => (last.map(|it| it.closes_at), next.map(|it| it.opens_at)),
        };
        let within = |at: Offset| at.max(earliest.unwrap_or(at)).min(latest.unwrap_or(Offset::MAX));
        let end = within(midnight(date).plus(DAY));
        let is_closed = latest.is_none() && !self.days().is_empty();
        (if is_closed { end } else { within(midnight(date)) })..end
    }

    /// The offset of a deadline that was given so, and has stood `at` this one until now.
    pub fn deadline(&self, until: Until, at: Offset) -> Offset {
        match until {
            Until::Offset | Until::Span(_) => at,
            Until::Close(date) => self.resolve(date).end,
            Until::CloseBy(date, latest) => self.resolve(date).end.min(latest),
        }
    }

    /// The controls, with the offset of their settlement date.
    pub fn resolved(&self, given: Controls) -> Controls {
        let opening = given.settle_on.map(|it| self.resolve(it).start);
        Controls { settle_from: opening.or(given.settle_from), ..given }
    }

    /// What an offer must give to match this: the same, or else the date that opens at its offset, or the opening of its date.
    pub fn matching(&self, given: SettleFrom) -> impl Iterator<Item = SettleFrom> + use<> {
        let other = match (given.on, given.at) {
            (Some(date), _) => self.hours_of(date).ok().map(|it| Some(it.start).into()),
            (None, at) => at
                .and_then(|it| self.date_opening_at(it))
                .map(|on| SettleFrom { at: None, on: Some(on) }),
        };
        std::iter::once(given.as_given()).chain(other)
    }

    /// The listed day that opens at that very offset, or without a list the day in UTC that does.
    pub fn date_opening_at(&self, at: Offset) -> Option<Date> {
        Some(self.date_at(at)).filter(|date| self.hours_of(*date).is_ok_and(|it| it.start == at))
    }

    /// Anything new must name business days.
    pub fn check_dates(&self, settle_on: Option<Date>, until: Until) -> Result<(), Problem> {
        settle_on.into_iter().chain(until.date()).try_for_each(|it| self.hours_of(it).map(drop))
    }

    /// The first offset at which it matters whether a date is resolved by this calendar or by `next`, which replaces it `now`.
    pub fn first_difference(&self, next: &Self, now: Offset) -> Option<Offset> {
        let edges = self.dates_beside(next).flat_map(|date| {
            let (old, new) = (self.resolve(date), next.resolve(date));
            // Nothing settles before a day's new opening, although its old one has passed.
            let opening = if now < old.start { old.start.min(new.start) } else { new.start };
            let close_moves = old.end != new.end && now < old.end;
            [(old.start != new.start).then_some(opening), close_moves.then(|| old.end.min(new.end))]
        });
        edges.flatten().min()
    }

    /// The closes that are still to come, and that are later under the `next` calendar.
    pub fn closes_put_off_by<'a>(
        &'a self,
        next: &'a Self,
        now: Offset,
    ) -> impl Iterator<Item = Offset> {
        // A date that neither lists closes between its neighbours' hours.
        let dates = self.dates_beside(next).flat_map(|it| [it.yesterday(), Ok(it), it.tomorrow()]);
        dates.flatten().filter_map(move |date| {
            Some(self.resolve(date).end).filter(|old| now < *old && *old < next.resolve(date).end)
        })
    }

    /// Those that either calendar lists, and the first after each list.
    fn dates_beside<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = Date> {
        let booked =
            self.booked().iter().chain(next.booked()).filter_map(|it| it.date.parse().ok());
        booked.chain([self, next].into_iter().filter_map(|it| Some(it.end()?.1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BusinessDay;

    const HOUR: u64 = 3_600_000_000;

    /// Days of January 1970, with their hours from the beginning of that month.
    fn calendar(days: &[(i8, u64, u64)]) -> Calendar {
        let days = days.iter().map(|&(day, opens, closes)| {
            let (opens_at, closes_at) = (Offset(opens * HOUR), Offset(closes * HOUR));
            BusinessDay {
                date: date(day).to_string(),
                opens_at,
                cash_cut_off: closes_at,
                closes_at,
            }
        });
        Vec::from_iter(days).try_into().unwrap()
    }

    fn date(day: i8) -> Date {
        Date::constant(1970, 1, day)
    }

    #[test]
    fn a_date_that_is_not_listed_has_no_hour_of_another() {
        let listed = calendar(&[(2, 30, 50), (5, 90, 110)]);
        let hours = [1, 2, 3, 4, 5, 6].map(|day| {
            let Range { start, end } = listed.resolve(date(day));
            (start.0 / HOUR, end.0 / HOUR)
        });
        assert_eq!(hours, [(0, 24), (30, 50), (50, 72), (72, 90), (90, 110), (144, 144)]);
    }

    #[test]
    fn two_calendars_differ_from_the_first_edge_that_moves() {
        let listed = calendar(&[(2, 30, 40), (3, 54, 64)]);
        let difference = |days: &[_]| {
            listed.first_difference(&calendar(days), Offset(35 * HOUR)).map(|it| it.0 / HOUR)
        };
        assert_eq!(difference(&[(2, 30, 40), (3, 54, 64)]), None);
        assert_eq!(difference(&[(2, 31, 40), (3, 54, 64)]), Some(31));
        assert_eq!(difference(&[(2, 38, 40), (3, 54, 64)]), Some(38));
        assert_eq!(difference(&[(2, 30, 42), (3, 54, 64)]), Some(40));
        assert_eq!(difference(&[(2, 30, 40), (3, 50, 66)]), Some(50));
        assert_eq!(difference(&[(2, 30, 40)]), Some(54));
    }
}
