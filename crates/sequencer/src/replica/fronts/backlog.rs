//! What waits at a front for room in its trunk.
//!
//! **Invariant.** No member can hold up another by more than its own share, nor one lane another. It holds because
//! each member's lanes take turns by weight with all others (deficit round robin). A connection that
//! has much more waiting in a lane than the leader's window allows is refused.

use std::collections::{BTreeMap, VecDeque};

use stream::wire::{Lane, MAX_REQUEST_BYTES, Refusal, Request, WINDOW_WEIGHT};
use stream::{MemberId, Quota};

use super::trunk::Item;
use crate::replica::ConnectionId;

/// What a lane may send in its turn.
const QUANTUM: usize = 16 << 10;
/// That of anything but a submission. It stands for the leader's work.
const LEAST_WEIGHT: usize = 128;
/// Besides the three [`Lane`]s, there is one for all that is no submission.
const REPORTS: usize = 3;

pub struct Parcel {
    pub connection: ConnectionId,
    pub item: Item,
    pub weight: usize,
    lane: usize,
    /// What the leader allows in that lane.
    window: usize,
}

impl Parcel {
    pub fn new(connection: ConnectionId, item: Item) -> Self {
        Self { connection, item, weight: LEAST_WEIGHT, lane: REPORTS, window: WINDOW_WEIGHT }
    }

    /// Fails if an outbox that is open does not send such a request.
    pub fn of_request(
        connection: ConnectionId,
        request: Request,
        quota: Option<Quota>,
    ) -> Result<Self, Refusal> {
        let (lane, weight) = match &request {
            Request::Submit { submission, .. } | Request::SubmitIf { submission, .. } => {
                (Some(Lane::from(submission.class)), submission.weight())
            }
            // It is about all the new work that was sent before it.
            Request::Recall => (Some(Lane::NewWork), LEAST_WEIGHT),
            Request::BackedUp(_)
            | Request::HasRead(_)
            | Request::SecondReport(_)
            | Request::Synced(_)
            | Request::Delay(_)
            | Request::Saturated
            | Request::Clock(_)
            | Request::Queueing(_)
            | Request::Present(_)
            | Request::LogEnds => (None, LEAST_WEIGHT),
            Request::Subscribe { .. }
            | Request::OpenOutbox { .. }
            | Request::Show(_)
            | Request::ReadSent { .. }
            | Request::BasedOn(..)
            | Request::Resume { .. }
            | Request::Retire { .. }
            | Request::Vouch(_)
            | Request::Approve(_)
            | Request::Quiet(_)
            | Request::HandIn(_)
            | Request::Replay(_) => return Err(Refusal::OutOfTurn),
        };
        let (lane, window) =
            lane.map_or((REPORTS, WINDOW_WEIGHT), |it| (it as usize, it.window_weight(quota)));
        Ok(Self { connection, item: Item::Request(request), weight, lane, window })
    }
}

type Flow = (MemberId, usize);

#[derive(Default)]
struct Queue {
    parcels: VecDeque<Parcel>,
    /// By connection.
    weights: BTreeMap<ConnectionId, usize>,
    /// What it may still send in this turn.
    credit: usize,
}

#[derive(Default)]
pub struct Backlog {
    /// Each is in `turns` once.
    queues: BTreeMap<Flow, Queue>,
    turns: VecDeque<Flow>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, member: MemberId, parcel: Parcel) -> Result<(), Refusal> {
        let queue = self.queues.entry((member, parcel.lane)).or_insert_with(|| {
            self.turns.push_back((member, parcel.lane));
            Queue::default()
        });
        let weight = queue.weights.entry(parcel.connection).or_default();
        // The last submission of a window may reach far beyond it, and a recall may follow that.
        if *weight >= parcel.window + 2 * MAX_REQUEST_BYTES {
            return Err(Refusal::WindowExceeded);
        }
        *weight += parcel.weight;
        queue.parcels.push_back(parcel);
        Ok(())
    }

    pub fn pop(&mut self) -> Option<Parcel> {
        loop {
            let flow = *self.turns.front()?;
            let queue = self.queues.get_mut(&flow).expect("each turn has its queue");
            if queue.parcels.front().is_some_and(|it| it.weight <= queue.credit)
                && let Some(parcel) = queue.parcels.pop_front()
            {
                queue.credit -= parcel.weight;
                queue.weights.entry(parcel.connection).and_modify(|it| *it -= parcel.weight);
                return Some(parcel);
            }
            if queue.parcels.is_empty() {
                self.queues.remove(&flow);
                self.turns.pop_front();
            } else {
                queue.credit += QUANTUM;
                self.turns.rotate_left(1);
            }
        }
    }

    /// Returns whether the leader has yet to be told of the connection.
    pub fn remove(&mut self, member: MemberId, connection: ConnectionId) -> bool {
        let mut is_unopened = false;
        for (_, queue) in self.queues.range_mut((member, 0)..=(member, REPORTS)) {
            let mut removed = queue.parcels.iter().filter(|it| it.connection == connection);
            is_unopened |= removed.any(|it| matches!(it.item, Item::Open(_)));
            queue.parcels.retain(|it| it.connection != connection);
            queue.weights.remove(&connection);
        }
        is_unopened
    }
}
