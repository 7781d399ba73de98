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

/// For a message whose length would otherwise tell the sequencer what it says.
pub fn encode_padded(value: &impl Serialize, length: usize) -> Vec<u8> {
    let mut bytes = encode(value);
    assert!(bytes.len() <= length, "the padding is too short for the message");
    bytes.resize(length, 0);
    bytes
}

/// Ignores padding.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// Reads as the rule that it enforces.
pub fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}
