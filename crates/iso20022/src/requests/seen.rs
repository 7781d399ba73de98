//! What the sender of a release or a priority can have seen.
//!
//! **Invariant: such a request undoes no change that others made after its message had come.** It names that moment as
//! its `as_of`, and the node judges. It may wait behind the sender's own earlier requests, so `as_of` moves past those,
//! by what the node has said of each.

use std::ops::Range;
use std::time::{Instant, SystemTime};

use client::{CLOSER_READS, ChangeSpan, Client};
use ledger::{Offset, Problem};
use serde::{Deserialize, Serialize};

use super::Case;
use crate::GatewayError;
use crate::session::Session;
use crate::state::Task;

/// A note keeps so many runs. An older one is followed by another's change, and so is seldom of any use.
const MAX_RUNS: usize = 16;

/// How far the log had come when a message came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub at_least: Offset,
    /// As if the node's answer had taken no time to come back. So no later step of a clock counts for more than that.
    at_most: Offset,
}

/// The changes of one offer that the gateway has made, in the log's order.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnChanges(Vec<Run>);

/// Nobody else has changed the offer later than `after` and up to `through`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    after: Offset,
    through: Offset,
    /// When the last of its requests came over HTTPS. A file that came before that may be taken after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    posted_at: Option<SystemTime>,
}

impl OwnChanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether it is new.
    pub fn add(
        &mut self,
        ChangeSpan { after, offset }: ChangeSpan,
        posted_at: Option<SystemTime>,
    ) -> bool {
        if self.0.iter().any(|it| it.after <= after && offset <= it.through) {
            return false;
        }
        let place = self.0.partition_point(|it| it.through < offset);
        self.0.insert(place, Run { after, through: offset, posted_at });
        if self.0.len() > MAX_RUNS {
            let Run { after, through, posted_at } = self.0.remove(0);
            let next = &mut self.0[0];
            if next.after == through {
                (next.after, next.posted_at) = (after, posted_at.max(next.posted_at));
            }
        }
        true
    }

    /// How far a sender has seen the offer who had seen the log up to `offset` when its message came.
    pub fn seen_through(&self, offset: Offset, came_at: Option<SystemTime>) -> Offset {
        let earlier = self.0.iter().filter(|it| came_at.is_none() || it.posted_at <= came_at);
        earlier.fold(offset, |seen, it| if it.after <= seen { seen.max(it.through) } else { seen })
    }
}

impl Session {
    /// Gives for the time at which a message came how far its sender can have seen the log. It gives `None` if
    /// the token may change nothing.
    pub async fn clock_of_arrivals(
        &self,
        client: &Client,
    ) -> Result<impl Fn(SystemTime) -> Option<Arrival> + use<>, Problem> {
        let ask = async || {
            let (asked_at, began) = (SystemTime::now(), Instant::now());
            Ok((asked_at, client.offset_for_changes().await?, began.elapsed()))
        };
        let reading = match self.persist(ask).await {
            Err(problem) if crate::is_own_trouble(&problem) => return Err(problem),
            reading => reading.ok(),
        };
        Ok(move |came_at| {
            let (asked_at, offset, took) = reading?;
            let at_least = offset.minus(asked_at.duration_since(came_at).unwrap_or_default());
            Some(Arrival { at_least, at_most: at_least.plus(took) })
        })
    }

    /// Notes in the tasks of a message that is stored already how far its sender can have seen the log.
    pub async fn time_arrival(
        &self,
        mut tasks: Range<u64>,
        came_at: SystemTime,
    ) -> Result<(), GatewayError> {
        let offset = self.clock_of_arrivals(&self.client).await?(came_at);
        let note = move |task: &mut Task| task.seen_through = task.seen_through.or(offset);
        self.state
            .change(move |tables| tasks.try_for_each(|it| tables.tasks.change(it, note)))
            .await
    }

    /// How far the sender can have seen the log when the message came. An earlier release's task does not say when that was.
    pub(super) async fn offset_of_arrival(&self, case: &Case) -> Result<Offset, GatewayError> {
        let number = case.number;
        if let Task { came_at, seen_through: None, .. } = self.state.task(number)? {
            self.time_arrival(number..number + 1, came_at.unwrap_or_else(SystemTime::now)).await?;
        }
        Ok(self.state.task(number)?.seen_through.unwrap_or_default().at_least)
    }

    /// The same by further readings, since a slow answer makes a message seem older than it is.
    pub(super) async fn closer_offset_of_arrival(
        &self,
        case: &Case,
    ) -> Result<Offset, GatewayError> {
        let Task { came_at: Some(came_at), seen_through: Some(first), .. } =
            self.state.task(case.number)?
        else {
            return Ok(Offset::ZERO);
        };
        let mut closer = first.at_least;
        for _ in 0..CLOSER_READS {
            let again = self.clock_of_arrivals(&self.client).await?(came_at);
            closer = closer.max(again.unwrap_or_default().at_least);
        }
        Ok(closer.min(first.at_most))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    fn own(spans: impl IntoIterator<Item = (u64, u64)>) -> OwnChanges {
        let mut own = OwnChanges::default();
        for (after, offset) in spans {
            own.add(ChangeSpan { after: Offset(after), offset: Offset(offset) }, None);
        }
        own
    }

    fn seen(own: &OwnChanges, offset: u64) -> u64 {
        own.seen_through(Offset(offset), Some(UNIX_EPOCH)).0
    }

    #[test]
    fn a_sender_has_seen_its_own_changes_up_to_the_first_of_anothers() {
        // Somebody else has changed the offer at 40.
        let own = own([(20, 30), (0, 10), (40, 50), (10, 20), (20, 30)]);
        assert_eq!([5, 15, 39, 40, 55].map(|it| seen(&own, it)), [30, 30, 39, 50, 55]);
    }

    #[test]
    fn any_number_of_its_own_changes_may_lie_ahead_of_a_request() {
        let own = own((0..100).map(|it| (10 * it, 10 * it + 10)));
        assert_eq!((own.0.len(), seen(&own, 5)), (MAX_RUNS, 1000));
    }

    #[test]
    fn a_file_has_not_seen_what_was_posted_after_it_had_come() {
        let (mut own, posted_at) = (own([(0, 10)]), UNIX_EPOCH + Duration::from_secs(1));
        own.add(ChangeSpan { after: Offset(10), offset: Offset(20) }, Some(posted_at));
        assert_eq!((seen(&own, 5), own.seen_through(Offset(5), Some(posted_at)).0), (10, 20));
    }
}
