//! Encrypted, incremental backups of a log-structured store, in an object store.
//!
//! The store's tables never change, so each is stored once, as a *part*. A *backup* is a *catalog*:
//! one small object with the head of each of the store's runs as of one sync, which fixes every byte.
//! The store's owner passes its writes through [`record`], so that a catalog can be named for its offset.
//!
//! **Invariant:** a catalog's runs hold the store exactly as it was at that offset. Each is a run of
//! the store, or one of several that lead between the same two marks.
//!
//! **Why crashes and old disks do no harm:** a catalog needs no other catalog. An old disk adds backups
//! beside the later ones, and [`restore()`] takes the furthest. Each upload has [a name of its own](uploads),
//! so a deletion that lands late takes nothing that is needed again.
//!
//! **Why a backup is never given up:** a replica deletes only in its own folder, and only when its own
//! last backup has been read back whole and reaches at least as far as every other there. A store
//! that is being restored takes no backup until it has fetched and checked every table. One that
//! has so read its twin's backup, and is refused room, may delete its own earlier ones once the twin has a later one within the archive.
//!
//! A [`Keeper`] drives the writer and decides what the sequencer is promised. A [`Holder`] keeps a
//! replica's twins from promising or deleting what it still needs. A [`Claimant`] sees that one process at a time acts as the replica.
//!
//! **Why a stolen seed forges nothing after a rotation:** a restore takes only a catalog under the
//! announced keys, whose hashes fix every byte of its parts. A replica adds one as soon as it has read
//! the rotation. From when it has the new seed until then, it vouches with that seed for each catalog that it has made.
//! Whoever makes the seed vouches for the last one that the replica's own disk names.
//! After the rotation a replica vouches for the earlier catalogs that it has made, from the last before it started.
//! One that it was restored from before the rotation counts as made, and so do the earlier ones that this
//! names, unless its record should lead to that one and does not.
//!
//! Nothing here has a clock, a thread or a runtime. Over an in-memory object store, every future is
//! ready at its first poll.

mod abandoned;
mod anchor;
mod backup_store;
mod catalog;
mod claims;
mod keeper;
mod legacy;
mod names;
mod parts;
mod periods;
mod progress;
mod restore;
mod retention;
mod retention_pin;
mod uploads;
mod writer;

pub use abandoned::AbandonedHistories;
pub use backup_store::{BackupStore, Damage, record_of_last_backup, voucher_for_last_backup};
pub use claims::{Claimant, Displaced};
pub use keeper::{HOLD_LAPSES_AFTER, Keeper, Turn};
pub use parts::Inline;
pub use progress::{last_change, reach, record};
pub use restore::{Restored, restore, restore_earliest};
pub use retention_pin::{Holder, Need, RENEW_EVERY};
pub use store::progress::{OWN_ROWS, Periods};
pub use writer::{Advanced, Limits, Writer};

/// Nothing is lost, and the same call can be made again.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Store(#[from] store::StoreError),
    #[error(transparent)]
    Objects(#[from] object_store::Error),
    /// The store answers, but a read of one object fails. That object may be sound, so nothing is
    /// deleted for it, and no earlier backup is restored in its place.
    #[error(transparent)]
    Unreadable(#[from] shell::objects::Unreadable),
    /// The member's folder holds an object of another version. It may be the only copy of what the log
    /// has pruned, so nothing is restored past it, and nothing is written or deleted beside it.
    #[error(transparent)]
    Version(#[from] base::version::Mismatch),
}

/// For a caller that can do without an object, and assumes nothing about one that is unreadable.
fn if_readable<T>(read: Result<T, BackupError>) -> Result<Option<T>, BackupError> {
    match read {
        Err(BackupError::Unreadable(_)) => Ok(None),
        read => read.map(Some),
    }
}
