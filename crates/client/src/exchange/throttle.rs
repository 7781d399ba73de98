//! Client-side throttling of retries.
//!
//! While a node sheds new work, it refuses every retry of what it has refused. Most calls are then such
//! retries, so the client gives that answer itself. It is as true as the node's: this send did not go out.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use api::v1::exchange_request::Call;
use ledger::{Code, Problem};
use rustc_hash::FxHashMap;

/// The node's word that it is shedding holds for this long.
const BELIEVED_FOR: Duration = Duration::from_millis(200);
/// The next retry goes to the node all the same, which may by then have a final answer.
const MAX_IN_A_ROW: u8 = 3;
/// All are forgotten at this many, which only has their retries go to the node.
const MAX_REMEMBERED: usize = 1 << 18;

#[derive(Default)]
pub struct Throttle {
    /// The marks of the calls that the node has refused, each with how often it has been refused here since.
    refused: FxHashMap<u64, u8>,
    latest: Option<(Instant, Problem)>,
}

impl Throttle {
    /// The mark is the same for every try of a call. Only calls that bring new work have one.
    pub fn mark(call: &Call) -> Option<u64> {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let hasher = &*HASHER;
        match call {
            Call::Submit(it) => Some(hasher.hash_one((&it.submitter, &it.trade_id))),
            Call::SubmitSealed(it) => Some(hasher.hash_one(it.sealed.last_chunk::<64>()?)),
            Call::Instruct(it) => Some(hasher.hash_one((&it.coordinator, &it.trade_id, &it.party))),
            Call::Coordinate(it) => Some(hasher.hash_one((&it.coordinator, &it.trade_id))),
            _ => None,
        }
    }

    pub fn check(&mut self, mark: u64, now: Instant) -> Result<(), Problem> {
        let Some(count) = self.refused.remove(&mark) else { return Ok(()) };
        match &self.latest {
            Some((at, problem)) if count < MAX_IN_A_ROW && now < *at + BELIEVED_FOR => {
                self.refused.insert(mark, count + 1);
                Err(problem.clone())
            }
            _ => Ok(()),
        }
    }

    /// A node that is shedding has failed a call with this problem.
    pub fn note(&mut self, mark: u64, problem: &Problem, now: Instant) {
        if problem.code != Code::Overloaded {
            return;
        }
        if self.refused.len() == MAX_REMEMBERED {
            self.refused.clear();
        }
        self.refused.insert(mark, 0);
        self.latest = Some((now, problem.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_retry_is_refused_here_and_only_a_few_times_while_the_node_sheds() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        [1, 2].into_iter().for_each(|mark| throttle.note(mark, &Code::Overloaded.into(), now));
        throttle.note(3, &Code::Unavailable.into(), now);
        let passes = [3, 4, 1, 1, 1, 1].map(|mark| throttle.check(mark, now).is_ok());
        assert_eq!(passes, [true, true, false, false, false, true]);
        assert!(throttle.check(2, now + BELIEVED_FOR).is_ok());
    }
}
