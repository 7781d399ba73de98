//! A quantity as spreadsheets write it, read exactly.
//!
//! `1.234,56` and `1,234.56` can each mean only one thing. `1.234` can mean two, so it is refused unless the
//! reader is told which mark the file uses.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNumber {
    #[error("Write it in digits, without a sign, a unit or an exponent")]
    NoNumber,
    #[error("Its mark may separate either decimals or thousands")]
    Ambiguous,
    #[error("It has more decimals than the {0} that the registry gives")]
    TooFine(u8),
    #[error("A count of smallest units has no decimals")]
    NotWhole,
    #[error("It is too large")]
    TooLarge,
}

/// Returns how many of the smallest units `text` is, where a whole one has `decimals` places.
pub fn units(text: &str, decimals: u8, mark: Option<DecimalMark>) -> Result<u64, BadNumber> {
    let point = point_of(text, mark)?;
    let (whole, fraction) = point.and_then(|it| text.split_once(it)).unwrap_or((text, "0"));
    let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    let separator = whole.chars().find(|it| ".,'’_ \u{a0}\u{202f}".contains(*it));
    let groups = separator.map_or(vec![whole], |it| whole.split(it).collect());
    let is_grouped_well =
        groups.len() == 1 || could_lead(groups[0]) && groups[1..].iter().all(|it| it.len() == 3);
    if !is_grouped_well || !groups.iter().all(|it| is_digits(it)) || !is_digits(fraction) {
        return Err(BadNumber::NoNumber);
    }
    let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(decimals));
    if fraction.len() > places {
        return Err(BadNumber::TooFine(decimals));
    }
    format!("{}{fraction:0<places$}", groups.concat()).parse().map_err(|_| BadNumber::TooLarge)
}

/// Reads a count of the smallest units of something that has `decimals` places. If it has any, then even
/// zeros behind a point suggest that `text` counts whole ones instead.
pub fn count(text: &str, decimals: u8, mark: Option<DecimalMark>) -> Result<u64, BadNumber> {
    let has_point = point_of(text, mark)?.is_some_and(|it| text.contains(it));
    match units(text, 0, mark) {
        Ok(_) | Err(BadNumber::TooFine(_)) if has_point && decimals > 0 => Err(BadNumber::NotWhole),
        read => read,
    }
}

fn point_of(text: &str, mark: Option<DecimalMark>) -> Result<Option<char>, BadNumber> {
    match mark {
        Some(DecimalMark::Point) => Ok(Some('.')),
        Some(DecimalMark::Comma) => Ok(Some(',')),
        None => evident_point(text),
    }
}

/// Whether a separator of thousands can follow these digits.
fn could_lead(group: &str) -> bool {
    (1..=3).contains(&group.len()) && !group.starts_with('0')
}

fn evident_point(text: &str) -> Result<Option<char>, BadNumber> {
    let Some(last) = text.chars().rfind(|it| ".,".contains(*it)) else { return Ok(None) };
    let (before, after) = text.rsplit_once(last).expect("it has just been found");
    if could_lead(before) && after.len() == 3 {
        return Err(BadNumber::Ambiguous);
    }
    Ok((!before.contains(last)).then_some(last))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantity_is_read_exactly_or_not_at_all() {
        for text in [
            "1234567.5",
            "1234567,50",
            "1,234,567.50",
            "1.234.567,5000",
            "1 234 567,5",
            "1'234'567.5",
        ] {
            assert_eq!(units(text, 2, None), Ok(123_456_750), "{text}");
        }
        assert_eq!(
            [units("1,234,567", 0, None), units("0.125", 3, None)],
            [Ok(1_234_567), Ok(125)]
        );
        for text in ["", "-1", "(1)", "1.2E+12", "1,23,4", "1,234.567.8", "5 EUR", "1.", ".", "１"]
        {
            assert_eq!(units(text, 2, None), Err(BadNumber::NoNumber), "{text}");
        }
        assert_eq!(units("0.125", 2, None), Err(BadNumber::TooFine(2)));
        assert_eq!(units("19", 18, None), Err(BadNumber::TooLarge));
    }

    #[test]
    fn a_thousand_is_never_taken_for_one() {
        let (point, comma) = (Some(DecimalMark::Point), Some(DecimalMark::Comma));
        let read = [None, point, comma].map(|mark| units("1.000", 0, mark));
        assert_eq!(read, [Err(BadNumber::Ambiguous), Ok(1), Ok(1000)]);
        assert_eq!(units("12,5", 2, point), Err(BadNumber::NoNumber));
    }
}
