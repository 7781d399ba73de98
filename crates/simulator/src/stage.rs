//! The production cores over an ideal log that a test steps by hand.
//!
//! Nothing is lost, and nothing happens by itself: each submission takes the next microsecond, and
//! time passes only when the test says so. Each node hosts a party of the node's own name.
//!
//! | node | issues |
//! | --- | --- |
//! | `a`, `b`, `c` | |
//! | `mint` | `EUR` |
//! | `registrar` | `BOND` |
//! | `mallory`, whose keys a [`Hostile`] has | `JUNK` |

mod accounts;
mod business;
mod doors;
mod events;
mod offers;
mod recorded;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::version::Protocol;
use commit::codec::decode;
use commit::{Announcement, Ballot, Keyring, Member, Message, Roster, Vote};
use envelope::{Keychain, PublicKeys, SecretKeys, Seed};
use ledger::{Code, InstrumentKind, Party, Problem};
use mediator::Mediator;
use participant::{
    CallError, ChangeMandates, Command, Fault, LedgerSnapshot, OwnVotes, Participant,
    PendingCommand, Poll, SubmitCommand, VotesUnread,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use seal::{Change, Directory, Governor, Listing, Registry, Standing};
use sequencer::Sequenced;
use store::{MemoryStore, StagedStore, Store, Transaction};
use stream::{
    AdmissionError, Batch, DedupKey, Delivery, MemberId, ONCE_WINDOW, Position, Submission,
    Timestamp, Work,
};

pub use self::accounts::{account, setting};
pub use self::business::{key, legs, party, trade};
use self::doors::{Door, Doors};
pub use self::events::{coupon, event_key, redemption};
pub use self::offers::offer;
use crate::hostile::Hostile;

pub const NODES: [&str; 6] = ["a", "b", "c", "mint", "registrar", "mallory"];
const INSTRUMENTS: [(&str, &str); 3] =
    [("EUR", "mint"), ("BOND", "registrar"), ("JUNK", "mallory")];

/// Of a node, or of the `mediator`.
pub fn member(name: &str) -> MemberId {
    match NODES.iter().position(|node| *node == name) {
        Some(index) => MemberId(MemberId::FIRST_PARTICIPANT.0 + index as u16),
        None if name == "mediator" => MemberId::MEDIATOR,
        None => panic!("there is no node {name}"),
    }
}

fn seed(member: MemberId) -> Seed {
    Seed::random(&mut ChaCha8Rng::seed_from_u64(member.0.into()))
}

/// Everybody's keys are the same on every stage.
pub fn keys(member: MemberId) -> SecretKeys {
    SecretKeys::derive(&seed(member))
}

/// What a sequencer that holds `log` tells a member that reads back what it has sent to the mediator.
pub fn own_votes(
    log: &[Sequenced],
    member: MemberId,
) -> impl Fn(Timestamp, Timestamp) -> Result<Vec<Delivery>, VotesUnread> {
    move |after, through| {
        let later = log[log.partition_point(|it| it.timestamp <= after)..].iter();
        let sent = later.take_while(|it| it.timestamp <= through).filter(|it| it.sender == member);
        let to_mediator = sent
            .filter_map(|it| it.submission.delivery_to(MemberId::MEDIATOR, member, it.timestamp));
        Ok(to_mediator.collect())
    }
}

pub fn batch_of(
    log: &[Sequenced],
    reader: MemberId,
    after: Timestamp,
    through: Timestamp,
) -> Batch {
    let unread = &log[log.partition_point(|it| it.timestamp <= after)..];
    let deliveries = (unread.iter().take_while(|it| it.timestamp <= through))
        .filter_map(|it| it.submission.delivery_to(reader, it.sender, it.timestamp));
    let through = Position { offset: through, ..Position::default() };
    Batch { deliveries: deliveries.collect(), through }
}

struct Node {
    store: Arc<MemoryStore>,
    /// Or why it halted.
    core: Result<Participant, Fault>,
}

impl Node {
    fn open(member: MemberId, keychain: Keychain, store: MemoryStore) -> Self {
        let (store, governance) = (Arc::new(store), keys(MemberId::GOVERNANCE).public());
        let core = Participant::open(member, keychain, governance, store.clone());
        Self { core, store }
    }
}

pub struct Stage {
    pub registry: Registry,
    pub log: Vec<Sequenced>,
    pub rng: ChaCha8Rng,
    now: Timestamp,
    /// Of the members that have been given more than their first keys.
    seed_files: BTreeMap<MemberId, Keychain>,
    nodes: BTreeMap<MemberId, Node>,
    mediator: Mediator,
    doors: Doors,
    /// Members that read nothing for now.
    paused: Vec<MemberId>,
    /// Members for which the sequencer takes nothing but verdicts.
    without_room: Vec<MemberId>,
    /// What members have sent that is still on its way.
    delayed: BTreeMap<MemberId, Vec<Submission>>,
    /// By sender, a reader that lags, and what the sender keeps back for it while the rest goes on.
    kept_back: BTreeMap<MemberId, (MemberId, Vec<Submission>)>,
    /// Calls that a node sees through, until it restarts.
    calls: Vec<(MemberId, PendingCommand<SubmitCommand>)>,
    mandate_calls: Vec<(MemberId, PendingCommand<ChangeMandates>)>,
    /// Once it has taken over, it votes in place of `mallory`'s core.
    hostile: Option<Hostile>,
    /// Each has a copy of an honest node's keys.
    thieves: Vec<Hostile>,
}

impl Default for Stage {
    fn default() -> Self {
        Self::founded_under(Protocol::default())
    }
}

impl Stage {
    pub fn core(&self, name: &str) -> &Participant {
        self.nodes[&member(name)].core.as_ref().expect("it has not halted")
    }

    pub fn core_mut(&mut self, name: &str) -> &mut Participant {
        let node = self.nodes.get_mut(&member(name)).expect("it is a member");
        node.core.as_mut().expect("it has not halted")
    }

    pub fn founded_under(protocol: Protocol) -> Self {
        let mut stage = Self::unfounded(protocol);
        stage.publish_registry();
        stage
    }

    /// Any other stage is founded for tests.
    pub fn founded_for_value() -> Self {
        let (mut stage, founder) =
            (Self::unfounded(Protocol::default()), keys(MemberId::GOVERNANCE));
        let (name, certificate) = ("founder".to_owned(), Default::default());
        let governors = [seal::Nominee { name, certificate, keys: founder.public() }];
        let ledger = stage.registry.roster.charter.last;
        let founding = stage.registry.found(ledger, &founder, &governors, 1, false);
        for submission in founding.expect("the keys are sound") {
            stage.send(MemberId::GOVERNANCE, submission);
        }
        stage.registry.roster = stage.governor().registry().roster.clone();
        stage
    }

    fn unfounded(protocol: Protocol) -> Self {
        let members = NODES.into_iter().chain(["mediator"]).map(|name| {
            (member(name), Member { name: name.into(), keys: keys(member(name)).public() })
        });
        let instruments = INSTRUMENTS.into_iter().map(|(name, issuer)| {
            let listing = Listing { kind: InstrumentKind::Cash, issuer: party(issuer) };
            (name.parse().expect("a valid name"), listing)
        });
        let parties = NODES.into_iter().map(|name| (party(name), member(name))).collect();
        let mut stage = Self::empty(Registry {
            roster: Roster { members: members.collect(), ..Roster::default() },
            directory: Directory {
                parties,
                instruments: instruments.collect(),
                ..Directory::default()
            },
        });
        stage.registry.roster.charter.protocol = protocol;
        NODES.into_iter().for_each(|name| stage.start(member(name), MemoryStore::default()));
        stage.restart_mediator();
        stage
    }

    fn empty(registry: Registry) -> Self {
        Self {
            registry,
            log: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(0),
            now: Timestamp(1_000_000),
            seed_files: BTreeMap::new(),
            nodes: BTreeMap::new(),
            mediator: Mediator::new(keys(MemberId::MEDIATOR), keys(MemberId::GOVERNANCE).public()),
            doors: Doors::default(),
            paused: Vec::new(),
            without_room: Vec::new(),
            delayed: BTreeMap::new(),
            kept_back: BTreeMap::new(),
            calls: Vec::new(),
            mandate_calls: Vec::new(),
            hostile: None,
            thieves: Vec::new(),
        }
    }

    /// Another stage with copies of this one's log and disks, on which every node has restarted.
    pub fn fork(&self) -> Self {
        let (log, now, seed_files) = (self.log.clone(), self.now, self.seed_files.clone());
        let mut fork = Self { log, now, seed_files, ..Self::empty(self.registry.clone()) };
        for name in NODES {
            fork.start(member(name), self.disk(name));
        }
        fork.restart_mediator();
        fork.run();
        fork
    }

    /// The registry as that node has read it.
    pub fn context(&self, node: &str) -> participant::Context {
        self.ask(&party(node), |snapshot| Ok(snapshot.context().clone())).expect("the node answers")
    }

    pub fn publish_registry(&mut self) {
        let published = self.registry.publish(&keys(MemberId::GOVERNANCE));
        for submission in published.expect("the keys are sound") {
            self.send(MemberId::GOVERNANCE, submission);
        }
        self.registry.roster = self.governor().registry().roster.clone();
    }

    /// Governance, once it has read all that the log holds.
    pub fn governor(&self) -> Governor {
        self.governor_with(keys(MemberId::GOVERNANCE))
    }

    pub fn governor_with(&self, keys: SecretKeys) -> Governor {
        let mut governor = Governor::new(keys);
        let stream = (self.log.iter()).filter_map(|it| {
            it.submission.delivery_to(MemberId::GOVERNANCE, it.sender, it.timestamp)
        });
        let through = Position { offset: self.now, ..Position::default() };
        governor.on_head(self.now);
        governor
            .on_batch(&Batch { deliveries: stream.collect(), through })
            .expect("it has the key");
        governor
    }

    pub fn govern(&mut self, change: &Change) -> Result<(), Problem> {
        self.govern_with(change, &[keys(MemberId::GOVERNANCE)])
    }

    /// The stage's sequencer checks no signatures, so the change is in the log even if they are too few.
    pub fn govern_with(&mut self, change: &Change, signers: &[SecretKeys]) -> Result<(), Problem> {
        let drafter = |stage: &Self| stage.governor_with(signers[0].clone());
        if let Standing::Send(submission) = drafter(self).advance_with(change, signers)? {
            self.send(MemberId::GOVERNANCE, submission).expect("it has not expired");
        }
        self.registry = drafter(self).registry().clone();
        Ok(())
    }

    pub fn rotate_keys(&mut self, name: &str) {
        self.rotate_giving_up(name, Vec::new());
    }

    /// The node keeps the `lost` keys, if it has them.
    pub fn rotate_giving_up(&mut self, name: &str, lost: Vec<PublicKeys>) {
        let next = SecretKeys::derive(&Seed::random(&mut self.rng));
        let (to, keychain) = (Announcement::from(&next), self.keychain(member(name)).with(next));
        match self.nodes.get_mut(&member(name)).map(|node| &mut node.core) {
            Some(core) => {
                core.iter_mut().for_each(|it| it.on_keys(keychain.clone()).expect("more"))
            }
            None => self.mediator.on_keys(keychain.clone()).expect("it has more than before"),
        }
        self.seed_files.insert(member(name), keychain);
        let overlap = *Change::OVERLAPS.start();
        self.govern(&Change::RotateKeys { name: name.into(), to, overlap, lost })
            .expect("they are new");
    }

    fn keychain(&self, member: MemberId) -> Keychain {
        self.seed_files.get(&member).cloned().unwrap_or_else(|| keys(member).into())
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    /// The next submission will be sequenced one microsecond after `time`.
    pub fn pass_to(&mut self, time: Timestamp) {
        self.now = self.now.max(time);
        self.run();
    }

    /// Returns its timestamp, if it was sequenced, once everybody has done all that follows.
    pub fn send(&mut self, sender: MemberId, submission: Submission) -> Option<Timestamp> {
        let timestamp = self.sequence(sender, submission);
        self.run();
        timestamp
    }

    /// The same for many, which every node then reads as one batch.
    pub fn send_all(
        &mut self,
        sender: MemberId,
        submissions: impl IntoIterator<Item = Submission>,
    ) {
        submissions.into_iter().for_each(|it| _ = self.sequence(sender, it));
        self.run();
    }

    /// The log stands still until `time`. Its next entry then marks these members as overloaded since it stopped.
    pub fn stall_and_mark(&mut self, time: Timestamp, overloaded: &[MemberId], reader: &str) {
        let after = std::mem::replace(&mut self.now, time);
        let marked = |&member| stream::MarkedOverload { member, since: after, seen_at: time };
        let members = overloaded.iter().map(marked).collect();
        let mark = stream::OverloadMark { after, members };
        self.send(MemberId::SEQUENCER, mark.submission([member(reader)].into_iter()));
    }

    pub fn hostile(&mut self) -> &mut Hostile {
        let (mallory, registry) = (member("mallory"), &self.registry);
        self.hostile
            .get_or_insert_with(|| Hostile::new(mallory, keys(mallory), registry.clone(), 0))
    }

    /// Gives the hostile member the registry as it is now. It forgets what it has seen.
    pub fn brief_the_hostile(&mut self) {
        self.hostile = None;
        self.hostile();
    }

    /// From now on somebody approves every request with that node's keys, before the node can vote.
    pub fn steal_keys(&mut self, name: &str) {
        self.thieves.push(Hostile::new(member(name), keys(member(name)), self.registry.clone(), 0));
    }

    pub fn shut_out_thieves(&mut self) {
        self.thieves.clear();
    }

    /// Whether the node raises the alarm that its keys are in other hands.
    pub fn is_alarmed(&self, name: &str) -> bool {
        let core = self.nodes[&member(name)].core.as_ref().expect("it has not halted");
        core.keys_stolen_by().expect("memory does not fail").is_some()
    }

    pub fn pause(&mut self, name: &str) {
        self.paused.push(member(name));
    }

    pub fn wake(&mut self, name: &str) {
        self.paused.retain(|paused| *paused != member(name));
        self.run();
    }

    /// From now on the sequencer passes over whatever a participant sends to one of these nodes.
    pub fn have_no_room_for(&mut self, names: &[&str]) {
        self.without_room = names.iter().copied().map(member).collect();
    }

    /// It goes on reading, but what it sends stays on its way.
    pub fn delay(&mut self, name: &str) {
        self.delayed.entry(member(name)).or_default();
    }

    /// As [`Self::delay`], but only for what it sends to `reader`.
    pub fn keep_back(&mut self, name: &str, reader: &str) {
        self.kept_back.insert(member(name), (member(reader), Vec::new()));
    }

    pub fn let_through(&mut self, name: &str) {
        let kept_back = self.kept_back.remove(&member(name)).map(|(_, kept)| kept);
        for submission in kept_back.into_iter().chain(self.delayed.remove(&member(name))).flatten()
        {
            self.sequence(member(name), submission);
        }
        self.run();
    }

    /// A copy of a node's disk as it is now.
    pub fn disk(&self, name: &str) -> MemoryStore {
        MemoryStore::clone(&self.nodes[&member(name)].store)
    }

    /// The same with other rows, in place of a long history that would lead to them.
    pub fn altered_disk(&self, name: &str, alter: impl FnOnce(&mut Transaction)) -> MemoryStore {
        let disk = Arc::new(self.disk(name));
        let store = StagedStore::new(disk.clone());
        let mut db = Transaction::new(store.snapshot());
        alter(&mut db);
        store.stage(db.into_changes());
        store.flush(|_, _| {}).expect("memory does not fail");
        MemoryStore::clone(&disk)
    }

    pub fn restart(&mut self, name: &str, disk: MemoryStore) {
        self.start(member(name), disk);
        self.run();
    }

    /// The log goes on at `at`, without whatever a [fork](Self::fork) has had since.
    pub fn resume_log(&mut self, at: Timestamp) {
        let record = stream::Ticket(at.0).record(&Default::default());
        let delivery = record.delivery_to(MemberId::MEDIATOR, MemberId::GOVERNANCE, at);
        let roster = delivery.and_then(|it| self.registry.roster.resumed_by(&it));
        (self.now, self.registry.roster) = (at, roster.expect("it is such a record"));
        self.log.push(Sequenced {
            timestamp: at,
            sender: MemberId::GOVERNANCE,
            submission: record,
        });
        self.run();
    }

    /// Orders a lost change to the registry again, as a resumed log does first.
    pub fn replay(&mut self, change: Submission) {
        self.now.0 += 1;
        let (sender, submission) = (MemberId::GOVERNANCE, change.replayed());
        self.log.push(Sequenced { timestamp: self.now, sender, submission });
        self.run();
    }

    /// Tells every node that the log was lost, and goes on after this range.
    pub fn abandon(&mut self, range: stream::Abandoned) {
        let cores = self.nodes.values_mut().flat_map(|node| &mut node.core);
        cores.for_each(|core| core.on_abandoned(vec![range]));
    }

    /// A twin takes the node's place, which reads the whole log and has none of the keys that were given up.
    pub fn restart_without_lost_keys(&mut self, name: &str) {
        let (held, roster) = (self.keychain(member(name)), &self.registry.roster);
        let kept = held.iter().skip(1).filter(|it| !roster.is_lost(&it.public())).cloned();
        let keychain = kept.fold(keys(member(name)).into(), Keychain::with);
        self.seed_files.insert(member(name), commit::with_stand_ins(keychain, &roster.lost));
        self.restart(name, MemoryStore::default());
    }

    /// It has no disk, and reads the log again.
    pub fn restart_mediator(&mut self) {
        self.mediator =
            Mediator::new(self.keychain(MemberId::MEDIATOR), keys(MemberId::GOVERNANCE).public());
        self.mediator.on_head(self.now);
    }

    /// It has yet to be [given](Participant::on_retractions) its journal of format 5.
    pub fn restart_without_journal(&mut self, name: &str) {
        self.start_without_journal(member(name), self.disk(name));
        self.run();
    }

    fn start(&mut self, member: MemberId, disk: MemoryStore) {
        self.start_without_journal(member, disk);
        let core = self.nodes.get_mut(&member).and_then(|it| it.core.as_mut().ok());
        core.into_iter().for_each(|it| it.on_retractions(Vec::new()));
    }

    fn start_without_journal(&mut self, member: MemberId, disk: MemoryStore) {
        let mut node = Node::open(member, self.keychain(member), disk);
        node.core.iter_mut().for_each(|core| core.on_head(self.now));
        self.nodes.insert(member, node);
        self.calls.retain(|(owner, _)| *owner != member);
        self.mandate_calls.retain(|(owner, _)| *owner != member);
    }

    pub fn halted(&self, name: &str) -> Option<&Fault> {
        self.nodes[&member(name)].core.as_ref().err()
    }

    /// Every vote of a node on one request that the log holds.
    pub fn ballots(&self, name: &str, requested_at: Timestamp) -> Vec<Ballot> {
        let mediator = self.keyring(MemberId::MEDIATOR);
        let sent = self.log.iter().filter(|it| it.sender == member(name));
        let votes = sent
            .filter(|it| matches!(decode(&it.submission.common), Ok(Message::Vote)))
            .filter_map(|it| it.submission.delivery_to(MemberId::MEDIATOR, it.sender, it.timestamp))
            .flat_map(|delivery| Vote::open_all(&delivery, &mediator).unwrap_or_default());
        votes.filter(|vote| vote.requested_at == requested_at).map(|vote| vote.ballot).collect()
    }

    pub fn keyring(&self, member: MemberId) -> Keyring {
        let keyring = Keyring::new(member, self.keychain(member));
        keyring.with_roster(self.registry.roster.clone()).expect("it is on the roster")
    }

    /// A party with a node's name is on that node, even after a test has tampered with the registry.
    fn host(&self, party: &Party) -> MemberId {
        match NODES.contains(&party.as_str()) {
            true => member(party.as_str()),
            false => self.registry.directory.host(party).expect("governance has added the party"),
        }
    }

    /// Asks a party's node, as its shell would.
    pub fn ask<T>(
        &self,
        party: &Party,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        self.nodes[&self.host(party)].ask(question)
    }

    fn sequence(&mut self, sender: MemberId, submission: Submission) -> Option<Timestamp> {
        if let Some(delayed) = self.delayed.get_mut(&sender) {
            delayed.push(submission);
            return None;
        }
        if let Some((reader, kept)) = self.kept_back.get_mut(&sender)
            && submission.parts.iter().any(|(to, _)| to == reader)
        {
            kept.push(submission);
            return None;
        }
        let timestamp = Timestamp(self.now.0 + 1);
        let is_rival = |it: &Sequenced| {
            (it.sender, it.submission.once) == (sender, submission.once)
                && timestamp <= it.timestamp.plus(ONCE_WINDOW)
        };
        let lacks_room = submission.parts.iter().any(|(to, _)| self.without_room.contains(to));
        if submission.check(sender).is_err()
            || (lacks_room && sender >= MemberId::FIRST_PARTICIPANT)
            || timestamp > submission.expires_at
            || (submission.once.is_some() && self.log.iter().any(is_rival))
        {
            return None;
        }
        self.now = timestamp;
        let approval = self.hostile.as_mut().and_then(|it| it.see(timestamp, sender, &submission));
        let stolen = Vec::from_iter(self.thieves.iter_mut().filter_map(|thief| {
            Some((thief.keyring().me(), thief.see(timestamp, sender, &submission)?))
        }));
        self.log.push(Sequenced { timestamp, sender, submission });
        stolen.into_iter().for_each(|(victim, approval)| _ = self.sequence(victim, approval));
        approval.and_then(|approval| self.sequence(member("mallory"), approval));
        Some(timestamp)
    }

    /// Until nobody has anything left to read or to say.
    fn run(&mut self) {
        loop {
            let before = self.now;
            for name in NODES.into_iter().chain(["mediator"]) {
                if !self.paused.contains(&member(name)) {
                    self.read(name, self.now);
                }
            }
            self.poll_calls();
            if self.now == before {
                return;
            }
        }
    }

    /// Gives a member one batch, even if it is paused, and sequences what it answers.
    pub fn read(&mut self, name: &str, through: Timestamp) {
        let reader = member(name);
        let batch = |after: Timestamp| batch_of(&self.log, reader, after, through);
        let answers = match self.nodes.get_mut(&reader) {
            None => {
                let verdicts = self.mediator.on_batch(&batch(self.mediator.offset()));
                verdicts.expect("the mediator keeps its keys")
            }
            Some(node) => {
                let door = self.doors.of(reader, self.now);
                node.read(batch, &own_votes(&self.log, reader), door, &mut self.rng)
            }
        };
        if name != "mallory" || self.hostile.is_none() {
            answers.into_iter().for_each(|answer| _ = self.sequence(reader, answer));
        }
    }

    /// A paused node applies the log up to `through` and no further, though it may read ahead of that.
    pub fn stop_reading_at(&mut self, name: &str, through: Timestamp) {
        let (reader, log) = (member(name), &self.log);
        let node = self.nodes.get_mut(&reader).expect("it is a participant");
        let core = node.core.as_mut().expect("it has not halted");
        while core.position().offset < through {
            let end = if core.is_reading_ahead() { self.now } else { through };
            let batch = batch_of(log, reader, core.position().offset, end);
            core.on_batch(&batch, &own_votes(log, reader)).expect("it does not halt");
        }
        core.state().flush().expect("memory does not fail");
    }

    fn poll_calls(&mut self) {
        let (mut calls, mut changes) =
            (std::mem::take(&mut self.calls), std::mem::take(&mut self.mandate_calls));
        calls.retain_mut(|(owner, call)| matches!(self.poll(*owner, call), Ok(Poll::Pending(_))));
        changes.retain_mut(|(owner, call)| matches!(self.poll(*owner, call), Ok(Poll::Pending(_))));
        (self.calls, self.mandate_calls) = (calls, changes);
    }

    /// The node's own clock stands still, so that no call runs out of patience.
    fn poll<C: Command>(
        &mut self,
        member: MemberId,
        command: &mut PendingCommand<C>,
    ) -> Result<Poll<C::Answer>, Problem> {
        self.poll_at(member, command, Duration::ZERO)
    }

    /// For a call that a test steps by hand, when the node's own clock says `now`.
    pub fn poll_at<C: Command>(
        &mut self,
        member: MemberId,
        command: &mut PendingCommand<C>,
        now: Duration,
    ) -> Result<Poll<C::Answer>, Problem> {
        let door = self.doors.of(member, self.now);
        let kept_back = self.kept_back.get(&member).map_or(&[][..], |(_, kept)| kept);
        let mut host = Host { node: &self.nodes[&member], door, kept_back, sent: Vec::new() };
        let polled = command.poll(&mut host, now, &mut self.rng);
        host.sent.into_iter().for_each(|submission| _ = self.sequence(member, submission));
        polled
    }
}

/// A node as its commands see it.
struct Host<'a> {
    node: &'a Node,
    door: Door<'a>,
    kept_back: &'a [Submission],
    sent: Vec<Submission>,
}

impl participant::Node for Host<'_> {
    fn ask<T>(
        &mut self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        self.node.ask(question)
    }

    fn admit(&mut self, submission: &Submission, work: Work) -> Result<(), AdmissionError> {
        self.door.admit(submission, work)
    }

    fn hears(&mut self, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.door.hears(members)
    }

    fn is_sending(&mut self, tag: DedupKey) -> bool {
        self.kept_back.iter().any(|it| it.once == Some(tag))
    }

    fn send(&mut self, submission: Submission) -> Result<(), Problem> {
        self.sent.push(submission);
        Ok(())
    }
}

impl Node {
    fn read(
        &mut self,
        batch_after: impl Fn(Timestamp) -> Batch,
        own_votes: OwnVotes,
        mut door: Door,
        rng: &mut ChaCha8Rng,
    ) -> Vec<Submission> {
        let Ok(core) = &mut self.core else { return Vec::new() };
        let mut answers = Vec::new();
        let mut read = || loop {
            let batch = batch_after(core.position().offset);
            core.look_ahead(&batch).run();
            core.book_later();
            let effects = core.on_batch(&batch, own_votes)?.finish_books()?;
            answers.extend(effects.votes.into_iter().chain(effects.notices));
            if effects.rewinds {
                core.on_head(batch.through.offset);
                continue;
            }
            core.on_congestion(door.congestion());
            core.follow_up(rng, |submission, work| {
                door.admit(&submission, work).map(|()| answers.push(submission))
            })?;
            return Ok(core.state().flush()?);
        };
        read().map(|()| answers).unwrap_or_else(|fault| {
            self.core = Err(fault);
            Vec::new()
        })
    }

    fn ask<T>(
        &self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        let core = self.core.as_ref().map_err(|_| Code::Unavailable)?;
        if !core.has_caught_up() {
            return Err(Code::NotReady.into());
        }
        let snapshot = self.store.snapshot();
        LedgerSnapshot::new(&*snapshot, core.context())
            .and_then(|snapshot| question(&snapshot))
            .map_err(|error| match error {
                CallError::Problem(problem) => problem,
                CallError::Store(error) => Problem::new(Code::Internal, error),
            })
    }
}

/// The notices that a submission has for its `reader`.
pub(crate) fn notices_in(
    sender: MemberId,
    submission: &Submission,
    reader: &Keyring,
    directory: &Directory,
) -> Vec<participant::Notice> {
    let delivery = submission.delivery_to(reader.me(), sender, Timestamp::ZERO);
    let delivery = delivery.filter(|it| matches!(decode(&it.common), Ok(Message::Notice)));
    delivery
        .and_then(|it| participant::Notice::open(&it, reader, directory).ok())
        .unwrap_or_default()
}
