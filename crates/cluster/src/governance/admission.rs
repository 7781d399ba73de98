//! Admitting a participant. On machines of its own it first applies, and keeps its secrets there.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base::Fingerprint;
use envelope::{PublicKeys, Seed};
use ledger::Party;
use seal::Change;
use serde::{Deserialize, Serialize};
use shell::TlsPublicKey;
use stream::{MemberId, Quota};

use super::{Approve, Governance, Made, Motion, Paperwork};
use crate::consortium::Loopback;
use crate::files::{self, Existing, Readers};
use crate::governed::Governed;
use crate::init::Provisioner;
use crate::init::secrets::{self, PublicHalf};
use crate::layout::{FOUNDER_FILE, GOVERNANCE_FOLDER, NODE_FILE};
use crate::processes::pid_file;
use crate::{
    Cluster, ClusterError, Consortium, Machine, Node, NodeFile, ParticipantPlan, ReplicaPlan,
    RoleConfig, bundle,
};

/// All that governance makes for a newcomer's node, in that node's folder.
const ISSUED_FILES: [&str; 5] = [
    NODE_FILE,
    "keys/authority.pem",
    "keys/node.pem",
    secrets::API_CERTIFICATE,
    "keys/objects.key",
];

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

    /// A line for each machine that it names. It says who else is there, as far as `cluster` knows.
    pub(super) fn machines_in_words(&self, cluster: &Cluster) -> Vec<String> {
        let Applicant { machines, participant: [plan] } = &self.applicant;
        let used = plan.replicas.iter().flat_map(|it| &it.machine);
        let names = BTreeSet::from_iter(used.chain(machines.iter().map(|it| &it.name)));
        let in_words = |name: &String| {
            let machine = machines.iter().chain(&cluster.machines).find(|it| it.name == *name);
            let at =
                machine.map(|it| format!(", at {} in {}", it.address, it.site)).unwrap_or_default();
            let others = cluster.nodes.iter().filter(|it| it.machine.as_ref() == Some(name));
            match Vec::from_iter(others.map(|it| it.name.as_str())).join(", ") {
                others if others.is_empty() => format!("It names the machine {name}{at}."),
                others => format!(
                    "It names the machine {name}{at}, which already runs {others}. Check that its operator agrees."
                ),
            }
        };
        names.into_iter().map(in_words).collect()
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
            None if self.has_admitted(&application)? => {}
            None => _ = self.with_participant(&application.applicant)?,
        }
        let change = application.admission(self.consortium()?.quota_of(name)?)?;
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
        let parties = Vec::from_iter(parties.iter().map(Party::to_string));
        let at_the_node = || Application::load(&application_in(self.cluster.dir(), name));
        if self.abandoned_admission(name)?.is_some() {
            return self.admit(name, at_the_node()?);
        }
        let roster = self.governor.roster();
        let is_listed = self.consortium()?.participants.iter().any(|it| it.name == name);
        let is_this_one = |kept: &Application| {
            let is_alike =
                (&kept.plan().parties, kept.plan().replicas.len()) == (&parties, replicas);
            match roster.named(name) {
                Some(member) => {
                    roster.keys_ever(member).any(|it| *it == kept.public.keys)
                        && (is_alike || !is_listed)
                }
                None => is_alike,
            }
        };
        let waiting = self.waiting_rooms(name).into_iter().map(|(_, application)| application);
        let admitted = at_the_node().ok().filter(|_| roster.named(name).is_some());
        if let Some(kept) = waiting.chain(admitted).find(is_this_one) {
            return self.admit(name, kept);
        }
        // An earlier room stays, since a proposal may be going round that has its keys.
        let mut rooms = (0..).map(|number| self.records.join(format!("admitting-{name}.{number}")));
        let waiting = rooms.find(|it| !it.exists()).expect("there is no end of numbers");
        let mut loopback = Loopback::draw();
        let replicas =
            (0..replicas).map(|_| ReplicaPlan::local(&mut loopback)).collect::<Result<_, _>>()?;
        let participant = [ParticipantPlan { name: name.to_owned(), parties, replicas }];
        let applicant = Applicant { machines: Vec::new(), participant };
        let apart = Cluster::of(&self.with_participant(&applicant)?, &waiting, false);

        let seed = Seed::random(&mut rand::rng());
        let public = secrets::write(&apart, &applicant.participant[0], &seed, false)?;
        let application = Application { applicant, public };
        files::sync_trees(std::slice::from_ref(&waiting))?;
        files::replace(&application_in(&waiting, name), &application.to_toml()?, Readers::Anyone)?;
        self.admit(name, application)
    }

    /// Makes the newcomer's certificates and settings, and puts any secrets that wait for it in place.
    ///
    /// It may be run again at any time, and with records that are out of date, so it never deletes or
    /// replaces a node's secrets or data. The files of nodes that have been listed stay as they are.
    pub(super) async fn enact_admission(
        &mut self,
        change: &Change,
        application: Application,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let (name, consortium) = (&application.plan().name, self.consortium()?);
        if application.admission(consortium.quota_of(name)?)? != *change {
            return Err(super::altered());
        }
        let is_recorded = consortium.participants.iter().any(|plan| plan.name == *name);
        let next =
            if is_recorded { consortium } else { self.with_participant(&application.applicant)? };
        let cluster = self.cluster.as_in(&next);
        let nodes = Vec::from_iter(cluster.replicas_of(name));
        let has_run = |node: &&Node| {
            fs::read_dir(cluster.data_dir(&node.name)).is_ok_and(|mut it| it.next().is_some())
        };
        let has_files = is_recorded
            || self.cluster.replicas_of(name).next().is_some()
            || nodes.iter().any(has_run);
        let member_in = |roster: &commit::Roster| roster.named(name).expect("it is admitted");

        // Before the log has anything, so that a missing file costs nothing.
        let member = member_in(&change.applied_to(&self.governor.registry_for(change))?.roster);
        let mut issuer = None;
        if !is_recorded {
            self.check_is_latest(&next)?;
            nodes
                .iter()
                .try_for_each(|it| check_seed(&cluster.node_dir_anywhere(it), &application))?;
        }
        if !has_files {
            issuer = Some((self.authority()?, files::read_toml(&self.in_records(FOUNDER_FILE)?)?));
            object_server(&next, member).map(|it| self.node_file(&it)).transpose()?;
        }
        let mut made = self.make(change, approve).await?;

        let member = member_in(self.governor.roster());
        let plan = next.participants.iter().find(|it| it.name == *name).expect("it is listed");
        let server = object_server(&next, member).map(|it| cluster.node(&it)).transpose()?;
        let mut rooms = self.waiting_rooms(name);
        rooms.retain(|(_, kept)| kept.public == application.public);
        if let Some((room, _)) = rooms.first() {
            files::copy_tree(room, cluster.dir(), Existing::Keep)?;
            made.profiles
                .extend(application.plan().parties.iter().map(|it| cluster.party_profile(it)));
            made.profiles.push(cluster.participant_profile(name));
        }
        if let Some((authority, founder)) = issuer {
            let draft = Cluster { dir: self.records.join("draft"), ..cluster.clone() };
            files::remove_tree(draft.dir())?;
            let provisioner = Provisioner::new(&next, &draft, authority, founder);
            provisioner.write_participant(member, plan, &application.public)?;
            if let Some(server) = server {
                add_tenants(&self.node_file(&server.name)?, name, provisioner.into_tenants())?;
            }
            for node in &nodes {
                if let Some(machine) = &node.machine {
                    files::remove_tree(&draft.data_dir(&node.name))?;
                    bundle::refresh(&cluster, machine)?;
                }
                let folder = cluster.node_dir_anywhere(node);
                files::copy_tree(&draft.node_dir(&node.name), &folder, Existing::Replace)?;
            }
            files::remove_tree(draft.dir())?;
        }
        if !is_recorded {
            self.record(&next)?;
        }
        for (room, _) in &rooms {
            nodes
                .iter()
                .try_for_each(|it| check_seed(&cluster.node_dir_anywhere(it), &application))?;
            // The application goes first, since it is what makes the folder a waiting room.
            let file = application_in(room, name);
            fs::remove_file(&file).map_err(ClusterError::io("delete", &file))?;
            files::remove_tree(room)?;
        }

        // A command that was cut short here has yet to start the nodes, or to say what they need.
        let mut starting = Vec::new();
        for node in &nodes {
            if !has_files || !is_running(&cluster, node).await? {
                starting.push(*node);
            }
        }
        if let Some(server) = server.filter(|_| !starting.is_empty())
            && let Ok(file) = self.node_file(&server.name)
            && let RoleConfig::Objects(mut config) = NodeFile::load(&file)?.role
        {
            let mut keys =
                Vec::from_iter((0..nodes.len()).map(|replica| tenant_file(name, replica)));
            config.tenants.retain(|it| keys.contains(&it.credentials));
            keys.retain(|key| file.with_file_name("").join(key).exists());
            let tenants = Governed::Admission { member: name.clone(), tenant: config.tenants };
            let update = bundle::write_update_with(&cluster, server, &tenants, &keys, made.offset)?;
            made.updates.extend(update.map(|it| (server.name.clone(), it)));
            made.to_start.push(server.name.clone());
        }
        for node in starting {
            let mut changed = ISSUED_FILES.map(PathBuf::from).to_vec();
            changed.retain(|file| cluster.node_dir_anywhere(node).join(file).exists());
            if !changed.is_empty() {
                let update = bundle::write_update(&cluster, node, &changed, made.offset)?;
                made.updates.extend(update.map(|it| (node.name.clone(), it)));
                made.to_start.push(node.name.clone());
            }
        }
        Ok(made)
    }

    /// Whether both the log and the records have this very applicant, with all of its parties.
    fn has_admitted(&self, application: &Application) -> Result<bool, ClusterError> {
        let (roster, plan) = (self.governor.roster(), application.plan());
        let has_keys = |member| roster.keys_ever(member).any(|it| *it == application.public.keys);
        let is_listed = |it: &ParticipantPlan| {
            it.name == plan.name && plan.parties.iter().all(|party| it.parties.contains(party))
        };
        Ok(roster.named(&plan.name).is_some_and(has_keys)
            && self.consortium()?.participants.iter().any(is_listed))
    }

    /// The folders in which secrets that were made for `name` wait. A spare copy of the records may
    /// lack one that the cluster's own folder has.
    fn waiting_rooms(&self, name: &str) -> Vec<(PathBuf, Application)> {
        let homes = [self.records.clone(), self.cluster.dir().join(GOVERNANCE_FOLDER)];
        let entries = homes.iter().flat_map(fs::read_dir).flatten().flatten();
        let prefix = format!("admitting-{name}.");
        let rooms = entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        let rooms = BTreeSet::from_iter(rooms.flat_map(|it| it.path().canonicalize()));
        let with_application = |room: PathBuf| {
            Application::load(&application_in(&room, name)).ok().map(|it| (room, it))
        };
        rooms.into_iter().filter_map(with_application).collect()
    }

    /// The first participant that the files have and the log has not, because the log was resumed from
    /// before its admission. Its certificates name the next member, so nobody else may become that.
    fn abandoned_admission(&self, name: &str) -> Result<Option<ParticipantPlan>, ClusterError> {
        let roster = self.governor.roster();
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

/// Refuses a node's folder that has somebody else's seed, which may be the only copy.
fn check_seed(folder: &Path, application: &Application) -> Result<(), ClusterError> {
    let file = folder.join(secrets::SEED);
    if file.exists() && link::read_keys(&file)?.first().public() != application.public.keys {
        return Err(ClusterError::config(format!(
            "{} is not the seed of this application. Move that node's folder to a safe place first.",
            file.display()
        )));
    }
    Ok(())
}

async fn is_running(cluster: &Cluster, node: &Node) -> Result<bool, ClusterError> {
    match node.machine {
        None => pid_file::is_held(&cluster.pid_file(&node.name)),
        Some(_) => Ok(shell::health::probe(&node.health).await.is_ok()),
    }
}

/// In an object server's folder.
fn tenant_file(name: &str, replica: usize) -> PathBuf {
    Path::new("keys").join(format!("tenant-{name}-{replica}.key"))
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
        let credentials = tenant_file(name, replica);
        files::replace(&file.with_file_name("").join(&credentials), &secret, Readers::Owner)?;
        config.tenants.retain(|tenant| tenant.credentials != credentials);
        config.tenants.push(objects::Tenant { credentials, folder, quota_bytes: None });
    }
    node.save(file)
}
