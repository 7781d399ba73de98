//! A participant's secrets, apart from the certificates and settings that governance makes for them.
//! So a member that joins later can make its own, and show governance only their public half.

use std::path::PathBuf;
use std::time::Duration;

use api::token::{Claims, Parties, TokenKey};
use client::Profile;
use envelope::{PublicKeys, SecretKeys, Seed};
use ledger::Party;
use seal::SealingKey;
use serde::{Deserialize, Serialize};
use shell::{TlsKey, TlsPublicKey};

use crate::files::{self, Readers};
use crate::{Cluster, ClusterError, ParticipantPlan};

/// For the tokens in the profiles that `init` writes. `harbourline token` issues others.
pub(crate) const TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// In a node's folder.
pub(crate) const SEED: &str = "keys/seed";
pub(crate) const NODE_KEY: &str = "keys/node.key";
pub(crate) const API_KEY: &str = "keys/api.key";
pub(crate) const TOKEN_KEY: &str = "keys/token.key";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PublicHalf {
    pub keys: PublicKeys,
    pub replicas: Vec<ReplicaKeys>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReplicaKeys {
    pub node: TlsPublicKey,
    pub api: TlsPublicKey,
}

/// Makes the folders of a participant's nodes, and its clients' profiles.
pub(crate) fn write(
    cluster: &Cluster,
    plan: &ParticipantPlan,
    seed: &Seed,
) -> Result<PublicHalf, ClusterError> {
    let (token_key, mut replicas) = (TokenKey::random(&mut rand::rng()), Vec::new());
    for node in cluster.replicas_of(&plan.name) {
        let folder = cluster.node_dir(&node.name);
        files::create_folder(&folder)?;
        files::create_private_folder(&folder.join("keys"))?;
        let (node, api) = (TlsKey::generate()?, TlsKey::generate()?);
        let secrets = [
            (SEED, seed.to_hex()),
            (TOKEN_KEY, token_key.to_hex()),
            (NODE_KEY, node.pem()),
            (API_KEY, api.pem()),
        ];
        for (file, secret) in secrets {
            files::create(&folder.join(file), &format!("{}\n", secret.trim_end()), Readers::Owner)?;
        }
        replicas.push(ReplicaKeys { node: node.public(), api: api.public() });
    }
    write_profiles(cluster, plan, &token_key)?;
    Ok(PublicHalf { keys: SecretKeys::derive(seed).public(), replicas })
}

/// They share one sealing key, so that a retry from another profile is known for a retry.
fn write_profiles(
    cluster: &Cluster,
    plan: &ParticipantPlan,
    key: &TokenKey,
) -> Result<(), ClusterError> {
    files::create_private_folder(&cluster.dir().join("clients/participants"))?;
    let sealing_key = SealingKey::random(&mut rand::rng());
    let write = |path: PathBuf, authority: &str, party: Option<Party>| {
        let parties = party.clone().map_or(Parties::All, |party| Parties::from_iter([party]));
        let profile = Profile {
            endpoints: plan.replicas.iter().map(|it| it.api.advertised.to_string()).collect(),
            authority: authority.into(),
            token: key.issue(&Claims::new(parties.clone(), parties, TOKEN_LIFETIME)),
            sealing_key: sealing_key.clone(),
            party,
        };
        files::create(&path, &profile.to_toml()?, Readers::Owner)
    };
    for party in plan.parsed_parties()? {
        write(cluster.party_profile(party.as_str()), "authority.pem", Some(party))?;
    }
    write(cluster.participant_profile(&plan.name), "../authority.pem", None)
}
