//! A node's secrets, apart from the certificates and settings that governance makes for them.
//! So a founder, or a member that joins later, can make its own, and show governance only their public half.

use std::path::{Path, PathBuf};
use std::time::Duration;

use api::token::{Claims, Parties, TokenKey};
use base::Fingerprint;
use client::Profile;
use envelope::{PublicKeys, SecretKeys, Seed};
use ledger::Party;
use seal::SealingKey;
use serde::{Deserialize, Serialize};
use shell::{Authority, TlsKey, TlsPublicKey};

use crate::files::{self, Readers};
use crate::{Cluster, ClusterError, Node, ParticipantPlan, Role};

/// For the tokens in the profiles that `init` writes. `harbourline token` issues others.
pub(crate) const TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// In a node's folder.
pub(crate) const SEED: &str = "keys/seed";
pub(crate) const NODE_KEY: &str = "keys/node.key";
pub(crate) const API_KEY: &str = "keys/api.key";
pub(crate) const API_CERTIFICATE: &str = "keys/api.pem";
pub(crate) const TOKEN_KEY: &str = "keys/token.key";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PublicHalf {
    pub keys: PublicKeys,
    pub replicas: Vec<ReplicaKeys>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReplicaKeys {
    pub node: TlsPublicKey,
    /// `None` for a mediator, and for a participant that certifies its API itself.
    pub api: Option<TlsPublicKey>,
}

impl PublicHalf {
    pub fn pins(&self) -> Vec<Fingerprint> {
        self.replicas.iter().map(|replica| replica.node.pin()).collect()
    }
}

/// Makes a node's folder, and the key with which it connects to the sequencers.
pub(super) fn write_node_key(cluster: &Cluster, node: &Node) -> Result<TlsPublicKey, ClusterError> {
    let (folder, key) = (cluster.node_dir(&node.name), TlsKey::generate()?);
    files::create_folder(&folder)?;
    files::create_private_folder(&folder.join("keys"))?;
    write_secret(&folder.join(NODE_KEY), &key.pem()).map(|()| key.public())
}

pub(super) fn write_mediators(cluster: &Cluster) -> Result<PublicHalf, ClusterError> {
    let (seed, mut replicas) = (Seed::random(&mut rand::rng()), Vec::new());
    for node in cluster.nodes_with(Role::Mediator) {
        replicas.push(ReplicaKeys { node: write_node_key(cluster, node)?, api: None });
        write_secret(&cluster.node_dir(&node.name).join(SEED), &seed.to_hex())?;
    }
    Ok(PublicHalf { keys: SecretKeys::derive(&seed).public(), replicas })
}

/// Makes the folders of a participant's nodes, and its clients' profiles. With an authority of its
/// own, those trust no other, so that the consortium's cannot pass for its API.
pub(crate) fn write(
    cluster: &Cluster,
    plan: &ParticipantPlan,
    seed: &Seed,
    has_own_authority: bool,
) -> Result<PublicHalf, ClusterError> {
    let (token_key, mut replicas) = (TokenKey::random(&mut rand::rng()), Vec::new());
    let authority = has_own_authority.then(Authority::generate).transpose()?;
    for (node, replica) in cluster.replicas_of(&plan.name).zip(&plan.replicas) {
        let (folder, api) = (cluster.node_dir(&node.name), TlsKey::generate()?);
        let node = write_node_key(cluster, node)?;
        write_secret(&folder.join(SEED), &seed.to_hex())?;
        write_secret(&folder.join(TOKEN_KEY), &token_key.to_hex())?;
        write_secret(&folder.join(API_KEY), &api.pem())?;
        if let Some(authority) = &authority {
            let names = api::server_name::all_of(&plan.name, &plan.parties);
            let certificate =
                authority.certify_for_api(replica.api.advertised.host(), &names, &api.public())?;
            files::create(&folder.join(API_CERTIFICATE), &certificate, Readers::Anyone)?;
        }
        replicas.push(ReplicaKeys { node, api: authority.is_none().then(|| api.public()) });
    }
    let trusted = if has_own_authority {
        format!("{}-authority.pem", plan.name)
    } else {
        "authority.pem".to_owned()
    };
    write_profiles(cluster, plan, &token_key, &trusted)?;
    if let Some(own) = authority.as_ref().map(Authority::credentials) {
        files::create(
            &cluster.dir().join("clients").join(&trusted),
            &own.certificate,
            Readers::Anyone,
        )?;
        write_secret(&cluster.dir().join(&trusted).with_extension("key"), &own.key)?;
    }
    Ok(PublicHalf { keys: SecretKeys::derive(seed).public(), replicas })
}

fn write_secret(path: &Path, secret: &str) -> Result<(), ClusterError> {
    files::create(path, &format!("{}\n", secret.trim_end()), Readers::Owner)
}

/// A party's sealing key derives from its participant's, so that a retry from either profile is known for a retry.
fn write_profiles(
    cluster: &Cluster,
    plan: &ParticipantPlan,
    key: &TokenKey,
    authority: &str,
) -> Result<(), ClusterError> {
    files::create_private_folder(&cluster.dir().join("clients/participants"))?;
    let sealing_key = SealingKey::random(&mut rand::rng());
    let write = |path: PathBuf, authority: &str, party: Option<Party>| {
        let parties = party.clone().map_or(Parties::All, |party| Parties::from_iter([party]));
        let profile = Profile {
            ticket: None,
            endpoints: plan.replicas.iter().map(|it| it.api.advertised.to_string()).collect(),
            authority: authority.into(),
            participant: Some(plan.name.clone()),
            server_name: None,
            token: key.issue(&Claims::new(parties.clone(), parties, TOKEN_LIFETIME)),
            sealing_key: Some(
                (party.as_ref())
                    .map_or(sealing_key.clone(), |it| seal::sealing_key_of(it, &sealing_key)),
            ),
            party,
        };
        files::create(&path, &profile.to_toml()?, Readers::Owner)
    };
    for party in plan.parsed_parties()? {
        write(cluster.party_profile(party.as_str()), authority, Some(party))?;
    }
    write(cluster.participant_profile(&plan.name), &format!("../{authority}"), None)
}
