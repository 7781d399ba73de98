//! Admitting a participant. On machines of its own it first applies, and keeps its secrets there.

use std::fs;
use std::path::{Path, PathBuf};

use envelope::{PublicKeys, Seed};
use ledger::Party;
use seal::Change;
use serde::{Deserialize, Serialize};
use shell::{Fingerprint, TlsPublicKey};
use stream::{MemberId, Quota};

use super::{Approve, Governance, Made, Motion, Paperwork};
use crate::consortium::Loopback;
use crate::files::{self, Readers};
use crate::init::Provisioner;
use crate::init::secrets::{self, PublicHalf};
use crate::layout::FOUNDER_FILE;
use crate::{
    Cluster, ClusterError, Consortium, Machine, NodeFile, ParticipantPlan, ReplicaPlan, RoleConfig,
    bundle,
};

/// Who would join, and on which machines, written as in the consortium's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Applicant {
    #[serde(rename = "machine")]
    machines: Vec<Machine>,
    participant: [ParticipantPlan; 1],
}

/// What an applicant sends to governance. It is no secret, but must not be changed on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    applicant: Applicant,
    public: PublicHalf,
}

impl Application {
    /// Makes the secrets of the applicant that `file` describes, in a new folder laid out as `init`'s.
    pub fn make(file: &Path, dir: &Path, has_own_authority: bool) -> Result<Self, ClusterError> {
        let applicant: Applicant = files::read_toml(file)?;
        let (machines, participants) = (applicant.machines.clone(), applicant.participant.to_vec());
        let alone = Consortium { machines, participants, ..Consortium::empty() }.checked_apart()?;
        fs::create_dir(dir).map_err(ClusterError::io("create", dir))?;
        let (cluster, seed) = (Cluster::of(&alone, dir, false), Seed::random(&mut rand::rng()));
        let public = secrets::write(&cluster, &alone.participants[0], &seed, has_own_authority)?;
        bundle::deal_out(&cluster, &Vec::from_iter(&cluster.nodes))?;
        files::sync_trees(&[dir.to_owned()])?;
        Ok(Self { applicant, public })
    }

    pub fn fingerprint(&self) -> String {
        self.fingerprint_with(&self.public.keys, &self.public.pins())
    }

    /// It also covers the keys that the authority is to certify for the API.
    pub(super) fn fingerprint_with(&self, keys: &PublicKeys, pins: &[Fingerprint]) -> String {
        let apis = self.public.replicas.iter().flat_map(|it| &it.api).map(TlsPublicKey::pin);
        super::fingerprint(keys, &Vec::from_iter(pins.iter().copied().chain(apis)))
    }

    /// The hosts for which the authority is to certify its API.
    pub(super) fn api_hosts(&self) -> Vec<String> {
        let host = |plan: &ReplicaPlan| match plan.api.bare_port().and(plan.machine.as_ref()) {
            None => plan.api.advertised.host().to_owned(),
            Some(name) => match self.applicant.machines.iter().find(|it| it.name == *name) {
                Some(machine) => machine.address.clone(),
                None => format!("the address of the machine {name}"),
            },
        };
        let replicas = self.plan().replicas.iter().zip(&self.public.replicas);
        replicas.filter(|(_, keys)| keys.api.is_some()).map(|(plan, _)| host(plan)).collect()
    }

    fn plan(&self) -> &ParticipantPlan {
        &self.applicant.participant[0]
    }

    fn admission(&self, quota: Quota) -> Result<Change, ClusterError> {
        let (name, parties) = (self.plan().name.clone(), self.plan().parsed_parties()?);
        Ok(Change::Admit {
            name,
            keys: self.public.keys,
            certificates: self.public.pins(),
            parties,
            quota,
        })
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }
}

impl Governance {
    pub fn admit(&self, name: &str, mut application: Application) -> Result<Motion, ClusterError> {
        let plan = application.plan();
        if plan.name != name || plan.replicas.len() != application.public.replicas.len() {
            return Err(ClusterError::config(format!(
                "that is not an application by {name}. Check the file."
            )));
        }
        match self.abandoned_admission(name)? {
            Some(plan) => application.applicant.participant = [plan],
            None => _ = self.with_participant(&application.applicant)?,
        }
        let change = application.admission(self.consortium()?.quota_of(name))?;
        Ok(Motion { change, paperwork: Some(Paperwork::Application(application)) })
    }

    /// For a cluster on one machine. It makes all that `init` would have. The secrets wait in the
    /// governance folder from before the log has their keys until the node has them.
    pub fn admit_here(
        &self,
        name: &str,
        parties: &[Party],
        replicas: usize,
    ) -> Result<Motion, ClusterError> {
        if !self.cluster.machines.is_empty() {
            let message = format!(
                "{name} makes its own keys, with `harbourline apply`. Give what that prints."
            );
            return Err(ClusterError::config(message));
        }
        let (waiting, parties) =
            (self.waiting_room(name), Vec::from_iter(parties.iter().map(Party::to_string)));
        if self.abandoned_admission(name)?.is_some() {
            return self.admit(name, Application::load(&application_in(self.cluster.dir(), name))?);
        }
        let is_in_the_log = self.governor.registry().roster.named(name).is_some();
        if let Ok(kept) = Application::load(&application_in(&waiting, name))
            && (is_in_the_log
                || (&kept.plan().parties, kept.plan().replicas.len()) == (&parties, replicas))
        {
            return self.admit(name, kept);
        }
        let mut loopback = Loopback::draw();
        let replicas =
            (0..replicas).map(|_| ReplicaPlan::local(&mut loopback)).collect::<Result<_, _>>()?;
        let participant = [ParticipantPlan { name: name.to_owned(), parties, replicas }];
        let applicant = Applicant { machines: Vec::new(), participant };
        let apart = Cluster::of(&self.with_participant(&applicant)?, &waiting, false);

        let _ = fs::remove_dir_all(&waiting);
        let seed = Seed::random(&mut rand::rng());
        let public = secrets::write(&apart, &applicant.participant[0], &seed, false)?;
        let application = Application { applicant, public };
        files::sync_trees(std::slice::from_ref(&waiting))?;
        files::replace(&application_in(&waiting, name), &application.to_toml()?, Readers::Anyone)?;
        self.admit(name, application)
    }

    /// Leaves certificates and settings in the bundles of the applicant's machines, for it to lay over
    /// its secrets. The files of one that they list already stay as they are, and its nodes go on by themselves.
    pub(super) async fn enact_admission(
        &mut self,
        change: &Change,
        application: Application,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let (name, consortium) = (&application.plan().name, self.consortium()?);
        if application.admission(consortium.quota_of(name))? != *change {
            return Err(super::altered());
        }
        if consortium.participants.iter().any(|plan| plan.name == *name) {
            return self.make(change, approve).await;
        }
        let next = self.with_participant(&application.applicant)?;
        let member_in =
            |registry: &seal::Registry| registry.roster.named(name).expect("it is admitted");
        // Before the log has anything, so that a missing file costs nothing.
        let (authority, founder) =
            (self.authority()?, files::read_toml(&self.in_records(FOUNDER_FILE)?)?);
        object_server(&next, member_in(&change.applied_to(self.governor.registry())?))
            .map(|it| self.node_file(&it))
            .transpose()?;
        let mut made = self.make(change, approve).await?;

        let (member, cluster) = (member_in(self.governor.registry()), self.cluster.as_in(&next));
        let nodes = Vec::from_iter(cluster.replicas_of(name));
        made.to_start.extend(object_server(&next, member));
        for node in &nodes {
            // Whatever an earlier attempt left. No node has run on it, as none was ever listed.
            let _ = fs::remove_dir_all(cluster.node_dir(&node.name));
            let _ = fs::remove_dir_all(cluster.node_dir_anywhere(node));
            made.to_start.push(node.name.clone());
        }
        let (plan, waiting) =
            (next.participants.last().expect("the newcomer is the last"), self.waiting_room(name));
        let is_here =
            Application::load(&application_in(&waiting, name)).is_ok_and(|it| it == application);
        if is_here {
            files::copy_tree(&waiting, cluster.dir())?;
            made.profiles.extend(plan.parties.iter().map(|it| cluster.party_profile(it)));
            made.profiles.push(cluster.participant_profile(name));
            files::sync_trees(&made.profiles)?;
        }

        let provisioner = Provisioner::new(&next, &cluster, authority, founder);
        provisioner.write_participant(member, plan, &application.public)?;
        if let Some(server) = object_server(&next, member) {
            add_tenants(&self.node_file(&server)?, name, provisioner.into_tenants())?;
        }
        if !cluster.machines.is_empty() {
            bundle::deal_out(&cluster, &nodes)?;
            nodes
                .iter()
                .flat_map(|it| &it.machine)
                .try_for_each(|it| bundle::refresh(&cluster, it))?;
        }
        files::sync_trees(&Vec::from_iter(nodes.iter().map(|it| cluster.node_dir_anywhere(it))))?;
        self.record(&next)?;
        if is_here {
            fs::remove_dir_all(&waiting).map_err(ClusterError::io("delete", &waiting))?;
        }
        Ok(made)
    }

    fn waiting_room(&self, name: &str) -> PathBuf {
        self.records.join(format!("admitting-{name}"))
    }

    /// The first participant that the files have and the log has not, because the log was resumed from
    /// before its admission. Its certificates name the next member, so nobody else may become that.
    fn abandoned_admission(&self, name: &str) -> Result<Option<ParticipantPlan>, ClusterError> {
        let roster = &self.governor.registry().roster;
        match self
            .consortium()?
            .participants
            .into_iter()
            .find(|plan| roster.named(&plan.name).is_none())
        {
            Some(plan) if plan.name != name => Err(ClusterError::config(format!(
                "the admission of {0} was given up when the log was resumed. Admit {0} again first.",
                plan.name
            ))),
            plan => Ok(plan),
        }
    }

    /// The consortium with the newcomer as its last participant.
    fn with_participant(&self, applicant: &Applicant) -> Result<Consortium, ClusterError> {
        let (mut next, Applicant { mut machines, participant: [plan] }) =
            (self.consortium()?, applicant.clone());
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
}

/// It stays with a node whose secrets governance has made, in case that must be admitted again.
fn application_in(dir: &Path, name: &str) -> PathBuf {
    dir.join("nodes").join(name).join("application.toml")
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
