//! The names of a member's objects. Parts have a folder of their own, so that backups can be listed without them.

use std::collections::BTreeMap;

use hex::FromHex;
use serde::{Deserialize, Serialize};
use shell::version::Version;
use stream::Timestamp;

pub type Hash = [u8; 20];

/// Within a replica's folder.
pub const PARTS: &str = "parts";
const VOUCHERS: &str = "vouchers";

/// Of a catalog: `replica-R/OFFSET-HASH.vVERSION.backup`. After a rotation, `-KEY_EPOCH` follows the hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub replica: u8,
    /// The position of the store that it holds.
    pub offset: Timestamp,
    /// Of the ciphertext, which in turn authenticates the rest of the name.
    pub hash: Hash,
    /// How often the member's keys had been rotated, which says what key it is under.
    pub key_epoch: u32,
    pub version: Version,
}

impl Name {
    pub fn to_path(self) -> String {
        let (replica, offset, hash) = (self.replica, self.offset.0, hex::encode(self.hash));
        let epoch = if self.key_epoch > 0 { format!("-{}", self.key_epoch) } else { String::new() };
        format!("replica-{replica}/{offset:020}-{hash}{epoch}.v{}.backup", self.version)
    }

    /// A backup under later keys outranks any under earlier ones, which a thief may have made.
    pub fn rank(&self) -> (u32, Timestamp) {
        (self.key_epoch, self.offset)
    }

    /// Whether its replica has deleted it in favour of one of the catalogs that are `listed`.
    pub fn is_superseded_in(&self, listed: &[Self]) -> bool {
        !listed.contains(self)
            && listed.iter().any(|it| it.replica == self.replica && it.rank() > self.rank())
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let mut fields = path.strip_prefix("replica-")?.split(['-', '/', '.']);
        let name = Self {
            replica: fields.next()?.parse().ok()?,
            offset: Timestamp(fields.next()?.parse().ok()?),
            hash: Hash::from_hex(fields.next()?).ok()?,
            key_epoch: fields.next()?.parse().unwrap_or(0),
            version: version_of(path)?,
        };
        (name.to_path() == path).then_some(name)
    }
}

/// Of the copy of one table: `replica-R/parts/HASH.vVERSION.part`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartName {
    pub replica: u8,
    /// A keyed hash of the table, so that nobody can use it to test a guess at the contents.
    pub hash: Hash,
    pub version: Version,
}

impl PartName {
    pub fn to_path(self) -> String {
        let (replica, hash) = (self.replica, hex::encode(self.hash));
        format!("replica-{replica}/{PARTS}/{hash}.v{}.part", self.version)
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let mut fields = path.strip_prefix("replica-")?.split(['/', '.']);
        let replica = fields.next()?.parse().ok()?;
        let hash = Hash::from_hex(fields.nth(1)?).ok()?;
        let name = Self { replica, hash, version: version_of(path)? };
        (name.to_path() == path).then_some(name)
    }
}

/// An empty object, `vouchers/REPLICA-OFFSET-TAG`. It says that whoever had the member's next keys,
/// before they were announced, took that replica's catalog of that offset for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voucher {
    pub replica: u8,
    pub offset: Timestamp,
    /// A hash of the catalog's whole name, keyed with those keys.
    pub tag: Hash,
}

impl Voucher {
    pub fn to_path(self) -> String {
        format!("{VOUCHERS}/{}-{}-{}", self.replica, self.offset.0, hex::encode(self.tag))
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let mut fields = path.strip_prefix(VOUCHERS)?.strip_prefix('/')?.split('-');
        Some(Self {
            replica: fields.next()?.parse().ok()?,
            offset: Timestamp(fields.next()?.parse().ok()?),
            tag: Hash::from_hex(fields.next()?).ok()?,
        })
    }
}

/// `None` if the object is no part of a backup. Whatever else changes, names end in `.vVERSION.KIND`.
pub fn version_of(path: &str) -> Option<Version> {
    let (stem, _kind) = path.rsplit_once('/')?.1.rsplit_once('.')?;
    stem.rsplit_once(".v")?.1.parse().ok().map(Version)
}

/// What the object store holds of all the member's replicas.
#[derive(Default)]
pub struct Listing {
    /// Each with its size.
    pub catalogs: Vec<(Name, u64)>,
    pub parts: BTreeMap<PartName, u64>,
    /// The catalogs of histories that have been given up, which are not among the others.
    pub abandoned: Vec<Name>,
    pub vouchers: Vec<Voucher>,
}
