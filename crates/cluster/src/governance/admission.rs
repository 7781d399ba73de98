//! Admitting a participant, which gets all that `init` would have made for it.

use std::fs;
use std::path::Path;

use envelope::{SecretKeys, Seed};
use ledger::Party;
use seal::Change;
use serde::Deserialize;
use shell::Authority;

use super::{Governance, Made};
use crate::files::{self, Readers};
use crate::founding::Founding;
use crate::loopback::Loopback;
use crate::{ClusterError, Machine, NodeFile, ParticipantPlan, ReplicaPlan, RoleConfig, bundle};

/// Where a new participant runs, written as in the consortium's file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    replicas: Vec<ReplicaPlan>,
    /// Those that the consortium does not have yet.
    #[serde(rename = "machine", default)]
    machines: Vec<Machine>,
}

impl Placement {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    /// On this machine, at a loopback address of its own.
    pub fn local(replicas: usize) -> Result<Self, ClusterError> {
        let mut loopback = Loopback::draw();
        let replicas = (0..replicas).map(|_| ReplicaPlan::local(&mut loopback));
        Ok(Self { replicas: replicas.collect::<Result<_, _>>()?, machines: Vec::new() })
    }
}

impl Governance {
    pub async fn admit(
        &mut self,
        name: &str,
        parties: Vec<Party>,
        Placement { replicas, machines }: Placement,
    ) -> Result<Made, ClusterError> {
        let mut next = self.consortium.clone();
        if next.participants.iter().any(|plan| plan.name == name) {
            return Err(ClusterError::config(format!(
                "{name} is a member already. Choose another name."
            )));
        }
        let hosted = parties.iter().map(Party::to_string).collect();
        next.participants.push(ParticipantPlan {
            name: name.to_owned(),
            parties: hosted,
            replicas,
        });
        next.machines.extend(machines);
        let next = next.checked()?;
        let cluster = self.cluster.as_in(&next);
        let authority = Authority::load(
            &self.folder.join("authority.pem"),
            &self.folder.join("authority.key"),
        )?;

        // The seed is kept from before the log has its keys until the node has it.
        let seed_file = self.folder.join(format!("admitting-{name}.seed"));
        let kept = fs::read_to_string(&seed_file).ok().and_then(|text| text.parse().ok());
        let seed = kept.unwrap_or_else(|| Seed::random(&mut rand::rng()));
        let (name, keys) = (name.to_owned(), SecretKeys::derive(&seed).public());
        let change = Change::Admit { name: name.clone(), keys, parties };
        let member = self.governor.wanted(&change)?.roster.named(&name).expect("it was admitted");
        let server = next.object_server_of(Some(member)).map(|index| format!("objects-{index}"));
        let server_file = server.as_ref().map(|server| self.node_file(server)).transpose()?;
        files::replace(&seed_file, &seed.to_hex(), Readers::Owner)?;
        let offset = self.make(&change).await?;

        let member = self.governor.registry().roster.named(&name).expect("it was admitted");
        let plan = next.participants.last().expect("it was added");
        let mut profiles = Vec::from_iter(plan.parties.iter().map(|it| cluster.party_profile(it)));
        profiles.push(cluster.participant_profile(&name));
        let nodes = Vec::from_iter(cluster.replicas_of(&name));
        let folders = Vec::from_iter(
            nodes.iter().map(|it| cluster.node_file_anywhere(it).with_file_name("")),
        );
        // Whatever an earlier attempt left. No node has run on it, as none was ever listed.
        profiles.iter().for_each(|profile| drop(fs::remove_file(profile)));
        let drafts = nodes.iter().map(|node| cluster.node_dir(&node.name));
        drafts.chain(folders.clone()).for_each(|folder| drop(fs::remove_dir_all(folder)));

        files::create_folder(&cluster.dir().join("clients/participants"))?;
        let founding = Founding::new(&next, &cluster, authority, self.keys.public());
        founding.write_participant(member, plan, &seed)?;
        if let Some(file) = &server_file {
            add_tenants(file, &name, founding.into_tenants())?;
        }
        if !cluster.machines.is_empty() {
            nodes
                .iter()
                .flat_map(|it| &it.machine)
                .try_for_each(|it| bundle::describe(&cluster, it))?;
            bundle::deal_out(&cluster, &nodes)?;
        }
        files::sync_trees(&[folders, profiles.clone()].concat())?;
        let to_start = server.into_iter().chain(nodes.iter().map(|it| it.name.clone())).collect();
        self.record(next)?;
        fs::remove_file(&seed_file).map_err(ClusterError::io("delete", &seed_file))?;
        Ok(Made { offset, profiles, to_start })
    }
}

/// Lets a participant's replicas into their folder on an object server.
fn add_tenants(
    file: &Path,
    name: &str,
    given_out: Vec<(String, String)>,
) -> Result<(), ClusterError> {
    let mut node = NodeFile::load(file)?;
    let RoleConfig::Objects(config) = &mut node.role else {
        return Err(ClusterError::config(format!(
            "{} is no object server's. Restore it.",
            file.display()
        )));
    };
    files::create_folder(&file.with_file_name("keys"))?;
    for (replica, (secret, folder)) in given_out.into_iter().enumerate() {
        let credentials = Path::new("keys").join(format!("tenant-{name}-{replica}.key"));
        files::replace(&file.with_file_name("").join(&credentials), &secret, Readers::Owner)?;
        config.tenants.retain(|tenant| tenant.credentials != credentials);
        config.tenants.push(objects::Tenant { credentials, folder });
    }
    node.save(file)
}
