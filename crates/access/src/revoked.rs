//! The file of revoked tokens, which the node follows while it runs.

use std::path::Path;
use std::sync::Arc;

use api::token::Revocations;
use base::NodeError;

use crate::{Accounts, connection};

/// In the folder of the token key. Each line is the id of a token.
pub const REVOKED_TOKENS_FILE: &str = "revoked-tokens";

/// Fails if the file is there and cannot be used, since a stolen token would then hold again.
pub fn follow_revocations(
    token_key: &Path,
    accounts: &Arc<Accounts>,
) -> Result<Revocations, NodeError> {
    let (file, revocations) =
        (token_key.with_file_name(REVOKED_TOKENS_FILE), Revocations::default());
    read(&file, &revocations)?;
    let (followed, accounts) = (revocations.clone(), Arc::downgrade(accounts));
    let mut was_failing = false;
    shell::keep_polling(move || {
        let failure = read(&file, &followed).err();
        if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
            tracing::warn!(%error, "cannot read all of the revoked tokens");
        }
        was_failing = failure.is_some();
        accounts.upgrade().inspect(|it| connection::close_those_of_stale_tokens(it)).is_some()
    })?;
    Ok(revocations)
}

/// It only ever adds, so a file that is being replaced or is damaged brings no token back.
fn read(file: &Path, revocations: &Revocations) -> Result<(), NodeError> {
    match std::fs::read(file) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(NodeError::bad_key_file(file, error)),
        Ok(list) => revocations
            .add_listed(&input::decode_lossy(&list))
            .map_err(|error| NodeError::bad_key_file(file, error)),
    }
}
