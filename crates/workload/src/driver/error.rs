//! Why a replay could not run. A broken guarantee is no error: it is in the report.

use std::io;
use std::path::Path;

use cluster::ClusterError;
use ledger::Problem;
use serde::{Deserialize, Serialize};

/// A stable code, a sentence that says what to do, and whether trying again can help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{code}: {message}")]
pub struct ReplayError {
    pub code: String,
    pub message: String,
    pub retryable: bool,
}

impl ReplayError {
    pub(crate) fn new(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.to_owned(), message: message.into(), retryable: false }
    }

    /// For `map_err`. `verb` completes "cannot ... PATH".
    pub(crate) fn io<'a>(verb: &'a str, path: &'a Path) -> impl Fn(io::Error) -> Self + 'a {
        move |error| {
            let message = format!(
                "cannot {verb} {}: {error}. Check the path, its permissions and the free space.",
                path.display()
            );
            Self::new("IO_FAILED", message)
        }
    }

    /// For `map_err`, after [`Scratch::check`](crate::spill::Scratch::check).
    pub(crate) fn scratch(message: String) -> Self {
        Self::new("IO_FAILED", message)
    }

    /// `task` completes "cannot ...".
    pub(crate) fn call(task: &str, problem: &Problem) -> Self {
        Self {
            code: problem.code.as_str().to_owned(),
            message: format!("cannot {task}: {}", problem.message),
            retryable: problem.retryable(),
        }
    }
}

impl From<ClusterError> for ReplayError {
    fn from(ClusterError { code, message, retryable }: ClusterError) -> Self {
        Self { code, message, retryable }
    }
}
