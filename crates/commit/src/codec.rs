//! The one encoding for messages and stored records: postcard, which is compact and gives one value
//! one encoding. Whatever is hashed is encoded afresh from its value, never taken as it arrived.

use std::cell::Cell;

use postcard::de_flavors::{Flavor, Slice};
use postcard::ser_flavors;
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
    with_encoded(value, <[u8]>::to_vec)
}

/// Lends the encoding to `read`, which allocates nothing: each thread keeps a buffer for it.
pub fn with_encoded<T>(value: &impl Serialize, read: impl FnOnce(&[u8]) -> T) -> T {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let encoded = postcard::serialize_with_flavor(value, Appended(SCRATCH.take()));
    let mut bytes = encoded.expect("our types always encode");
    let result = read(&bytes);
    if bytes.capacity() <= MAX_SCRATCH_BYTES {
        bytes.clear();
        SCRATCH.set(bytes);
    }
    result
}

/// One large message must not cost a thread its size for ever.
const MAX_SCRATCH_BYTES: usize = 16 << 10;

/// Postcard's own ways to extend a given vector take even a long string through an iterator.
struct Appended(Vec<u8>);

impl ser_flavors::Flavor for Appended {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            // Most lengths and numbers take one byte, which is not worth a call of `memcpy`.
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Appends exactly `length` bytes, for a message whose own length would tell the sequencer what it says.
pub fn pad_into(bytes: &mut Vec<u8>, value: &impl Serialize, length: usize) {
    let start = bytes.len();
    bytes.resize(start + length, 0);
    postcard::to_slice(value, &mut bytes[start..]).expect("the padding has room for the message");
}

/// Adds the encoding to the end of `bytes`.
pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    with_encoded(value, |encoded| bytes.extend_from_slice(encoded));
}

/// Decodes a value from the start of `bytes`, and leaves the rest there.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    Ok(value)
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
pub const MAX_STRINGS: usize = 24_000;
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
    fn an_encoding_owes_nothing_to_those_made_before_it_or_while_it_is_lent() {
        for length in [300, 3, 2 * MAX_SCRATCH_BYTES, 0] {
            let value = (length, "x".repeat(length));
            let both = with_encoded(&value, |lent| [encode(&value), lent.to_vec()]);
            assert_eq!(both, [(); 2].map(|()| postcard::to_stdvec(&value).unwrap()));
        }
    }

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
