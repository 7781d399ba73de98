//! How the sequencer tells a member from whoever has only that member's retired keys.
//!
//! A certificate cannot be taken back without a list that every replica has to be given. So the log
//! is that list. When governance rotates a member's keys, it puts the hash of a new secret there,
//! and from then on the member's certificate opens nothing without that secret.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// A member shows this many passes at most. `new-keys` lets no seed file have more, so that seeds which
/// were never announced cannot push out the pass that counts. It is a rotation a day for eleven years.
pub const MAX_PASSES: usize = 4096;

/// A secret that a member shows to sequencer replicas, inside TLS, and to nobody else.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RotationSecret(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RotationHash(#[serde(with = "hex")] pub [u8; 32]);

/// A member that is not listed has never rotated, and its certificate is enough.
pub type RotationHashes = BTreeMap<MemberId, RotationHash>;

impl RotationSecret {
    pub fn hash(&self) -> RotationHash {
        RotationHash(blake3::derive_key("harbourline pass hash", &self.0))
    }
}

impl fmt::Debug for RotationSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}
