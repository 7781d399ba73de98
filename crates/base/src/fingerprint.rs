//! A 256-bit digest or public key, which is hexadecimal in a text file and plain bytes on the wire.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub [u8; 32]);

impl Fingerprint {
    /// `purpose` is a constant that no other use shares.
    pub fn of(purpose: &'static str, value: &impl Serialize) -> Self {
        let bytes = postcard::to_allocvec(value).expect("our types always encode");
        Self(blake3::derive_key(purpose, &bytes))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.16}")
    }
}

impl Serialize for Fingerprint {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            hex::serialize(self.0, output)
        } else {
            self.0.serialize(output)
        }
    }
}

impl<'de> Deserialize<'de> for Fingerprint {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            hex::deserialize(input).map(Self)
        } else {
            Deserialize::deserialize(input).map(Self)
        }
    }
}
