//! Deadlines and settlement dates, each of which a call gives as an offset, a date or a span.

use std::time::Duration;

use ledger::{Date, Offset, Problem, Term, Until, parse_date};

use super::{invalid, or_empty};

/// The fields in which a call gives its deadline. Zero and the empty text mean "not given".
#[derive(Default)]
pub struct DeadlineFields {
    pub expires_at: u64,
    pub expires_in_us: u64,
    pub settle_by: u64,
    pub settle_within_us: u64,
    pub settle_by_date: String,
}

impl DeadlineFields {
    /// On the wire, 0 would ask the node for a new expiry at each send.
    pub fn new(term: Term, until: Until) -> Self {
        let (at, none) = (term.end().0.max(1), Self::default());
        let span = match until {
            Until::Span(span) => u64::try_from(span.as_micros()).unwrap_or(u64::MAX),
            _ => 0,
        };
        match (term, until.date()) {
            (_, Some(date)) => Self { settle_by_date: date.to_string(), ..none },
            (Term::Once(_), None) => Self { expires_at: at, expires_in_us: span, ..none },
            (Term::SettleBy(_), None) => Self { settle_by: at, settle_within_us: span, ..none },
        }
    }

    pub fn of_amendment(amendment: &ledger::Amendment) -> Self {
        amendment
            .settle_by
            .map(|it| Self::new(Term::SettleBy(it), amendment.until))
            .unwrap_or_default()
    }

    /// A span without its offset counts from `now`. A date has no offset yet, and stands for "never" until it is resolved.
    pub fn parse(&self, now: Offset) -> Result<Option<(Term, Until)>, Problem> {
        let given = |at, micros| match (at, Duration::from_micros(micros)) {
            (0, Duration::ZERO) => None,
            (at, Duration::ZERO) => Some((Offset(at), Until::Offset)),
            (0, span) => Some((now.plus(span), Until::Span(span))),
            (at, span) => Some((Offset(at), Until::Span(span))),
        };
        let expiry = given(self.expires_at, self.expires_in_us);
        let settle_by = given(self.settle_by, self.settle_within_us);
        match (expiry, settle_by, optional_date("`settle_by_date`", &self.settle_by_date)?) {
            (None, None, None) => Ok(None),
            (Some((at, until)), None, None) => Ok(Some((Term::Once(at), until))),
            (None, Some((at, until)), None) => Ok(Some((Term::SettleBy(at), until))),
            (None, None, Some(date)) => Ok(Some((Term::SettleBy(Offset::MAX), Until::Close(date)))),
            _ => Err(invalid("Give only one of `expires_at`, `settle_by` and `settle_by_date`")),
        }
    }

    /// Whether the node chooses the offset, so that the same call would get a later one next time.
    pub fn has_no_offset(&self) -> bool {
        (self.expires_at, self.settle_by) == (0, 0) && self.settle_by_date.is_empty()
    }
}

/// `settle_from` and `settle_date` in a request, which has only what was given.
pub fn start_fields(controls: &ledger::Controls) -> (u64, String) {
    let from = controls.settle_from.filter(|_| controls.settle_on.is_none());
    (from.map_or(0, |it| it.0.max(1)), or_empty(controls.settle_on))
}

/// The reverse.
pub fn parse_start(from: u64, date: &str) -> Result<(Option<Offset>, Option<Date>), Problem> {
    match (super::given_offset(from), optional_date("`settle_date`", date)?) {
        (Some(_), Some(_)) => Err(invalid("Give `settle_from` or `settle_date`, not both")),
        given => Ok(given),
    }
}

pub(super) fn optional_date(what: &str, text: &str) -> Result<Option<Date>, Problem> {
    (!text.is_empty()).then(|| parse_date(what, text)).transpose()
}

/// Reads `settle_by_date` in an answer.
pub(super) fn shown_until(date: &str) -> Result<Until, Problem> {
    Ok(optional_date("`settle_by_date`", date)?.map_or(Until::Offset, Until::Close))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_arrives_as_the_kind_that_it_was_given_as() {
        let (span, date) =
            (Until::Span(Duration::from_secs(5)), Until::Close(Date::constant(2031, 3, 14)));
        for given @ (term, until) in [
            (Term::Once(Offset(7)), Until::Offset),
            (Term::Once(Offset(7)), span),
            (Term::SettleBy(Offset(7)), Until::Offset),
            (Term::SettleBy(Offset(7)), span),
            (Term::SettleBy(Offset::MAX), date),
        ] {
            assert_eq!(DeadlineFields::new(term, until).parse(Offset(1)), Ok(Some(given)));
        }
        let bare = DeadlineFields { settle_within_us: 5_000_000, ..Default::default() };
        assert_eq!(bare.parse(Offset(1)), Ok(Some((Term::SettleBy(Offset(5_000_001)), span))));
    }

    #[test]
    fn two_deadlines_or_two_settlement_dates_are_refused() {
        let dated = || DeadlineFields { settle_by_date: "2031-03-14".into(), ..Default::default() };
        for fields in [
            DeadlineFields { settle_by: 1, ..dated() },
            DeadlineFields { expires_in_us: 1, ..dated() },
            DeadlineFields { expires_at: 1, settle_within_us: 1, ..Default::default() },
        ] {
            assert!(fields.parse(Offset::ZERO).is_err());
        }
        assert!(parse_start(1, "2031-03-14").is_err());
    }
}
