//! Format versions: which of them this build reads, which it writes, and one way to refuse the others.
//!
//! A reader takes the version from the object itself, and decodes an old form through its [`Frozen`]
//! type. A writer uses the version of the [`Protocol`] in force, so the previous release can be put
//! back until governance has raised that. Nothing trades meanwhile, and the two ends of a link have the same version.
//!
//! | what | where its version is |
//! | --- | --- |
//! | a link | the protocol's name in the TLS handshake (`tls.rs`) |
//! | a sequencer's files, and the archive | a mark inside each checksummed value |
//! | a participant's store | a mark in one row, and the name of a file beside the rows |
//! | a backup | the name of each piece |
//! | the log's messages | a mark in each change to the registry, which governors sign |
//! | a sealed trade | a mark at its start |
//! | a receipt | its field `version` |
//!
//! **These forms never change**, so that any build can name the version of any other. Each is
//! covered by a checksum or is part of a name, so damage does not pass for another version: data
//! counts as older than versions only if it is intact and has no mark.

mod frozen;
mod protocol;

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

pub use self::frozen::Frozen;
pub use self::protocol::{Feature, Protocol};
use crate::NodeError;

/// See [`Version::newest`].
pub const NEXT_FORMAT_VARIABLE: &str = "HARBOURLINE_TEST_NEXT_FORMAT";
/// Every mark begins with these bytes.
const MAGIC: [u8; 3] = [0xff, 0xff, 0x03];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

/// Something is in a format that this build does not read. It is intact, and must be left so.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {}", Self::CODE, self.sentence())]
pub struct Mismatch {
    /// Such as "the store". It names no party, instrument or trade.
    pub what: String,
    /// It is `None` for what has no mark.
    pub found: Option<Version>,
    /// The versions of such a thing that this build reads.
    pub readable: RangeInclusive<Version>,
}

impl Version {
    /// The oldest format whose stored data this build reads. It never goes up.
    pub const OLDEST: Self = Self(4);
    /// The format of this release. `tests/formats` says when it must go up.
    pub const CURRENT: Self = Self(8);
    /// The format that last changed a sealed trade. A client seals in an earlier form for a ledger that is still older.
    pub const OF_SEALED_TRADES: Self = Self(5);
    /// The format that last changed how a receipt is hashed and signed. Every build since then verifies one.
    pub const OF_RECEIPTS: Self = Self(4);
    /// The same for the receipt of a trade in a netting batch.
    pub const OF_NETTED_RECEIPTS: Self = Self(5);

    /// The newest format that this process reads and writes.
    ///
    /// Tests of upgrades have a debug build act as the next release, whose format differs only in its
    /// number. A release build has no such switch.
    pub fn newest() -> Self {
        static IS_NEXT: LazyLock<bool> =
            LazyLock::new(|| std::env::var_os(NEXT_FORMAT_VARIABLE).is_some());
        Self(Self::CURRENT.0 + u32::from(cfg!(debug_assertions) && *IS_NEXT))
    }

    /// A build speaks only its own format.
    pub fn on_links() -> RangeInclusive<Self> {
        Self::newest()..=Self::newest()
    }

    pub fn mark(self) -> [u8; 5] {
        let [high, low] = u16::try_from(self.0).expect("a mark has 16 bits").to_be_bytes();
        [MAGIC[0], MAGIC[1], MAGIC[2], high, low]
    }

    /// Returns `bytes` behind this version's mark.
    pub fn marked(self, bytes: &[u8]) -> Vec<u8> {
        [&self.mark(), bytes].concat()
    }

    /// The version that intact `bytes` are marked with, if any, and what follows the mark.
    pub fn split(bytes: &[u8]) -> (Option<Self>, &[u8]) {
        match bytes.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk) {
            Some((number, rest)) => (Some(Self(u16::from_be_bytes(*number).into())), rest),
            None => (None, bytes),
        }
    }

    /// Fails unless this build reads `what`, which has this version.
    pub fn check(self, what: impl fmt::Display) -> Result<(), Mismatch> {
        check(Some(self), what).map(drop)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Returns the version that `what` was `found` to have, if it has one and this build reads that.
pub fn check(found: Option<Version>, what: impl fmt::Display) -> Result<Version, Mismatch> {
    check_within(Version::OLDEST..=Version::newest(), found, what)
}

/// The same, for a thing of which this build reads only these versions.
pub fn check_within(
    readable: RangeInclusive<Version>,
    found: Option<Version>,
    what: impl fmt::Display,
) -> Result<Version, Mismatch> {
    let version = found.filter(|version| readable.contains(version));
    version.ok_or_else(|| Mismatch { what: what.to_string(), found, readable })
}

/// The version of `bytes` and what follows the mark, if this build reads them. They must be known to be intact.
pub fn unmarked(bytes: &[u8], what: impl fmt::Display) -> Result<(Version, &[u8]), Mismatch> {
    let (found, rest) = Version::split(bytes);
    check(found, what).map(|version| (version, rest))
}

impl Mismatch {
    pub const CODE: &str = "VERSION_MISMATCH";

    /// Without the code, and without a full stop.
    pub fn sentence(&self) -> String {
        let found = match self.found {
            None => "is from before format versions".to_owned(),
            Some(found) => format!("has format version {found}"),
        };
        let readable = match self.readable.clone().into_inner() {
            (oldest, newest) if oldest == newest => format!("version {newest}"),
            (oldest, newest) => format!("versions {oldest} to {newest}"),
        };
        format!("{} {found}, and this build reads only {readable}", self.what)
    }
}

impl From<Mismatch> for NodeError {
    fn from(mismatch: Mismatch) -> Self {
        let advice = "it has been left as it is, so run a build of its version";
        Self::permanent(Mismatch::CODE, format!("{}; {advice}", mismatch.sentence()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_keeps_its_form_and_a_refusal_names_both_versions() {
        assert_eq!(Version(258).mark(), [0xff, 0xff, 0x03, 1, 2]);
        for version in [Version::OLDEST, Version::CURRENT] {
            assert_eq!(unmarked(&version.marked(b"rest"), "it"), Ok((version, &b"rest"[..])));
        }
        let reads = format!("and this build reads only versions 4 to {}", Version::CURRENT);
        let refusal = |bytes: &[u8]| unmarked(bytes, "it").unwrap_err().to_string();
        for number in [1, 2, 3, Version::CURRENT.0 + 1, 258] {
            assert_eq!(
                refusal(&Version(number).mark()),
                format!("VERSION_MISMATCH: it has format version {number}, {reads}")
            );
        }
        assert!(refusal(b"rest").contains("it is from before format versions"));
    }
}
