//! What backups keep in the store itself: how far its writes reach, and the name of its last backup.

use store::{Changes, LsmStore, Read, StoreError};
use stream::Timestamp;

use crate::names::Name;

/// Keys that begin with this byte are this crate's. They differ between replicas.
pub const OWN_ROWS: u8 = u8::MAX;
const REACH: [u8; 2] = [OWN_ROWS, b'r'];
const LAST_CHANGE: [u8; 2] = [OWN_ROWS, b'c'];

/// Adds to a write that it takes the store to `offset`, which must be greater each time.
pub fn record(changes: &mut Changes, offset: Timestamp) {
    record_idle(changes, offset);
    changes.insert(LAST_CHANGE.into(), Some(offset.0.to_be_bytes().into()));
}

/// The same for a write that is not worth a backup, as one that only notes how much time has passed.
pub fn record_idle(changes: &mut Changes, offset: Timestamp) {
    changes.insert(REACH.into(), Some(offset.0.to_be_bytes().into()));
}

/// The offset of the last write.
pub fn reach(db: &dyn Read) -> Result<Timestamp, StoreError> {
    read_offset(db, &REACH)
}

/// The offset of the last write that is worth a backup.
pub fn last_change(db: &dyn Read) -> Result<Timestamp, StoreError> {
    read_offset(db, &LAST_CHANGE)
}

fn read_offset(db: &dyn Read, key: &[u8]) -> Result<Timestamp, StoreError> {
    let Some(value) = db.get(key)? else { return Ok(Timestamp::ZERO) };
    Ok(Timestamp(u64::from_be_bytes(value[..].try_into().map_err(|_| damaged())?)))
}

/// A store's label names the backup that it last made, or that it was restored from.
pub fn label(tip: Option<Name>) -> Vec<u8> {
    tip.map(|it| postcard::to_stdvec(&it).expect("a name is plain data")).unwrap_or_default()
}

/// The label of a store that has just made the backup `tip`, which needs the log after `ceiling`.
pub fn label_with_ceiling(tip: Name, ceiling: Timestamp) -> Vec<u8> {
    postcard::to_stdvec(&(tip, ceiling)).expect("a name is plain data")
}

/// `None` unless the store has made its last backup itself.
pub fn ceiling(store: &LsmStore) -> Option<Timestamp> {
    last_made(&store.label()).map(|(_, ceiling)| ceiling)
}

/// The backup and its ceiling, if this is the label of the store that made it.
pub fn last_made(label: &[u8]) -> Option<(Name, Timestamp)> {
    postcard::from_bytes(label).ok()
}

pub fn read_label(label: &[u8]) -> Result<Name, StoreError> {
    postcard::from_bytes(label).map_err(|_| damaged())
}

pub fn tip(store: &LsmStore) -> Result<Option<Name>, StoreError> {
    let label = store.label();
    (!label.is_empty()).then(|| read_label(&label)).transpose()
}

fn damaged() -> StoreError {
    StoreError::Damaged("the record of its backups cannot be decoded".into())
}
