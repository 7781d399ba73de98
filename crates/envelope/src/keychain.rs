//! All the keys that a member has ever had.

use std::str::FromStr;
use std::sync::Arc;

use crate::{CryptoError, PublicKeys, SecretKeys};

/// Oldest first, and never empty. A rotation adds to it and takes nothing away, because a node that
/// comes back from an old backup has to read what was sealed for it then.
#[derive(Clone)]
pub struct Keychain {
    held: Vec<Arc<SecretKeys>>,
    /// Keys that were announced and lost, each with the heir that is used in their place.
    stand_ins: Vec<(PublicKeys, PublicKeys)>,
    /// Keys that are not found, even if they are held.
    ignored: Vec<PublicKeys>,
}

impl Keychain {
    pub fn with(mut self, newer: SecretKeys) -> Self {
        self.held.push(newer.into());
        self
    }

    /// With whatever `other` has beside. A seed file that has lost a line takes nothing from a node that runs.
    pub fn merged(mut self, other: &Self) -> Self {
        let is_new = |it: &&Arc<SecretKeys>| self.iter().all(|held| held.public() != it.public());
        let added = Vec::from_iter(other.held.iter().filter(is_new));
        self.held.extend(added.into_iter().cloned());
        let known = self.stand_ins.len();
        for stand_in in &other.stand_ins {
            if self.stand_ins[..known].iter().all(|it| it.0 != stand_in.0) {
                self.stand_ins.push(*stand_in);
            }
        }
        self
    }

    /// Lets `heir` be used where `lost` would be. It opens nothing that was made for those.
    pub fn standing_in(mut self, lost: PublicKeys, heir: &PublicKeys) -> Self {
        if self.find_or_stand_in(heir).is_some() && !self.stand_ins.contains(&(lost, *heir)) {
            self.stand_ins.push((lost, *heir));
        }
        self
    }

    /// From now on it ignores these keys, and no others.
    pub fn ignoring(self, ignored: Vec<PublicKeys>) -> Self {
        Self { ignored, ..self }
    }

    pub fn find_or_stand_in(&self, public: &PublicKeys) -> Option<&Arc<SecretKeys>> {
        let heir =
            |lost: &PublicKeys| self.stand_ins.iter().find(|it| it.0 == *lost).map(|it| it.1);
        let heirs = std::iter::successors(Some(*public), heir);
        heirs.take(self.stand_ins.len() + 1).find_map(|it| self.find(&it))
    }

    pub fn find(&self, public: &PublicKeys) -> Option<&Arc<SecretKeys>> {
        self.held
            .iter()
            .find(|keys| keys.public() == *public)
            .filter(|_| !self.ignored.contains(public))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SecretKeys> + ExactSizeIterator {
        self.held.iter().map(|keys| &**keys)
    }

    /// Those with which the member was admitted.
    pub fn first(&self) -> &Arc<SecretKeys> {
        &self.held[0]
    }
}

impl From<SecretKeys> for Keychain {
    fn from(keys: SecretKeys) -> Self {
        Self { held: vec![keys.into()], stand_ins: Vec::new(), ignored: Vec::new() }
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
