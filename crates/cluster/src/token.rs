//! Issuing or revoking a token, for which a participant's operator needs only that node's own folder.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use api::token::{Claims, Parties, TokenKey};
use client::Profile;
use envelope::{PublicKeys, SecretKeys};
use ledger::Party;
use shell::secret::Secret;
use stream::MemberId;

use crate::files::{self, Readers};
use crate::init::secrets::{SEED, TOKEN_LIFETIME};
use crate::node_file::{NodeFile, RoleConfig};
use crate::{Cluster, ClusterError};

/// The token holds at both replicas of the participant that `node_file` describes, and nowhere else.
pub fn issue_token(node_file: &Path, claims: &Claims) -> Result<String, ClusterError> {
    Ok(Replica::load(node_file)?.key.issue(claims))
}

/// Revokes a token at the replica that `node_file` describes, and at its twin if that one's folder is
/// beside its own. Returns the lists that have it now.
pub fn revoke_token(node_file: &Path, token: &str) -> Result<Vec<PathBuf>, ClusterError> {
    let node_file = files::absolute(node_file)?;
    let named = Replica::load(&node_file)?;
    // A token that was copied wrongly would leave the real one good.
    if let Err(problem) = named.key.verify(token)
        && !(named.has_provider && token.split('.').count() == 3)
    {
        let why = problem.message;
        return Err(ClusterError::config(format!("{why}. Nothing has been revoked.")));
    }
    let folders = node_file.ancestors().nth(2).and_then(|it| it.read_dir().ok());
    let beside = folders.into_iter().flatten().flatten().map(|it| it.path().join("node.toml"));
    let mut key_files = BTreeSet::from([named.key_file]);
    for file in beside {
        // Another member's key is not even opened.
        if let Ok(NodeFile { role: RoleConfig::Participant(config), .. }) = NodeFile::load(&file)
            && config.member == named.member
        {
            let twin = Replica::load(&file)?;
            key_files.extend((twin.key.to_hex() == named.key.to_hex()).then_some(twin.key_file));
        }
    }
    let (_locks, id) = (files::lock_folders_of(&key_files)?, api::token::id_of(token).to_string());
    let add = |key_file: &PathBuf| {
        let path = key_file.with_file_name(participant_node::REVOKED_TOKENS_FILE);
        let list = match input::read_text(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => String::new(),
            read => read.map_err(ClusterError::io("read", &path))?,
        };
        let lines = list.lines().filter(|line| *line != id).chain([id.as_str(), ""]);
        files::replace(&path, &Vec::from_iter(lines).join("\n"), Readers::Anyone).map(|()| path)
    };
    key_files.iter().map(add).collect()
}

/// What a participant's folder says about its tokens.
struct Replica {
    member: MemberId,
    key_file: PathBuf,
    key: TokenKey,
    has_provider: bool,
}

impl Replica {
    fn load(node_file: &Path) -> Result<Self, ClusterError> {
        let NodeFile { name, role, .. } = NodeFile::load(node_file)?;
        let RoleConfig::Participant(config) = role else {
            let message =
                format!("{name} has no API, and so no tokens. Name a participant's file.");
            return Err(ClusterError::config(message));
        };
        let key_file = node_file.with_file_name("").join(config.api.token_key);
        let key = Secret::read(&key_file)?.text.parse().map_err(|error| {
            ClusterError::config(format!("{}: {error}. Restore the file.", key_file.display()))
        })?;
        let has_provider = config.api.identity_provider.is_some();
        Ok(Self { member: config.member, key_file, key, has_provider })
    }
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
    let sealing_key = hosts.sealing_key.as_ref().map(|it| seal::sealing_key_of(&party, it));
    let profile = Profile { authority, token, sealing_key, party: Some(party), ..hosts };
    files::replace(&path, &profile.to_toml()?, Readers::Owner).map(|()| Some(path))
}

/// Writes the certificate that clients must trust once `keys` are announced. Returns the server name that goes with it, and its path.
pub(crate) fn write_api_authority(
    folder: &Path,
    keys: &SecretKeys,
) -> Result<(String, PathBuf), ClusterError> {
    let (name, authority) = participant_node::api_authority(keys)?;
    let path = folder.join(format!("{}.pem", name.split('.').next().unwrap_or_default()));
    files::replace(&path, &authority.certificate(), Readers::Anyone).map(|()| (name, path))
}

/// Has the participant's profiles trust only what comes from its `announced` keys, if they and its secrets are in
/// the cluster's folder. Returns their paths.
pub(crate) fn renew_profiles(
    cluster: &Cluster,
    host: &str,
    announced: &PublicKeys,
) -> Result<Vec<PathBuf>, ClusterError> {
    let seed_files = cluster.replicas_of(host).map(|node| cluster.node_dir(&node.name).join(SEED));
    let mut keychains = seed_files.filter_map(|it| link::read_keys(&it).ok());
    let parties =
        cluster.participants.iter().filter(|it| it.name == host).flat_map(|it| &it.parties);
    let profiles = parties.map(|party| (cluster.party_profile(party), ""));
    let profiles = profiles.chain([(cluster.participant_profile(host), "..")]);
    let profiles = Vec::from_iter(profiles.filter(|(path, _)| path.exists()));
    let keys = keychains.find_map(|it| it.find(announced).cloned());
    let Some(keys) = keys.filter(|_| !profiles.is_empty()) else { return Ok(Vec::new()) };
    let (name, trusted) = write_api_authority(&cluster.dir().join("clients"), &keys)?;
    let renew = |(path, up): (PathBuf, &str)| {
        let authority = Path::new(up).join(trusted.file_name().unwrap_or_default());
        let profile =
            Profile { authority, server_name: Some(name.clone()), ..Profile::load(&path)? };
        files::replace(&path, &profile.to_toml()?, Readers::Owner).map(|()| path)
    };
    profiles.into_iter().map(renew).collect()
}
