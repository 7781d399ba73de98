//! Names of pieces. They say enough that one listing shows every chain, and every gap in one.

use std::collections::BTreeMap;

use hex::FromHex;
use serde::{Deserialize, Serialize};
use shell::version::Version;
use stream::Timestamp;

/// Of a piece's ciphertext, which in turn authenticates the rest of its name.
pub type Hash = [u8; 20];

/// The parent of a chain's first piece.
pub const NO_PARENT: Hash = [0; 20];

/// `replica-R/OFFSET-HASH-PARENT.vVERSION.backup`, or `.part` for a piece at which a restore cannot stop.
/// After a rotation, `-KEY_EPOCH` follows the parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub replica: u8,
    /// Of the last write in the chain so far.
    pub offset: Timestamp,
    pub hash: Hash,
    pub parent: Hash,
    pub is_backup: bool,
    /// How often the member's keys had been rotated, which says what key it is under.
    pub key_epoch: u32,
}

impl Name {
    pub fn to_path(self) -> String {
        let (hash, parent) = (hex::encode(self.hash), hex::encode(self.parent));
        let kind = if self.is_backup { "backup" } else { "part" };
        let (replica, offset, version) = (self.replica, self.offset.0, Version::CURRENT.0);
        let epoch = if self.key_epoch > 0 { format!("-{}", self.key_epoch) } else { String::new() };
        format!("replica-{replica}/{offset:020}-{hash}-{parent}{epoch}.v{version}.{kind}")
    }

    /// A backup under later keys outranks any under earlier ones, which a thief may have made.
    pub fn rank(&self) -> (u32, Timestamp) {
        (self.key_epoch, self.offset)
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let mut fields = path.strip_prefix("replica-")?.split(['-', '/', '.']);
        let name = Self {
            replica: fields.next()?.parse().ok()?,
            offset: Timestamp(fields.next()?.parse().ok()?),
            hash: Hash::from_hex(fields.next()?).ok()?,
            parent: Hash::from_hex(fields.next()?).ok()?,
            is_backup: fields.next_back()? == "backup",
            key_epoch: fields.next()?.parse().unwrap_or(0),
        };
        (name.to_path() == path).then_some(name)
    }
}

/// `None` if the object is no piece. Whatever else changes, a piece's name ends in `.vVERSION.KIND`.
pub fn version_of(path: &str) -> Option<Version> {
    let (stem, kind) = path.rsplit_once('/')?.1.rsplit_once('.')?;
    match stem.rsplit_once(".v") {
        Some((_, number)) => number.parse().ok().map(Version),
        None => {
            let has_old_form = stem.split('-').map(str::len).eq([20, 40, 40]);
            (has_old_form && ["backup", "part"].contains(&kind)).then_some(Version::UNMARKED)
        }
    }
}

#[derive(Clone, Copy)]
pub struct Piece {
    pub name: Name,
    pub bytes: u64,
}

/// What the object store holds, by replica and hash.
#[derive(Default)]
pub struct Listing(BTreeMap<(u8, Hash), Piece>);

impl Listing {
    pub fn insert(&mut self, piece: Piece) {
        self.0.insert((piece.name.replica, piece.name.hash), piece);
    }

    pub fn remove(&mut self, name: &Name) {
        self.0.remove(&(name.replica, name.hash));
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.0.values().map(|piece| piece.name)
    }

    /// Takes out `tip` and its ancestors, and returns them oldest first, or else the hash of the
    /// one that is missing. What it took is gone either way, so no walk is repeated or goes round.
    pub fn take_chain(&mut self, tip: &Name) -> Result<Vec<Piece>, Hash> {
        let (mut chain, mut hash) = (Vec::new(), tip.hash);
        while hash != NO_PARENT {
            let piece = self.0.remove(&(tip.replica, hash)).ok_or(hash)?;
            hash = piece.name.parent;
            chain.push(piece);
        }
        chain.reverse();
        Ok(chain)
    }
}
