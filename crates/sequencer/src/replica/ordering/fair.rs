//! Who goes next when more is waiting than one entry can take.
//!
//! **Invariant.** No member can hold up another by more than its own fair share. Within a lane,
//! members take turns by weight (self-clocked fair queueing). Between the lanes, Finishes go first,
//! but past a burst they yield a quarter to Starts, since anybody can call a flood Finishes.
//! Urgent submissions take turns among the Finishes, but in queues of their own, so that a member's
//! votes never stand behind one.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use stream::wire::Lane;
use stream::{Class, MemberId, Premise, Submission};

use crate::entry::Origin;
use crate::replica::ConnectionId;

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

/// One member's submissions in one lane.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Flow {
    member: MemberId,
    is_urgent: bool,
}

impl Flow {
    fn of(waiting: &Waiting) -> Self {
        Self { member: waiting.origin.sender, is_urgent: waiting.submission.class == Class::Urgent }
    }

    fn index(self) -> usize {
        2 * usize::from(self.member.0) + usize::from(self.is_urgent)
    }
}

/// What an emptied queue keeps of its memory.
const IDLE_CAPACITY: usize = 16;

#[derive(Default)]
struct Turns {
    /// The turn that was served last.
    clock: u64,
    /// By flow. One that is not empty is either in `order` or `held`.
    queues: Vec<VecDeque<Waiting>>,
    /// With the turn of each one's first.
    order: BinaryHeap<Reverse<(u64, Flow)>>,
    /// Flows that for now have no turn, each with the reader that it waits for.
    held: Vec<(Flow, MemberId)>,
}

impl Turns {
    fn queue(&mut self, flow: Flow) -> &mut VecDeque<Waiting> {
        let index = flow.index();
        if index >= self.queues.len() {
            self.queues.resize_with(index + 1, VecDeque::new);
        }
        &mut self.queues[index]
    }

    fn push(&mut self, waiting: Waiting) {
        let flow = Flow::of(&waiting);
        let queue = self.queue(flow);
        queue.push_back(waiting);
        if queue.len() == 1 {
            self.give_turn(flow);
        }
    }

    fn pop(&mut self) -> Option<Waiting> {
        let Reverse((turn, flow)) = self.order.pop()?;
        self.clock = turn;
        let waiting = self.queue(flow).pop_front();
        self.give_turn(flow);
        waiting
    }

    fn hold(&mut self, waiting: Waiting, reader: MemberId) {
        let flow = Flow::of(&waiting);
        self.order.retain(|Reverse((_, other))| *other != flow);
        self.queue(flow).push_front(waiting);
        self.held.push((flow, reader));
    }

    fn release(&mut self, reader: Option<MemberId>) {
        let is_free = |(_, awaited): &mut (_, _)| reader.is_none_or(|reader| reader == *awaited);
        let freed: Vec<_> = self.held.extract_if(.., is_free).collect();
        freed.into_iter().for_each(|(flow, _)| self.give_turn(flow));
    }

    fn remove(&mut self, flow: Flow, connection: ConnectionId) -> Vec<Waiting> {
        self.order.retain(|Reverse((_, other))| *other != flow);
        self.held.retain(|(other, _)| *other != flow);
        let (removed, kept): (Vec<_>, _) =
            self.queue(flow).drain(..).partition(|it| it.connection == connection);
        self.queue(flow).extend(kept);
        self.give_turn(flow);
        removed
    }

    fn give_turn(&mut self, flow: Flow) {
        match self.queue(flow).front().map(Waiting::cost) {
            Some(cost) => self.order.push(Reverse((self.clock + cost, flow))),
            None => self.queue(flow).shrink_to(IDLE_CAPACITY),
        }
    }
}

#[derive(Default)]
pub struct FairQueue {
    /// Of the Finishes and the Starts.
    lanes: [Turns; 2],
    /// How far Finishes have got ahead of waiting Starts.
    lead_weight: i64,
}

impl FairQueue {
    fn turns(&mut self, class: Class) -> &mut Turns {
        let lane = if class == Class::NewWork { Lane::NewWork } else { Lane::Completion };
        &mut self.lanes[lane as usize]
    }

    pub fn push(&mut self, waiting: Waiting) {
        self.turns(waiting.submission.class).push(waiting);
    }

    /// Finishes and urgent submissions count as one lane here.
    pub fn has(&self, lane: Lane) -> bool {
        !self.lanes[usize::from(lane == Lane::NewWork)].order.is_empty()
    }

    pub fn pop(&mut self, allow_starts: bool) -> Option<Waiting> {
        let has_starts = allow_starts && self.has(Lane::NewWork);
        let is_starts_turn =
            self.lead_weight >= FINISHES_BURST_WEIGHT || !self.has(Lane::Completion);
        let lane = if has_starts && is_starts_turn { Lane::NewWork } else { Lane::Completion };
        let is_contested = has_starts && self.has(Lane::Completion);
        let waiting = self.lanes[lane as usize].pop()?;
        let weight = waiting.submission.weight() as i64;
        self.lead_weight = match lane {
            _ if !is_contested => 0,
            Lane::Completion | Lane::Urgent => self.lead_weight + weight,
            Lane::NewWork => self.lead_weight - FINISHES_PER_STARTS * weight,
        };
        Some(waiting)
    }

    /// Puts back what was just popped. Its sender has no turn in that lane until [`Self::release`].
    pub fn hold(&mut self, waiting: Waiting, reader: MemberId) {
        self.turns(waiting.submission.class).hold(waiting, reader);
    }

    /// Those that wait for `reader`, or else all.
    pub fn release(&mut self, reader: Option<MemberId>) {
        self.lanes.iter_mut().for_each(|lane| lane.release(reader));
    }

    /// Of the members that `is_counted`.
    pub fn count_starts(&self, is_counted: impl Fn(MemberId) -> bool) -> usize {
        let queues = self.lanes[Lane::NewWork as usize].queues.iter();
        let counted = queues.filter(|it| it.front().is_some_and(|it| is_counted(it.origin.sender)));
        counted.map(VecDeque::len).sum()
    }

    pub fn oldest_starts(&self, member: MemberId) -> Option<&Waiting> {
        let flow = Flow { member, is_urgent: false };
        let queue = self.lanes[Lane::NewWork as usize].queues.get(flow.index())?;
        queue.front()
    }

    /// Takes out the connection's new work.
    pub fn recall(&mut self, member: MemberId, connection: ConnectionId) -> Vec<Waiting> {
        self.lanes[Lane::NewWork as usize].remove(Flow { member, is_urgent: false }, connection)
    }

    pub fn remove(&mut self, member: MemberId, connection: ConnectionId) {
        for lane in &mut self.lanes {
            for is_urgent in [false, true] {
                lane.remove(Flow { member, is_urgent }, connection);
            }
        }
    }
}
