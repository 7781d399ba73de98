//! The two ways in which a question about the rows can fail.

use ledger::Problem;
use store::StoreError;

/// Why the ledger snapshot has no answer.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Problem(#[from] Problem),
    /// The node, and not the call, is at fault.
    #[error(transparent)]
    Store(#[from] StoreError),
}
