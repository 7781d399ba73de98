//! Which of the log's changes came before a call, so that its caller can have seen them.
//!
//! A replica that lags reads them only after the call has begun, among others that came later. But if it reads
//! the offset `O` when the call is `a` old, the log's time was at least `O - a` when the call began. That
//! bound is too early only by the least delay of anything that the replica has read since. It is too late by any time
//! that the node's clock has missed, as while its machine was suspended. [Dead reckoning](crate::LedgerClock) from what
//! it had read before the call errs the other way, so the earlier of the two counts.

use std::time::Duration;

use ledger::{Offset, Problem};
use rand::CryptoRng;

use super::{Command, Node, ReadBarrier, Step};

/// Before a change is found to have come after the call, so many read barriers are timed, for at most this long.
const MAX_SOUNDINGS: u8 = 32;
const SOUNDING_TIME: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// What the node knows of a call that amends or cancels, beside what it asks for.
#[derive(Default)]
pub struct ChangeCall {
    /// The same change under the same id takes effect once. If it is empty, the call is a change of its own.
    pub id: String,
    /// An offset that had been reached when the call arrived.
    pub seen: Offset,
    /// What time it then was by the node's [`LedgerClock`](crate::LedgerClock), if it keeps one.
    pub reckoned: Option<Offset>,
    /// How long the call had been at the node before its command's first step.
    pub waited: Duration,
}

#[derive(Default)]
pub(super) struct CallStart {
    /// The call began at this offset or later.
    at_least: Offset,
    reckoned: Option<Offset>,
    waited: Duration,
    barrier: ReadBarrier,
    soundings: u8,
    /// The call's age when its first barrier came back.
    caught_up_at: Option<Duration>,
    /// Its age when it sent the barrier that is out.
    sounded_at: Option<Duration>,
    /// A barrier that was sent at the age `a`, and read by the offset `O`, shows that the call had begun by `O - a`.
    at_most: Option<Offset>,
    has_sounded: bool,
}

impl CallStart {
    pub fn of(call: &ChangeCall) -> Self {
        Self {
            at_least: call.seen,
            reckoned: call.reckoned,
            waited: call.waited,
            ..Self::default()
        }
    }

    /// The last offset that is known to precede the call, which has read `offset` at this `age`.
    pub fn reckon(&mut self, offset: Offset, age: Duration) -> Offset {
        let in_hindsight = offset.minus(self.waited + age);
        self.at_least = self.at_least.max(in_hindsight.min(self.reckoned.unwrap_or(Offset::MAX)));
        self.at_least
    }

    /// Whether all of its soundings have left open that the call began after this offset.
    pub fn may_follow(&self, offset: Offset) -> bool {
        self.has_sounded
            && Some(offset) <= self.at_most
            && offset <= self.at_least.plus(SOUNDING_TIME)
    }

    pub fn note_caught_up(&mut self, age: Duration) {
        self.caught_up_at.get_or_insert(age);
    }

    /// Works on a closer reckoning. It is `None` once there is none to be had.
    pub fn sound<T>(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Step<T>>, Problem> {
        if self.soundings == MAX_SOUNDINGS
            || self.caught_up_at.is_some_and(|it| it + SOUNDING_TIME < age)
        {
            let was_over = std::mem::replace(&mut self.has_sounded, true);
            return Ok((!was_over).then_some(Step::Held(Duration::ZERO)));
        }
        let sent_at = *self.sounded_at.get_or_insert(age);
        match self.barrier.step(node, age, rng)? {
            Step::Done(offset) => {
                let bound = offset.minus(self.waited + sent_at);
                (self.at_most, self.sounded_at) =
                    (self.at_most.min(Some(bound)).or(Some(bound)), None);
                self.note_caught_up(age);
                (self.barrier, self.soundings) = (ReadBarrier::default(), self.soundings + 1);
            }
            Step::WaitingAt(offset) if self.caught_up_at.is_none() => {
                return Ok(Some(Step::WaitingAt(offset)));
            }
            Step::WaitingAt(_) | Step::Held(_) => {}
        }
        Ok(Some(Step::Held(LOOK_EVERY)))
    }
}
