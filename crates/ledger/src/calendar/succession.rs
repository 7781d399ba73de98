//! What a new list of business days makes of the calendar.
//!
//! **Invariant:** the days that have closed by an offset are the same under every later list that has any
//! days. So a movement stays in the one statement that has booked it.

use crate::calendar::dates::{date_in_utc, midnight};
use crate::{BusinessDay, Calendar, Offset};

impl Calendar {
    /// The days that have closed by that offset.
    pub fn closed_by(&self, at: Offset) -> &[BusinessDay] {
        &self.0[..self.0.partition_point(|day| day.closes_at <= at)]
    }

    /// The calendar once governance has `listed` these days, `now`. Days that have closed stay as they
    /// were, and only the one that is under way can be given a close that has passed.
    /// A first list may have past days.
    pub fn followed_by(&self, listed: &Self, founded_at: Offset, now: Offset) -> Self {
        let Some(first) = listed.0.first() else { return Self::default() };
        let mut days = self.closed_by(now).to_vec();
        let under_way = self.0.get(days.len()).filter(|day| day.opens_at <= now);
        if self.0.is_empty() {
            let today = midnight(date_in_utc(now));
            if today <= founded_at.max(listed.start_of_day_opening(first.opens_at)) {
                return listed.clone();
            }
            days.push(day_in_utc_before(today));
        }
        for mut day in listed.0.iter().cloned() {
            let is_under_way = under_way.is_some_and(|it| it.date == day.date);
            let last = days.last();
            let past = if self.0.is_empty() { midnight(date_in_utc(now)) } else { now };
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
}

fn just_after(at: Offset) -> Offset {
    Offset(at.0.saturating_add(1))
}

/// The day that ends at that midnight, as a ledger without a calendar has booked it.
fn day_in_utc_before(end: Offset) -> BusinessDay {
    let date = date_in_utc(Offset(end.0 - 1));
    BusinessDay {
        date: date.to_string(),
        opens_at: midnight(date),
        cash_cut_off: end,
        closes_at: end,
    }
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
            changes in prop::collection::vec((lists(), 1..60u64), 1..5),
        ) {
            let (mut calendar, mut now) = (Calendar::default(), Offset::ZERO);
            for (listed, hours) in changes {
                now.0 += hours * HOUR;
                let next = calendar.followed_by(&listed, Offset::ZERO, now);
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
