//! The one log that all replicas must agree on.
//!
//! Every entry that any replica writes is kept, in a tree by what it follows. The first replica to
//! call an entry committed extends the true log, and from then on no replica, in any life, may call
//! anything committed that is not on it.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use commit::codec::decode;
use commit::{Message, Roster};
use envelope::PublicKeys;
use ledger::{Code, Outcome, Update};
use sequencer::{Entry, Sequenced};
use stream::{MemberId, ONCE_WINDOW, OnceTag, PassHash, PassHashes, Position, Timestamp};

use crate::disk::SimulatedDisk;
use crate::environment::{Breach, Checked, require};
use crate::schedule::ProcessId;

type Key = (Timestamp, [u8; 16]);

fn key(position: Position) -> Key {
    (position.offset, position.chain)
}

struct Proposed {
    follows: Position,
    submissions: Vec<Sequenced>,
}

pub struct TrueLog {
    pub disks: Vec<SimulatedDisk>,
    /// The replica whose disk has lost what it had synced, until it reports itself ready again.
    pub damaged: Option<ProcessId>,
    proposed: BTreeMap<Key, Proposed>,
    /// By term and index.
    named: BTreeMap<(u64, u64), Position>,
    /// The ends of the committed entries, after the beginning of the log.
    positions: Vec<Position>,
    pub submissions: Vec<Sequenced>,
    tags: BTreeMap<(MemberId, OnceTag), Timestamp>,
    /// When the mediator's first verdict on each request was sequenced.
    verdicts: BTreeMap<Timestamp, Timestamp>,
    /// Each from when it was sequenced.
    decision_timeouts: BTreeMap<Timestamp, Duration>,
    passes: BTreeMap<Timestamp, PassHashes>,
    governance: PublicKeys,
    pub roster: Roster,
}

impl TrueLog {
    pub fn new(replica_count: usize, governance: PublicKeys) -> Self {
        Self {
            disks: (0..replica_count).map(|_| SimulatedDisk::default()).collect(),
            damaged: None,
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
        }
    }

    pub fn head(&self) -> Position {
        self.positions[self.positions.len() - 1]
    }

    pub fn entry_count(&self) -> usize {
        self.positions.len() - 1
    }

    pub fn contains(&self, position: Position) -> bool {
        let found = self.positions.binary_search_by_key(&position.offset, |it| it.offset);
        found.is_ok_and(|index| self.positions[index] == position)
    }

    /// Those later than `after`, and not than `through`.
    pub fn between(&self, after: Timestamp, through: Timestamp) -> &[Sequenced] {
        let up_to = |time| self.submissions.partition_point(|it| it.timestamp <= time);
        &self.submissions[up_to(after)..up_to(through.max(after))]
    }

    /// Those of which a member must have shown one to be sent what is sequenced at `time`. None if
    /// its keys had not been rotated by then.
    pub fn passes_for(&self, member: MemberId, time: Timestamp) -> Vec<PassHash> {
        let then = self.passes.range(..=time).next_back();
        let Some((since, _)) = then.filter(|(_, it)| it.contains_key(&member)) else {
            return Vec::new();
        };
        self.passes.range(since..).filter_map(|(_, it)| it.get(&member).copied()).collect()
    }

    /// A replica is about to write these.
    pub fn proposed(&mut self, entries: &[Entry]) -> Checked {
        for entry in entries {
            let Some(position) = entry.stamp().map(|stamp| stamp.position) else { continue };
            require!(
                *self.named.entry((entry.id.term, entry.id.index)).or_insert(position) == position,
                "two leaders have made an entry {entry:?}"
            );
            if self.proposed.contains_key(&key(position)) {
                continue;
            }
            let earlier = self.proposed.range((Bound::Unbounded, Bound::Excluded(key(position))));
            let earlier = earlier.rev().map(|(&(offset, chain), _)| Position { offset, chain });
            let follows = earlier.chain([Position::default()]).find(|it| entry.follows(*it));
            let Some((follows, records)) = follows.zip(entry.records()) else {
                return Err(Breach(format!("entry {entry:?} follows no earlier one")));
            };
            let submissions = records.iter().map(|record| Sequenced {
                timestamp: record.timestamp,
                sender: record.origin.sender,
                submission: record.submission(),
            });
            let submissions = submissions.collect();
            self.proposed.insert(key(position), Proposed { follows, submissions });
        }
        Ok(())
    }

    /// A replica holds the log to be committed up to `position`.
    pub fn committed(&mut self, replica: ProcessId, position: Position) -> Checked {
        let head = self.head();
        if position == head || self.contains(position) {
            return Ok(());
        }
        let (mut new, mut reached) = (Vec::new(), position);
        while let Some(entry) = self.proposed.get(&key(reached))
            && reached.offset > head.offset
        {
            new.push(reached);
            reached = entry.follows;
        }
        require!(
            reached == head && !new.is_empty(),
            "sequencer-{replica} committed {}, which lacks what was committed through {}",
            position.offset,
            head.offset
        );

        // An entry holds its own hash, so this needs no knowledge of the files' format. A disk
        // that was damaged may have had the entry when it said so.
        let holders = self.disks.iter().enumerate().filter(|(replica, disk)| {
            self.damaged == Some(*replica) || disk.0.borrow().has_synced(&position.chain)
        });
        let holders = holders.count();
        require!(
            2 * holders > self.disks.len(),
            "sequencer-{replica} committed {}, which only {holders} disks have synced",
            position.offset
        );
        new.into_iter().rev().try_for_each(|position| self.extend(position))
    }

    fn extend(&mut self, position: Position) -> Checked {
        let mut latest = self.head().offset;
        let entry = self.proposed.get_mut(&key(position)).expect("the caller has just found it");
        for sequenced in entry.submissions.drain(..) {
            let Sequenced { timestamp, sender, ref submission } = sequenced;
            require!(
                latest < timestamp && timestamp <= position.offset,
                "the timestamp {timestamp} is out of order"
            );
            require!(timestamp <= submission.expires_at, "{sequenced:?} had expired");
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
                (MemberId::GOVERNANCE, Ok(Message::Roster { roster, signature })) => {
                    let roster = self.roster.amended(sender, &roster, &signature, &self.governance);
                    let roster = roster
                        .ok()
                        .flatten()
                        .ok_or_else(|| Breach(format!("{sequenced:?} is stale")))?;
                    self.decision_timeouts.insert(timestamp, roster.decision_timeout);
                    self.passes.insert(timestamp, roster.passes.clone());
                    require!(
                        self.roster.members.is_empty() || roster.edition == self.roster.edition + 1,
                        "{sequenced:?} was not made from the roster before it"
                    );
                    self.roster = roster;
                }
                _ => {}
            }
            latest = timestamp;
            self.submissions.push(sequenced);
        }
        self.positions.push(position);
        Ok(())
    }

    /// An outcome is the first verdict in the log, at its timestamp, or else a timeout at the
    /// deadline. No verdict exists for a request that timed out.
    pub fn explains(&self, update: &Update) -> Checked {
        let timeout = self.decision_timeouts.range(..update.requested_at).next_back();
        let deadline = update.requested_at.plus(timeout.map_or(Duration::ZERO, |(_, it)| *it));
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
