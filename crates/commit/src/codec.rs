//! The one encoding for messages and stored records: postcard, which is compact and gives one value
//! one encoding. Whatever is hashed is encoded afresh from its value, never taken as it arrived.

use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The bytes are not what they claim to be. Any member can cause this, so it says no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the message is malformed or not authentic")]
pub struct Malformed;

impl From<envelope::CryptoError> for Malformed {
    fn from(_: envelope::CryptoError) -> Self {
        Self
    }
}

impl From<envelope::BadSignature> for Malformed {
    fn from(_: envelope::BadSignature) -> Self {
        Self
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("our types always encode")
}

/// Appends exactly `length` bytes, for a message whose own length would tell the sequencer what it says.
pub fn pad_into(bytes: &mut Vec<u8>, value: &impl Serialize, length: usize) {
    let start = bytes.len();
    bytes.resize(start + length, 0);
    postcard::to_slice(value, &mut bytes[start..]).expect("the padding has room for the message");
}

/// Ignores padding.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// For what another member wrote. A few megabytes can spell a million tiny values, which would keep
/// their reader busy a hundred times longer than the largest honest message does.
pub fn decode_bounded<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    if bytes.len() <= MAX_STRINGS {
        return decode(bytes);
    }
    let rationed =
        Rationed { bytes: Slice::new(bytes), strings: MAX_STRINGS, other_bytes: MAX_OTHER_BYTES };
    T::deserialize(&mut postcard::Deserializer::from_flavor(rationed)).map_err(|_| Malformed)
}

/// Ten thousand mandates take the most: 20,000 names, and 330,000 bytes of lengths and numbers.
const MAX_STRINGS: usize = 24_000;
const MAX_OTHER_BYTES: usize = 360_000;

/// With how much of each it may still hand out.
struct Rationed<'de> {
    bytes: Slice<'de>,
    strings: usize,
    other_bytes: usize,
}

fn spend(ration: &mut usize) -> postcard::Result<()> {
    *ration = ration.checked_sub(1).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    Ok(())
}

impl<'de> Flavor<'de> for Rationed<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        spend(&mut self.other_bytes)?;
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        spend(&mut self.strings)?;
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.bytes.finalize()
    }
}

/// Reads as the rule that it enforces.
pub fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_may_be_long_but_not_of_countless_values() {
        let reads = |strings: Vec<&str>, numbers: usize| {
            decode_bounded::<(Vec<String>, Vec<u8>)>(&encode(&(strings, vec![0u8; numbers])))
                .is_ok()
        };
        assert!(reads(vec![&"x".repeat(4 << 20)], 0));
        assert!(reads(vec!["name"; MAX_STRINGS], 200_000));
        assert!(!reads(vec![""; MAX_STRINGS + 1], 0));
        assert!(!reads(Vec::new(), MAX_OTHER_BYTES));
    }
}
