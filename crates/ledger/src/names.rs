//! The names that members choose. None can hold a space, a slash, an `@` or a zero byte.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, de};
use smol_str::SmolStr;

use crate::{Code, Problem};

struct Spelling {
    max_length: usize,
    allows: fn(u8) -> bool,
    rule: &'static str,
}

impl Spelling {
    fn fits(&self, text: &str) -> bool {
        (1..=self.max_length).contains(&text.len()) && text.bytes().all(self.allows)
    }
}

const LOWER_CASE: Spelling = Spelling {
    max_length: 40,
    allows: |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'),
    rule: "1 to 40 of a-z, 0-9 and '-'",
};

const MIXED_CASE: Spelling = Spelling {
    max_length: 64,
    allows: |byte| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'_' | b'-'),
    rule: "1 to 64 of A-Z, a-z, 0-9, '.', '_' and '-'",
};

/// Parses a name where it lies in the input, without copying it first.
struct Parser<T>(PhantomData<T>);

impl<T: FromStr<Err = Problem>> de::Visitor<'_> for Parser<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

/// The lengths of the longest names in a directory. The sequencer learns each name's length as it is added,
/// so a message's length would tell it which party or instrument is meant, unless each counts as the longest.
/// The default pads nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct NameWidths {
    party: usize,
    instrument: usize,
    /// Of ids and labels, which no directory lists.
    chosen: usize,
}

thread_local! {
    /// While a message is being [padded](NameWidths::pad): the widths, and by how much its names have fallen short.
    static SHORTFALL: Cell<(NameWidths, usize)> = Cell::default();
}

impl NameWidths {
    pub fn new(party: usize, instrument: usize) -> Self {
        Self { party, instrument, chosen: MIXED_CASE.max_length }
    }

    /// What `encode` returns, and then a zero for each letter that the names which it has serialised lack.
    /// The names count themselves, so none is missed, wherever in a message it is.
    pub fn pad(self, encode: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
        let outer = SHORTFALL.replace((self, 0));
        let mut bytes = encode();
        bytes.resize(bytes.len() + SHORTFALL.replace(outer).1, 0);
        bytes
    }
}

macro_rules! name {
    ($(#[$doc:meta])* $type:ident, $what:literal, $spelling:ident, $width:ident) => {
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $type(SmolStr);

        impl $type {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $type {
            type Err = Problem;

            /// The error does not echo the text, which could be anything, a memo included.
            fn from_str(text: &str) -> Result<Self, Problem> {
                if $spelling.fits(text) {
                    return Ok(Self(text.into()));
                }
                Err(Problem::new(Code::InvalidName, format!("{} is {}", $what, $spelling.rule)))
            }
        }

        impl AsRef<str> for $type {
            fn as_ref(&self) -> &str {
                &self.0
            }
        }

        impl From<$type> for String {
            fn from(name: $type) -> Self {
                name.as_str().into()
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                SHORTFALL.with(|it| {
                    it.update(|(widths, sum)| (widths, sum + widths.$width.saturating_sub(self.0.len())));
                });
                serializer.serialize_str(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(Parser(PhantomData))
            }
        }
    };
}

name!(
    /// A legal entity. One participant hosts it and acts for it.
    Party, "A party's name", LOWER_CASE, party
);
name!(
    /// A currency, a bond or a fund. One party issues it.
    Instrument, "An instrument's name", MIXED_CASE, instrument
);
name!(
    /// Chosen by the submitter, and unique among that submitter's trades for ever.
    TradeId, "A trade id", MIXED_CASE, chosen
);
name!(
    /// Chosen by the issuer, and unique among that instrument's lots for ever.
    LotLabel, "A lot's label", MIXED_CASE, chosen
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum InstrumentKind {
    Cash,
    Bond,
    Fund,
}
