//! What a new list of business days makes of the calendar.
//!
//! **Invariant:** the days that have closed by an offset are the same under every later list.
//! So a movement stays in the one statement that has booked it. Only a [rehearsal](Calendar::is_rehearsal) is forgotten.

use jiff::civil::Date;

use crate::calendar::dates::{DAY, date_in_utc, midnight};
use crate::{BusinessDay, Calendar, Code, Offset, Problem};

impl Calendar {
    /// The days that have closed by that offset.
    pub fn closed_by(&self, at: Offset) -> &[BusinessDay] {
        &self.0[..self.booked().partition_point(|day| day.closes_at <= at)]
    }

    /// The last close that has passed by `now`, of the days that precede all which are `listed`. It is zero if there is none.
    pub fn last_close_before(&self, listed: &Self, now: Offset) -> Offset {
        let first = listed.days().first();
        let mut closed = self.closed_by(now).iter();
        let last = closed
            .rfind(|day| first.is_none_or(|it| day.date < it.date && day.closes_at <= it.opens_at));
        last.map_or(Offset::ZERO, |day| day.closes_at)
    }

    /// The calendar once governance has `listed` these days, `now`. Days that have closed stay as they
    /// were, and only the one that is under way can be given a close that has passed.
    /// A first list may have past days.
    pub fn followed_by(&self, listed: &Self, founded_at: Offset, now: Offset) -> Self {
        let mut days = self.closed_by(now).to_vec();
        if listed.days().is_empty() {
            return if self.is_rehearsal(now) { Self::default() } else { Self(days).lifted() };
        }
        let under_way = self.days().get(days.len()).filter(|day| day.opens_at <= now);
        if let Some(last) = days.last() {
            let while_lifted = self.dates_closing(last.closes_at, now);
            days.extend(while_lifted.into_iter().filter_map(|date| self.whole_day(date)));
        }
        let end_of_utc = midnight(date_in_utc(now.min(self.start())));
        if days.is_empty() && founded_at.max(listed.start()) < end_of_utc {
            days.extend(self.whole_day(date_in_utc(Offset(end_of_utc.0 - 1))));
        } else if self.0.is_empty() {
            return listed.clone();
        }
        for mut day in listed.0.iter().cloned() {
            let is_under_way = under_way.is_some_and(|it| it.date == day.date);
            let last = days.last();
            let past = if self.0.is_empty() { end_of_utc } else { now };
            let earliest = last.map_or(Offset::ZERO, |it| it.closes_at);
            if (is_under_way || past < day.closes_at)
                && earliest < day.closes_at
                && last.is_none_or(|it| it.date < day.date)
            {
                day.opens_at = day.opens_at.max(earliest);
                day.cash_cut_off = day.cash_cut_off.max(just_after(day.opens_at));
                days.push(day);
            }
        }
        Self(days)
    }

    /// Refuses a list that would have a day go on which has closed by `now`.
    pub fn check_successor(&self, listed: &Self, now: Offset) -> Result<(), Problem> {
        let next = listed.days().get(listed.closed_by(now).len());
        let result = self.followed_by(listed, now, now);
        match next.zip(result.closed_by(now).last()) {
            Some((next, BusinessDay { date, .. })) if next.date <= *date => Err(Problem::new(
                Code::InvalidRequest,
                format!(
                    "{date} has closed, and its statements are final. Only later days can change"
                ),
            )),
            _ => Ok(()),
        }
    }

    /// What governance publishes for the days `listed`. A governor knows only the last list, so each begins
    /// with the last day that has closed.
    pub fn carried_into(&self, listed: &Self, now: Offset) -> Self {
        let older = self.closed_by(now).len().saturating_sub(1);
        let mut next = self.followed_by(listed, now, now);
        let older =
            if self.is_lifted() { next.closed_by(now).len().saturating_sub(1) } else { older };
        next.0.drain(..older.min(next.0.len()));
        next
    }

    /// Whether a day has closed under a date that no time zone has reached. A ledger without a calendar
    /// has yet to book the dates before it, so it cannot keep that day.
    fn is_rehearsal(&self, now: Offset) -> bool {
        let tomorrow = date_in_utc(now.plus(DAY)).to_string();
        self.closed_by(now).last().is_some_and(|day| tomorrow < day.date)
    }

    /// A date as a ledger that is always open has booked it.
    fn whole_day(&self, date: Date) -> Option<BusinessDay> {
        let span = self.span_of(date).ok()?;
        let (date, opens_at) = (date.to_string(), span.start);
        Some(BusinessDay { date, opens_at, cash_cut_off: span.end, closes_at: span.end })
    }
}

fn just_after(at: Offset) -> Offset {
    Offset(at.0.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR: u64 = 3_600_000_000;

    /// Some of ten dates, with hours that are within two days of each.
    fn lists() -> impl Strategy<Value = Calendar> {
        let spans = prop::collection::vec((any::<bool>(), 0..12u64, 8..28u64), 10);
        spans.prop_map(|spans| {
            let (mut days, mut close) = (Vec::new(), 0);
            for (number, (is_listed, night, length)) in (1..).zip(spans) {
                let opens_at = Offset((close + night) * HOUR);
                close += night + length;
                let (date, closes_at) = (format!("1970-01-{number:02}"), Offset(close * HOUR));
                if is_listed || number == 10 {
                    days.push(BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at });
                }
            }
            days.try_into().unwrap()
        })
    }

    fn final_statements(calendar: &Calendar, now: Offset) -> Vec<(String, Offset, Offset)> {
        let period = |date| {
            let (after, through, _) = calendar.statement_period(date, Offset::ZERO, now).unwrap();
            (date.to_string(), after, through)
        };
        calendar.dates_closing(Offset::ZERO, now).into_iter().map(period).collect()
    }

    proptest! {
        #[test]
        fn final_statements_never_change_and_leave_no_gap(
            changes in prop::collection::vec((prop::option::weighted(0.8, lists()), 1..60u64), 1..6),
        ) {
            let (mut calendar, mut now) = (Calendar::default(), Offset::ZERO);
            for (listed, hours) in changes {
                now.0 += hours * HOUR;
                if listed.is_none() && calendar.is_rehearsal(now) {
                    continue;
                }
                let next = calendar.followed_by(&listed.unwrap_or_default(), Offset::ZERO, now);
                let (earlier, shown) = next.parts();
                prop_assert_eq!(&Calendar::of_parts(earlier, shown).unwrap(), &next);
                prop_assert_eq!(&Calendar::try_from(next.0.clone()).unwrap(), &next);
                prop_assert!(final_statements(&next, now).starts_with(&final_statements(&calendar, now)));
                let mut booked_through = Offset::ZERO;
                for (date, after, through) in final_statements(&next, Offset(999 * HOUR)) {
                    prop_assert_eq!(after, booked_through);
                    prop_assert_eq!(next.date_at(through).to_string(), date);
                    booked_through = through;
                }
                calendar = next;
            }
        }
    }
}
