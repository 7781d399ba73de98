//! The read barriers that a participant's calls share, one of each class at a time, as in a real node.
//!
//! A call is served only by a barrier that was begun after it first asked.

use ledger::{Code, Problem};
use participant::{ReadBarrier, Topic};
use stream::Class;

use super::ParticipantNode;
use super::calls::Call;
use crate::environment::{Checked, Environment};
use crate::tally::Group;

/// Names the barrier that a call waits for. Any later one of its class serves too.
#[derive(Clone, Copy)]
pub struct Turn {
    class: Class,
    number: u64,
}

#[derive(Default)]
struct Lane {
    begun: u64,
    under_way: Option<Call<ReadBarrier>>,
    /// The number of the last that ended, and whether it passed.
    ended: (u64, bool),
    /// The calls to wake, each with the number of its barrier.
    waiting: Vec<(u64, Topic)>,
}

#[derive(Default)]
pub struct SharedBarriers([Lane; 2]);

fn index_of(class: Class) -> usize {
    usize::from(class == Class::Urgent)
}

impl SharedBarriers {
    pub fn join(&mut self, class: Class, topic: Topic) -> Turn {
        let lane = &mut self.0[index_of(class)];
        lane.waiting.push((lane.begun + 1, topic));
        Turn { class, number: lane.begun + 1 }
    }

    pub fn has_passed(&self, turn: Turn) -> Result<bool, Problem> {
        match self.0[index_of(turn.class)].ended {
            (number, _) if number < turn.number => Ok(false),
            (_, true) => Ok(true),
            (_, false) => Err(Code::Unavailable.into()),
        }
    }
}

impl ParticipantNode {
    /// Polls the barriers that are under way, and begins those that calls wait for.
    pub(super) fn pass_barriers(&mut self, env: &mut Environment) -> Checked {
        [Class::NewWork, Class::Urgent].into_iter().try_for_each(|it| self.pass_barrier(env, it))
    }

    fn pass_barrier(&mut self, env: &mut Environment, class: Class) -> Checked {
        while !self.barriers.0[index_of(class)].waiting.is_empty() {
            let lane = &mut self.barriers.0[index_of(class)];
            let mut barrier = lane.under_way.take().unwrap_or_else(|| {
                lane.begun += 1;
                Call::new(env, self.process, ReadBarrier::default().of_class(class))
            });
            let answer = barrier.poll(env, self)?.transpose();
            let lane = &mut self.barriers.0[index_of(class)];
            let Some(answer) = answer else {
                lane.under_way = Some(barrier);
                break;
            };
            lane.ended = (lane.begun, answer.is_ok());
            let served = Vec::from_iter(lane.waiting.extract_if(.., |it| it.0 <= lane.begun));
            let is_shared = answer.is_ok() && served.len() > 1;
            env.tally.add(Group::Calls, "barriers that served several calls", is_shared.into());
            self.touched.extend(served.into_iter().map(|(_, topic)| topic));
        }
        Ok(())
    }
}
