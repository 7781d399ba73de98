//! Encrypted, incremental backups of a key-value store, in an object store.
//!
//! The store's owner passes its writes through [`record`], which puts a copy of each in a *journal*
//! inside the same write. A [`Writer`] moves the journal to the object store, in *pieces* of bounded
//! size. A piece never changes, and its name holds its own hash and its parent's, so pieces form a
//! *chain*. The first pieces of a chain also carry a copy of every row. A *backup* is a piece that
//! leaves nothing in the journal and nothing to copy.
//!
//! **Invariant:** applying a chain in order, up to a backup, gives the store exactly as it was when
//! that piece was read from it. It holds because every write since the chain began is in it, in
//! order, and every row not written since then was copied. So the copy needs no frozen store.
//!
//! **Why crashes and old disks do no harm:** how far the chain has got is a row of the store itself,
//! written after the piece is stored and together with the journal's trimming. A disk that holds any
//! prefix of its writes thus holds a tip and exactly the journal that follows it. If the object
//! store has later pieces, the chain branches, and [`restore()`] takes the branch that reaches furthest.
//!
//! **Why a backup is never given up:** a replica deletes only in its own folder, and only when
//! its own chain has been read back whole and reaches at least as far as every backup there.
//!
//! A [`Keeper`] drives the writer and decides what the sequencer is promised. A [`Holder`] keeps a
//! replica's twins from promising or deleting what it still needs.
//!
//! **Why a stolen seed forges nothing after a rotation:** a restore ends only at a piece under the
//! announced keys, whose hashes fix all that comes before it. A replica adds one as soon as it has
//! read the rotation, to the chain that its own disk names.
//!
//! Nothing here has a clock, a thread or a runtime. Over an in-memory object store, every future is
//! ready at its first poll.

mod abandoned;
mod chain;
mod hold;
mod journal;
mod keeper;
mod restore;
mod rows;
mod vault;
mod writer;

pub use abandoned::AbandonedHistories;
pub use hold::{Holder, Need, RENEW_EVERY};
pub use journal::{OWN_ROWS, record};
pub use keeper::{HOLD_LAPSES_AFTER, Keeper, Turn};
pub use restore::{Restored, restore};
pub use vault::{Damage, Vault};
pub use writer::{Advanced, Limits, Writer};

/// Nothing is lost, and the same call can be made again.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Store(#[from] store::StoreError),
    #[error(transparent)]
    Objects(#[from] object_store::Error),
    /// The member's folder holds a piece of another version. It may be the only copy of what the log
    /// has pruned, so nothing is restored past it, and nothing is written or deleted beside it.
    #[error(transparent)]
    Version(#[from] shell::version::Mismatch),
}
