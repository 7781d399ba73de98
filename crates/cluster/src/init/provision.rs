//! Each node's keys, certificates and configuration, and which secret goes where.
//!
//! A node's folder gets that node's secrets and nobody else's. A participant's sealing key goes to
//! its clients' profiles and to no node, and the authority's and governors' keys to no node either.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use commit::{Member, Roster};
use envelope::{PublicKeys, SecretKeys, Seed};
use seal::{Directory, Listing, Registry};
use shell::objects::{ARCHIVE, BACKUPS, LABEL, Label};
use shell::{Authority, Credentials, Identity, ObjectStoreConfig, TlsFiles, TlsPublicKey};
use stream::{Charter, MemberId, MemberPolicy, Submission, Timestamp};

use super::founders::{Founders, FoundersKeys};
use super::secrets::{self, PublicHalf};
use crate::files::{self, Readers};
use crate::layout::{CONSORTIUM_FILE, FOUNDER_FILE, GOVERNANCE_FOLDER, OWNER_FILE};
use crate::node_file::{NodeFile, RoleConfig};
use crate::{Candidate, Cluster, ClusterError, Consortium, Endpoint, Node, ParticipantPlan, Role};

/// Every member's traffic passes through an object server.
const OBJECT_SERVER_THREADS: NonZero<usize> = NonZero::new(4).unwrap();

pub(super) fn all_nodes(
    consortium: &Consortium,
    founders: Founders,
    cluster: &Cluster,
) -> Result<(), ClusterError> {
    let Founders { keys, governors, threshold } = founders;
    let keys = FoundersKeys::complete(keys, consortium, cluster)?;
    // It signs the first entries of the log, which hand over to the governors, and is never stored.
    let founder = SecretKeys::derive(&Seed::random(&mut rand::rng()));
    let mut authority = Authority::generate()?;
    PrivateFolder::create(cluster.dir(), "clients")?
        .public("authority.pem", &authority.certificate())?;
    for node in cluster.nodes_with(Role::Sequencer) {
        let identity = Identity::Sequencer(node.replica as u8);
        authority.pin_sequencer(&authority.certify(identity, &keys.sequencers[&node.name])?);
    }
    let provisioner = Provisioner::new(consortium, cluster, authority, founder.public());

    let mediator = keys.mediator.as_ref().expect("the keys are complete");
    provisioner.write_mediators(mediator)?;
    let mut members = BTreeMap::from([(
        MemberId::MEDIATOR,
        Member { name: "mediator".to_owned(), keys: mediator.keys },
    )]);
    let mut certificates = BTreeMap::from([(MemberId::MEDIATOR, mediator.pins())]);
    let (mut directory, mut terms) = (Directory::default(), BTreeMap::new());
    let ids = (MemberId::FIRST_PARTICIPANT.0..=u16::MAX).map(MemberId);
    for (id, plan) in ids.zip(&consortium.participants) {
        let public = &keys.participants[&plan.name];
        provisioner.write_participant(id, plan, public)?;
        certificates.insert(id, public.pins());
        members.insert(id, Member { name: plan.name.clone(), keys: public.keys });
        let own =
            MemberPolicy { quota: consortium.quota_of(&plan.name)?, ..MemberPolicy::default() };
        terms.extend((own != MemberPolicy::default()).then_some((id, own)));
        directory.parties.extend(plan.parsed_parties()?.into_iter().map(|party| (party, id)));
    }
    for plan in &consortium.instruments {
        let listing = Listing { kind: plan.kind, issuer: plan.issuer.parse()? };
        directory.instruments.insert(plan.name.parse()?, listing);
        let details =
            ledger::InstrumentDetails { decimals: plan.decimals, isin: plan.isin.clone() };
        if details != Default::default() {
            directory.details.instruments.insert(plan.name.parse()?, details);
        }
    }
    let decision_timeout = Duration::from_millis(consortium.decision_timeout_ms.into());
    let founded_at = Timestamp::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let mut roster =
        Roster { founded_at, decision_timeout, members, terms, certificates, ..Roster::default() };
    roster.netting_agent = consortium.netting_agent.as_ref().and_then(|name| roster.named(name));

    let folder = PrivateFolder::create(cluster.dir(), GOVERNANCE_FOLDER)?;
    let sole =
        governors.is_empty().then(|| Candidate::make_in("governor", &folder.path())).transpose()?;
    let nominees = Vec::from_iter(governors.iter().chain(&sole).map(Candidate::nominee));
    let threshold = threshold.unwrap_or(nominees.len() / 2 + 1);
    let ledger = Charter::ledger_named(&cluster.id);
    let entries = Registry { roster, directory }.found(
        ledger,
        &founder,
        &nominees,
        threshold,
        consortium.for_tests,
    )?;
    provisioner.write_records(&folder)?;
    sole.map(|it| it.certify_in(&folder.path(), cluster, &provisioner.authority)).transpose()?;
    for governor in &governors {
        governor.equip(cluster, &provisioner.authority)?;
    }
    provisioner.write_sequencers(&keys, &entries, founded_at)?;
    provisioner.write_object_servers()?;
    provisioner.label_the_share()
}

/// Writes nodes' folders: all of them for `init`, and later a newcomer's for governance.
pub(crate) struct Provisioner<'a> {
    consortium: &'a Consortium,
    cluster: &'a Cluster,
    authority: Authority,
    governance: PublicKeys,
    sequencers: Vec<String>,
    objects: ObjectStoreConfig,
    /// For each object server, the credentials that were given out, and the folder that each opens.
    tenants: RefCell<Vec<Vec<(String, String)>>>,
}

impl<'a> Provisioner<'a> {
    pub(crate) fn new(
        consortium: &'a Consortium,
        cluster: &'a Cluster,
        authority: Authority,
        governance: PublicKeys,
    ) -> Self {
        let local_objects = ObjectStoreConfig::Directory { path: "../../objects".into() };
        Self {
            consortium,
            cluster,
            authority,
            governance,
            sequencers: consortium.sequencer_addresses(),
            objects: consortium.objects.clone().unwrap_or(local_objects),
            tenants: RefCell::new(vec![Vec::new(); consortium.object_servers.len()]),
        }
    }

    /// The credentials for object servers that were given out, and the folder that each opens.
    pub(crate) fn into_tenants(self) -> Vec<(String, String)> {
        self.tenants.into_inner().concat()
    }

    fn write_records(&self, folder: &PrivateFolder) -> Result<(), ClusterError> {
        let Credentials { certificate, key } = self.authority.credentials();
        folder.public("authority.pem", &certificate)?;
        folder.secret("authority.key", &key)?;
        folder.public(
            CONSORTIUM_FILE,
            &files::to_toml(&self.consortium.clone().without_instruments())?,
        )?;
        folder.public(OWNER_FILE, &self.cluster.id)?;

        // A newcomer's file must name it, as every other node's does.
        folder.public(FOUNDER_FILE, &files::to_toml(&self.governance)?)?;
        files::create_private_folder(&self.cluster.objects_dir())
    }

    /// A store that this machine does not have is labelled by the sequencers, at their first start.
    fn label_the_share(&self) -> Result<(), ClusterError> {
        let ObjectStoreConfig::Directory { path } = &self.objects else { return Ok(()) };
        if !self.consortium.object_servers.is_empty() {
            return Ok(());
        }
        let share = self.cluster.node_dir(&self.cluster.nodes[0].name).join(path);
        for part in [ARCHIVE, BACKUPS].map(|part| share.join(part)) {
            let label = part.join(LABEL);
            if share.is_dir() && !label.exists() {
                files::create_folder(&part)?;
                files::create(
                    &label,
                    &Label::first(&self.cluster.id).to_string(),
                    Readers::Anyone,
                )?;
                files::sync_trees(&[part])?;
            }
        }
        Ok(())
    }

    fn write_sequencers(
        &self,
        founders: &FoundersKeys,
        entries: &[Submission],
        founded_at: Timestamp,
    ) -> Result<(), ClusterError> {
        let count = self.consortium.sequencers.len() as u8;
        let archive_key = sequencer::archive::Key::new(rand::random()).to_file(&self.cluster.id);

        let nodes = self.cluster.nodes_with(Role::Sequencer).zip(&self.consortium.sequencers);
        for (replica, (node, plan)) in (0..count).zip(nodes) {
            let (keys, tls) = self.write_certificate(
                node,
                Identity::Sequencer(replica),
                &founders.sequencers[&node.name],
            )?;
            let config = sequencer::Config {
                replica,
                listen: plan.address.listen.to_string(),
                replicas: self.sequencers.clone(),
                moved_to: None,
                tls,
                data_dir: "data".into(),
                ledger: self.cluster.id.clone(),
                archive: self.objects(node, &keys, None)?,
                archive_key: keys.secret("archive.key", &archive_key)?,
                retention: self.consortium.retention,
            };
            self.write_node_file(node, &plan.health, RoleConfig::Sequencer(config))?;
            let data_dir = self.cluster.data_dir(&node.name);
            sequencer::found(&data_dir, replica, count, entries, founded_at)?;
        }
        Ok(())
    }

    fn write_mediators(&self, public: &PublicHalf) -> Result<(), ClusterError> {
        let nodes = self.cluster.nodes_with(Role::Mediator).zip(&self.consortium.mediators);
        for ((node, plan), public) in nodes.zip(&public.replicas) {
            let (_, tls) =
                self.write_certificate(node, member(MemberId::MEDIATOR), &public.node)?;
            let config = mediator::Config {
                // Twins that read from one replica would both fall silent with it.
                nearest_sequencer: (self.consortium.sequencer_near(node, node.replica))
                    .or(u8::try_from(node.replica % self.sequencers.len()).ok()),
                sequencers: self.sequencers.clone(),
                tls,
                seed: secrets::SEED.into(),
                governance: self.governance,
            };
            self.write_node_file(node, &plan.health, RoleConfig::Mediator(config))?;
        }
        Ok(())
    }

    /// All of a participant's folders but its [secrets].
    pub(crate) fn write_participant(
        &self,
        id: MemberId,
        plan: &ParticipantPlan,
        public: &PublicHalf,
    ) -> Result<(), ClusterError> {
        let nodes = self.cluster.replicas_of(&plan.name).zip(&plan.replicas);
        for ((node, replica), public) in nodes.zip(&public.replicas) {
            let (keys, tls) = self.write_certificate(node, member(id), &public.node)?;
            if let Some(key) = &public.api {
                let host = replica.api.advertised.host();
                let names = api::server_name::all_of(&plan.name, &plan.parties);
                keys.public("api.pem", &self.authority.certify_for_api(host, &names, key)?)?;
            }
            let config = participant_node::Config {
                member: id,
                nearest_sequencer: self.consortium.sequencer_near(node, id.0.into()),
                relay: false,
                sequencers: self.sequencers.clone(),
                tls,
                seed: secrets::SEED.into(),
                governance: self.governance,
                data_dir: "data".into(),
                history_seconds: self.consortium.history_seconds,
                reconcile_interval_ms: self.consortium.reconcile_interval_ms,
                api: participant_node::ApiConfig {
                    listen: replica.api.listen.to_string(),
                    certificate: secrets::API_CERTIFICATE.into(),
                    key: secrets::API_KEY.into(),
                    token_key: secrets::TOKEN_KEY.into(),
                    identity_provider: None,
                    quota: Default::default(),
                    all_parties_quota: None,
                },
                backup: participant_node::BackupConfig {
                    replica: node.replica as u8,
                    interval_ms: self.consortium.backup_interval_ms,
                    ledger: self.cluster.id.clone(),
                    vouch_for: None,
                    records_last_backup: self.cluster.machines.is_empty(),
                    store: self.objects(node, &keys, Some(id))?,
                },
            };
            self.write_node_file(node, &replica.health, RoleConfig::Participant(config))?;
            files::create_private_folder(&self.cluster.data_dir(&node.name))?;
        }
        Ok(())
    }

    /// Where a participant's backups go, or without a `member`, the archive.
    fn objects(
        &self,
        node: &Node,
        keys: &PrivateFolder,
        member: Option<MemberId>,
    ) -> Result<ObjectStoreConfig, ClusterError> {
        let part = member.map_or(ARCHIVE, |_| BACKUPS);
        let servers = &self.consortium.object_servers;
        let Some(server) = self.consortium.object_server_of(member) else {
            return Ok(self.objects.part(part));
        };
        let credentials = format!("{}:{}", node.name, Seed::random(&mut rand::rng()).to_hex());
        let file = keys.secret("objects.key", &credentials)?;
        let folder = member.map_or(part.to_owned(), |id| format!("{part}/{id}"));
        self.tenants.borrow_mut()[server].push((credentials, folder));
        Ok(ObjectStoreConfig::S3 {
            bucket: objects::BUCKET.to_owned(),
            prefix: part.to_owned(),
            region: None,
            endpoint: Some(format!("http://{}", servers[server].address.advertised)),
            credentials: Some(file),
            proves_answers: true,
        })
    }

    /// Call it once every other node has its credentials.
    fn write_object_servers(&self) -> Result<(), ClusterError> {
        let nodes = self.cluster.nodes_with(Role::Objects).zip(&self.consortium.object_servers);
        for ((node, plan), given_out) in nodes.zip(self.tenants.take()) {
            files::create_folder(&self.cluster.data_dir(&node.name).join(objects::BUCKET))?;
            let keys = PrivateFolder::create(&self.cluster.node_dir(&node.name), "keys")?;
            let mut tenants = Vec::new();
            for (index, (credentials, folder)) in given_out.into_iter().enumerate() {
                let credentials = keys.secret(&format!("tenant-{index}.key"), &credentials)?;
                tenants.push(objects::Tenant { credentials, folder, quota_bytes: None });
            }
            let listen = plan.address.listen.to_string();
            let ledger = self.cluster.id.clone();
            let config = objects::Config { listen, data_dir: "data".into(), ledger, tenants };
            self.write_node_file(node, &plan.health, RoleConfig::Objects(config))?;
        }
        Ok(())
    }

    fn write_certificate(
        &self,
        node: &Node,
        identity: Identity,
        key: &TlsPublicKey,
    ) -> Result<(PrivateFolder, TlsFiles), ClusterError> {
        let node_dir = self.cluster.node_dir(&node.name);
        files::create_folder(&node_dir)?;
        let keys = PrivateFolder::create(&node_dir, "keys")?;
        let authority = keys.public("authority.pem", &self.authority.certificate())?;
        let certificate = keys.public("node.pem", &self.authority.certify(identity, key)?)?;
        Ok((keys, TlsFiles { authority, certificate, key: secrets::NODE_KEY.into() }))
    }

    fn write_node_file(
        &self,
        node: &Node,
        health: &Endpoint,
        role: RoleConfig,
    ) -> Result<(), ClusterError> {
        let file = NodeFile {
            name: node.name.clone(),
            health: health.listen.to_string(),
            pid_file: self.cluster.pid_file(&node.name).file_name().map(PathBuf::from),
            threads: match node.role {
                Role::Objects => OBJECT_SERVER_THREADS,
                Role::Sequencer | Role::Mediator | Role::Participant => NonZero::<usize>::MIN,
            },
            role,
        };
        files::create(&self.cluster.node_file(&node.name), &file.to_toml()?, Readers::Anyone)
    }
}

fn member(id: MemberId) -> Identity {
    Identity::Member(id.0)
}

/// A folder that only its owner can enter. A path that it returns is relative to its parent.
struct PrivateFolder {
    parent: PathBuf,
    name: &'static Path,
}

impl PrivateFolder {
    fn create(parent: &Path, name: &'static str) -> Result<Self, ClusterError> {
        files::create_private_folder(&parent.join(name))?;
        Ok(Self { parent: parent.to_owned(), name: Path::new(name) })
    }

    fn secret(&self, file: &str, content: &str) -> Result<PathBuf, ClusterError> {
        self.write(file, content, Readers::Owner)
    }

    fn public(&self, file: &str, content: &str) -> Result<PathBuf, ClusterError> {
        self.write(file, content, Readers::Anyone)
    }

    fn path(&self) -> PathBuf {
        self.parent.join(self.name)
    }

    fn write(&self, file: &str, content: &str, readers: Readers) -> Result<PathBuf, ClusterError> {
        let relative = self.name.join(file);
        files::create(&self.parent.join(&relative), &format!("{}\n", content.trim_end()), readers)?;
        Ok(relative)
    }
}
