//! Dates, holds and priorities.

use ledger::{Amendment, BusinessDay, Calendar, Controls, Offset, Priority, Problem, Timeline};

use super::invalid;
use super::times::{optional_date, parse_start};
use crate::v1;

/// Reads a field in which 0 means "not given".
pub fn given_offset(field: u64) -> Option<Offset> {
    (field > 0).then_some(Offset(field))
}

/// Parses the controls of a new instruction.
pub fn parse_controls(
    (settle_from, settle_date): (u64, &str),
    hold: bool,
    priority: i32,
    timeline: Timeline,
) -> Result<Controls, Problem> {
    let (settle_from, settle_on) = parse_start(settle_from, settle_date)?;
    let settle_from = settle_from.map(|it| timeline.date("`settle_from`", it));
    let (settle_from, priority) = (settle_from.transpose()?, parse_priority(priority)?);
    Ok(Controls { settle_from, settle_on, priority, is_held: hold, ..Controls::default() })
}

pub fn parse_amendment(
    hold: i32,
    priority: i32,
    (settle_by, settle_by_date): (u64, &str),
    if_revision: Option<u32>,
    timeline: Timeline,
) -> Result<Amendment, Problem> {
    let hold = v1::Hold::try_from(hold).map_err(|_| invalid("There is no such `hold`"))?.into();
    let priority = Some(parse_priority(priority)?).filter(|it| *it != Priority::Unspecified);
    let settle_by = given_offset(settle_by).map(|it| timeline.deadline("`settle_by`", it));
    let deadline =
        match (settle_by.transpose()?, optional_date("`settle_by_date`", settle_by_date)?) {
            (Some(_), Some(_)) => {
                return Err(invalid("Give `settle_by` or `settle_by_date`, not both"));
            }
            (None, Some(date)) => Amendment::until_close_of(date),
            (settle_by, None) => Amendment { settle_by, ..Amendment::NONE },
        };
    let amendment = Amendment { hold, priority, if_revision, ..deadline };
    amendment.check().map(|()| amendment)
}

pub(super) fn parse_priority(field: i32) -> Result<Priority, Problem> {
    Ok(v1::Priority::try_from(field).map_err(|_| invalid("There is no such `priority`"))?.into())
}

impl From<&Calendar> for v1::Calendar {
    fn from(calendar: &Calendar) -> Self {
        let day = |day: &BusinessDay| v1::BusinessDay {
            date: day.date.clone(),
            opens_at: day.opens_at.0,
            cash_cut_off: day.cash_cut_off.0,
            closes_at: day.closes_at.0,
        };
        let (earlier, listed) = calendar.parts();
        let [earlier_days, days] = [earlier, listed].map(|it| it.iter().map(day).collect());
        Self { days, earlier_days }
    }
}

impl TryFrom<v1::Calendar> for Calendar {
    type Error = Problem;

    fn try_from(calendar: v1::Calendar) -> Result<Self, Problem> {
        let day = |day: v1::BusinessDay| BusinessDay {
            date: day.date,
            opens_at: Offset(day.opens_at),
            cash_cut_off: Offset(day.cash_cut_off),
            closes_at: Offset(day.closes_at),
        };
        let [earlier, listed] = [calendar.earlier_days, calendar.days]
            .map(|it| Vec::from_iter(it.into_iter().map(day)));
        Self::of_parts(&earlier, &listed)
    }
}

impl From<Priority> for v1::Priority {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::High => Self::High,
            Priority::Normal => Self::Normal,
            Priority::Unspecified => Self::Unspecified,
            Priority::Low => Self::Low,
        }
    }
}

impl From<v1::Priority> for Priority {
    fn from(priority: v1::Priority) -> Self {
        match priority {
            v1::Priority::High => Self::High,
            v1::Priority::Normal => Self::Normal,
            v1::Priority::Unspecified => Self::Unspecified,
            v1::Priority::Low => Self::Low,
        }
    }
}

impl From<Option<bool>> for v1::Hold {
    fn from(hold: Option<bool>) -> Self {
        hold.map_or(Self::Unspecified, |is_held| if is_held { Self::On } else { Self::Off })
    }
}

impl From<v1::Hold> for Option<bool> {
    fn from(hold: v1::Hold) -> Self {
        (hold != v1::Hold::Unspecified).then_some(hold == v1::Hold::On)
    }
}
