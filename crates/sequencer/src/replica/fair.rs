//! Who goes next when more is waiting than one entry can take.
//!
//! **Invariant.** No member can hold up another by more than its own fair share. Within a lane,
//! members take turns by weight (self-clocked fair queueing). Between the lanes, Finishes go first,
//! but past a burst they yield a quarter to Starts, since anybody can call a flood Finishes.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use stream::wire::Lane;
use stream::{MemberId, Premise, Submission};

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
    pub premise: Option<Premise>,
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

/// What an emptied queue keeps of its memory.
const IDLE_CAPACITY: usize = 16;

#[derive(Default)]
struct Turns {
    /// The turn that was served last.
    clock: u64,
    /// By member. One that is not empty is either in `order` or `held`.
    queues: Vec<VecDeque<Waiting>>,
    /// With the turn of each one's first.
    order: BinaryHeap<Reverse<(u64, MemberId)>>,
    /// Members that for now have no turn, each with the reader that it waits for.
    held: Vec<(MemberId, MemberId)>,
}

impl Turns {
    fn queue(&mut self, member: MemberId) -> &mut VecDeque<Waiting> {
        let index = usize::from(member.0);
        if index >= self.queues.len() {
            self.queues.resize_with(index + 1, VecDeque::new);
        }
        &mut self.queues[index]
    }

    fn push(&mut self, waiting: Waiting) {
        let member = waiting.origin.sender;
        let queue = self.queue(member);
        queue.push_back(waiting);
        if queue.len() == 1 {
            self.give_turn(member);
        }
    }

    fn pop(&mut self) -> Option<Waiting> {
        let Reverse((turn, member)) = self.order.pop()?;
        self.clock = turn;
        let waiting = self.queue(member).pop_front();
        self.give_turn(member);
        waiting
    }

    fn hold(&mut self, waiting: Waiting, reader: MemberId) {
        let member = waiting.origin.sender;
        self.order.retain(|Reverse((_, other))| *other != member);
        self.queue(member).push_front(waiting);
        self.held.push((member, reader));
    }

    fn release(&mut self, reader: Option<MemberId>) {
        let is_free = |(_, awaited): &mut (_, _)| reader.is_none_or(|reader| reader == *awaited);
        let freed: Vec<_> = self.held.extract_if(.., is_free).collect();
        freed.into_iter().for_each(|(member, _)| self.give_turn(member));
    }

    fn give_turn(&mut self, member: MemberId) {
        match self.queue(member).front().map(Waiting::cost) {
            Some(cost) => self.order.push(Reverse((self.clock + cost, member))),
            None => self.queue(member).shrink_to(IDLE_CAPACITY),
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
    pub fn hold(&mut self, waiting: Waiting, reader: MemberId) {
        self.lanes[Lane::from(waiting.submission.class) as usize].hold(waiting, reader);
    }

    /// Those that wait for `reader`, or else all.
    pub fn release(&mut self, reader: Option<MemberId>) {
        self.lanes.iter_mut().for_each(|lane| lane.release(reader));
    }

    /// When `member`'s oldest waiting Starts arrived.
    pub fn oldest_starts(&self, member: MemberId) -> Option<Duration> {
        let queue = self.lanes[Lane::Starts as usize].queues.get(usize::from(member.0))?;
        queue.front().map(|waiting| waiting.since)
    }

    pub fn remove(&mut self, member: MemberId, connection: ConnectionId) {
        for lane in &mut self.lanes {
            lane.order.retain(|Reverse((_, other))| *other != member);
            lane.held.retain(|(other, _)| *other != member);
            lane.queue(member).retain(|waiting| waiting.connection != connection);
            lane.give_turn(member);
        }
    }
}
