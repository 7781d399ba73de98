//! The business days that governance lists. They bind only instructions that have a settlement date.

mod dates;
mod legacy;
mod resolution;
mod succession;

use serde::{Deserialize, Serialize};

use crate::timeline::FOR_EVER;
use crate::{Code, Offset, Problem};

/// Governance can list some sixteen years of weekdays at once. The days that have closed are kept besides.
pub const MAX_BUSINESS_DAYS: usize = 4096;

/// The date of the endless day with which a lifted calendar is stored.
const ENDLESS_DATE: &str = "9999-12-31";

/// One day's hours. Each span includes its start and excludes its end.
/// If its three times are the same, it is a *holiday*: it has a statement, and no business hours.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusinessDay {
    /// The day's name, such as `2031-03-14`.
    pub date: String,
    pub opens_at: Offset,
    pub cash_cut_off: Offset,
    pub closes_at: Offset,
}

/// The part of each business day in which an instruction may settle. A later variant is narrower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hours {
    /// It has no settlement date, so the calendar does not bind it.
    #[default]
    Always,
    UntilClose,
    /// It has a leg in a currency.
    UntilCashCutOff,
}

impl Hours {
    pub const ALL: [Self; 3] = [Self::Always, Self::UntilClose, Self::UntilCashCutOff];
}

/// When an instruction may settle. The default is at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub from: Offset,
    pub hours: Hours,
}

/// Business days in order, none of which overlap. A calendar without any is always open.
///
/// An empty list *lifts* a calendar. That is always open too, and keeps its closed days for their statements.
/// It is stored as those days and one that never ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<BusinessDay>")]
pub struct Calendar(Vec<BusinessDay>);

impl BusinessDay {
    pub fn is_holiday(&self) -> bool {
        self.opens_at == self.closes_at
    }

    fn holiday(date: String, closes_at: Offset) -> Self {
        Self { date, opens_at: closes_at, cash_cut_off: closes_at, closes_at }
    }

    fn end(&self, hours: Hours) -> Offset {
        if hours == Hours::UntilCashCutOff { self.cash_cut_off } else { self.closes_at }
    }
}

impl Calendar {
    /// The days that are in force. A lifted calendar has none.
    pub fn days(&self) -> &[BusinessDay] {
        if self.is_lifted() { &[] } else { &self.0 }
    }

    /// The days that have, or will have, statements.
    fn booked(&self) -> &[BusinessDay] {
        &self.0[..self.0.len() - usize::from(self.is_lifted())]
    }

    fn is_lifted(&self) -> bool {
        self.0.last().is_some_and(|day| day.closes_at == FOR_EVER && day.date == ENDLESS_DATE)
    }

    fn lifted(mut self) -> Self {
        self.0.extend(self.0.last().map(|last| BusinessDay {
            date: ENDLESS_DATE.to_owned(),
            opens_at: last.closes_at,
            cash_cut_off: FOR_EVER,
            closes_at: FOR_EVER,
        }));
        self
    }

    /// The days that only statements need, and then a list that governance could give. That is empty only if the calendar is.
    pub fn parts(&self) -> (Vec<BusinessDay>, Vec<BusinessDay>) {
        let business = self.days().iter().filter(|it| !it.is_holiday());
        let mut listed = Vec::from_iter(business.rev().take(MAX_BUSINESS_DAYS).cloned());
        if listed.is_empty() {
            listed.extend(self.days().last().cloned());
        }
        listed.reverse();
        let is_listed =
            |day: &BusinessDay| listed.binary_search_by(|it| it.date.cmp(&day.date)).is_ok();
        (self.booked().iter().filter(|it| !is_listed(it)).cloned().collect(), listed)
    }

    /// The reverse of [`parts`](Self::parts).
    pub fn of_parts(others: &[BusinessDay], listed: &[BusinessDay]) -> Result<Self, Problem> {
        let mut days = Self::try_from(listed.to_vec())?.0;
        days.extend_from_slice(others);
        days.sort_by(|a, b| a.date.cmp(&b.date));
        let whole = Self::try_from(days)?;
        Ok(if listed.is_empty() { whole.lifted() } else { whole })
    }

    /// Refuses a list that is too long, apart from so many days that were [carried](Self::carried_into) into it.
    pub fn check_size(&self, carried: usize) -> Result<(), Problem> {
        if self.0.len() > MAX_BUSINESS_DAYS + carried {
            return Err(Problem::new(Code::TooLarge, "A calendar has at most 4,096 days"));
        }
        Ok(())
    }

    pub fn is_open(&self, hours: Hours, at: Offset) -> bool {
        hours == Hours::Always
            || self.days().is_empty()
            || self.day_ending_after(hours, at).is_some_and(|day| day.opens_at <= at)
    }

    /// Whether a trade may be sequenced at that offset.
    pub fn allows(&self, window: Window, at: Offset) -> bool {
        window.from <= at && self.is_open(window.hours, at)
    }

    /// Whether the first cut-off of the window has passed.
    pub fn is_failing(&self, Window { from, hours }: Window, at: Offset) -> bool {
        hours != Hours::Always
            && self.day_ending_after(hours, from).is_some_and(|day| day.end(hours) <= at)
    }

    /// The first opening, cut-off or close after that offset.
    pub fn next_change(&self, after: Offset) -> Option<Offset> {
        let day = self.day_ending_after(Hours::UntilClose, after)?;
        [day.opens_at, day.cash_cut_off, day.closes_at].into_iter().find(|it| after < *it)
    }

    /// The first time after that offset at which those hours end.
    pub fn next_end(&self, hours: Hours, after: Offset) -> Option<Offset> {
        let day = self.day_ending_after(hours, after).filter(|_| hours != Hours::Always)?;
        Some(day.end(hours))
    }

    fn day_ending_after(&self, hours: Hours, at: Offset) -> Option<&BusinessDay> {
        let later = &self.days()[self.days().partition_point(|day| day.end(hours) <= at)..];
        later.iter().find(|day| !day.is_holiday())
    }
}

impl TryFrom<Vec<BusinessDay>> for Calendar {
    type Error = Problem;

    fn try_from(days: Vec<BusinessDay>) -> Result<Self, Problem> {
        let refuse = |why: String| Err(Problem::new(Code::InvalidRequest, why));
        for (number, BusinessDay { date, opens_at, cash_cut_off, closes_at }) in (1..).zip(&days) {
            if !date.parse::<jiff::civil::Date>().is_ok_and(|it| it.to_string() == *date) {
                return refuse(format!("The date of day {number} is not one such as 2031-03-14"));
            }
            let is_holiday = Offset::ZERO < *opens_at && [opens_at; 2] == [cash_cut_off, closes_at];
            if !(is_holiday || opens_at < cash_cut_off && cash_cut_off <= closes_at) {
                let rule = "must be after `opens_at`, and not after `closes_at`";
                return refuse(format!("On {date}, `cash_cut_off` {rule}"));
            }
        }
        for (earlier, later) in days.iter().zip(days.iter().skip(1)) {
            if later.date <= earlier.date
                || later.opens_at < earlier.closes_at
                || later.closes_at == earlier.closes_at
            {
                let (earlier, later) = (&earlier.date, &later.date);
                return refuse(format!(
                    "{later} is listed after {earlier}, and does not follow it"
                ));
            }
        }
        Ok(Self(days))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(date: &str, hours: [u64; 3]) -> BusinessDay {
        let [opens_at, cash_cut_off, closes_at] = hours.map(Offset);
        BusinessDay { date: date.into(), opens_at, cash_cut_off, closes_at }
    }

    fn two_days() -> Calendar {
        vec![day("2031-03-14", [2, 4, 5]), day("2031-03-17", [7, 8, 8])].try_into().unwrap()
    }

    #[test]
    fn cash_stops_at_the_cut_off_and_everything_dated_at_the_close() {
        let open =
            |hours| Vec::from_iter((0..10).filter(|at| two_days().is_open(hours, Offset(*at))));
        assert_eq!(open(Hours::UntilCashCutOff), [2, 3, 7]);
        assert_eq!(open(Hours::UntilClose), [2, 3, 4, 7]);
        assert_eq!(open(Hours::Always).len(), 10);
        assert!(Calendar::default().is_open(Hours::UntilCashCutOff, Offset(6)));
        let changes = std::iter::successors(Some(Offset(0)), |at| two_days().next_change(*at));
        assert_eq!(Vec::from_iter(changes.map(|it| it.0)), [0, 2, 4, 5, 7, 8]);
    }

    #[test]
    fn a_trade_is_failing_from_the_first_cut_off_after_its_date() {
        let fails_at = |from, hours| {
            (0..10)
                .find(|at| two_days().is_failing(Window { from: Offset(from), hours }, Offset(*at)))
        };
        assert_eq!(fails_at(1, Hours::UntilCashCutOff), Some(4));
        assert_eq!(fails_at(4, Hours::UntilCashCutOff), Some(8));
        assert_eq!(fails_at(4, Hours::UntilClose), Some(5));
        assert_eq!(fails_at(0, Hours::Always), None);
    }

    #[test]
    fn days_that_are_out_of_order_or_no_dates_are_refused() {
        let first = day("2031-03-14", [2, 4, 5]);
        for second in [
            day("2031-03-14", [7, 8, 9]),
            day("2031-03-17", [4, 8, 9]),
            day("2031-03-17", [7, 7, 9]),
            day("2031-03-17", [7, 9, 8]),
            day("2031-04-31", [7, 8, 9]),
            day("20310417", [7, 8, 9]),
        ] {
            assert!(Calendar::try_from(vec![first.clone(), second.clone()]).is_err(), "{second:?}");
        }
    }
}
