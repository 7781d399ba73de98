//! The file of revoked tokens, which the node follows while it runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use api::token::Revocations;
use base::NodeError;

use crate::{Accounts, connection};

/// In the folder of the token key. Each line is the id of a token.
pub const REVOKED_TOKENS_FILE: &str = "revoked-tokens";

const READ_INTERVAL: Duration = Duration::from_millis(500);

/// Fails if the file is there and cannot be used, since a stolen token would then hold again.
pub async fn follow_revocations(
    token_key: &Path,
    accounts: Arc<Accounts>,
) -> Result<Revocations, NodeError> {
    let (file, revocations) =
        (token_key.with_file_name(REVOKED_TOKENS_FILE), Revocations::default());
    read(&file, &revocations).await?;
    tokio::spawn(keep_reading(file, revocations.clone(), accounts));
    Ok(revocations)
}

async fn keep_reading(file: PathBuf, revocations: Revocations, accounts: Arc<Accounts>) {
    let mut was_failing = false;
    loop {
        tokio::time::sleep(READ_INTERVAL).await;
        let failure = read(&file, &revocations).await.err();
        if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
            tracing::warn!(%error, "cannot read all of the revoked tokens");
        }
        was_failing = failure.is_some();
        connection::close_those_of_stale_tokens(&accounts);
    }
}

/// It only ever adds, so a file that is being replaced or is damaged brings no token back.
async fn read(file: &Path, revocations: &Revocations) -> Result<(), NodeError> {
    match tokio::fs::read(file).await {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(NodeError::bad_key_file(file, error)),
        Ok(list) => revocations
            .add_listed(&input::decode_lossy(&list))
            .map_err(|error| NodeError::bad_key_file(file, error)),
    }
}
