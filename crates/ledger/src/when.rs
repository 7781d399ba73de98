//! Times as their callers give them: a date, a span or an offset.
//!
//! Rules compare offsets. So whatever has a time keeps the offset that it stands for, and beside that what was given.
//! A repeat compares what was given, and a new calendar resolves it again.

use std::time::Duration;

pub use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::{Code, Offset, Problem};

/// How a deadline was given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Until {
    /// As the very offset, which no calendar moves.
    #[default]
    Offset,
    /// As a date. It is that day's close, wherever governance puts that.
    Close(Date),
    /// As so long from the first call.
    Span(Duration),
    /// As the close of a date, but no later than this offset. No call gives one: it is the earlier of two deadlines.
    CloseBy(Date, Offset),
}

impl Until {
    /// The date whose close it follows.
    pub fn date(self) -> Option<Date> {
        match self {
            Self::Close(date) | Self::CloseBy(date, _) => Some(date),
            Self::Offset | Self::Span(_) => None,
        }
    }

    /// All that another party needs to know of it.
    pub fn of_date(self) -> Self {
        self.date().map_or(Self::Offset, |_| self)
    }

    /// What stands for the earlier of two deadlines under any calendar. Each comes with its present offset.
    pub fn earlier(both: [(Self, Offset); 2]) -> Self {
        let date = both.iter().filter_map(|(until, _)| until.date()).min();
        let limits = both.iter().filter_map(|(until, at)| match until {
            Self::Close(_) => None,
            Self::CloseBy(_, latest) => Some(*latest),
            Self::Offset | Self::Span(_) => Some(*at),
        });
        match (date, limits.min()) {
            (None, _) => Self::Offset,
            (Some(date), None) => Self::Close(date),
            (Some(date), Some(latest)) => Self::CloseBy(date, latest),
        }
    }
}

/// When something may first settle. The default is at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredTime<Option<Date>>", into = "StoredTime<Option<Date>>")]
pub struct SettleFrom {
    pub at: Option<Offset>,
    /// If a date was given. The offset is then its opening.
    pub on: Option<Date>,
}

impl SettleFrom {
    /// Without the offset of a date, so that it is the same under every calendar.
    pub fn as_given(self) -> Self {
        Self { at: self.at.filter(|_| self.on.is_none()), ..self }
    }
}

impl From<Option<Offset>> for SettleFrom {
    fn from(at: Option<Offset>) -> Self {
        Self { at, on: None }
    }
}

impl From<StoredTime<Option<Date>>> for SettleFrom {
    fn from(stored: StoredTime<Option<Date>>) -> Self {
        let (at, on) = stored.into_parts();
        Self { at, on }
    }
}

impl From<SettleFrom> for StoredTime<Option<Date>> {
    fn from(SettleFrom { at, on }: SettleFrom) -> Self {
        Self::new(at, on)
    }
}

/// Takes a date only as it is printed, and from 1970-01-02 on. `what` names it in an error.
pub fn parse_date(what: &str, text: &str) -> Result<Date, Problem> {
    let is_plain = |it: &Date| Date::constant(1970, 1, 1) < *it && it.to_string() == text;
    let refusal =
        || Problem::new(Code::InvalidRequest, format!("{what} is not a date such as 2031-03-14"));
    text.parse().ok().filter(is_plain).ok_or_else(refusal)
}

/// How an optional offset is encoded together with what was given in its place. If that is nothing, it has the
/// bytes of an `Option<Offset>`, which is all that formats before 7 have.
#[derive(Clone, Serialize, Deserialize)]
pub enum StoredTime<T> {
    None,
    Some(Offset),
    Given(Option<Offset>, T),
}

impl<T: Default + PartialEq> StoredTime<T> {
    pub fn new(at: Option<Offset>, given: T) -> Self {
        match given == T::default() {
            true => at.map_or(Self::None, Self::Some),
            false => Self::Given(at, given),
        }
    }

    pub fn into_parts(self) -> (Option<Offset>, T) {
        match self {
            Self::None => (None, T::default()),
            Self::Some(at) => (Some(at), T::default()),
            Self::Given(at, given) => (at, given),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_earlier_of_two_deadlines_follows_the_earlier_date_as_far_as_any_offset() {
        let [friday, monday] = [14, 17].map(|it| Date::constant(2031, 3, it));
        let earlier = |one, other| Until::earlier([(one, Offset(5)), (other, Offset(7))]);
        assert_eq!(earlier(Until::Offset, Until::Span(Duration::ZERO)), Until::Offset);
        assert_eq!(earlier(Until::Close(monday), Until::Close(friday)), Until::Close(friday));
        assert_eq!(earlier(Until::Close(friday), Until::Offset), Until::CloseBy(friday, Offset(7)));
        let capped = Until::CloseBy(monday, Offset(9));
        assert_eq!(earlier(capped, Until::Close(friday)), Until::CloseBy(friday, Offset(9)));
    }

    #[test]
    fn a_date_has_one_spelling() {
        assert_eq!(parse_date("It", "2031-03-14"), Ok(Date::constant(2031, 3, 14)));
        for text in ["", "20310314", "2031-03-14T00:00", "2031-02-30", "1969-12-31", "2031-3-14"] {
            assert!(parse_date("It", text).is_err(), "{text}");
        }
    }
}
