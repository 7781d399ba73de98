//! What a member tells others of its keys.

use envelope::{Keychain, PublicKeys, SecretKeys};
use serde::{Deserialize, Serialize};
use stream::{MAX_PASSES, RotationHash, RotationSecret};

use crate::Lost;

/// All that governance needs of a member's next keys. None of it is secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    pub pass: RotationHash,
    pub keys: PublicKeys,
}

impl From<&SecretKeys> for Announcement {
    fn from(keys: &SecretKeys) -> Self {
        Self { pass: pass(keys).hash(), keys: keys.public() }
    }
}

/// Lets a node read through the time in which lost keys were its member's. An heir may have been lost
/// in its turn, so the latest come first. The keys of other members find no heir here.
pub fn with_stand_ins(keys: Keychain, lost: &[Lost]) -> Keychain {
    lost.iter().rev().fold(keys, |keys, it| keys.standing_in(it.keys, &it.heir))
}

/// A node that has yet to read the log does not know which is wanted, so it shows them all.
pub fn passes(keys: &Keychain) -> Vec<RotationSecret> {
    keys.iter().skip(1).rev().take(MAX_PASSES).map(pass).collect()
}

fn pass(keys: &SecretKeys) -> RotationSecret {
    RotationSecret(keys.own_key("harbourline pass").fingerprint(&[]))
}
