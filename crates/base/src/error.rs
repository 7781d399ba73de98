//! The one way in which a role says that it failed.

use std::fmt::Display;
use std::io;
use std::path::Path;

use rustix::io::Errno;

/// Why a node cannot start or go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct NodeError {
    /// Stable, for scripts and runbooks.
    pub code: &'static str,
    /// What went wrong, and what to do about it.
    pub message: String,
    /// Whether starting the node again, with nothing changed, can help.
    pub retryable: bool,
}

impl NodeError {
    pub const OUT_OF_DESCRIPTORS: &str = "OUT_OF_DESCRIPTORS";

    /// Somebody has to change something first.
    pub fn permanent(code: &'static str, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retryable: false }
    }

    /// The cause may pass by itself.
    pub fn transient(code: &'static str, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retryable: true }
    }

    /// Nothing is wrong with a file that cannot be opened for want of a descriptor.
    pub fn unreadable_key_file(path: &Path, error: io::Error) -> Self {
        if !matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
            return Self::bad_key_file(path, error);
        }
        let message = format!("cannot open {} ({error}); raise the limit", path.display());
        Self::transient(Self::OUT_OF_DESCRIPTORS, message)
    }

    pub fn bad_key_file(path: &Path, error: impl Display) -> Self {
        let message = format!("cannot use {} ({error}); restore it", path.display());
        Self::permanent("BAD_KEY_FILE", message)
    }
}
