//! The one log that all replicas must agree on.
//!
//! Every entry that any replica writes is kept, in a tree by what it follows. The first replica to
//! call an entry committed extends the true log, and from then on no replica, in any life, may call
//! anything committed that is not on it. Only the loss of a majority of the disks can cut it back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use base::version::Feature;
use commit::codec::decode;
use commit::{Message, Roster};
use envelope::PublicKeys;
use ledger::{Code, Outcome, Update};
use sequencer::{Entry, Log, Seat, Sequenced, Stamp};
use stream::{
    Class, DedupKey, MemberId, ONCE_WINDOW, Position, Premise, RotationHash, RotationHashes,
    Timestamp,
};

use super::clocks::Clocks;
use crate::disk::SimulatedDisk;
use crate::environment::{Breach, Checked, require};
use crate::objects::Bucket;
use crate::schedule::ProcessId;

/// As many as a leader has in flight. A lone disk may not be able to tell that they were committed.
const DOUBTFUL_ENTRIES: usize = 24;

const LEAST_JUMP: Duration = Duration::from_secs(1);

type Key = (Timestamp, [u8; 8]);

fn key(position: Position) -> Key {
    (position.offset, position.epoch)
}

struct Proposed {
    stamp: Stamp,
    /// The true time at which its author began to write it.
    stamped_at: Timestamp,
    author: ProcessId,
    follows: Position,
    predates_the_disaster: bool,
    submissions: Vec<Sequenced>,
}

/// How much of the committed log is on the disks that a disaster has spared.
#[derive(Clone, Copy, Default)]
pub struct Spared {
    /// Nothing up to here may be given up.
    pub held_through: Timestamp,
    /// They can prove this much to be committed, so no earlier offset may be named.
    pub proven_through: Timestamp,
}

/// What may be lost of the log, once a majority of the disks has been.
#[derive(Default)]
struct Disaster {
    spared: Spared,
    /// Whether the disks are old or slightly damaged, so that they may elect a leader unawares.
    may_pass_unseen: bool,
    /// Some witness knows of this position, so a log that lacks it must not grow or be served.
    witnessed: Position,
    /// The earliest offset after which the log has lost anything.
    cut_at: Option<Timestamp>,
    /// The earliest offset after which an operator has agreed to lose commits.
    given_up_after: Option<Timestamp>,
}

pub struct TrueLog {
    pub disks: Vec<SimulatedDisk>,
    pub archive: Option<Bucket>,
    pub clocks: Clocks,
    /// The true time at which all replicas lost power while an instruction had to settle, if they have.
    pub cold_start_at: Option<Timestamp>,
    /// The replica whose disk has lost what it had synced, until it reports itself ready again.
    pub damaged: Option<ProcessId>,
    /// Until then an old machine may take that replica's seat, so that its disk is not yet repaired.
    pub seat_contested_until: Duration,
    /// The disks of machines that replicas have been moved from.
    left_behind: Vec<(ProcessId, SimulatedDisk)>,
    /// Replicas whose disks may be of a history that has been given up.
    pub strays: BTreeSet<ProcessId>,
    /// What has been lost with a disaster, and what of that must stay lost, since the disaster is over.
    lost: BTreeSet<Key>,
    abandoned: BTreeSet<Key>,
    /// Uncommitted entries that a replica had synced, and may have said so, when its disk was damaged.
    once_synced: BTreeSet<(ProcessId, Key)>,
    /// Replicas that have not been ready since they last started.
    pub starting: BTreeSet<ProcessId>,
    /// Uncommitted entries that some disk had at a cold start, but no majority. Copies that are made later prove nothing.
    unproven: BTreeSet<Key>,
    disaster: Option<Disaster>,
    /// The end of time from a disaster's first failure until every node has recovered from it.
    pub disaster_ended_at: Duration,
    proposed: BTreeMap<Key, Proposed>,
    /// By term and index.
    named: BTreeMap<(u64, u64), Position>,
    /// The ends of the committed entries, after the beginning of the log.
    positions: Vec<Position>,
    pub submissions: Vec<Sequenced>,
    tags: BTreeMap<(MemberId, DedupKey), Timestamp>,
    /// When the mediator's first verdict on each request was sequenced.
    verdicts: BTreeMap<Timestamp, Timestamp>,
    /// Each from when it was sequenced.
    decision_timeouts: BTreeMap<Timestamp, Duration>,
    passes: BTreeMap<Timestamp, RotationHashes>,
    governance: PublicKeys,
    pub roster: Roster,
    /// Each with when it was replaced.
    earlier_rosters: Vec<(Timestamp, Roster)>,
}

impl TrueLog {
    pub fn new(replica_count: usize, governance: PublicKeys) -> Self {
        Self {
            disks: (0..replica_count).map(|_| SimulatedDisk::default()).collect(),
            archive: None,
            clocks: Clocks::new(replica_count),
            cold_start_at: None,
            damaged: None,
            seat_contested_until: Duration::ZERO,
            left_behind: Vec::new(),
            strays: BTreeSet::new(),
            lost: BTreeSet::new(),
            abandoned: BTreeSet::new(),
            once_synced: BTreeSet::new(),
            starting: BTreeSet::new(),
            unproven: BTreeSet::new(),
            disaster: None,
            disaster_ended_at: Duration::ZERO,
            proposed: BTreeMap::new(),
            named: BTreeMap::new(),
            positions: vec![Position::default()],
            submissions: Vec::new(),
            tags: BTreeMap::new(),
            verdicts: BTreeMap::new(),
            decision_timeouts: BTreeMap::new(),
            passes: BTreeMap::new(),
            governance,
            roster: Roster::default(),
            earlier_rosters: Vec::new(),
        }
    }

    pub fn head(&self) -> Position {
        self.positions[self.positions.len() - 1]
    }

    /// The true time at which the last committed entry was made.
    pub fn last_stamped_at(&self) -> Timestamp {
        self.proposed.get(&key(self.head())).map_or(Timestamp::ZERO, |it| it.stamped_at)
    }

    /// The offset of the last order to resume the log, or zero.
    pub fn resumed_at(&self) -> Timestamp {
        self.proposed.get(&key(self.head())).map_or(Timestamp::ZERO, |it| it.stamp.resumed.at)
    }

    /// If the log was resumed at `offset`, the last offset that it had kept. Otherwise `offset` itself.
    pub fn start_of_gap_before(&self, offset: Timestamp) -> Timestamp {
        let resumed = self.proposed.get(&key(self.head())).map(|it| it.stamp.resumed);
        resumed.filter(|it| it.at == offset).map_or(offset, |it| it.kept_through)
    }

    /// Whether the log's time jumped over `offset` at the cold start, as it does if all clocks are ahead.
    pub fn has_jumped_over(&self, offset: Timestamp) -> bool {
        let next = self.positions.partition_point(|it| it.offset <= offset);
        let Some(&[before, after]) = self.positions.get(next - 1..=next) else { return false };
        let truth = |it| self.proposed.get(&key(it)).map_or(it.offset, |it| it.stamped_at);
        self.cold_start_at.is_some_and(|at| truth(before) <= at && at < truth(after))
            && after.offset.since(before.offset) > truth(after).since(truth(before)) + LEAST_JUMP
    }

    /// The offset after which the format in force has `feature`, or else the end of time.
    pub fn start_of(&self, feature: Feature) -> Timestamp {
        let earlier = self.earlier_rosters.iter().map(|(until, roster)| (*until, roster));
        let mut rosters = earlier.chain([(Timestamp::MAX, &self.roster)]);
        rosters.rfind(|it| !it.1.protocol().allows(feature)).map_or(Timestamp::ZERO, |it| it.0)
    }

    /// What every later head must reach.
    pub fn lasting_head(&self) -> Timestamp {
        if self.is_in_a_disaster() { self.witnessed() } else { self.head() }.offset
    }

    /// What a log must hold to go on without an operator.
    fn witnessed(&self) -> Position {
        let unattended = self.disaster.as_ref().filter(|it| it.given_up_after.is_none());
        unattended.map(|disaster| disaster.witnessed).unwrap_or_default()
    }

    /// The end of the log as it was `age` before its head.
    pub fn position_before(&self, age: Duration) -> Position {
        let then = self.head().offset.minus(age);
        self.positions[self.positions.partition_point(|it| it.offset <= then) - 1]
    }

    /// The offset after which a disaster has taken commits away, if it has.
    pub fn cut_at(&self) -> Option<Timestamp> {
        self.disaster.as_ref()?.cut_at
    }

    pub fn expect_loss(
        &mut self,
        victims: Vec<ProcessId>,
        may_pass_unseen: bool,
        witnessed: Position,
    ) {
        let spared = self.spared_without(&victims);
        self.disaster =
            Some(Disaster { spared, may_pass_unseen, witnessed, ..Disaster::default() });
        self.proposed.values_mut().for_each(|it| it.predates_the_disaster = true);
        // Old disks go through old terms again.
        self.named.clear();
    }

    /// The other disks can tell that an entry was committed if too many entries follow it, or if they and its author
    /// make a majority. That majority proves nothing if a cold start, perhaps of old disks, may have copied the entry.
    fn spared_without(&self, victims: &[ProcessId]) -> Spared {
        let ends = self.readable_ends();
        let (mut later_entries, mut held_through) = (0, Timestamp::ZERO);
        for position in self.positions[1..].iter().rev() {
            let Some(has_majority) = self.has_majority(*position, &ends, victims) else { continue };
            held_through = held_through.max(position.offset);
            let is_proven = has_majority && !self.unproven.contains(&key(*position));
            if is_proven || later_entries == DOUBTFUL_ENTRIES {
                return Spared { held_through, proven_through: position.offset };
            }
            later_entries += 1;
        }
        Spared { held_through, proven_through: Timestamp::ZERO }
    }

    /// Whether an entry's holders and its author make a majority. `None` if no disk but the victims' holds it.
    fn has_majority(
        &self,
        position: Position,
        ends: &[Timestamp],
        victims: &[ProcessId],
    ) -> Option<bool> {
        let spared = self.disks.iter().enumerate().filter(|(it, _)| !victims.contains(it));
        let holders = spared.filter(|(it, disk)| {
            position.offset <= ends[*it] && disk.0.borrow().has_synced(&position.mac)
        });
        let mut holders = BTreeSet::from_iter(holders.map(|(replica, _)| replica));
        if holders.is_empty() {
            return None;
        }
        holders.insert(self.proposed[&key(position)].author);
        Some(2 * holders.len() > self.disks.len())
    }

    fn readable_ends(&self) -> Vec<Timestamp> {
        (0..self.disks.len()).map(|replica| self.readable_through(replica)).collect()
    }

    pub fn started(&mut self, replica: ProcessId) {
        self.starting.insert(replica);
        self.note_unproven();
    }

    /// Does nothing unless most replicas are starting, and their disks allow them to go on.
    fn note_unproven(&mut self) {
        let must_halt =
            self.is_in_a_disaster() && self.disaster.as_ref().is_some_and(|it| !it.may_pass_unseen);
        if must_halt || 2 * self.starting.len() <= self.disks.len() {
            return;
        }
        let ends = self.readable_ends();
        self.doubt_what_lacks_a_majority(|log, position| log.has_majority(position, &ends, &[]));
    }

    fn doubt_what_lacks_a_majority(
        &mut self,
        has_majority: impl Fn(&Self, Position) -> Option<bool>,
    ) {
        for entry in self.proposed.values().rev() {
            let position = entry.stamp.position;
            let Some(has_majority) = has_majority(self, position) else { continue };
            if self.contains(position) {
                break;
            } else if !has_majority {
                self.unproven.insert(key(position));
            }
        }
    }

    /// Whether the log has every commit that the spared disks held.
    pub fn has_all_that_was_spared(&self) -> bool {
        self.positions.binary_search_by_key(&self.spared().held_through, |it| it.offset).is_ok()
    }

    /// Where a copy of a replica's log ends. A torn write can leave an entry's MAC without the rest.
    fn readable_through(&self, replica: ProcessId) -> Timestamp {
        let copy = SimulatedDisk::default();
        copy.0.replace(self.disks[replica].0.borrow().clone());
        copy.0.borrow_mut().changes_left = None;
        let seat = Seat::new(replica as u8, self.disks.len());
        let Ok((_, recovered)) = seat.and_then(|seat| Log::open(copy, seat)) else {
            return Timestamp::ZERO;
        };
        let last = recovered.entries().iter().rev().find_map(Entry::stamp);
        last.map_or(Timestamp::MAX, |stamp| stamp.position.offset)
    }

    /// Every disk is back as the disaster found it, but for those of the `victims`.
    pub fn put_back_all_but(&mut self, victims: &[ProcessId]) {
        let Spared { held_through, proven_through } = self.spared_without(victims);
        let disaster = self.disaster.as_mut().expect("only a lost disk is put back");
        disaster.spared.held_through = disaster.spared.held_through.max(held_through);
        disaster.spared.proven_through = disaster.spared.proven_through.max(proven_through);
    }

    /// The disaster has also taken the best of the disks that it had spared.
    pub fn spare_nothing(&mut self) {
        self.disaster.iter_mut().for_each(|it| it.spared = Spared::default());
    }

    /// Zero if the disaster has spared no disk that can show anything.
    pub fn spared(&self) -> Spared {
        self.disaster.as_ref().map(|it| it.spared).unwrap_or_default()
    }

    /// A replica's disk is about to lose what it had synced.
    pub fn before_damage(&mut self, replica: ProcessId) {
        let disk = self.disks[replica].0.borrow();
        let uncommitted =
            self.proposed.values().map(|it| it.stamp.position).filter(|it| !self.contains(*it));
        let synced = Vec::from_iter(uncommitted.filter(|it| disk.has_synced(&it.mac)));
        self.once_synced.extend(synced.into_iter().map(|it| (replica, key(it))));
    }

    /// A replica that is ready has told the leader what its disk holds now, so nothing else counts for it.
    pub fn reports_ready(&mut self, replica: ProcessId) {
        self.once_synced.retain(|(holder, _)| *holder != replica);
    }

    /// A replica is moved, and its old machine keeps the disk that it had.
    pub fn replace_disk(&mut self, replica: ProcessId, new: SimulatedDisk) {
        self.left_behind.push((replica, std::mem::replace(&mut self.disks[replica], new)));
    }

    pub fn has_been_moved(&self, replica: ProcessId) -> bool {
        self.left_behind.iter().any(|(moved, _)| *moved == replica)
    }

    /// Every node has recovered. What the log has lost by now must never count again.
    pub fn end_the_disaster(&mut self, now: Duration) {
        self.disaster_ended_at = now;
        self.strays.clear();
        let lost = std::mem::take(&mut self.lost).into_iter();
        let lost =
            Vec::from_iter(lost.filter(|it| !self.contains(self.proposed[it].stamp.position)));
        self.abandoned.extend(lost);
    }

    pub fn give_up_after(&mut self, offset: Timestamp) {
        let given_up = &mut self.disaster.get_or_insert_default().given_up_after;
        *given_up = Some(given_up.map_or(offset, |earlier| earlier.min(offset)));
    }

    /// Whether the log has lost `position`, and an operator has been told so.
    pub fn was_given_up(&self, position: Position) -> bool {
        !self.contains(position) && self.given_up_after().is_some_and(|it| it < position.offset)
    }

    fn given_up_after(&self) -> Option<Timestamp> {
        self.disaster.as_ref()?.given_up_after
    }

    /// Whether a replica may end for what its disk holds: an entry that the true log lacks, or that an
    /// order is about to cut off. It may do so once, and only if that disk was missing for some order.
    pub fn turns_away(&mut self, replica: ProcessId) -> bool {
        let is_given_up = |entry: &&Proposed| {
            let position = entry.stamp.position;
            !self.contains(position)
                || entry.predates_the_disaster
                    && self.given_up_after().is_some_and(|it| it < position.offset)
        };
        let mut given_up = self.proposed.values().filter(is_given_up);
        given_up.any(|it| self.disks[replica].0.borrow().has_synced(&it.stamp.position.mac))
            && self.strays.remove(&replica)
    }

    pub fn has_had_a_disaster(&self) -> bool {
        self.disaster.is_some()
    }

    /// Whether disks have been lost, and some node has yet to recover from that.
    pub fn is_in_a_disaster(&self) -> bool {
        self.has_had_a_disaster() && self.disaster_ended_at == Duration::MAX
    }

    /// Cuts the log back to `fork`, if the disaster allows that.
    fn lose_after(&mut self, fork: Position) -> bool {
        // The operator's offset may lie between the last entry that is kept and the first that is lost.
        let entries = self.positions.iter().map(|it| it.offset).find(|it| *it > fork.offset);
        let submissions = self.between(fork.offset, Timestamp::MAX).first().map(|it| it.timestamp);
        let first_lost = submissions.into_iter().chain(entries).min().unwrap_or(fork.offset);
        let is_allowed = self.is_in_a_disaster()
            && self.disaster.as_ref().is_some_and(|disaster| {
                disaster.may_pass_unseen
                    || disaster
                        .given_up_after
                        .is_some_and(|it| it <= fork.offset || it < first_lost)
            });
        if let Some(disaster) = self.disaster.as_mut().filter(|_| is_allowed) {
            disaster.cut_at = Some(fork.offset.min(disaster.cut_at.unwrap_or(Timestamp::MAX)));
            self.lost.extend(self.positions.extract_if(.., |it| it.offset > fork.offset).map(key));
            self.submissions.retain(|sequenced| sequenced.timestamp <= fork.offset);
            self.tags.retain(|_, at| *at <= fork.offset);
            self.verdicts.retain(|_, at| *at <= fork.offset);
            self.decision_timeouts.retain(|at, _| *at <= fork.offset);
            self.passes.retain(|at, _| *at <= fork.offset);
            while let Some((_, roster)) = self.earlier_rosters.pop_if(|(at, _)| *at > fork.offset) {
                self.roster = roster;
            }
        }
        is_allowed
    }

    pub fn has_a_waiver(&self) -> bool {
        self.roster.terms.values().any(|terms| terms.waived_request.is_some())
    }

    pub fn last_verdict_at(&self) -> Timestamp {
        self.verdicts.values().copied().max().unwrap_or_default()
    }

    pub fn entry_count(&self) -> usize {
        self.positions.len() - 1
    }

    pub fn contains(&self, position: Position) -> bool {
        let found = self.positions.binary_search_by_key(&position.offset, |it| it.offset);
        found.is_ok_and(|index| self.positions[index] == position)
    }

    pub fn has_premise(&self, premise: Premise) -> bool {
        let entry = self.positions.partition_point(|it| it.offset < premise.timestamp);
        self.positions.get(entry).is_some_and(|it| it.epoch == premise.epoch)
    }

    /// Those later than `after`, and not than `through`.
    pub fn between(&self, after: Timestamp, through: Timestamp) -> &[Sequenced] {
        let up_to = |time| self.submissions.partition_point(|it| it.timestamp <= time);
        &self.submissions[up_to(after)..up_to(through.max(after))]
    }

    /// Those of which a member must have shown one to be sent what is sequenced at `time`. None if
    /// its keys had not been rotated by then.
    pub fn passes_for(&self, member: MemberId, time: Timestamp) -> Vec<RotationHash> {
        let then = self.passes.range(..=time).next_back();
        let Some((since, _)) = then.filter(|(_, it)| it.contains_key(&member)) else {
            return Vec::new();
        };
        self.passes.range(since..).filter_map(|(_, it)| it.get(&member).copied()).collect()
    }

    /// How much of the true log a leader can know of when it previews its own entries through this time.
    /// One that has been deposed stamps them later than changes that it has never seen.
    pub fn known_to(&self, epoch: [u8; 8], through: Timestamp) -> Timestamp {
        let mut later = self.proposed.range((through, [0; 8])..).map(|(_, it)| it.stamp.position);
        let Some(mut reached) = later.find(|it| it.epoch == epoch) else { return through };
        while !self.contains(reached)
            && let Some(entry) = self.proposed.get(&key(reached))
        {
            reached = entry.follows;
        }
        reached.offset.min(through)
    }

    /// A replica is about to write these. The first that does is their author.
    pub fn proposed(&mut self, author: ProcessId, entries: &[Entry], now: Timestamp) -> Checked {
        if entries.iter().any(|entry| entry.stamp().is_none()) {
            self.note_unproven();
        }
        for entry in entries {
            let Some(stamp @ Stamp { position, .. }) = entry.stamp() else { continue };
            require!(
                *self.named.entry((entry.id.term, entry.id.index)).or_insert(position) == position,
                "two leaders have made an entry {entry:?}"
            );
            if self.proposed.contains_key(&key(position)) {
                continue;
            }
            let earlier = self.proposed.range((Bound::Unbounded, Bound::Excluded(key(position))));
            let earlier = earlier.rev().map(|(_, proposed)| proposed.stamp);
            let follows = earlier.chain([Stamp::default()]).find(|it| entry.follows(it));
            let follows = follows.map(|stamp| stamp.position);
            let Some((follows, records)) = follows.zip(entry.records()) else {
                return Err(Breach(format!("entry {entry:?} follows no earlier one")));
            };
            let submissions = records.iter().map(|record| Sequenced {
                timestamp: record.timestamp,
                sender: record.origin.sender,
                submission: record.submission(),
            });
            let submissions = submissions.collect();
            let predates_the_disaster = self.disaster.is_none();
            let proposed = Proposed {
                stamp,
                stamped_at: now,
                author,
                follows,
                predates_the_disaster,
                submissions,
            };
            self.proposed.insert(key(position), proposed);
        }
        Ok(())
    }

    /// A replica holds the log to be committed up to `position`.
    pub fn committed(&mut self, replica: ProcessId, position: Position) -> Checked {
        let head = self.head();
        // A stray disk has that on it. Nothing of it may be served, which each reader's witness sees to.
        let is_stray = self.strays.contains(&replica) && self.abandoned.contains(&key(position));
        if position == head || self.contains(position) || is_stray {
            return Ok(());
        }
        let (mut new, mut reached) = (Vec::new(), position);
        while let Some(entry) = self.proposed.get(&key(reached))
            && !self.contains(reached)
        {
            new.push(reached);
            reached = entry.follows;
        }
        require!(
            !new.iter().any(|it| self.abandoned.contains(&key(*it))),
            "sequencer-{replica} committed {}, and so brought back what had been given up",
            position.offset
        );
        require!(
            !new.is_empty() && (reached == head || self.lose_after(reached)),
            "sequencer-{replica} committed {}, which lacks what was committed through {}",
            position.offset,
            head.offset
        );
        require!(
            self.proposed[&key(position)].predates_the_disaster || self.contains(self.witnessed()),
            "sequencer-{replica} added to a log that lacks {}, of which a witness knows",
            self.witnessed().offset
        );

        // An entry holds its own MAC, so this needs no knowledge of the files' format.
        let holders = self.disks.iter().enumerate().filter(|(replica, disk)| {
            self.once_synced.contains(&(*replica, key(position)))
                || disk.0.borrow().has_synced(&position.mac)
                || (self.left_behind.iter()).any(|(moved, old)| {
                    moved == replica && old.0.borrow().has_synced(&position.mac)
                })
        });
        let holders = holders.count();
        // What old disks have cut off had a majority once, and an order may bring it back from the archive alone.
        require!(
            2 * holders > self.disks.len()
                || self.lost.contains(&key(position)) && self.is_resumed_from_the_archive(position),
            "sequencer-{replica} committed {}, which only {holders} disks have synced",
            position.offset
        );
        new.into_iter().rev().try_for_each(|position| self.extend(position))
    }

    /// A note of the head holds a position too, but none of the entries before it.
    fn is_resumed_from_the_archive(&self, position: Position) -> bool {
        let mut objects = self.archive.iter().flat_map(Bucket::objects);
        self.given_up_after().is_some()
            && objects.any(|(name, bytes)| {
                name.starts_with("ends/") && memchr::memmem::find(&bytes, &position.mac).is_some()
            })
    }

    fn extend(&mut self, position: Position) -> Checked {
        let mut latest = self.head().offset;
        let times = |it: Position| Some((it.offset, self.proposed.get(&key(it))?.stamped_at));
        if let Some((earlier, this)) = times(self.head()).zip(times(position)) {
            let is_resumed = self.proposed[&key(position)].stamp.resumed.at == position.offset;
            self.clocks.check(earlier, this, is_resumed)?;
        }
        // An entry may be lost to old disks, and count again once a real one is put back.
        for sequenced in self.proposed[&key(position)].submissions.clone() {
            let Sequenced { timestamp, sender, ref submission } = sequenced;
            require!(
                latest < timestamp && timestamp <= position.offset,
                "the timestamp {timestamp} is out of order"
            );
            let is_replayed = self.has_had_a_disaster()
                && submission.class == Class::Registry
                && *submission == submission.clone().replayed();
            require!(
                is_replayed || timestamp <= submission.expires_at,
                "{sequenced:?} had expired"
            );
            require!(submission.check(sender).is_ok(), "{sequenced:?} should have been refused");
            let earlier =
                submission.once.and_then(|tag| self.tags.insert((sender, tag), timestamp));
            require!(
                earlier.is_none_or(|earlier| timestamp > earlier.plus(ONCE_WINDOW)),
                "{sequenced:?} repeats a tag within its window"
            );
            match (sender, decode(&submission.common)) {
                (MemberId::MEDIATOR, Ok(Message::Verdict(verdict))) => {
                    self.verdicts.entry(verdict.requested_at).or_insert(timestamp);
                }
                (MemberId::GOVERNANCE, _) => {
                    let delivery = submission.delivery_to(sender, sender, timestamp);
                    let amended =
                        delivery.and_then(|it| self.roster.amended(&it, &self.governance).ok()?);
                    let roster = amended.map(|it| it.roster).ok_or_else(|| {
                        Breach(format!("{sequenced:?} lacks a quorum, or was not made from the registry before it"))
                    })?;
                    self.decision_timeouts.insert(timestamp, roster.decision_timeout);
                    self.passes.insert(timestamp, roster.passes.clone());
                    self.earlier_rosters
                        .push((timestamp, std::mem::replace(&mut self.roster, roster)));
                }
                _ => {}
            }
            latest = timestamp;
            self.submissions.push(sequenced);
        }
        self.positions.push(position);
        Ok(())
    }

    /// The offsets at which it has been resumed.
    pub fn resumptions(&self) -> BTreeSet<Timestamp> {
        let rosters = self.earlier_rosters.iter().map(|(_, it)| it).chain([&self.roster]);
        rosters.filter_map(|it| Some(it.last_resumption?.at)).collect()
    }

    /// An outcome is the first verdict in the log, at its timestamp, or else a timeout at the
    /// deadline or at a resumption before that. No verdict exists for a request that timed out.
    pub fn explains(&self, update: &Update) -> Checked {
        let timeout = self.decision_timeouts.range(..update.requested_at).next_back();
        let deadline = update.requested_at.plus(timeout.map_or(Duration::ZERO, |(_, it)| *it));
        let resumed_at = self.resumptions().range(update.requested_at..deadline).next().copied();
        let deadline = resumed_at.unwrap_or(deadline);
        // Only the hostile member can have a request in flight at the upgrade.
        let upgraded_at = Some(self.start_of(Feature::LiveRules));
        let deadline = upgraded_at
            .filter(|it| (update.requested_at..deadline).contains(it))
            .unwrap_or(deadline);
        let verdict = self.verdicts.get(&update.requested_at).copied();
        let is_explained = match update.outcome {
            Outcome::Aborted(Code::TimedOut) => verdict.is_none() && update.offset == deadline,
            _ => verdict == Some(update.offset) && update.offset <= deadline,
        };
        require!(
            is_explained && update.offset <= self.head().offset,
            "{} is {:?} at {}, but its deadline is {deadline} and its verdict is at {verdict:?}",
            update.trade_id,
            update.outcome,
            update.offset
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(offset: u64, epoch: u8) -> Position {
        Position { offset: Timestamp(offset), epoch: [epoch; 8], ..Position::default() }
    }

    /// The first leader's entry at 10 is committed, and then the second's at 20. The first went on to 30.
    fn forked() -> TrueLog {
        let mut log = TrueLog::new(3, crate::stage::keys(MemberId::GOVERNANCE).public());
        for (position, follows) in [
            (at(10, 1), at(0, 0)),
            (at(20, 2), at(10, 1)),
            (at(30, 1), at(10, 1)),
            (at(40, 2), at(20, 2)),
        ] {
            let stamp = Stamp { position, ..Stamp::default() };
            let entry = Proposed {
                stamp,
                stamped_at: position.offset,
                author: 0,
                follows,
                predates_the_disaster: true,
                submissions: Vec::new(),
            };
            log.proposed.insert(key(position), entry);
        }
        log.positions.extend([at(10, 1), at(20, 2)]);
        log
    }

    #[test]
    fn only_a_deposed_leader_is_excused_from_knowing_the_whole_log() {
        assert_eq!(forked().known_to([1; 8], Timestamp(30)), Timestamp(10));
        assert_eq!(forked().known_to([2; 8], Timestamp(40)), Timestamp(20));
    }

    #[test]
    fn the_log_may_lose_only_what_is_later_than_the_operator_was_told() {
        for (told, is_allowed) in [(9, true), (10, true), (19, true), (20, false)] {
            let mut log = forked();
            log.disaster_ended_at = Duration::MAX;
            log.give_up_after(Timestamp(told));
            assert_eq!(log.lose_after(at(10, 1)), is_allowed, "after {told}");
        }
    }

    #[test]
    fn only_the_jump_of_a_cold_start_excuses_an_instruction() {
        let (mut log, later) = (forked(), at(5_000_000, 3));
        log.positions.push(later);
        let (stamp, stamped_at) = (Stamp { position: later, ..Stamp::default() }, Timestamp(50));
        let entry = log.proposed.remove(&key(at(40, 2))).expect("it was proposed");
        log.proposed.insert(key(later), Proposed { stamp, stamped_at, ..entry });
        for (cold_start_at, excuses) in
            [(None, false), (Some(19), false), (Some(20), true), (Some(50), false)]
        {
            log.cold_start_at = cold_start_at.map(Timestamp);
            assert_eq!(log.has_jumped_over(Timestamp(1_000)), excuses, "{cold_start_at:?}");
        }
    }

    #[test]
    fn a_disk_that_holds_nothing_which_was_given_up_may_not_be_turned_away() {
        let mut log = forked();
        log.strays.insert(0);
        log.give_up_after(Timestamp(10));
        assert!(!log.turns_away(0));
    }

    /// Bug 2060.
    #[test]
    fn a_cold_start_casts_doubt_only_on_entries_that_were_not_committed() {
        let mut log = forked();
        log.doubt_what_lacks_a_majority(|_, _| Some(false));
        assert_eq!(log.unproven, [at(30, 1), at(40, 2)].map(key).into());
    }

    #[test]
    fn a_damaged_disk_counts_only_for_what_it_had_synced() {
        let mut log = forked();
        let position = Position { mac: [7; 8], ..at(40, 2) };
        log.disks.truncate(1);
        log.before_damage(0);
        log.damaged = Some(0);
        let breach = log.committed(0, position).expect_err("no disk has ever had it");
        assert!(breach.0.contains("only 0 disks have synced"), "{}", breach.0);
    }

    #[test]
    fn what_a_disk_has_lost_counts_only_until_its_replica_is_ready_again() {
        for (ready, has_majority) in [(2, true), (1, false)] {
            let mut log = forked();
            log.once_synced.extend([0, 1].map(|replica| (replica, key(at(40, 2)))));
            log.reports_ready(ready);
            assert_eq!(log.committed(0, at(40, 2)).is_ok(), has_majority, "{ready} is ready");
        }
    }
}
