//! Changing a consortium while it runs: first the registry, through the log, and then the files.
//!
//! Any change may be made again after it was cut short. What the log has is not sent twice, and
//! nothing is recorded in the files that the log does not have.

mod admission;
mod moving;
mod orders;
mod rotation;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use envelope::SecretKeys;
use ledger::{Instrument, InstrumentKind, Offset, Party};
use seal::{Change, Governor, Listing, Standing, Unreadable};
use shell::version::{self, Mismatch};
use shell::{DataDir, TlsFiles};
use stream::{Event, Quota};

pub use self::admission::Application;
pub use self::orders::{Resumed, resume_log, set_retired};
pub use self::rotation::{NewKeys, new_keys};
use crate::files::{self, Readers};
use crate::layout::{CLUSTER_FILE, CONSORTIUM_FILE, NODE_FILE, OWNER_FILE};
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, Consortium, InstrumentPlan};

/// For the log to take a change. It covers two sends that expire, and an election.
const PATIENCE: Duration = Duration::from_secs(30);
/// For ready nodes to read a change, so that whatever is tried next finds it in force.
const READING_PATIENCE: Duration = Duration::from_secs(5);

pub struct Governance {
    cluster: Cluster,
    consortium: Consortium,
    folder: PathBuf,
    keys: SecretKeys,
    governor: Governor,
    link: stream::Sender,
    events: stream::Receiver,
    _alone: DataDir,
}

/// A change that is in force.
#[derive(Debug, Default)]
pub struct Made {
    pub offset: Offset,
    /// Client profiles that came with it.
    pub profiles: Vec<PathBuf>,
    /// The nodes that are new, or must start again to read their changed files.
    pub to_start: Vec<String>,
    /// What the operator must still see to, though the change is in force.
    pub warning: Option<String>,
}

/// Those in `folder`, if it is this cluster's governance folder.
fn credentials(cluster: &Cluster, folder: &Path) -> Result<(SecretKeys, TlsFiles), ClusterError> {
    let keys = commit::read_keys(&folder.join("seed")).map_err(|_| {
        let message = format!(
            "there is no governance key in {}. Name the folder that `init` made as governance/.",
            folder.display()
        );
        ClusterError::new("NOT_GOVERNANCE", message)
    })?;
    let id = std::fs::read_to_string(folder.join(OWNER_FILE)).unwrap_or_default();
    if id.trim() != cluster.id {
        let message =
            format!("{} belongs to another `init`. Name this cluster's own.", folder.display());
        return Err(ClusterError::new("NOT_GOVERNANCE", message));
    }
    let tls = TlsFiles {
        authority: folder.join("authority.pem"),
        certificate: folder.join("member.pem"),
        key: folder.join("member.key"),
    };
    Ok((SecretKeys::clone(keys.first()), tls))
}

impl Governance {
    /// Reads the registry from the log. `folder` is the one that `init` made as `governance`.
    pub async fn open(cluster: Cluster, folder: &Path) -> Result<Self, ClusterError> {
        let (keys, tls) = credentials(&cluster, folder)?;
        let _alone = DataDir::lock(folder)?;
        let consortium: Consortium = files::read_toml(&folder.join(CONSORTIUM_FILE))?;
        let (link, events) =
            stream::connect(consortium.sequencer_addresses(), &tls, Governor::START)?;
        let (governor, folder) = (Governor::new(keys.clone()), folder.to_owned());
        let mut this = Self { cluster, consortium, folder, keys, governor, link, events, _alone };
        let deadline = Instant::now() + PATIENCE;
        while !this.governor.is_caught_up() {
            this.read(deadline).await?;
        }
        Ok(this)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub async fn set_decision_timeout(&mut self, timeout: Duration) -> Result<Made, ClusterError> {
        let decision_timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
        let next = Consortium { decision_timeout_ms, ..self.consortium.clone() }.checked()?;
        let timeout = Duration::from_millis(decision_timeout_ms.into());
        let offset = self.make(&Change::DecisionTimeout(timeout)).await?;
        self.record(next).map(|()| Made { offset, ..Made::default() })
    }

    /// A participant's name, given either that or its id, such as `member-7`, as alarms have it.
    pub fn name_of(&self, member: &str) -> String {
        let roster = &self.governor.registry().roster;
        let mut members = roster.members.iter().filter(|_| roster.named(member).is_none());
        let by_id = members.find(|(id, _)| id.to_string() == member);
        by_id.map_or(member, |(_, listed)| &listed.name).to_owned()
    }

    /// What is not given is as the consortium's default has it. Returns the quota that is then in force.
    pub async fn set_quota(
        &mut self,
        name: &str,
        bytes_per_s: Option<NonZero<u64>>,
        burst_bytes: Option<NonZero<u64>>,
    ) -> Result<(Quota, Made), ClusterError> {
        let mut next = self.consortium.clone();
        let quota = Quota {
            bytes_per_s: bytes_per_s.unwrap_or(next.quota.bytes_per_s),
            burst_bytes: burst_bytes.unwrap_or(next.quota.burst_bytes),
        };
        next.quotas.remove(name);
        next.quotas.extend((quota != next.quota).then(|| (name.to_owned(), quota)));
        let next = next.checked()?;
        let offset = self.make(&Change::SetQuota { name: name.to_owned(), quota }).await?;
        self.record(next).map(|()| (quota, Made { offset, ..Made::default() }))
    }

    /// While it is released, the archive is pruned without waiting for this participant's backups.
    pub async fn release_archive(
        &mut self,
        name: &str,
        is_released: bool,
    ) -> Result<Made, ClusterError> {
        let change = Change::ReleaseArchive { name: name.to_owned(), is_released };
        Ok(Made { offset: self.make(&change).await?, ..Made::default() })
    }

    /// The participant's node stops waiting for legs of that request which it was never sent.
    pub async fn waive_legs(
        &mut self,
        name: &str,
        requested_at: Offset,
    ) -> Result<Made, ClusterError> {
        let change = Change::WaiveLegs { name: name.to_owned(), requested_at };
        Ok(Made { offset: self.make(&change).await?, ..Made::default() })
    }

    pub async fn add_instrument(
        &mut self,
        instrument: Instrument,
        kind: InstrumentKind,
        issuer: Party,
    ) -> Result<Made, ClusterError> {
        let plan = InstrumentPlan::new(instrument.as_str(), kind, issuer.as_str());
        let listing = Listing { kind, issuer };
        let offset = self.make(&Change::AddInstrument { instrument, listing }).await?;
        let mut next = self.consortium.clone();
        if !next.instruments.contains(&plan) {
            next.instruments.push(plan);
        }
        self.record(next).map(|()| Made { offset, ..Made::default() })
    }

    /// It also writes the party's profile, if the host's secrets are in the cluster's folder.
    pub async fn add_party(&mut self, party: Party, host: &str) -> Result<Made, ClusterError> {
        let offset =
            self.make(&Change::AddParty { party: party.clone(), host: host.into() }).await?;
        let mut next = self.consortium.clone();
        for plan in next.participants.iter_mut().filter(|plan| plan.name == host) {
            if !plan.parties.iter().any(|hosted| hosted == party.as_str()) {
                plan.parties.push(party.to_string());
            }
        }
        self.record(next)?;
        let profiles = Vec::from_iter(crate::token::add_profile(&self.cluster, host, party)?);
        Ok(Made { offset, profiles, ..Made::default() })
    }

    /// Returns an offset as of which the registry has the change.
    async fn make(&mut self, change: &Change) -> Result<Offset, ClusterError> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.governor.advance(change, &mut rand::rng())? {
                Standing::Done(offset) => {
                    self.let_participants_catch_up(offset).await?;
                    return Ok(offset);
                }
                Standing::Send(submission) => {
                    while self.link.send(submission.clone()).is_err() {
                        self.read(deadline).await?;
                    }
                }
                Standing::Waiting => self.read(deadline).await?,
            }
        }
    }

    async fn read(&mut self, deadline: Instant) -> Result<(), ClusterError> {
        match tokio::time::timeout_at(deadline.into(), self.events.recv()).await {
            Ok(Some(Event::Head(head))) => self.governor.on_head(head),
            Ok(Some(Event::Batch(batch))) => {
                self.governor.on_batch(&batch).map_err(|error| match error {
                    Unreadable::Version(mismatch) => shell::NodeError::from(mismatch).into(),
                    Unreadable::WrongKey => ClusterError::new(
                        "NOT_GOVERNANCE",
                        format!("{error}. Use this ledger's own."),
                    ),
                })?;
                self.link.has_read(&batch);
            }
            Ok(Some(Event::Broken(error))) => return Err(shell::NodeError::from(error).into()),
            Ok(Some(Event::Abandoned(_) | Event::Disconnected)) if Instant::now() < deadline => {}
            _ => {
                if let Some(refusals) = version::alarm() {
                    let message = format!("{refusals}. Use a build of the sequencers' version.");
                    return Err(ClusterError::new(Mismatch::CODE, message));
                }
                let message = "the sequencer is not ordering, or does not know this governance \
                               folder's certificate. Look at `harbourline status`, and make the same change again.";
                return Err(ClusterError::new("NOT_READY", message).retryable());
            }
        }
        Ok(())
    }

    /// A node that is down or behind reads the change when it gets there, and is not waited for.
    async fn let_participants_catch_up(&self, offset: Offset) -> Result<(), ClusterError> {
        let all_have_read = async {
            loop {
                let statuses = crate::status(&self.cluster).await?;
                let participants = statuses.iter().filter(|it| it.node.participant.is_some());
                let mut healths = participants.filter_map(|it| it.health.as_ref());
                if healths.all(|health| !health.ready || health.offset >= offset.0) {
                    return Ok(());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(READING_PATIENCE, all_have_read).await.unwrap_or(Ok(()))
    }

    /// The cluster's file goes first, so that a change which the consortium's file has is complete.
    fn record(&mut self, consortium: Consortium) -> Result<(), ClusterError> {
        self.consortium = consortium;
        self.cluster = self.cluster.as_in(&self.consortium);
        let cluster_file = self.cluster.dir().join(CLUSTER_FILE);
        files::replace(&cluster_file, &files::to_toml(&self.cluster)?, Readers::Anyone)?;
        let text = files::to_toml(&self.consortium)?;
        files::replace(&self.folder.join(CONSORTIUM_FILE), &text, Readers::Anyone)
    }

    /// For a change that cannot do without a node's file. It holds no secret.
    fn node_file(&self, node: &str) -> Result<PathBuf, ClusterError> {
        let file = self.cluster.node_dir_anywhere(self.cluster.node(node)?).join(NODE_FILE);
        if !file.exists() {
            let path = file.display();
            return Err(ClusterError::config(format!(
                "this changes {node}'s file. Put a copy at {path}."
            )));
        }
        Ok(file)
    }
}
