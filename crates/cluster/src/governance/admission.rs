//! Admitting a participant. On machines of its own it first applies, and keeps its secrets there.

use std::fs;
use std::path::Path;

use envelope::{PublicKeys, SecretKeys, Seed};
use ledger::Party;
use seal::Change;
use serde::{Deserialize, Serialize};
use shell::Authority;
use stream::MemberId;

use super::rotation::seed_file;
use super::{Governance, Made};
use crate::consortium::Loopback;
use crate::files::{self, Readers};
use crate::init::Provisioner;
use crate::init::secrets::{self, PublicHalf};
use crate::{
    Cluster, ClusterError, Consortium, Machine, NodeFile, ParticipantPlan, ReplicaPlan, RoleConfig,
    bundle,
};

/// Who would join, and on which machines, written as in the consortium's file.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Applicant {
    #[serde(rename = "machine")]
    machines: Vec<Machine>,
    participant: [ParticipantPlan; 1],
}

/// What an applicant sends to governance. It is no secret, but must not be changed on its way.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    applicant: Applicant,
    public: PublicHalf,
}

impl Application {
    /// Makes the secrets of the applicant that `file` describes, in a new folder laid out as `init`'s.
    pub fn make(file: &Path, dir: &Path) -> Result<Self, ClusterError> {
        let applicant: Applicant = files::read_toml(file)?;
        let (machines, participants) = (applicant.machines.clone(), applicant.participant.to_vec());
        let alone = Consortium { machines, participants, ..Consortium::empty() }.checked_apart()?;
        fs::create_dir(dir).map_err(ClusterError::io("create", dir))?;
        let cluster = Cluster::of(&alone, dir, false);
        let public =
            secrets::write(&cluster, &alone.participants[0], &Seed::random(&mut rand::rng()))?;
        bundle::deal_out(&cluster, &Vec::from_iter(&cluster.nodes))?;
        files::sync_trees(&[dir.to_owned()])?;
        Ok(Self { applicant, public })
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }
}

impl Governance {
    /// Leaves certificates and settings in the bundles of the applicant's machines, for it to lay
    /// over its secrets.
    pub async fn admit(
        &mut self,
        name: &str,
        application: Application,
    ) -> Result<Made, ClusterError> {
        let Application { applicant: Applicant { machines, participant: [plan] }, public } =
            application;
        if plan.name != name || plan.replicas.len() != public.replicas.len() {
            return Err(ClusterError::config(format!(
                "that is not an application by {name}. Check the file."
            )));
        }
        if let Some(plan) = self.abandoned_admission(name)? {
            return self.admit_again(&plan, public.keys).await;
        }
        let next = self.with_participant(plan, machines)?;
        let (member, made) = self.announce(&next, public.keys).await?;
        self.equip(next, member, &public).map(|()| made)
    }

    /// For a cluster on one machine. It makes all that `init` would have.
    pub async fn admit_here(
        &mut self,
        name: &str,
        parties: &[Party],
        replicas: usize,
    ) -> Result<Made, ClusterError> {
        if !self.cluster.machines.is_empty() {
            let message = format!(
                "{name} makes its own keys, with `harbourline apply`. Give what that prints."
            );
            return Err(ClusterError::config(message));
        }
        if let Some(plan) = self.abandoned_admission(name)? {
            let node = self.cluster.replicas_of(name).next().expect("a participant has a replica");
            let (_, seed_file) = seed_file(&self.cluster.node_file(&node.name))?;
            return self.admit_again(&plan, commit::read_keys(&seed_file)?.first().public()).await;
        }
        let mut loopback = Loopback::draw();
        let plan = ParticipantPlan {
            name: name.to_owned(),
            parties: parties.iter().map(Party::to_string).collect(),
            replicas: (0..replicas)
                .map(|_| ReplicaPlan::local(&mut loopback))
                .collect::<Result<_, _>>()?,
        };
        let next = self.with_participant(plan.clone(), Vec::new())?;

        // The seed is kept from before the log has its keys until the node has it.
        let seed_file = self.folder.join(format!("admitting-{name}.seed"));
        let kept = fs::read_to_string(&seed_file).ok().and_then(|text| text.parse().ok());
        let seed = kept.unwrap_or_else(|| Seed::random(&mut rand::rng()));
        files::replace(&seed_file, &seed.to_hex(), Readers::Owner)?;
        let (member, made) = self.announce(&next, SecretKeys::derive(&seed).public()).await?;

        let cluster = self.cluster.as_in(&next);
        let mut profiles = Vec::from_iter(plan.parties.iter().map(|it| cluster.party_profile(it)));
        profiles.push(cluster.participant_profile(name));
        profiles.iter().for_each(|profile| drop(fs::remove_file(profile)));
        let public = secrets::write(&cluster, &plan, &seed)?;
        files::sync_trees(&profiles)?;
        self.equip(next, member, &public)?;
        fs::remove_file(&seed_file).map_err(ClusterError::io("delete", &seed_file))?;
        Ok(Made { profiles, ..made })
    }

    /// The first participant that the files have and the log has not, because the log was resumed from
    /// before its admission. Its certificates name the next member, so nobody else may become that.
    fn abandoned_admission(&self, name: &str) -> Result<Option<ParticipantPlan>, ClusterError> {
        let roster = &self.governor.registry().roster;
        match self.consortium.participants.iter().find(|plan| roster.named(&plan.name).is_none()) {
            Some(plan) if plan.name != name => Err(ClusterError::config(format!(
                "the admission of {0} was given up when the log was resumed. Admit {0} again first.",
                plan.name
            ))),
            plan => Ok(plan.cloned()),
        }
    }

    /// Its files stay as they are, and its nodes go on by themselves.
    async fn admit_again(
        &mut self,
        plan: &ParticipantPlan,
        keys: PublicKeys,
    ) -> Result<Made, ClusterError> {
        let change = admission(&self.consortium, plan, keys)?;
        Ok(Made { offset: self.make(&change).await?, ..Made::default() })
    }

    /// The consortium with the newcomer as its last participant.
    fn with_participant(
        &self,
        plan: ParticipantPlan,
        mut machines: Vec<Machine>,
    ) -> Result<Consortium, ClusterError> {
        let mut next = self.consortium.clone();
        if next.participants.iter().any(|other| other.name == plan.name) {
            return Err(ClusterError::config(format!(
                "{} is a member already. Choose another name.",
                plan.name
            )));
        }
        machines.retain(|machine| !next.machines.contains(machine));
        next.machines.extend(machines);
        next.participants.push(plan);
        next.checked()
    }

    /// Puts the newcomer in the registry, and clears the way for its nodes' folders.
    async fn announce(
        &mut self,
        next: &Consortium,
        keys: PublicKeys,
    ) -> Result<(MemberId, Made), ClusterError> {
        let plan = next.participants.last().expect("the newcomer is the last");
        let change = admission(next, plan, keys)?;
        let member_in =
            |registry: &seal::Registry| registry.roster.named(&plan.name).expect("it is admitted");
        // Before the log has anything, so that a missing file costs nothing.
        object_server(next, member_in(&self.governor.wanted(&change)?))
            .map(|it| self.node_file(&it))
            .transpose()?;
        let offset = self.make(&change).await?;

        let (member, cluster) = (member_in(self.governor.registry()), self.cluster.as_in(next));
        let mut to_start = Vec::from_iter(object_server(next, member));
        for node in cluster.replicas_of(&plan.name) {
            // Whatever an earlier attempt left. No node has run on it, as none was ever listed.
            let _ = fs::remove_dir_all(cluster.node_dir(&node.name));
            let _ = fs::remove_dir_all(cluster.node_dir_anywhere(node));
            to_start.push(node.name.clone());
        }
        Ok((member, Made { offset, to_start, ..Made::default() }))
    }

    fn equip(
        &mut self,
        next: Consortium,
        member: MemberId,
        public: &PublicHalf,
    ) -> Result<(), ClusterError> {
        let (cluster, folder) = (self.cluster.as_in(&next), &self.folder);
        let plan = next.participants.last().expect("the newcomer is the last");
        let authority =
            Authority::load(&folder.join("authority.pem"), &folder.join("authority.key"))?;
        let provisioner = Provisioner::new(&next, &cluster, authority, self.keys.public());
        provisioner.write_participant(member, plan, public)?;
        if let Some(server) = object_server(&next, member) {
            add_tenants(&self.node_file(&server)?, &plan.name, provisioner.into_tenants())?;
        }
        let nodes = Vec::from_iter(cluster.replicas_of(&plan.name));
        if !cluster.machines.is_empty() {
            bundle::deal_out(&cluster, &nodes)?;
            nodes
                .iter()
                .flat_map(|it| &it.machine)
                .try_for_each(|it| bundle::refresh(&cluster, it))?;
        }
        files::sync_trees(&Vec::from_iter(nodes.iter().map(|it| cluster.node_dir_anywhere(it))))?;
        self.record(next)
    }
}

fn admission(
    consortium: &Consortium,
    plan: &ParticipantPlan,
    keys: PublicKeys,
) -> Result<Change, ClusterError> {
    let (parties, quota) = (plan.parsed_parties()?, consortium.quota_of(&plan.name));
    Ok(Change::Admit { name: plan.name.clone(), keys, parties, quota })
}

fn object_server(consortium: &Consortium, member: MemberId) -> Option<String> {
    consortium.object_server_of(Some(member)).map(|index| format!("objects-{index}"))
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
        config.tenants.push(objects::Tenant { credentials, folder, quota_bytes: None });
    }
    node.save(file)
}
