//! A member's seed file, and what it tells others of the keys there.

use std::path::Path;

use envelope::{Keychain, PublicKeys, SecretKeys};
use serde::{Deserialize, Serialize};
use shell::NodeError;
use shell::secret::Secret;
use stream::{MAX_PASSES, Pass, PassHash};

/// All that governance needs of a member's next keys. None of it is secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    pub pass: PassHash,
    pub keys: PublicKeys,
}

impl From<&SecretKeys> for Announcement {
    fn from(keys: &SecretKeys) -> Self {
        Self { pass: pass(keys).hash(), keys: keys.public() }
    }
}

/// For a node's shell: the keys that its seed file stands for.
pub fn read_keys(seed_file: &Path) -> Result<Keychain, NodeError> {
    Secret::read(seed_file)?.text.parse().map_err(|error| NodeError::bad_key_file(seed_file, error))
}

/// A node that has yet to read the log does not know which is wanted, so it shows them all.
pub fn passes(keys: &Keychain) -> Vec<Pass> {
    keys.iter().skip(1).rev().take(MAX_PASSES).map(pass).collect()
}

/// For a node's link. It reads the file afresh, since keys are added to it while the node runs.
pub fn passes_in(seed_file: &Path) -> impl Fn() -> Vec<Pass> + use<> {
    let seed_file = seed_file.to_owned();
    move || read_keys(&seed_file).map(|keys| passes(&keys)).unwrap_or_default()
}

fn pass(keys: &SecretKeys) -> Pass {
    Pass(keys.own_key("harbourline pass").fingerprint(&[]))
}
