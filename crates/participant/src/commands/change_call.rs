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
        let age_us = u64::try_from((self.waited + age).as_micros()).unwrap_or(u64::MAX);
        let in_hindsight = Offset(offset.0.saturating_sub(age_us));
        self.at_least = self.at_least.max(in_hindsight.min(self.reckoned.unwrap_or(Offset::MAX)));
        self.at_least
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
            return Ok(None);
        }
        match self.barrier.step(node, age, rng)? {
            Step::Done(_) => {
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
