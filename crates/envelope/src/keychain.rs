//! All the keys that a member has ever had.

use std::str::FromStr;
use std::sync::Arc;

use crate::{CryptoError, PublicKeys, SecretKeys};

/// Oldest first, and never empty. A rotation adds to it and takes nothing away, because a node that
/// comes back from an old backup has to read what was sealed for it then.
#[derive(Clone)]
pub struct Keychain(Vec<Arc<SecretKeys>>);

impl Keychain {
    pub fn with(mut self, newer: SecretKeys) -> Self {
        self.0.push(newer.into());
        self
    }

    pub fn find(&self, public: &PublicKeys) -> Option<&Arc<SecretKeys>> {
        self.0.iter().find(|keys| keys.public() == *public)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SecretKeys> + ExactSizeIterator {
        self.0.iter().map(|keys| &**keys)
    }

    /// Those with which the member was admitted.
    pub fn first(&self) -> &Arc<SecretKeys> {
        &self.0[0]
    }
}

impl From<SecretKeys> for Keychain {
    fn from(keys: SecretKeys) -> Self {
        Self(vec![keys.into()])
    }
}

/// A seed file: one seed on each line.
impl FromStr for Keychain {
    type Err = CryptoError;

    fn from_str(text: &str) -> Result<Self, CryptoError> {
        let mut keys = text.split_whitespace().map(|seed| Ok(SecretKeys::derive(&seed.parse()?)));
        let first = Self::from(keys.next().ok_or(CryptoError::BadSeed)??);
        keys.try_fold(first, |chain, newer| Ok(chain.with(newer?)))
    }
}
