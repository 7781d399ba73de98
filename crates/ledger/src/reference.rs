//! Reference data: what the world outside knows a party or an instrument by. No trade depends on it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Code, Problem};

macro_rules! identifier {
    ($(#[$doc:meta])* $type:ident, $check:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "SmolStr")]
        pub struct $type(SmolStr);

        impl $type {
            pub fn as_str(&self) -> &str {
                &self.0
            }

            pub fn append_to(&self, bytes: &mut Vec<u8>) {
                bytes.extend_from_slice(self.0.as_bytes());
            }
        }

        impl FromStr for $type {
            type Err = Problem;

            fn from_str(text: &str) -> Result<Self, Problem> {
                $check(text).map(Self).map_err(|why| Problem::new(Code::InvalidName, why))
            }
        }

        impl TryFrom<SmolStr> for $type {
            type Error = Problem;

            fn try_from(text: SmolStr) -> Result<Self, Problem> {
                text.parse()
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

identifier!(
    /// A security's number under ISO 6166, whose check digit is right. No two instruments share one.
    Isin, checked_isin
);
identifier!(
    /// A business identifier code under ISO 9362, always with its branch. Several parties may share one.
    Bic, full_bic
);

fn is_capital_or_digit(byte: &u8) -> bool {
    byte.is_ascii_uppercase() || byte.is_ascii_digit()
}

fn checked_isin(text: &str) -> Result<SmolStr, &'static str> {
    let bytes = text.as_bytes();
    if bytes.len() != 12
        || !bytes.iter().all(is_capital_or_digit)
        || !bytes[..2].iter().all(u8::is_ascii_uppercase)
        || !bytes[11].is_ascii_digit()
    {
        return Err("An ISIN is 2 capital letters, 9 capital letters or digits, and a check digit");
    }
    // This is Luhn's sum, from the right, over the digits that result if A counts as 10 and Z as 35.
    const WEIGHTED: [[u8; 10]; 2] =
        [[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], [0, 2, 4, 6, 8, 1, 3, 5, 7, 9]];
    let (mut sum, mut place) = (0, 0);
    let mut add = |digit: u8| {
        sum += u32::from(WEIGHTED[place % 2][usize::from(digit)]);
        place += 1;
    };
    for byte in bytes.iter().rev() {
        match byte.checked_sub(b'A') {
            Some(letter) => [letter % 10, 1 + letter / 10].into_iter().for_each(&mut add),
            None => add(byte - b'0'),
        }
    }
    match sum % 10 {
        0 => Ok(text.into()),
        _ => Err("The ISIN's check digit is wrong, so it has been mistyped"),
    }
}

/// A code of 8 characters means the head office, whose branch is `XXX`.
fn full_bic(text: &str) -> Result<SmolStr, &'static str> {
    let bytes = text.as_bytes();
    if !matches!(bytes.len(), 8 | 11)
        || !bytes.iter().all(is_capital_or_digit)
        || !bytes[4..6].iter().all(u8::is_ascii_uppercase)
    {
        return Err(
            "A BIC is 8 or 11 capital letters or digits, of which the 5th and 6th name a country",
        );
    }
    Ok(smol_str::format_smolstr!("{text:X<11}"))
}

/// How many of an amount's last digits people write behind the point. The ledger counts only whole units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Decimals(u8);

impl Decimals {
    /// The largest amount has 19 digits.
    const MAX: u8 = 18;

    pub fn get(self) -> u8 {
        self.0
    }

    /// Writes a count of the smallest units with its point, so that 12345 with 2 decimals is `123.45`.
    pub fn format(self, units: i128) -> String {
        let (places, sign) = (usize::from(self.0), if units < 0 { "-" } else { "" });
        let digits = format!("{:0width$}", units.unsigned_abs(), width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        format!("{sign}{whole}{}{fraction}", if places > 0 { "." } else { "" })
    }

    fn out_of_range() -> Problem {
        Problem::new(Code::InvalidRequest, "Decimals are a whole number from 0 to 18")
    }
}

impl TryFrom<u8> for Decimals {
    type Error = Problem;

    fn try_from(places: u8) -> Result<Self, Problem> {
        (places <= Self::MAX).then_some(Self(places)).ok_or_else(Self::out_of_range)
    }
}

impl FromStr for Decimals {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        text.parse::<u8>().map_err(|_| Self::out_of_range())?.try_into()
    }
}

impl fmt::Display for Decimals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstrumentDetails {
    pub decimals: Option<Decimals>,
    pub isin: Option<Isin>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_isin_with_any_one_digit_mistyped_is_refused() {
        for isin in ["US0378331005", "AU0000XVGZA3", "GB0002634946", "DE000BAY0017"] {
            isin.parse::<Isin>().unwrap();
            for (place, digit) in isin.char_indices().filter(|(_, it)| it.is_ascii_digit()) {
                for other in ('0'..='9').filter(|it| *it != digit) {
                    let mistyped = format!("{}{other}{}", &isin[..place], &isin[place + 1..]);
                    mistyped.parse::<Isin>().unwrap_err();
                }
            }
        }
        for text in ["", "us0378331005", "US037833100", "120378331009", "US03783310é"] {
            text.parse::<Isin>().unwrap_err();
        }
    }

    #[test]
    fn a_bic_without_a_branch_is_that_of_the_head_office() {
        assert_eq!("DEUTDEFF".parse::<Bic>(), "DEUTDEFFXXX".parse());
        assert_eq!("DEUTDEFF500".parse::<Bic>().unwrap().as_str(), "DEUTDEFF500");
        for text in ["", "DEUTDEFF5", "deutdeff", "DEUT1EFF"] {
            text.parse::<Bic>().unwrap_err();
        }
    }

    #[test]
    fn an_amount_is_written_exactly() {
        let written = [(2, 12345), (2, 5), (2, -5), (0, 70), (18, i64::MAX.into())]
            .map(|(places, units)| Decimals(places).format(units));
        assert_eq!(written, ["123.45", "0.05", "-0.05", "70", "9.223372036854775807"]);
    }
}
