//! Changing a consortium while it runs: first the registry, through the log, and then the files.
//!
//! A command first becomes a [`Motion`]. Where one governor is a quorum, it is enacted at once.
//! Otherwise it goes round as a [`Proposal`], and whoever submits that enacts it in just the same way.
//!
//! Any change may be made again after it was cut short. What the log has is not sent twice, and
//! nothing is recorded in the files that the log does not have.

mod additions;
mod admission;
mod archive_key;
mod calendar;
mod changes;
mod governors;
mod growing;
mod moving;
mod orders;
mod proposal;
mod quotas;
mod rekeying;
mod releases;
mod rotation;
mod upgrade;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use base::version::Mismatch;
use commit::Roster;
use ledger::Offset;
use seal::{Additions, Change, Governor, Publication, Standing, Unreadable};
use serde::{Deserialize, Serialize};
use shell::{Authority, DataDir};
use stream::{Amendment, Approval, Council, Event, MemberId, Quota, StreamError, Submission};

pub use self::additions::NamesFile;
pub use self::admission::Application;
pub use self::archive_key::rekey_archive;
pub use self::governors::Candidate;
use self::governors::{Credentials, not_governance};
pub use self::growing::{Grown, NewSequencers, add_sequencers};
pub use self::moving::{Destination, Relocated, relocate_missing_sequencer};
pub use self::orders::{Obeyed, Resumed, order_alone, preview_resumption, retirement};
pub(crate) use self::proposal::fingerprint;
pub use self::proposal::{Enacted, Proposal, Review};
pub use self::rekeying::{SequencerKey, rekey_sequencer};
pub use self::rotation::{NewKeys, new_keys};
pub use self::upgrade::Stragglers;
pub use self::vouching::{Unvouched, Vouched, check_log_is_vouched_for, preview_vouching};
use crate::files::{self, Readers};
use crate::layout::{CLUSTER_FILE, CONSORTIUM_FILE, GOVERNANCE_FOLDER, NODE_FILE};
use crate::processes::POLL_INTERVAL;
use crate::{Cluster, ClusterError, Consortium, Role, ServerPlan};

/// For the log to take a change. It covers two sends that expire, and an election.
const PATIENCE: Duration = Duration::from_secs(30);
/// For ready nodes to read a change, so that whatever is tried next finds it in force.
const READING_PATIENCE: Duration = Duration::from_secs(5);
/// For the archive to take a change. Governance must work while the object store is away.
const ARCHIVING_PATIENCE: Duration = Duration::from_secs(3);
/// A replacement that was cut short is repeated with the same file, so an old file cannot be refused.
const NOT_NEW: &str = "the file's keys were in force before this command, so whoever had them still \
    has them. If you are not repeating a command that was cut short, have `new-keys` make others.";
/// Unlike any other change, a waiver means more the later it is made.
const WAIVED_ALREADY: &str = "a waiver with this offset is in force already, so no new waiver has \
    been made. It covers only what was decided before it. If the node waits for a request that was \
    decided since, give another offset, no earlier than that request's.";

/// One governor, connected to the log.
pub struct Governance {
    cluster: Cluster,
    credentials: Credentials,
    /// The folder with the consortium's file and the authority's key. Not every governor has it.
    records: PathBuf,
    governor: Governor,
    link: link::Sender,
    events: link::Receiver,
    /// The offset of the last change that it has read.
    changed_at: Offset,
    _alone: DataDir,
}

/// A change to the registry, and what its files need beside that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    change: Change,
    paperwork: Option<Paperwork>,
}

/// It has no effect on the registry. Governors sign it apart, for whoever submits the [`Proposal`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
enum Paperwork {
    Application(Application),
    Sequencer(ServerPlan),
    Candidates(Vec<Candidate>),
}

impl From<Change> for Motion {
    fn from(change: Change) -> Self {
        Self { change, paperwork: None }
    }
}

/// A change that is in force.
#[derive(Debug, Default)]
pub struct Made {
    /// A sentence without its full stop, which says what now holds.
    pub what: String,
    pub offset: Offset,
    /// Client profiles that came with it.
    pub profiles: Vec<PathBuf>,
    /// For each new governor, what it must copy over its own folder.
    pub governors: Vec<PathBuf>,
    /// The nodes that are new, or must start again to read their changed files.
    pub to_start: Vec<String>,
    /// For each of those that is on a machine of its own: the folder to lay over its bundle.
    pub updates: BTreeMap<String, PathBuf>,
    /// The machine that a moved sequencer has left, whose bundle still has its files.
    pub moved_from: Option<String>,
    /// What the operator must still see to, though the change is in force.
    pub warning: Option<String>,
    /// Only an upgrade has these.
    pub stragglers: Option<Stragglers>,
}

/// Gives a quorum's signatures on this draft, or says why there are none.
type Approve<'a> = &'a dyn Fn(&Governor, &Publication) -> Result<Approval, ClusterError>;

impl Governance {
    /// Reads the registry from the log, as the governor whose `folder` it is.
    pub async fn open(cluster: Cluster, folder: &Path) -> Result<Self, ClusterError> {
        let (sequencers, mut replica) = (sequencer_addresses(&cluster), 0);
        // A replica that lags may not know a new governor yet, but not all of them lag.
        loop {
            match Self::open_at(cluster.clone(), folder, replica).await {
                Err(error)
                    if error.code == "NOT_GOVERNANCE"
                        && usize::from(replica) + 1 < sequencers.len() =>
                {
                    replica += 1;
                }
                opened => return opened,
            }
        }
    }

    async fn open_at(cluster: Cluster, folder: &Path, replica: u8) -> Result<Self, ClusterError> {
        let credentials = Credentials::load(&cluster, folder)?;
        let _alone = DataDir::lock(folder)?;
        let (link, events) = connect(&cluster, &credentials, folder, Some(replica))?;
        let records = records_of(&cluster, folder);
        let governor = Governor::new(credentials.keys.clone());
        let mut this = Self {
            cluster,
            credentials,
            records,
            governor,
            link,
            events,
            changed_at: Offset::ZERO,
            _alone,
        };
        let deadline = Instant::now() + PATIENCE;
        while !this.governor.is_caught_up() {
            this.read(deadline).await?;
        }
        if this.council().name_of(this.credentials.signing_key()).is_none() {
            let message = format!(
                "no present governor signs with the key in {}. Use one's own folder.",
                folder.display()
            );
            return Err(not_governance(message));
        }
        Ok(this)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn council(&self) -> &Council {
        self.governor.council()
    }

    /// A participant's name, given either that or its id, such as `member-7`, as alarms have it.
    /// If it is one member's name and another's id, `name:` or `id:` before it must say which.
    pub fn name_of(&self, member: &str) -> Result<String, ClusterError> {
        if let Some(name) = member.strip_prefix("name:") {
            return Ok(name.to_owned());
        }
        let roster = self.governor.roster();
        let id = member.strip_prefix("id:").unwrap_or(member);
        let mut participants = roster.members.range(MemberId::FIRST_PARTICIPANT..);
        let by_id = participants.find(|(it, _)| it.to_string() == id);
        let name = by_id.map_or(member, |(_, listed)| &listed.name);
        if name != member && roster.named(member).is_some() {
            return Err(ClusterError::config(format!(
                "{member} is one member's name, and the id of {name}. Give name:{member}, or \
                 id:{member} if an alarm has named it as an id."
            )));
        }
        Ok(name.to_owned())
    }

    pub fn set_decision_timeout(&self, timeout: Duration) -> Result<Motion, ClusterError> {
        if !Roster::DECISION_TIMEOUTS.contains(&timeout) {
            return Err(ClusterError::config(
                "the timeout is out of range. Give from 500ms to 60s.",
            ));
        }
        Ok(Change::DecisionTimeout(Duration::from_millis(timeout.as_millis() as u64)).into())
    }

    /// With this governor's signature alone, which must be a quorum.
    pub async fn enact(&mut self, motion: Motion) -> Result<Made, ClusterError> {
        let credentials = Credentials::load(&self.cluster, &self.credentials.folder)?;
        let approve = |governor: &Governor, draft: &Publication| {
            let subject = draft.digest();
            let mut approval = Approval::until(governor.offset().plus(PATIENCE));
            credentials.sign(&mut approval, subject)?;
            proposal::check_quorum(governor.council(), subject, &approval).map(|()| approval)
        };
        let is_repeated_waiver = matches!(motion.change, Change::WaiveLegs { .. })
            && self.governor.draft(&motion.change)?.is_none();
        // Also then, so that a command which was cut short is finished.
        let made = self.enact_with(motion, &approve).await?;
        if is_repeated_waiver {
            return Err(ClusterError::new("STALE_PROPOSAL", WAIVED_ALREADY));
        }
        Ok(made)
    }

    /// Fails as an enactment would for want of other signatures. Ask before making a member's keys.
    pub fn check_is_quorum(&self) -> Result<(), ClusterError> {
        match self.council().threshold {
            1 => Ok(()),
            threshold => Err(proposal::not_approved(threshold, Some(1))),
        }
    }

    async fn enact_with(
        &mut self,
        motion: Motion,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let Motion { change, paperwork } = motion;
        let is_apart =
            self.records != self.credentials.folder && self.records.join(CONSORTIUM_FILE).exists();
        let _alone = is_apart.then(|| DataDir::lock(&self.records)).transpose()?;
        let made = match (&change, paperwork) {
            (Change::Admit { .. }, Some(Paperwork::Application(application))) => {
                self.enact_admission(&change, application, approve).await?
            }
            (Change::MoveSequencer { replica, address }, Some(Paperwork::Sequencer(plan)))
                if plan.address.advertised.to_string() == *address =>
            {
                self.enact_move(&change, *replica, plan, approve).await?
            }
            (Change::SetGovernors { add, .. }, Some(Paperwork::Candidates(candidates)))
                if candidates.iter().map(Candidate::nominee).eq(add.iter().cloned()) =>
            {
                let governors = self.equip_governors(&change, &candidates)?;
                Made { governors, ..self.make(&change, approve).await? }
            }
            (
                Change::Admit { .. } | Change::MoveSequencer { .. } | Change::SetGovernors { .. },
                _,
            ) => {
                return Err(altered());
            }
            (Change::RotateKeys { name, .. }, _) => {
                self.enact_rotation(&change, name, approve).await?
            }
            (
                Change::ReleaseArchive { .. }
                | Change::WaiveLegs { .. }
                | Change::Suspend { .. }
                | Change::Withdraw { .. }
                | Change::AddInstrument { .. },
                _,
            ) => self.make(&change, approve).await?,
            (Change::Add(rows), _) if rows.parties.is_empty() => {
                self.make(&change, approve).await?
            }
            (Change::Upgrade(protocol), _) => {
                self.recording_quotas(async |it| it.enact_upgrade(*protocol, approve).await).await?
            }
            _ => self.enact_and_record(&change, approve).await?,
        };
        Ok(Made { what: outcome_in_words(&change), ..made })
    }

    /// For a change that the consortium's file has a line for. A party that is added alone also gets a profile, if its
    /// host's secrets are in the cluster's folder.
    async fn enact_and_record(
        &mut self,
        change: &Change,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let mut next = self.consortium()?;
        match change {
            Change::DecisionTimeout(timeout) => {
                next.decision_timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
                next = next.checked()?;
            }
            Change::SetQuota { name, quota } => {
                next.quotas.remove(name);
                next.quotas.extend((*quota != next.quota).then(|| (name.clone(), *quota)));
                next = next.checked()?;
            }
            Change::SetNettingAgent { name } => next.netting_agent = Some(name.clone()),
            Change::AddParty { party, host } => next.add_parties([(party, host)]),
            Change::Add(rows) => {
                next.add_parties(rows.parties.iter().map(|it| (&it.name, &it.host)))
            }
            _ => {}
        }
        self.check_is_latest(&next)?;
        let mut made = self.make(change, approve).await?;
        self.record(&next)?;
        let sole_party = match change {
            Change::AddParty { party, host } => Some((party, host)),
            Change::Add(Additions { parties, .. }) if parties.len() == 1 => {
                Some((&parties[0].name, &parties[0].host))
            }
            _ => None,
        };
        if let Some((party, host)) = sole_party {
            made.profiles.extend(crate::token::add_profile(&self.cluster, host, party.clone())?);
        }
        Ok(made)
    }

    /// Returns once the registry has the change.
    async fn make(&mut self, change: &Change, approve: Approve<'_>) -> Result<Made, ClusterError> {
        releases::check(change, self.governor.roster())?;
        let (mut offset, mut has_sent) = (self.changed_at, false);
        for piece in change.pieces() {
            let was_sent;
            (offset, was_sent) = self.make_piece(&piece, approve).await?;
            has_sent |= was_sent;
            // So no node meets two pieces in one batch, and trades pass between them.
            self.let_participants_catch_up(offset).await?;
        }
        let is_exposed = has_sent && self.is_slow_to_be_archived().await;
        let warning = is_exposed.then(|| {
            "the archive was not seen to take this change. Until it has, the change outlasts \
             a loss of most sequencers' disks only by its copies in this governor's folder and at the nodes that have read it. \
             Look at `harbourline status`."
                .to_owned()
        });
        Ok(Made { offset, warning, ..Made::default() })
    }

    /// Returns an offset as of which the registry has it, and whether it had to be sent.
    async fn make_piece(
        &mut self,
        piece: &Change,
        approve: Approve<'_>,
    ) -> Result<(Offset, bool), ClusterError> {
        let (deadline, mut sent) = (Instant::now() + PATIENCE, None);
        loop {
            match self.governor.advance(piece, |governor, draft, _| approve(governor, draft))? {
                Standing::Done(offset) => {
                    let made = sent.unwrap_or(self.governor.roster().charter.last);
                    changes::note_made(&self.credentials.folder, made, offset)?;
                    return Ok((offset, sent.is_some()));
                }
                Standing::Send(mut submission) => {
                    if let Change::SetCalendar(listed) = piece {
                        submission.expires_at =
                            submission.expires_at.min(self.check_calendar(listed)?);
                    }

                    let brief_until = self.governor.offset().plus(PATIENCE);
                    sent = Some(changes::note_sent(&self.credentials, &submission, brief_until)?);
                    while self.link.send(submission.clone()).is_err() {
                        self.read(deadline).await?;
                    }
                }
                Standing::Waiting => self.read(deadline).await?,
            }
        }
    }

    /// Of the last change that it has read. A governor that the change has removed cannot tell.
    async fn is_slow_to_be_archived(&mut self) -> bool {
        let (deadline, changed_at) = (Instant::now() + ARCHIVING_PATIENCE, self.changed_at);
        while self.link.archived_through() < changed_at {
            if Instant::now() >= deadline || self.read(deadline).await.is_err() {
                return Instant::now() >= deadline;
            }
        }
        false
    }

    /// Whether the registry comes to have the last of these. It sends any that the leader has
    /// missed, as it would if the replica that resumed the log had been started again.
    async fn restore(&mut self, lost: &[Submission]) -> Result<bool, ClusterError> {
        let deadline = Instant::now() + PATIENCE;
        // The leader welcomes nobody until it has ordered all that it was handed, by members too.
        while self.link.log_time() == Offset::ZERO {
            self.read(deadline).await?;
        }
        let (replayed_by, mut is_restored) = (self.link.log_time(), true);
        while self.governor.offset() < replayed_by {
            self.read(deadline).await?;
        }
        for submission in lost {
            let change = Amendment::decode(&submission.common).expect("it has been decoded before");
            let is_next = |it: &Governor| it.roster().charter.admits(&change, it.offset());
            while is_next(&self.governor) && self.link.send(submission.clone()).is_err() {
                self.read(deadline).await?;
            }
            while is_next(&self.governor) {
                self.read(deadline).await?;
            }
            is_restored = self.governor.has_read(&change);
        }
        Ok(is_restored)
    }

    async fn read(&mut self, deadline: Instant) -> Result<(), ClusterError> {
        match tokio::time::timeout_at(deadline.into(), self.events.recv()).await {
            Ok(Some(Event::Head(head))) => self.governor.on_head(head),
            Ok(Some(Event::Batch(batch))) => {
                self.governor.on_batch(&batch).map_err(|error| match error {
                    Unreadable::Version(mismatch) => base::NodeError::from(mismatch).into(),
                    Unreadable::WrongKey => {
                        not_governance(format!("{error}. Use a governor's own."))
                    }
                })?;
                let change = batch.deliveries.iter().rfind(|it| it.sender == MemberId::GOVERNANCE);
                self.changed_at = change.map_or(self.changed_at, |it| it.timestamp);
                self.link.has_read(&batch);
            }
            Ok(Some(Event::Broken(StreamError::NotPinned))) => {
                let folder = self.credentials.folder.display();
                return Err(not_governance(format!(
                    "{folder} is not that of a present governor. Use the folder of one."
                )));
            }
            Ok(Some(Event::Broken(error))) => return Err(base::NodeError::from(error).into()),
            Ok(Some(Event::Abandoned(_) | Event::Epochs(_) | Event::Disconnected))
                if Instant::now() < deadline => {}
            _ => {
                if let Some(refusals) = shell::version_alarm::text() {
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

    fn consortium(&self) -> Result<Consortium, ClusterError> {
        files::read_toml(&self.in_records(CONSORTIUM_FILE)?).map(Consortium::without_instruments)
    }

    fn authority(&self) -> Result<Authority, ClusterError> {
        let key = self.in_records("authority.key")?;
        Ok(Authority::load(&self.in_records("authority.pem")?, &key)?)
    }

    fn in_records(&self, file: &str) -> Result<PathBuf, ClusterError> {
        let path = self.records.join(file);
        if !path.exists() {
            return Err(ClusterError::config(format!(
                "this needs {}. Give the folder that `init` made as --dir, and your own governance/ as --key.",
                path.display()
            )));
        }
        Ok(path)
    }

    /// Refuses a spare copy of the records that is out of date, since the cluster's file is made anew
    /// from them. `next` is what they say once the change at hand is made.
    fn check_is_latest(&self, next: &Consortium) -> Result<(), ClusterError> {
        let participants = &self.cluster.participants;
        let is_recorded = |it: &&crate::Participant| {
            let plan = next.participants.iter().find(|plan| plan.name == it.name);
            let parties = plan.map(|plan| BTreeSet::from_iter(&plan.parties));
            parties.is_some_and(|parties| it.parties.iter().all(|party| parties.contains(party)))
        };
        let participant = participants.iter().find(|it| !is_recorded(it)).map(|it| &it.name);
        let sequencer = self.cluster.nodes_with(Role::Sequencer).nth(next.sequencers.len());
        let lacked = participant.or(sequencer.map(|it| &it.name)).map(String::as_str);
        let Some(name) = lacked.or(self.setting_put_back_by(next)?) else { return Ok(()) };
        Err(ClusterError::config(format!(
            "{} lacks a change to {name} that {CLUSTER_FILE} has. Use the latest copy of the records, \
             or finish that change by running its command again.",
            self.records.join(CONSORTIUM_FILE).display()
        )))
    }

    /// One that the cluster's file has as the log has it, and that `next` has otherwise only as the records do.
    fn setting_put_back_by(&self, next: &Consortium) -> Result<Option<&str>, ClusterError> {
        let (recorded, roster) = (self.consortium()?, self.governor.roster());
        let timeout_ms = self.cluster.decision_timeout_ms;
        if roster.decision_timeout.as_millis() == u128::from(timeout_ms)
            && next.decision_timeout_ms == recorded.decision_timeout_ms
            && next.decision_timeout_ms != timeout_ms
        {
            return Ok(Some("the decision timeout"));
        }
        let (recorded, next) = (recorded.sequencer_addresses(), next.sequencer_addresses());
        let put_back = self.cluster.nodes_with(crate::Role::Sequencer).find(|node| {
            let (listed, next) = (node.address.as_ref(), next.get(node.replica));
            roster.moved_sequencers.get(&(node.replica as u8)) == listed
                && next == recorded.get(node.replica)
                && next != listed
        });
        Ok(put_back.map(|node| node.name.as_str()))
    }

    /// The cluster's file goes first, so that a change which the consortium's file has is complete.
    fn record(&mut self, consortium: &Consortium) -> Result<(), ClusterError> {
        self.cluster = self.cluster.as_in(consortium);
        let cluster_file = self.cluster.dir().join(CLUSTER_FILE);
        files::replace(&cluster_file, &files::to_toml(&self.cluster)?, Readers::Anyone)?;
        let text = files::to_toml(consortium)?;
        files::replace(&self.records.join(CONSORTIUM_FILE), &text, Readers::Anyone)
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

/// A governor's link. As a node's does, it keeps in `folder` the changes that it reads, and hands them back to a lost log.
fn connect(
    cluster: &Cluster,
    credentials: &Credentials,
    folder: &Path,
    home: Option<u8>,
) -> Result<(link::Sender, link::Receiver), ClusterError> {
    let sequencers = sequencer_addresses(cluster);
    let (sender, mut driver) =
        link::open(sequencers, home, &credentials.tls, Vec::new, Governor::START)?;
    driver.keep_changes_in(folder);
    Ok(link::spawn(sender, driver))
}

fn records_of(cluster: &Cluster, folder: &Path) -> PathBuf {
    match folder.join(CONSORTIUM_FILE).exists() {
        true => folder.to_owned(),
        false => cluster.dir().join(GOVERNANCE_FOLDER),
    }
}

fn sequencer_addresses(cluster: &Cluster) -> Vec<String> {
    cluster.nodes_with(Role::Sequencer).flat_map(|node| node.address.clone()).collect()
}

fn altered() -> ClusterError {
    ClusterError::config("that proposal's paperwork is not for its change. Propose it again.")
}

fn outcome_in_words(change: &Change) -> String {
    match change {
        Change::Admit { name, .. } => format!("{name} is a member"),
        Change::AddParty { party, host } => format!("{host} hosts {party}"),
        Change::AddInstrument { instrument, listing } => {
            format!("{} issues {instrument}", listing.issuer)
        }
        Change::RotateKeys { name, lost, .. } => match lost.len() {
            0 => format!("{name} has new keys"),
            count => format!("{name} has new keys, and has given up {count} that it had lost"),
        },
        Change::MoveSequencer { replica, address } => {
            format!("Nodes look for sequencer-{replica} at {address}")
        }
        Change::DecisionTimeout(timeout) => format!("The decision timeout is {timeout:?}"),
        Change::SetQuota { name, quota: Quota { bytes_per_s, burst_bytes } } => {
            format!(
                "{name} may send {bytes_per_s} bytes a second, and {burst_bytes} more in a burst"
            )
        }
        Change::ReleaseArchive { name, is_released } => {
            let waits = if *is_released { "no longer waits" } else { "waits" };
            format!("Pruning {waits} for the backups of {name}")
        }
        Change::WaiveLegs { name, requested_at } => {
            format!(
                "{name} goes on without the legs that no node has of the requests up to {requested_at}"
            )
        }
        Change::Suspend { subject, is_suspended } => {
            let done = if *is_suspended { "suspended" } else { "restored" };
            format!("Governance has {done} {}", proposal::subject_in_words(subject))
        }
        Change::SetGovernors { threshold, .. } => {
            format!("A change takes {threshold} of the governors")
        }
        Change::SetCalendar(calendar) => match calendar.days().last() {
            Some(last) => {
                format!("The calendar is set, and its last business day is {}", last.date)
            }
            None => "The calendar is empty, so the ledger is always open".to_owned(),
        },
        Change::SetNettingAgent { name } => format!("{name} is the netting agent"),
        Change::SetMaturity { instrument, maturity } => {
            format!("{instrument} matures at offset {}", maturity.at)
        }
        Change::Add(rows) => additions::outcome_in_words(rows),
        Change::Withdraw { .. } => "Every earlier proposal is void".to_owned(),
        Change::Upgrade(protocol) => format!("Format version {} is in force", protocol.version()),
    }
}
