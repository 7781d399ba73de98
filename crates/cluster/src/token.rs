//! Issuing a token, for which a participant's operator needs only that node's own folder.

use std::path::{Path, PathBuf};

use api::token::{Claims, Parties, TokenKey};
use client::Profile;
use ledger::Party;
use shell::secret::Secret;

use crate::files::{self, Readers};
use crate::init::secrets::TOKEN_LIFETIME;
use crate::node_file::{NodeFile, RoleConfig};
use crate::{Cluster, ClusterError};

/// The token holds at both replicas of the participant that `node_file` describes, and nowhere else.
pub fn issue_token(node_file: &Path, claims: &Claims) -> Result<String, ClusterError> {
    let NodeFile { name, role, .. } = NodeFile::load(node_file)?;
    let RoleConfig::Participant(config) = role else {
        let message = format!("{name} has no API, and so no tokens. Name a participant's file.");
        return Err(ClusterError::config(message));
    };
    let path = node_file.with_file_name("").join(config.api.token_key);
    let text = Secret::read(&path)?.text;
    let key: TokenKey = text.parse().map_err(|error| {
        ClusterError::config(format!("{}: {error}. Restore the file.", path.display()))
    })?;
    Ok(key.issue(claims))
}

/// As `init` would have made it, if the secrets of the party's host are in the cluster's folder.
pub(crate) fn add_profile(
    cluster: &Cluster,
    host: &str,
    party: Party,
) -> Result<Option<PathBuf>, ClusterError> {
    let (path, hosts) = (cluster.party_profile(party.as_str()), cluster.participant_profile(host));
    let node_file = cluster.node_file(host);
    if !hosts.exists() || !node_file.exists() {
        return Ok(None);
    }
    let parties = Parties::from_iter([party.clone()]);
    let token = issue_token(&node_file, &Claims::new(parties.clone(), parties, TOKEN_LIFETIME))?;
    let hosts = Profile::load(hosts)?;
    let authority = hosts.authority.file_name().unwrap_or_default().into();
    let profile = Profile { authority, token, party: Some(party), ..hosts };
    files::replace(&path, &profile.to_toml()?, Readers::Owner).map(|()| Some(path))
}
