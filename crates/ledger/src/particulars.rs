//! What two offers must agree on beside the trade itself: the accounts, a common id and the trade date.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::offer::{deserialize_padded, is_xml, serialize_padded};
use crate::{Code, Date, Problem, SubAccount, one_width, parse_date};

/// As many as ISO 20022 gives it.
const MAX_COMMON_ID_CHARS: usize = 35;
/// Of a common id and a date together, unless the id has letters of several bytes.
const BLOCK_BYTES: usize = 48;

/// The name that both parties have for a deal. Its `Debug` hides it, so that it cannot slip into a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CommonId(String);

impl CommonId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for CommonId {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        if (1..=MAX_COMMON_ID_CHARS).contains(&text.chars().count()) && is_xml(text) {
            return Ok(Self(text.into()));
        }
        Err(Problem::new(
            Code::InvalidName,
            "A `common_id` is 1 to 35 characters that XML can hold",
        ))
    }
}

impl TryFrom<String> for CommonId {
    type Error = Problem;

    fn try_from(text: String) -> Result<Self, Problem> {
        text.parse()
    }
}

impl fmt::Display for CommonId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for CommonId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CommonId({} bytes)", self.0.len())
    }
}

/// Each of these must be equal in two offers, or absent from both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedParticulars", into = "EncodedParticulars")]
pub struct Particulars {
    /// Where the party holds the securities. `None` is its main account, which pays and is paid the cash in any case.
    pub account: Option<SubAccount>,
    pub counterparty_account: Option<SubAccount>,
    pub common_id: Option<CommonId>,
    pub trade_date: Option<Date>,
}

impl Particulars {
    pub const NONE: Self =
        Self { account: None, counterparty_account: None, common_id: None, trade_date: None };

    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    /// The same as the counterparty gives them.
    pub fn mirrored(&self) -> Self {
        let (account, counterparty_account) =
            (self.counterparty_account.clone(), self.account.clone());
        Self { account, counterparty_account, ..self.clone() }
    }
}

/// In a message its length does not tell which of them are given.
#[derive(Serialize, Deserialize)]
struct EncodedParticulars(
    #[serde(with = "one_width")] Option<SubAccount>,
    #[serde(with = "one_width")] Option<SubAccount>,
    #[serde(serialize_with = "Deal::serialize", deserialize_with = "deserialize_padded")] Deal,
);

/// It is written as the date, a space and the id.
struct Deal(Option<Date>, Option<CommonId>);

impl Deal {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let date = self.0.map(|it| it.to_string()).unwrap_or_default();
        let id = self.1.as_ref().map_or("", CommonId::as_str);
        serialize_padded(&format!("{date} {id}"), BLOCK_BYTES, serializer)
    }
}

impl FromStr for Deal {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let (date, id) = text.split_once(' ').unwrap_or((text, ""));
        let date = (!date.is_empty()).then(|| parse_date("`trade_date`", date)).transpose()?;
        Ok(Self(date, (!id.is_empty()).then(|| id.parse()).transpose()?))
    }
}

impl From<Particulars> for EncodedParticulars {
    fn from(it: Particulars) -> Self {
        Self(it.account, it.counterparty_account, Deal(it.trade_date, it.common_id))
    }
}

impl From<EncodedParticulars> for Particulars {
    fn from(EncodedParticulars(account, counterparty_account, deal): EncodedParticulars) -> Self {
        Self { account, counterparty_account, trade_date: deal.0, common_id: deal.1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ListedName;

    #[test]
    fn particulars_read_back_and_have_one_length_in_a_message() {
        let all = [
            Particulars { account: "c1".parse().ok(), ..Particulars::NONE },
            Particulars { common_id: " a b ".parse().ok(), ..Particulars::NONE },
            Particulars {
                account: "x".repeat(35).parse().ok(),
                counterparty_account: "y".parse().ok(),
                common_id: "z".repeat(35).parse().ok(),
                trade_date: "2031-12-31".parse().ok(),
            },
        ];
        let lengths = all.map(|it| {
            let (bytes, _) = ListedName::detach(|| postcard::to_stdvec(&it).unwrap());
            assert_eq!(postcard::from_bytes(&bytes), Ok(it));
            bytes.len()
        });
        assert_eq!(lengths, [lengths[0]; 3]);
    }
}
