//! When mandates were revoked, as far as this process has read that. Until format 6 the store does not say.

use std::collections::BTreeMap;

use ledger::{Offset, Party};

use crate::state::schema::MandateKey;

#[derive(Clone, Default)]
pub struct RevocationTimes {
    /// Each grantor's last change that this process has not read.
    whole_after: BTreeMap<Party, Offset>,
    /// With the change's nonce.
    last: BTreeMap<MandateKey, (Offset, u64)>,
}

impl RevocationTimes {
    /// For each change of a grantor's, which `follows` the one before.
    pub fn note_change(&mut self, grantor: &Party, follows: Offset) {
        self.whole_after.entry(grantor.clone()).or_insert(follows);
    }

    pub fn note_revocation(&mut self, key: MandateKey, at: Offset, nonce: u64) {
        self.last.insert(key, (at, nonce));
    }

    /// Whether a change that has none of the `own` nonces may have revoked this mandate after `seen`.
    pub fn may_have_one_after(&self, key: &MandateKey, seen: Offset, own: &[Option<u64>]) -> bool {
        self.whole_after.get(&key.0).is_none_or(|it| seen < *it)
            || self.last.get(key).is_some_and(|&(at, by)| seen < at && !own.contains(&Some(by)))
    }
}
