//! Times as people write them, with a zone. Nodes know only offsets.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::{Disambiguation, TimeZone};
use ledger::Offset;

/// Takes `2027-03-01T16:00:00Z`, `2027-03-01T17:00+01:00` or `2027-03-01T17:00[Europe/Berlin]`. A time that names no zone
/// is in the `usual` one. A local time that a change of the clocks skips or repeats is refused, since either guess is an hour off.
pub fn moment(text: &str, usual: Option<&TimeZone>) -> Result<Offset, String> {
    let explain = |error: jiff::Error| error.to_string();
    let text = &with_standard_hour(text).unwrap_or_else(|| text.to_owned());
    let pieces = Pieces::parse(text)
        .map_err(|why| format!("it is no time such as 2027-03-01T17:00+01:00 ({why})"))?;
    let time = pieces.time().ok_or("it has no time of day")?;
    let at = match (pieces.time_zone_annotation(), pieces.offset(), usual) {
        (Some(_), ..) => {
            let parser = DateTimeParser::new().disambiguation(Disambiguation::Reject);
            parser.parse_zoned(text).map_err(explain)?.timestamp()
        }
        (None, Some(_), _) => text.parse::<Timestamp>().map_err(explain)?,
        (None, None, Some(zone)) => {
            let local = zone.to_ambiguous_timestamp(DateTime::from_parts(pieces.date(), time));
            local.unambiguous().map_err(explain)?
        }
        (None, None, None) => return Err("it names no zone".into()),
    };
    u64::try_from(at.as_microsecond()).map(Offset).map_err(|_| "it is before 1970".into())
}

/// People write `9:00` for `09:00`, and `24:00` for the midnight that ends a date.
fn with_standard_hour(text: &str) -> Option<String> {
    let (date, time) = text.split_once(['T', ' '])?;
    let (hour, rest) = time.split_once(':').filter(|it| !it.0.is_empty())?;
    if hour != "24" {
        return Some(format!("{date}T{hour:0>2}:{rest}"));
    }
    let is_midnight =
        !rest.trim_start_matches(['0', ':', '.']).starts_with(|it: char| it.is_ascii_digit());
    let next = date.parse::<Date>().ok()?.tomorrow().ok()?;
    is_midnight.then(|| format!("{next}T00:{rest}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_local_time_goes_by_the_rules_of_its_zone_on_that_date() {
        let berlin = TimeZone::get("Europe/Berlin").unwrap();
        for (local, utc) in [
            ("2027-03-01T17:00", "2027-03-01T16:00:00Z"),
            ("2027-07-01T17:00", "2027-07-01T15:00:00Z"),
            ("2027-07-01T9:05", "2027-07-01T07:05:00Z"),
            ("2027-07-01 9:05:30+01:00", "2027-07-01T08:05:30Z"),
            ("2027-03-28T24:00", "2027-03-28T22:00:00Z"),
            ("2027-12-31T24:00:00Z", "2028-01-01T00:00:00Z"),
            ("2027-07-01 17:00:00.25[America/New_York]", "2027-07-01T21:00:00.25Z"),
            ("2027-10-31T02:30+01:00[Europe/Berlin]", "2027-10-31T01:30:00+00:00"),
        ] {
            assert_eq!(
                moment(local, Some(&berlin)).unwrap(),
                moment(utc, None).unwrap(),
                "{local}"
            );
        }
        assert_eq!(
            moment("2027-03-01T16:00:00.000-05:00", None),
            moment("2027-03-01T21:00Z", None)
        );
        assert_eq!(moment("1970-01-01T01:00:01+01:00", None), Ok(Offset(1_000_000)));
    }

    #[test]
    fn a_time_that_could_mean_two_moments_or_none_is_refused() {
        let berlin = TimeZone::get("Europe/Berlin").unwrap();
        for text in [
            "2027-03-28T02:30",
            "2027-10-31T02:30",
            "2027-10-31T02:30[Europe/Berlin]",
            "2027-07-01T17:00+01:00[Europe/Berlin]",
            "2027-07-01T17:00[Europe/Nowhere]",
            "2027-07-01",
            "2027-07-01T24:01",
            "2027-07-01T:30",
            "2027-07-01T4:00 PM",
        ] {
            assert!(moment(text, Some(&berlin)).is_err(), "{text}");
        }
        assert!(moment("2027-03-01T17:00", None).is_err());
    }
}
