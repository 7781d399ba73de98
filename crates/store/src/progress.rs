//! What a store's owner and its backups share: how far its writes reach, and how long history is kept.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Changes, Read, StoreError};

/// Keys that begin with this byte differ between replicas.
pub const OWN_ROWS: u8 = u8::MAX;
const REACH: [u8; 2] = [OWN_ROWS, b'r'];
const LAST_CHANGE: [u8; 2] = [OWN_ROWS, b'c'];

/// Adds to a write that it takes the store to `offset`, which must be greater each time.
pub fn record(changes: &mut Changes, offset: u64) {
    record_idle(changes, offset);
    changes.insert(LAST_CHANGE.into(), Some(offset.to_be_bytes().into()));
}

/// The same for a write that is not worth a backup, as one that only notes how much time has passed.
pub fn record_idle(changes: &mut Changes, offset: u64) {
    changes.insert(REACH.into(), Some(offset.to_be_bytes().into()));
}

/// The offset of the last write.
pub fn reach(db: &dyn Read) -> Result<u64, StoreError> {
    read_offset(db, &REACH)
}

/// The offset of the last write that is worth a backup.
pub fn last_change(db: &dyn Read) -> Result<u64, StoreError> {
    read_offset(db, &LAST_CHANGE)
}

fn read_offset(db: &dyn Read, key: &[u8]) -> Result<u64, StoreError> {
    let Some(value) = db.get(key)? else { return Ok(0) };
    let damaged = |_| StoreError::Damaged("the record of its progress cannot be decoded".into());
    Ok(u64::from_be_bytes(value[..].try_into().map_err(damaged)?))
}

/// The period of each of a member's replicas, in seconds, as it was last seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Periods(pub BTreeMap<u8, u32>);

impl Periods {
    pub fn longest(&self) -> Duration {
        Duration::from_secs(self.0.values().copied().max().unwrap_or_default().into())
    }

    /// These, and those of `earlier` for the replicas of which these say nothing.
    pub fn or(&self, mut earlier: Self) -> Self {
        earlier.0.extend(&self.0);
        earlier
    }
}
