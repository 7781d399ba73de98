//! What a party keeps with its offer for its own later use.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::offer::{deserialize_padded, is_xml, serialize_padded};
use crate::{Code, Problem};

const MAX_BYTES: usize = 256;
/// So an ISO 20022 gateway's usual note takes as much room in a message as none.
const BLOCK_BYTES: usize = 96;

/// No other member learns it, and no node acts on it. Its `Debug` hides it, so that it cannot slip into a log.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct OfferNote(String);

impl OfferNote {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for OfferNote {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        if text.len() > MAX_BYTES {
            return Err(Problem::new(Code::TooLarge, "A `note` has at most 256 bytes"));
        }
        let unfit =
            || Problem::new(Code::InvalidRequest, "A `note` has only characters that XML can hold");
        is_xml(text).then(|| Self(text.into())).ok_or_else(unfit)
    }
}

impl fmt::Debug for OfferNote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "OfferNote({} bytes)", self.0.len())
    }
}

impl Serialize for OfferNote {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_padded(&self.0, BLOCK_BYTES, serializer)
    }
}

impl<'de> Deserialize<'de> for OfferNote {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_padded(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_has_up_to_256_bytes_that_xml_can_hold_and_is_never_printed() {
        let longest: OfferNote = "é".repeat(128).parse().unwrap();
        assert_eq!(format!("{longest:?}"), "OfferNote(256 bytes)");
        let refusal = |text: &str| text.parse::<OfferNote>().unwrap_err().code;
        assert_eq!(
            [refusal(&"x".repeat(257)), refusal("a\0")],
            [Code::TooLarge, Code::InvalidRequest]
        );
    }
}
