//! The one encoding for messages and stored records: postcard, which is compact and gives one value
//! one encoding. Whatever is hashed is encoded afresh from its value, never taken as it arrived.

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

/// Reads as the rule that it enforces.
pub fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}
