//! Format versioning: one number for all that nodes store and send, and one way to refuse another.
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

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Alarm, NodeError};

/// Builds from before versions read these bytes as the number 65535. That is no format and no
/// member of theirs, so they refuse a marked data directory and do not try to repair it.
const MAGIC: [u8; 3] = [0xff, 0xff, 0x03];
/// How long a refusal keeps the alarm raised. Whatever was refused is tried again sooner.
const ALARM_LASTS: Duration = Duration::from_secs(15);
const MAX_REFUSALS_SHOWN: usize = 3;

/// The latest refusal of each thing. A process is one node, so it has one list.
static REFUSALS: Mutex<BTreeMap<String, (Instant, Version)>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(pub u32);

/// Something is in a format that this build does not read. It is intact, and must be left so.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {}", Self::CODE, self.sentence())]
pub struct Mismatch {
    /// Such as "the store". It names no party, instrument or trade.
    pub what: String,
    pub found: Version,
}

impl Version {
    /// The only one that this build writes and reads. `tests/formats` says when it must go up.
    pub const CURRENT: Self = Self(4);
    /// Of whatever was written before formats had versions.
    pub const UNMARKED: Self = Self(0);

    pub fn mark(self) -> [u8; 5] {
        let [high, low] = u16::try_from(self.0).expect("a mark has 16 bits").to_be_bytes();
        [MAGIC[0], MAGIC[1], MAGIC[2], high, low]
    }

    /// The version that intact `bytes` are marked with, and what follows the mark.
    pub fn split(bytes: &[u8]) -> (Self, &[u8]) {
        match bytes.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk) {
            Some((number, rest)) => (Self(u16::from_be_bytes(*number).into()), rest),
            None => (Self::UNMARKED, bytes),
        }
    }

    /// Fails unless this build reads `what`, which has this version.
    pub fn check(self, what: impl fmt::Display) -> Result<(), Mismatch> {
        if self == Self::CURRENT {
            return Ok(());
        }
        Err(Mismatch { what: what.to_string(), found: self })
    }
}

/// `bytes` behind this build's mark.
pub fn marked(bytes: &[u8]) -> Vec<u8> {
    [&Version::CURRENT.mark(), bytes].concat()
}

/// What follows the mark, if this build reads it. `bytes` must be known to be intact.
pub fn unmarked(bytes: &[u8], what: impl fmt::Display) -> Result<&[u8], Mismatch> {
    let (version, rest) = Version::split(bytes);
    version.check(what).map(|()| rest)
}

impl Mismatch {
    pub const CODE: &str = Alarm::VersionMismatch.code();

    /// Without the code, and without a full stop.
    pub fn sentence(&self) -> String {
        let (what, current) = (&self.what, Version::CURRENT.0);
        let found = match self.found {
            Version::UNMARKED => "is from before format versions".to_owned(),
            Version(found) => format!("has format version {found}"),
        };
        format!("{what} {found}, and this build reads only version {current}")
    }

    /// Raises the node's alarm for a while, for a refusal after which the node carries on.
    pub fn raise_alarm(&self) {
        let mut refusals = recent_refusals();
        if refusals.insert(self.what.clone(), (Instant::now(), self.found)).is_none() {
            tracing::error!(code = Self::CODE, what = self.sentence(), "alarm raised");
        }
    }
}

/// The text of the alarm, if it is raised.
pub fn alarm() -> Option<String> {
    let refusals = recent_refusals();
    let shown = refusals.iter().take(MAX_REFUSALS_SHOWN);
    let shown = shown.map(|(what, (_, found))| Mismatch { what: what.clone(), found: *found });
    let others = refusals.len().saturating_sub(MAX_REFUSALS_SHOWN);
    let others = (others > 0).then(|| format!("the log names {others} more"));
    shown.map(|it| it.sentence()).chain(others).reduce(|all, next| format!("{all}; {next}"))
}

fn recent_refusals() -> parking_lot::MutexGuard<'static, BTreeMap<String, (Instant, Version)>> {
    let mut refusals = REFUSALS.lock();
    refusals.retain(|_, (at, _)| at.elapsed() < ALARM_LASTS);
    refusals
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
        assert_eq!(unmarked(&marked(b"rest"), "it"), Ok(&b"rest"[..]));
        let reads = format!("and this build reads only version {}", Version::CURRENT.0);
        let refusal = |bytes| unmarked(bytes, "it").unwrap_err().to_string();
        let later = Version(258).mark();
        assert_eq!(
            refusal(&later),
            format!("VERSION_MISMATCH: it has format version 258, {reads}")
        );
        assert!(refusal(b"rest").contains("it is from before format versions"));
    }
}
