//! The names that members choose. None can hold a space, a slash, an `@` or a zero byte.

mod account;
pub(crate) mod detached;
mod text;

use std::cell::Cell;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, de};

pub use self::account::{AccountName, SubAccount, one_width};
use self::detached::{Detach, are_detached};
pub use self::detached::{ListedName, Packed};
use self::text::Text;
use crate::{Code, Problem};

struct Spelling {
    max_length: usize,
    /// It has an entry for each byte.
    allows: [bool; 256],
    rule: &'static str,
}

impl Spelling {
    const fn new(max_length: usize, mut letters: &[u8], rule: &'static str) -> Self {
        let mut allows = [false; 256];
        while let [letter, rest @ ..] = letters {
            (allows[*letter as usize], letters) = (true, rest);
        }
        Self { max_length, allows, rule }
    }

    #[inline]
    fn parse(&self, text: &[u8]) -> Option<Text> {
        let fits = (1..=self.max_length).contains(&text.len())
            && text.iter().all(|byte| self.allows[usize::from(*byte)]);
        fits.then(|| Text::new(text))
    }

    /// The error does not echo the text, which could be anything, a memo included.
    #[cold]
    fn problem(&self, what: &str) -> Problem {
        Problem::new(Code::InvalidName, format!("{what} is {}", self.rule))
    }
}

static LOWER_CASE: Spelling =
    Spelling::new(40, b"abcdefghijklmnopqrstuvwxyz0123456789-", "1 to 40 of a-z, 0-9 and '-'");

static MIXED_CASE: Spelling = Spelling::new(
    64,
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-",
    "1 to 64 of A-Z, a-z, 0-9, '.', '_' and '-'",
);

/// Parses a name where it lies in the input, without copying it first. It is told what the name is of.
struct Parser(&'static Spelling, &'static str);

impl de::Visitor<'_> for Parser {
    type Value = Text;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Text, E> {
        self.visit_bytes(text.as_bytes())
    }

    #[inline]
    fn visit_bytes<E: de::Error>(self, text: &[u8]) -> Result<Text, E> {
        self.0.parse(text).ok_or_else(|| E::custom(self.0.problem(self.1)))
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
    static SHORTFALL: Cell<Option<(NameWidths, usize)>> = const { Cell::new(None) };
}

impl NameWidths {
    pub fn new(party: usize, instrument: usize) -> Self {
        Self { party, instrument, chosen: MIXED_CASE.max_length }
    }

    /// What `encode` returns, and then a zero for each letter that the names which it has serialised lack.
    /// The names count themselves, so none is missed, wherever in a message it is.
    pub fn pad(self, encode: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
        let outer = SHORTFALL.replace(Some((self, 0)));
        let mut bytes = encode();
        bytes.resize(bytes.len() + SHORTFALL.replace(outer).map_or(0, |it| it.1), 0);
        bytes
    }
}

macro_rules! name {
    ($(#[$doc:meta])* $type:ident, $what:literal, $spelling:ident, $width:ident) => {
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $type(Text);

        impl $type {
            pub fn as_str(&self) -> &str {
                &self.0
            }

            /// Unlike [`Self::as_str`], it need not check the letters again.
            #[inline]
            pub fn as_bytes(&self) -> &[u8] {
                self.0.as_bytes()
            }

            #[inline]
            pub fn append_to(&self, bytes: &mut Vec<u8>) {
                self.0.append_to(bytes);
            }
        }

        impl FromStr for $type {
            type Err = Problem;

            fn from_str(text: &str) -> Result<Self, Problem> {
                $spelling.parse(text.as_bytes()).map(Self).ok_or_else(|| $spelling.problem($what))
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
                if are_detached() {
                    return self.detach().serialize(serializer);
                }
                let letters = self.0.as_bytes();
                if let Some((widths, sum)) = SHORTFALL.get() {
                    SHORTFALL.set(Some((widths, sum + widths.$width.saturating_sub(letters.len()))));
                }
                // Postcard encodes the two alike, and bytes need no second check.
                match serializer.is_human_readable() {
                    true => serializer.serialize_str(&self.0),
                    false => serializer.serialize_bytes(letters),
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if are_detached() {
                    let name = Self::attach(Deserialize::deserialize(deserializer)?);
                    return name.ok_or_else(|| de::Error::custom("the name is missing"));
                }
                let parser = Parser(&$spelling, $what);
                match deserializer.is_human_readable() {
                    true => deserializer.deserialize_str(parser).map(Self),
                    false => deserializer.deserialize_bytes(parser).map(Self),
                }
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
    /// Chosen by the issuer, and unique among that issuer's events for ever.
    EventId, "An event's id", MIXED_CASE, chosen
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
    Equity,
}

impl InstrumentKind {
    const ALL: [Self; 4] = [Self::Cash, Self::Bond, Self::Fund, Self::Equity];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Cash => "cash",
            Self::Bond => "bond",
            Self::Fund => "fund",
            Self::Equity => "equity",
        }
    }
}

impl FromStr for InstrumentKind {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let kind = Self::ALL.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(text));
        kind.ok_or_else(|| {
            Problem::new(Code::InvalidRequest, "A kind is cash, bond, fund or equity")
        })
    }
}
