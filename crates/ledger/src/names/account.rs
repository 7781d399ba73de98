//! The names of accounts: `PARTY` for a party's main account, and `PARTY/SUB` for a sub-account.
//!
//! Whatever names no sub-account is encoded as it was before there were any.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::detached::are_detached;
use super::text::Text;
use super::{LOWER_CASE, MIXED_CASE, Parser, Party, Spelling};
use crate::Problem;

/// As many as ISO 20022 gives an account's id.
const MAX_LETTERS: usize = 35;
const WHAT: &str = "A sub-account's name";

static SPELLING: Spelling = Spelling {
    max_length: MAX_LETTERS,
    allows: MIXED_CASE.allows,
    rule: "1 to 35 of A-Z, a-z, 0-9, '.', '_' and '-'",
};

/// What follows the slash. It is one word in memory, so that it costs what has none next to nothing.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubAccount(Arc<Text>);

impl SubAccount {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        self.0.append_to(bytes);
    }
}

impl FromStr for SubAccount {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let parsed = SPELLING.parse(text.as_bytes()).ok_or_else(|| SPELLING.problem(WHAT))?;
        Ok(Self(parsed.into()))
    }
}

impl fmt::Display for SubAccount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// It may say who a custodian's client is, so it must not slip into a log.
impl fmt::Debug for SubAccount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SubAccount({} letters)", self.0.len())
    }
}

/// Encodes a sub-account, or none, at one width. So no message's length tells which is meant.
pub mod one_width {
    use super::*;

    pub fn serialize<S: Serializer>(it: &Option<SubAccount>, to: S) -> Result<S::Ok, S::Error> {
        let (mut padded, letters) = ([0; MAX_LETTERS], it.as_ref().map(|it| it.0.as_bytes()));
        padded.iter_mut().zip(letters.unwrap_or_default()).for_each(|(to, from)| *to = *from);
        to.serialize_bytes(&padded)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<SubAccount>, D::Error> {
        from.deserialize_bytes(Padded)
    }

    struct Padded;

    impl de::Visitor<'_> for Padded {
        type Value = Option<SubAccount>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "{MAX_LETTERS} bytes")
        }

        fn visit_bytes<E: de::Error>(self, padded: &[u8]) -> Result<Self::Value, E> {
            if padded.len() != MAX_LETTERS {
                return Err(E::invalid_length(padded.len(), &self));
            }
            let Some(last) = padded.iter().rposition(|it| *it != 0) else { return Ok(None) };
            Ok(Some(SubAccount(Parser(&SPELLING, WHAT).visit_bytes(&padded[..=last])?.into())))
        }
    }
}

/// An account's full name. A party's main account sorts before its others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountName {
    pub party: Party,
    /// `None` is the main account.
    pub sub_account: Option<SubAccount>,
}

impl AccountName {
    pub fn new(party: &Party, sub_account: &Option<SubAccount>) -> Self {
        Self { party: party.clone(), sub_account: sub_account.clone() }
    }

    /// Reads a name that must be one of this party's.
    pub fn parse_for(party: &Party, field: &str, text: &str) -> Result<Self, Problem> {
        let name = Self::from_str(text)?;
        if name.party == *party {
            return Ok(name);
        }
        let what = format!("`{field}` must be {party}, or {party}/NAME for a sub-account");
        Err(Problem::new(crate::Code::InvalidRequest, what))
    }
}

/// Its main account.
impl From<Party> for AccountName {
    fn from(party: Party) -> Self {
        Self { party, sub_account: None }
    }
}

/// Only the main account has its party's name.
impl PartialEq<Party> for AccountName {
    fn eq(&self, party: &Party) -> bool {
        self.sub_account.is_none() && self.party == *party
    }
}

impl FromStr for AccountName {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        Ok(match text.split_once('/') {
            Some((party, sub)) => Self { party: party.parse()?, sub_account: Some(sub.parse()?) },
            None => text.parse::<Party>()?.into(),
        })
    }
}

impl fmt::Display for AccountName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.sub_account {
            Some(sub) => f.pad(&format!("{}/{sub}", self.party)),
            None => self.party.fmt(f),
        }
    }
}

impl From<AccountName> for String {
    fn from(name: AccountName) -> Self {
        if name.sub_account.is_some() { name.to_string() } else { name.party.into() }
    }
}

#[derive(Serialize, Deserialize)]
struct Marked(#[serde(with = "one_width")] Option<SubAccount>);

/// A main account is its party. No party's name is empty, so a sub-account begins with an empty one.
///
/// A [detached](super::ListedName::detach) party leaves no room for that mark. So a compact message
/// names a sub-account in a field of its own, [at one width](one_width).
impl Serialize for AccountName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.sub_account {
            None => self.party.serialize(serializer),
            Some(_) if serializer.is_human_readable() => serializer.collect_str(self),
            Some(_) => {
                assert!(!are_detached(), "no compact message has an account's full name");
                let mut parts = serializer.serialize_tuple(3)?;
                parts.serialize_element("")?;
                parts.serialize_element(&Marked(self.sub_account.clone()))?;
                parts.serialize_element(&self.party)?;
                parts.end()
            }
        }
    }
}

impl<'de> Deserialize<'de> for AccountName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else if are_detached() {
            Party::deserialize(deserializer).map(Self::from)
        } else {
            deserializer.deserialize_tuple(3, Parts)
        }
    }
}

struct Parts;

impl<'de> de::Visitor<'de> for Parts {
    type Value = AccountName;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an account's name")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<AccountName, A::Error> {
        let unfit = || de::Error::custom("an account's name is incomplete");
        let first: &[u8] = parts.next_element()?.ok_or_else(unfit)?;
        if !first.is_empty() {
            return Ok(Party(LOWER_CASE.parse(first).ok_or_else(unfit)?).into());
        }
        let sub = parts.next_element()?.and_then(|Marked(it)| it).ok_or_else(unfit)?;
        Ok(AccountName { party: parts.next_element()?.ok_or_else(unfit)?, sub_account: Some(sub) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Code;

    #[test]
    fn a_full_name_reads_back_as_text_and_as_bytes_and_a_main_account_is_its_party() {
        for text in ["a", "a/c7", "bank-a/Fund_1.x-y", &format!("a/{}", "Z".repeat(35))] {
            let name: AccountName = text.parse().unwrap();
            assert_eq!(name.to_string(), text);
            let bytes = postcard::to_stdvec(&(&name, 7u8)).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok((name.clone(), 7u8)));
            let is_party = bytes == postcard::to_stdvec(&(&name.party, 7u8)).unwrap();
            assert_eq!((is_party, name == name.party), (text == "a", text == "a"));
        }
    }

    #[test]
    fn a_bad_name_is_refused_and_no_sub_account_is_printed_for_a_log() {
        for text in ["", "a/", "/c", "a/b/c", "a/c 7", "a/c:b:x", &format!("a/{}", "Z".repeat(36))]
        {
            assert_eq!(text.parse::<AccountName>().unwrap_err().code, Code::InvalidName);
        }
        assert!(!format!("{:?}", "a/canary".parse::<AccountName>()).contains("canary"));
    }
}
