//! The names of a member's objects. Parts have a folder of their own, so that backups can be listed without them.

use std::collections::BTreeMap;

use base::version::Version;
use hex::FromHex;
use serde::{Deserialize, Serialize};
use stream::Timestamp;

use crate::legacy::v4;

pub type Hash = [u8; 20];
/// It is drawn by chance for each upload, so that no name is used again once its deletion has been asked for.
pub type Nonce = [u8; 8];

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

/// Of one upload of a table: `replica-R/parts/HASH-SUFFIX.vVERSION.part`. Format 4 has no suffix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartName {
    pub replica: u8,
    /// A keyed hash of the table, so that nobody can use it to test a guess at the contents.
    pub hash: Hash,
    pub version: Version,
    pub suffix: Option<Nonce>,
}

impl PartName {
    /// The part of format 4 of which this is a second copy. The builds of that format pass over such a name.
    pub fn spare_of(self) -> Option<Self> {
        let is_spare = self.version == v4::VERSION && self.suffix.is_some();
        is_spare.then_some(Self { suffix: None, ..self })
    }

    pub fn to_path(self) -> String {
        let (replica, hash) = (self.replica, hex::encode(self.hash));
        let suffix = self.suffix.map(|it| format!("-{}", hex::encode(it))).unwrap_or_default();
        format!("replica-{replica}/{PARTS}/{hash}{suffix}.v{}.part", self.version)
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let mut fields = path.strip_prefix("replica-")?.split(['/', '-', '.']);
        let name = Self {
            replica: fields.next()?.parse().ok()?,
            hash: Hash::from_hex(fields.nth(1)?).ok()?,
            suffix: Nonce::from_hex(fields.next()?).ok(),
            version: version_of(path)?,
        };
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

impl Listing {
    /// Every upload of the same contents by the same replica.
    pub fn copies_of(&self, part: PartName) -> impl Iterator<Item = PartName> {
        let later = self.parts.range(PartName { version: Version::OLDEST, suffix: None, ..part }..);
        later
            .map(|it| *it.0)
            .take_while(move |it| (it.replica, it.hash) == (part.replica, part.hash))
    }
}
