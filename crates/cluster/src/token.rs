//! Issuing a token, for which a participant's operator needs only that node's own folder.

use std::path::Path;

use api::token::{Claims, TokenKey};

use crate::ClusterError;
use crate::node_file::{NodeFile, RoleConfig};

/// The token holds at both replicas of the participant that `node_file` describes, and nowhere else.
pub fn issue_token(node_file: &Path, claims: &Claims) -> Result<String, ClusterError> {
    let NodeFile { name, role, .. } = NodeFile::load(node_file)?;
    let RoleConfig::Participant(config) = role else {
        let message = format!("{name} has no API, and so no tokens. Name a participant's file.");
        return Err(ClusterError::config(message));
    };
    let path = node_file.with_file_name("").join(config.api.token_key);
    let text = std::fs::read_to_string(&path).map_err(ClusterError::io("read", &path))?;
    let key: TokenKey = text.parse().map_err(|error| {
        ClusterError::config(format!("{}: {error}. Restore the file.", path.display()))
    })?;
    Ok(key.issue(claims))
}
