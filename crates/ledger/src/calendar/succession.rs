//! What a new list of business days makes of the calendar.
//!
//! **Invariant:** no list changes the date of an offset that has passed, or where that date began.
//! So a movement has one value date, and stays in the one statement that books it.

use crate::calendar::dates::{DAY, date_in_utc, midnight};
use crate::{BusinessDay, Calendar, Code, Date, Offset, Problem};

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

    /// The calendar once governance has `listed` these days, `now`. It keeps the invariant whatever they are.
    /// If they leave out the date that has begun, that becomes a holiday.
    pub fn followed_by(&self, listed: &Self, founded_at: Offset, now: Offset) -> Self {
        let today = self.date_at(now);
        let began = |it: &Self| it.span_of(today).map(|span| span.start.max(founded_at)).ok();
        let keeps_today = |next: &Self| next.date_at(now) == today && began(next) == began(self);
        let mut days = self.days_over_by(now);
        let plain = match listed.days() {
            [] => Some(Self(days.clone()).lifted()),
            // Days that closed before the founding have no statements to lose.
            _ if days.is_empty() && listed.closed_by(now) == listed.closed_by(founded_at) => {
                Some(listed.clone())
            }
            _ => None,
        };
        if let Some(plain) = plain.filter(keeps_today) {
            return plain;
        }
        let ahead = match listed.days() {
            [] => Vec::from_iter(self.whole_day(today).map(|it| it.closing_at_midnight(today))),
            _ => listed.days_from(today),
        };
        if days.is_empty() && began(&Self(ahead.clone())) != began(self) {
            let eve =
                self.span_of(today).map(|it| date_in_utc(Offset(it.start.0.saturating_sub(1))));
            days.extend(eve.ok().filter(|it| *it < today).and_then(|it| self.whole_day(it)));
        }
        for day in ahead {
            let last_close = days.last().map_or(Offset::ZERO, |it| it.closes_at);
            days.push(day.following(last_close, now));
        }
        if listed.days().is_empty() { Self(days).lifted() } else { Self(days) }
    }

    /// The days that have closed, with the dates that have ended since the last that was listed.
    fn days_over_by(&self, now: Offset) -> Vec<BusinessDay> {
        let closed = self.closed_by(now);
        let since = closed.last().map(|it| self.dates_closing(it.closes_at, now));
        let since = since.into_iter().flatten().filter_map(|date| self.whole_day(date));
        let since = since.map(|day| match self.is_lifted() {
            true => day,
            false => BusinessDay::holiday(day.date, day.closes_at),
        });
        closed.iter().cloned().chain(since).collect()
    }

    /// Its days from that date on, which comes first in any case.
    fn days_from(&self, date: Date) -> Vec<BusinessDay> {
        let name = date.to_string();
        let mut days = Vec::from_iter(self.days().iter().filter(|it| name <= it.date).cloned());
        if days.first().is_none_or(|it| it.date != name) {
            let next_opening = days.first().map_or(Offset::MAX, |it| it.opens_at);
            days.insert(0, BusinessDay::holiday(name, midnight(date).plus(DAY).min(next_opening)));
        }
        days
    }

    /// Refuses a list that [cannot come into force](Self::followed_by) `now` as it is. Otherwise this returns the offset
    /// from which it must be checked again.
    pub fn check_successor(
        &self,
        listed: &Self,
        founded_at: Offset,
        now: Offset,
    ) -> Result<Offset, Problem> {
        let refuse = |why: String| Err(Problem::new(Code::InvalidRequest, why));
        let (today, next) = (self.date_at(now), self.followed_by(listed, founded_at, now));
        let name = today.to_string();
        let under_way = self.days().iter().find(|it| it.date == name && !it.is_holiday());
        let mut check_again_at = self.span_of(today)?.end;
        for day @ BusinessDay { date, closes_at, .. } in
            listed.days().iter().filter(|it| !it.is_holiday())
        {
            if *date < name && !next.has_booked(day, founded_at) {
                return refuse(self.why_it_stays(date, today));
            }
            // A list may add today although that is over. It then closes at once.
            if name < *date || name == *date && under_way.is_some() {
                if *closes_at <= now {
                    return refuse(format!(
                        "The close of {date} has passed. Give a time that is still to come"
                    ));
                }
                check_again_at = check_again_at.min(*closes_at);
            }
        }
        let is_dropped = !listed.days().is_empty() && listed.hours_of(today).is_err();
        match under_way.filter(|_| is_dropped).map(|it| it.opens_at) {
            Some(opening) if opening <= now => refuse(format!(
                "{today} has opened, and must stay. To end it, give it an earlier close"
            )),
            opening => Ok(check_again_at.min(opening.unwrap_or(Offset::MAX))),
        }
    }

    /// Whether a date that is over had these hours, as far as they follow the close before them.
    /// One that has no statement, since it closed before the founding, may have had any.
    fn has_booked(&self, day: &BusinessDay, founded_at: Offset) -> bool {
        let (before, rest) = self.0.split_at(self.0.partition_point(|it| it.date < day.date));
        let last_close = before.last().map_or(Offset::ZERO, |it| it.closes_at);
        match rest.first().filter(|it| it.date == day.date && founded_at < it.closes_at) {
            Some(booked) => *booked == day.clone().following(last_close, Offset::ZERO),
            None => day.closes_at <= founded_at,
        }
    }

    fn why_it_stays(&self, date: &str, today: Date) -> String {
        let why = match self.booked().iter().any(|it| it.date == date) {
            true => format!("{date} has closed, and its statements are final"),
            false => format!(
                "{date} has closed, as it was not listed while it lasted. Without a calendar, \
                 dates end at midnight in UTC, and all that has moved since is booked under a later one"
            ),
        };
        format!(
            "{why}. Leave it out. Only {today} and later days can change, and that may open now"
        )
    }

    /// Refuses a day that is yet to close, and would before any time zone has reached its date. No earlier date could follow it.
    pub fn check_closes_no_future_date(&self, now: Offset) -> Result<(), Problem> {
        let is_ahead =
            |it: &&BusinessDay| date_in_utc(it.closes_at.plus(DAY)).to_string() < it.date;
        let Some(day) = self.days().iter().filter(|it| now < it.closes_at).find(is_ahead) else {
            return Ok(());
        };
        let why = format!(
            "{} would close on {}, and no date before it could be used again. Only a ledger that was \
             founded with `for_tests = true` may rehearse future dates",
            day.date,
            date_in_utc(day.closes_at)
        );
        Err(Problem::new(Code::InvalidRequest, why))
    }

    /// What governance publishes for the days `listed`. It begins with the last day that has closed, which
    /// [joins](Self::joined_with) it to the lists before it.
    pub fn carried_into(&self, listed: &Self, founded_at: Offset, now: Offset) -> Self {
        let mut next = self.followed_by(listed, founded_at, now);
        let older = self.days_over_by(now).len().saturating_sub(1);
        next.0.drain(..older.min(next.0.len()));
        next
    }

    /// The calendar once a list that was [carried](Self::carried_into) so is in force. It may have been played
    /// again, and then counts as of an earlier offset than it was `delivered_at`.
    pub fn joined_with(&self, published: &Self, delivered_at: Offset) -> Self {
        let Some(first) = published.0.first() else { return Self::default() };
        let mut days = self.days_over_by(first.opens_at.min(delivered_at));
        days.retain(|it| it.date < first.date && it.closes_at < first.closes_at);
        days.extend_from_slice(&published.0);
        Self(days)
    }

    /// A date as a ledger that is always open has booked it.
    pub(super) fn whole_day(&self, date: Date) -> Option<BusinessDay> {
        let span = self.span_of(date).ok()?;
        let (date, opens_at) = (date.to_string(), span.start);
        Some(BusinessDay { date, opens_at, cash_cut_off: span.end, closes_at: span.end })
    }
}

impl BusinessDay {
    fn closing_at_midnight(self, date: Date) -> Self {
        let closes_at = midnight(date).plus(DAY);
        Self { cash_cut_off: closes_at, closes_at, ..self }
    }

    /// It opens no earlier than the `last_close`, and closes after `now`.
    fn following(self, last_close: Offset, now: Offset) -> Self {
        let closes_at = self.closes_at.max(just_after(now.max(last_close)));
        if self.is_holiday() {
            return Self::holiday(self.date, closes_at);
        }
        let opens_at = self.opens_at.max(last_close);
        Self {
            opens_at,
            cash_cut_off: self.cash_cut_off.max(just_after(opens_at)),
            closes_at,
            ..self
        }
    }
}

pub(super) fn just_after(at: Offset) -> Offset {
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

    /// Days of January 1970, with their hours from the beginning of that month.
    fn list(days: &[(u8, u64, u64)]) -> Calendar {
        let days = days.iter().map(|&(day, opens, closes)| {
            let (opens_at, closes_at) = (Offset(opens * HOUR), Offset(closes * HOUR));
            let date = format!("1970-01-{day:02}");
            BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at }
        });
        Vec::from_iter(days).try_into().unwrap()
    }

    #[test]
    fn a_date_that_has_begun_and_is_left_out_keeps_its_statement_without_business_hours() {
        let (before, now) = (list(&[(2, 30, 40), (3, 54, 64), (4, 78, 88)]), Offset(45 * HOUR));
        let listed = list(&[(4, 78, 88)]);
        assert!(before.check_successor(&listed, Offset::ZERO, now).is_ok());
        let after = before.followed_by(&listed, Offset::ZERO, now);
        assert_eq!(after, list(&[(2, 30, 40), (3, 72, 72), (4, 78, 88)]));
        assert!(after.hours_of(Date::constant(1970, 1, 3)).is_err());
        let window = crate::Window { from: now, hours: crate::Hours::UntilClose };
        assert!(
            !after.allows(window, Offset(60 * HOUR))
                && !after.is_failing(window, Offset(80 * HOUR))
        );
    }

    #[test]
    fn dates_go_on_after_the_last_listed_close() {
        let (ended, now) = (list(&[(2, 30, 40)]), Offset(100 * HOUR));
        assert_eq!(ended.dates_closing(Offset(40 * HOUR), now).len(), 2);
        let after = ended.followed_by(&list(&[(6, 126, 136)]), Offset::ZERO, now);
        assert_eq!(
            after,
            list(&[(2, 30, 40), (3, 72, 72), (4, 96, 96), (5, 120, 120), (6, 126, 136)])
        );
    }

    #[test]
    fn a_list_is_refused_if_it_reopens_a_day_drops_an_open_one_or_closes_one_in_the_past() {
        let (standing, now) = (list(&[(2, 30, 40), (3, 54, 64)]), Offset(60 * HOUR));
        for (days, why) in [
            (&[(2, 30, 61), (3, 62, 64)][..], "has closed"),
            (&[(2, 30, 39), (3, 54, 64)], "has closed"),
            (&[(2, 31, 40), (3, 54, 64)], "has closed"),
            (&[(1, 10, 20), (2, 30, 40), (3, 54, 64)], "not listed while it lasted"),
            (&[(4, 78, 88)], "has opened"),
            (&[(3, 64, 64)], "has opened"),
            (&[(3, 54, 59)], "has passed"),
        ] {
            let refusal = standing.check_successor(&list(days), Offset::ZERO, now).unwrap_err();
            assert!(refusal.message.contains(why), "{days:?}: {refusal}");
        }
        for (close, check_again_at) in [(62, 62), (70, 64)] {
            let listed = list(&[(2, 30, 40), (3, 54, close)]);
            assert_eq!(
                standing.check_successor(&listed, Offset::ZERO, now),
                Ok(Offset(check_again_at * HOUR))
            );
        }
    }

    #[test]
    fn a_first_list_may_have_the_days_that_closed_before_the_founding() {
        let (listed, now) = (list(&[(1, 6, 16), (2, 30, 40), (3, 54, 64)]), Offset(60 * HOUR));
        let check = |founded| Calendar::default().check_successor(&listed, Offset(founded), now);
        assert_eq!([check(50 * HOUR).is_ok(), check(35 * HOUR).is_ok()], [true, false]);
    }

    /// It is the evening of the 2nd in New York, and the 3rd in UTC.
    #[test]
    fn a_first_list_cannot_take_back_a_date_that_utc_has_ended_and_is_told_which_list_works() {
        let (none, founded_at, now) = (Calendar::default(), Offset(49 * HOUR), Offset(50 * HOUR));
        let refusal = none.check_successor(&list(&[(2, 38, 52), (3, 62, 76)]), founded_at, now);
        let why = refusal.unwrap_err().message;
        assert!(why.contains("midnight in UTC") && why.contains("Only 1970-01-03"), "{why}");
        let listed = list(&[(3, 50, 76)]);
        assert!(none.check_successor(&listed, founded_at, now).is_ok());
        let next = none.followed_by(&listed, founded_at, now);
        assert!(next.is_open(crate::Hours::UntilCashCutOff, now));
        assert_eq!(next.date_at(founded_at), none.date_at(founded_at));
    }

    #[test]
    fn a_day_may_close_on_its_eve_and_no_earlier() {
        let check = |close| list(&[(4, 1, close)]).check_closes_no_future_date(Offset::ZERO);
        assert_eq!([check(48).is_ok(), check(47).is_ok()], [true, false]);
    }

    proptest! {
        #[test]
        fn no_list_changes_a_value_date_or_a_final_statement_or_leaves_a_gap(
            changes in prop::collection::vec((prop::option::weighted(0.8, lists()), 1..60u64), 1..6),
        ) {
            let (mut calendar, mut now) = (Calendar::default(), Offset::ZERO);
            for (listed, hours) in changes {
                now.0 += hours * HOUR;
                let next = calendar.followed_by(&listed.unwrap_or_default(), Offset::ZERO, now);
                let (earlier, shown) = next.parts();
                prop_assert_eq!(&Calendar::of_parts(&earlier, &shown).unwrap(), &next);
                prop_assert_eq!(&Calendar::try_from(next.0.clone()).unwrap(), &next);
                prop_assert!(final_statements(&next, now).starts_with(&final_statements(&calendar, now)));
                for hour in (0..=now.0 / HOUR).map(|it| Offset(it * HOUR)) {
                    prop_assert_eq!(next.date_at(hour), calendar.date_at(hour));
                }
                for date in (1..=20).map(|day| Date::constant(1970, 1, day)) {
                    let due_on = |it: &Calendar| it.date_at(it.resolve(date).start.min(now));
                    prop_assert_eq!(due_on(&next), due_on(&calendar), "{}", date);
                }
                let mut booked_through = Offset::ZERO;
                for (date, after, through) in final_statements(&next, Offset(999 * HOUR)) {
                    prop_assert_eq!(after, booked_through);
                    prop_assert_eq!(next.date_at(through).to_string(), date);
                    booked_through = through;
                }
                calendar = next;
            }
        }

        #[test]
        fn the_published_lists_add_up_to_the_nodes_calendar_and_that_may_be_listed_again(
            changes in prop::collection::vec((prop::option::weighted(0.8, lists()), 1..60u64), 1..6),
            founded in 0..60u64,
        ) {
            let founded_at = Offset(founded * HOUR);
            let (mut nodes, mut governor) = (Calendar::default(), Calendar::default());
            let mut now = founded_at;
            for (listed, hours) in changes {
                now.0 += hours * HOUR;
                let published = governor.carried_into(&listed.unwrap_or_default(), founded_at, now);
                nodes = nodes.followed_by(&published, founded_at, now);
                governor = governor.joined_with(&published, now);
                for hour in (founded..400).map(|it| Offset(it * HOUR)) {
                    prop_assert_eq!(governor.date_at(hour), nodes.date_at(hour));
                }
                let shown = Calendar::try_from(nodes.parts().1).unwrap();
                prop_assert_eq!(governor.check_successor(&shown, founded_at, now).err(), None);
            }
        }
    }
}
