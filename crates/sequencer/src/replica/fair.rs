//! Who goes next when more is waiting than one entry can take.
//!
//! **Invariant.** No member can hold up another by more than its own fair share. Within a lane,
//! members take turns by weight (self-clocked fair queueing). Between the lanes, Finishes go first,
//! but past a burst they yield a quarter to Starts, since anybody can call a flood Finishes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stream::wire::Lane;
use stream::{MemberId, Submission};

use super::ConnectionId;
use crate::entry::Origin;

const FINISHES_BURST_WEIGHT: i64 = 256 << 10;
const FINISHES_PER_STARTS: i64 = 3;
/// The mediator finishes everybody's trades, so its share is that of many members.
const MEDIATOR_SHARES: u64 = 32;

pub struct Waiting {
    pub connection: ConnectionId,
    pub origin: Origin,
    pub since: Duration,
    pub submission: Submission,
}

impl Waiting {
    /// Each recipient is sent its own copy of the common part, so each copy counts.
    fn cost(&self) -> u64 {
        let shares = if self.origin.sender == MemberId::MEDIATOR { MEDIATOR_SHARES } else { 1 };
        let copies = self.submission.common.len() * self.submission.parts.len().saturating_sub(1);
        (self.submission.weight() + copies) as u64 / shares
    }
}

#[derive(Default)]
struct Turns {
    /// The turn that was served last.
    clock: u64,
    /// Never empty, each with the turn of its first.
    queues: BTreeMap<MemberId, (u64, VecDeque<Waiting>)>,
    order: BTreeSet<(u64, MemberId)>,
    /// Members with a queue, and for now no turn.
    held: BTreeSet<MemberId>,
}

impl Turns {
    fn push(&mut self, waiting: Waiting) {
        let (_, queue) = self.queues.entry(waiting.origin.sender).or_insert_with(|| {
            let turn = self.clock + waiting.cost();
            self.order.insert((turn, waiting.origin.sender));
            (turn, VecDeque::new())
        });
        queue.push_back(waiting);
    }

    fn pop(&mut self) -> Option<Waiting> {
        let (turn, member) = self.order.pop_first()?;
        self.clock = turn;
        let (_, mut queue) = self.queues.remove(&member)?;
        let waiting = queue.pop_front();
        self.requeue(member, queue);
        waiting
    }

    fn hold(&mut self, waiting: Waiting) {
        let member = waiting.origin.sender;
        let (turn, queue) = self.queues.entry(member).or_default();
        self.order.remove(&(*turn, member));
        queue.push_front(waiting);
        self.held.insert(member);
    }

    fn release(&mut self) {
        while let Some(member) = self.held.pop_first() {
            if let Some((_, queue)) = self.queues.remove(&member) {
                self.requeue(member, queue);
            }
        }
    }

    fn requeue(&mut self, member: MemberId, queue: VecDeque<Waiting>) {
        if let Some(first) = queue.front() {
            let turn = self.clock + first.cost();
            self.order.insert((turn, member));
            self.queues.insert(member, (turn, queue));
        }
    }
}

#[derive(Default)]
pub struct FairQueue {
    lanes: [Turns; 2],
    /// How far Finishes have got ahead of waiting Starts.
    lead_weight: i64,
}

impl FairQueue {
    pub fn push(&mut self, waiting: Waiting) {
        self.lanes[Lane::from(waiting.submission.class) as usize].push(waiting);
    }

    pub fn has(&self, lane: Lane) -> bool {
        !self.lanes[lane as usize].order.is_empty()
    }

    pub fn pop(&mut self, allow_starts: bool) -> Option<Waiting> {
        let has_starts = allow_starts && self.has(Lane::Starts);
        let is_starts_turn = self.lead_weight >= FINISHES_BURST_WEIGHT || !self.has(Lane::Finishes);
        let lane = if has_starts && is_starts_turn { Lane::Starts } else { Lane::Finishes };
        let is_contested = has_starts && self.has(Lane::Finishes);
        let waiting = self.lanes[lane as usize].pop()?;
        let weight = waiting.submission.weight() as i64;
        self.lead_weight = match lane {
            _ if !is_contested => 0,
            Lane::Finishes => self.lead_weight + weight,
            Lane::Starts => self.lead_weight - FINISHES_PER_STARTS * weight,
        };
        Some(waiting)
    }

    /// Puts back what was just popped. Its sender has no turn in that lane until [`Self::release`].
    pub fn hold(&mut self, waiting: Waiting) {
        self.lanes[Lane::from(waiting.submission.class) as usize].hold(waiting);
    }

    pub fn release(&mut self) {
        self.lanes.iter_mut().for_each(Turns::release);
    }

    /// When `member`'s oldest waiting Starts arrived.
    pub fn oldest_starts(&self, member: MemberId) -> Option<Duration> {
        let (_, queue) = self.lanes[Lane::Starts as usize].queues.get(&member)?;
        queue.front().map(|waiting| waiting.since)
    }

    pub fn remove(&mut self, member: MemberId, connection: ConnectionId) {
        for lane in &mut self.lanes {
            if let Some((turn, mut queue)) = lane.queues.remove(&member) {
                lane.order.remove(&(turn, member));
                lane.held.remove(&member);
                queue.retain(|waiting| waiting.connection != connection);
                lane.requeue(member, queue);
            }
        }
    }
}
