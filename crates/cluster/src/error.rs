//! Why a cluster could not be made, started or stopped.

use std::io;
use std::path::Path;

/// A stable code, a sentence that says what to do, and whether trying again can help.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ClusterError {
    /// One of this crate's codes, or the one that a node reported as it failed.
    pub code: String,
    pub message: String,
    pub retryable: bool,
}

impl ClusterError {
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.to_owned(), message: message.into(), retryable: false }
    }

    pub(crate) fn retryable(self) -> Self {
        Self { retryable: true, ..self }
    }

    pub(crate) fn config(message: impl Into<String>) -> Self {
        Self::new("BAD_CONFIG", message)
    }

    /// For `map_err`. `verb` completes "cannot ... PATH".
    pub(crate) fn io(verb: &str, path: &Path) -> impl Fn(io::Error) -> Self + Copy {
        move |error| {
            let message = format!(
                "cannot {verb} {}: {error}. Check the path, its permissions and the free space.",
                path.display()
            );
            Self::new("IO_FAILED", message)
        }
    }
}

impl From<base::NodeError> for ClusterError {
    fn from(base::NodeError { code, message, retryable }: base::NodeError) -> Self {
        Self { code: code.to_owned(), message, retryable }
    }
}

impl From<ledger::Problem> for ClusterError {
    fn from(problem: ledger::Problem) -> Self {
        let retryable = problem.retryable();
        Self { code: problem.code.to_string(), message: problem.message, retryable }
    }
}
