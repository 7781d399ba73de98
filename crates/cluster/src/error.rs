//! Why a cluster could not be made, started or stopped.

use std::io;
use std::path::Path;
use std::process::ExitStatus;

/// The errors after which a node must not be started again, and why it stays down. A node gives each to its owner
/// as an exit code, which arrives even if its log cannot be written.
const FINAL_ENDINGS: [FinalEnding; 2] = [
    FinalEnding {
        code: shell::hardware::WRONG_PIN,
        exit_code: 77,
        reason: "so as not to lock its token",
    },
    FinalEnding {
        code: "SEQUENCER_REPLACED",
        exit_code: 78,
        reason: "so as not to take the seat back",
    },
];

pub struct FinalEnding {
    pub(crate) code: &'static str,
    pub exit_code: u8,
    pub(crate) reason: &'static str,
}

impl FinalEnding {
    pub fn of(error: &ClusterError) -> Option<Self> {
        FINAL_ENDINGS.into_iter().find(|it| it.code == error.code)
    }

    pub(crate) fn with_status(status: ExitStatus) -> Option<Self> {
        FINAL_ENDINGS.into_iter().find(|it| status.code() == Some(it.exit_code.into()))
    }
}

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
