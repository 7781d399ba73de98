//! What backups keep in the store itself: how far its writes reach, and the name of its last backup.

use base::version::Version;
use store::{Changes, LsmStore, Read, StoreError, progress};
use stream::Timestamp;

use crate::legacy::v4;
use crate::names::Name;

/// Takes the place of the last backup in a label that still names earlier ones.
const NO_TIP: Name = Name {
    replica: 0,
    offset: Timestamp::ZERO,
    hash: [0; 20],
    key_epoch: 0,
    version: Version::OLDEST,
};

/// Adds to a write that it takes the store to `offset`, which must be greater each time.
pub fn record(changes: &mut Changes, offset: Timestamp) {
    progress::record(changes, offset.0);
}

/// The offset of the last write.
pub fn reach(db: &dyn Read) -> Result<Timestamp, StoreError> {
    progress::reach(db).map(Timestamp)
}

/// The offset of the last write that is worth a backup.
pub fn last_change(db: &dyn Read) -> Result<Timestamp, StoreError> {
    progress::last_change(db).map(Timestamp)
}

/// A store's label names the backup that it last made, or that it was restored from.
pub fn label(tip: Name) -> Vec<u8> {
    encode_label(tip, None)
}

/// The label of a store whose replica has made or [adopted](crate::BackupStore::label_for) the backup `tip`, and those `earlier`.
pub fn label_as_made(tip: Name, earlier: &[Name]) -> Vec<u8> {
    encode_label(tip, Some(earlier))
}

/// A label has the version of the newest backup that it names, so a build that reads those reads it too.
fn encode_label(tip: Name, earlier: Option<&[Name]>) -> Vec<u8> {
    match earlier.into_iter().flatten().map(|it| it.version).fold(tip.version, Version::max) {
        v4::VERSION => v4::write_label(&tip, earlier),
        version => {
            version.marked(&postcard::to_stdvec(&(tip, earlier)).expect("a name is plain data"))
        }
    }
}

fn decode_label(label: &[u8]) -> Option<(Name, Option<Vec<Name>>)> {
    match Version::split(label) {
        (None, label) => v4::read_label(label),
        (Some(_), rest) => postcard::from_bytes(rest).ok(),
    }
}

/// `None` unless the replica is known to have made the backup that the label names. Any other may be a forgery.
pub fn last_made(label: &[u8]) -> Option<Name> {
    all_made(label).pop().filter(|it| read_label(label).is_ok_and(|tip| tip == *it))
}

/// The same, after the earlier backups that the replica is known to have made.
pub fn all_made(label: &[u8]) -> Vec<Name> {
    let made = decode_label(label).and_then(|(tip, earlier)| Some([earlier?, vec![tip]].concat()));
    made.into_iter().flatten().filter(|it| *it != NO_TIP).collect()
}

pub fn read_label(label: &[u8]) -> Result<Name, StoreError> {
    decode_label(label).map(|(tip, _)| tip).ok_or_else(damaged)
}

pub fn tip(store: &LsmStore) -> Result<Option<Name>, StoreError> {
    let label = store.label();
    let tip = (!label.is_empty()).then(|| read_label(&label)).transpose()?;
    Ok(tip.filter(|it| *it != NO_TIP))
}

/// Nothing more is built on the store's last backup. It still knows which ones it has made.
pub fn give_up_tip(store: &LsmStore) -> Result<(), StoreError> {
    store.set_label(&label_as_made(NO_TIP, &all_made(&store.label())))
}

fn damaged() -> StoreError {
    StoreError::Damaged("the record of its backups cannot be decoded".into())
}
